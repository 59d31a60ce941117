//! Keeps the lateness of each track's encoders across their connections and restarts of the host.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use tokio::sync::watch;
use trackmesh_media::ingest::{LatenessCandidates, StreamLateness};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_support::{read_text_file, write_secret_file};

/// A record stays valid while its stream continues. A recent one tells that from another encoder.
const REFRESH_INTERVAL_US: u64 = 5_000_000;
/// An encoder may return after others have had its track.
const MAX_RECORDS_PER_STREAM: usize = 8;

/// By `STREAM#CONNECTION_ID`, each with the source of its connection. `STREAM` is the name of the
/// track and its rendition, and is the whole key in release 0.2.1.
type LatenessRecords = BTreeMap<String, (String, StreamLateness)>;

#[derive(Default)]
pub struct LatenessStore {
    records: watch::Sender<LatenessRecords>,
}

impl LatenessStore {
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let mut records = LatenessRecords::new();
        if path.exists() {
            records = serde_json::from_str(&read_text_file(&path)?).with_context(|| {
                format!("{path:?} is corrupt; delete it, and restart the host's encoders")
            })?;
        }
        let (records, receiver) = watch::channel(records);
        tokio::spawn(write_records(path, receiver));
        Ok(Self { records })
    }

    /// Lists the records of `stream`, and the late ones of other streams, which it may succeed.
    pub fn list_candidates(&self, stream: &str, source: &str) -> LatenessCandidates {
        let records = self.records.borrow();
        let (own, others): (Vec<_>, Vec<_>) =
            records.iter().partition(|(key, _)| is_key_of_stream(key, stream));
        let newest = own.iter().map(|(_, record)| record).max_by_key(|(_, it)| it.arrived_at);
        let others = others.iter().map(|(_, (_, lateness))| *lateness);
        LatenessCandidates {
            predecessor: newest.filter(|it| it.0 == source).map(|it| it.1),
            records: own.iter().map(|(_, (_, lateness))| *lateness).collect(),
            other_records: others.filter(|lateness| !lateness.is_punctual).collect(),
        }
    }

    /// Takes the lateness of a frame of `stream`.
    pub fn record_frame(
        &self,
        stream: &str,
        connection_id: u32,
        source: &str,
        lateness: StreamLateness,
    ) {
        let key = format!("{stream}#{connection_id}");
        self.records.send_if_modified(|records| {
            let is_due = records.get(&key).is_none_or(|(_, old)| {
                old.is_punctual != lateness.is_punctual
                    || old.arrived_at.0.abs_diff(lateness.arrived_at.0) >= REFRESH_INTERVAL_US
            });
            if is_due {
                records.remove(&key);
                evict_records(records, stream, lateness.arrived_at);
                records.insert(key, (source.to_owned(), lateness));
            }
            is_due
        });
    }
}

fn is_key_of_stream(key: &str, stream: &str) -> bool {
    key.rsplit_once('#').map_or(key, |(name, _)| name) == stream
}

/// Removes expired records, and makes room for one of `stream`. Late records are evicted last.
fn evict_records(records: &mut LatenessRecords, stream: &str, now: SessionTimestamp) {
    records.retain(|_, (_, lateness)| !lateness.has_expired(now));
    let own = records.iter().filter(|(key, _)| is_key_of_stream(key, stream));
    if own.clone().count() >= MAX_RECORDS_PER_STREAM
        && let Some((key, _)) = own.min_by_key(|(_, (_, it))| (!it.is_punctual, it.arrived_at))
    {
        records.remove(&key.clone());
    }
}

/// No frame waits for the disk.
async fn write_records(path: PathBuf, mut receiver: watch::Receiver<LatenessRecords>) {
    while receiver.changed().await.is_ok() {
        let (path, records) = (path.clone(), receiver.borrow_and_update().clone());
        let write_file = move || write_secret_file(&path, &serde_json::to_vec(&records)?);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_file).await {
            tracing::warn!("a restart would forget the lateness of an encoder: {error:#}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_lateness(arrived_at: u64, is_punctual: bool) -> StreamLateness {
        let fields = serde_json::json!({
            "decode_time_us": 1, "captured_at": 2, "arrived_at": arrived_at, "is_punctual": is_punctual,
        });
        serde_json::from_value(fields).unwrap()
    }

    #[tokio::test]
    async fn a_new_process_has_the_lateness_until_its_stream_is_punctual() {
        let (late, punctual) = (build_lateness(3, false), build_lateness(4, true));
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("lateness");
        let store = LatenessStore::open(path.clone()).unwrap();
        store.record_frame("camera", 1, "udp 127.0.0.1:1", late);
        while !path.exists() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let store = LatenessStore::open(path).unwrap();
        assert_eq!(store.list_candidates("camera", "udp 127.0.0.1:1").predecessor, Some(late));
        assert_eq!(store.list_candidates("camera", "udp 127.0.0.1:2").predecessor, None);
        store.record_frame("camera", 2, "udp 127.0.0.1:1", punctual);
        assert_eq!(store.list_candidates("camera", "udp 127.0.0.1:1").predecessor, Some(punctual));
    }

    #[tokio::test]
    async fn a_file_of_release_0_2_1_opens() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = r#"{"camera":["tcp",{"decode_time_us":1,"captured_at":2,"arrived_at":3}]}"#;
        std::fs::write(&file, text).unwrap();
        let candidates =
            LatenessStore::open(file.path().into()).unwrap().list_candidates("camera", "tcp");
        assert_eq!(candidates.predecessor, Some(build_lateness(3, false)));
    }

    #[test]
    fn lateness_outlasts_other_encoders_and_a_change_of_the_address_or_track() {
        let (store, late) = (LatenessStore::default(), build_lateness(4, false));
        store.record_frame("camera", 0, "udp 127.0.0.1:1", build_lateness(3, true));
        store.record_frame("camera", 0, "udp 127.0.0.1:1", late);
        for connection_id in 1..20 {
            store.record_frame("camera", connection_id, "tcp", build_lateness(5, true));
        }
        let records = store.list_candidates("camera", "udp 127.0.0.1:2").records;
        assert!(records.contains(&late) && records.len() == MAX_RECORDS_PER_STREAM);
        assert_eq!(store.list_candidates("renamed", "udp 127.0.0.1:1").other_records, [late]);
        store.record_frame("screen", 0, "tcp", build_lateness(7_200_000_000, true));
        assert_eq!(store.list_candidates("camera", "tcp").records, [late]);
    }
}
