//! Keeps the lateness of each track's encoder across its connections and restarts of the host.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use tokio::sync::watch;
use trackmesh_media::ingest::StreamLateness;
use trackmesh_support::{read_text_file, write_secret_file};

/// A record stays valid while its stream continues. A recent one tells that from another encoder.
const REFRESH_INTERVAL_US: u64 = 5_000_000;

/// By the name of the track and its rendition, each with what identifies its encoder.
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

    pub fn find_lateness(&self, stream: &str, source: &str) -> Option<StreamLateness> {
        self.records.borrow().get(stream).filter(|it| it.0 == source).map(|it| it.1)
    }

    /// Takes the lateness of a frame of `stream`.
    pub fn record_frame(&self, stream: &str, source: &str, lateness: Option<StreamLateness>) {
        self.records.send_if_modified(|records| {
            let Some(lateness) = lateness else { return records.remove(stream).is_some() };
            let is_due = records.get(stream).is_none_or(|(old_source, old)| {
                old_source != source
                    || old.arrived_at.0.abs_diff(lateness.arrived_at.0) >= REFRESH_INTERVAL_US
            });
            if is_due {
                records.insert(stream.to_owned(), (source.to_owned(), lateness));
            }
            is_due
        });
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

    #[tokio::test]
    async fn a_new_process_has_the_lateness_until_its_stream_is_punctual() {
        let fields = serde_json::json!({"decode_time_us": 1, "captured_at": 2, "arrived_at": 3});
        let lateness = Some(serde_json::from_value(fields).unwrap());
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("lateness");
        let store = LatenessStore::open(path.clone()).unwrap();
        store.record_frame("camera", "udp 127.0.0.1:1", lateness);
        while !path.exists() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let store = LatenessStore::open(path).unwrap();
        assert_eq!(store.find_lateness("camera", "udp 127.0.0.1:1"), lateness);
        assert_eq!(store.find_lateness("camera", "udp 127.0.0.1:2"), None);
        store.record_frame("camera", "udp 127.0.0.1:1", None);
        assert_eq!(store.find_lateness("camera", "udp 127.0.0.1:1"), None);
    }
}
