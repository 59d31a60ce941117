//! Keeps the lateness of each track's encoder across its connections and restarts of the host.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use tokio::sync::watch;
use trackmesh_media::ingest::StreamLateness;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_support::{read_text_file, write_secret_file};

/// A record stays valid while its stream continues. A recent one tells that from another encoder.
const REFRESH_INTERVAL_US: u64 = 5_000_000;
/// The directors list an ended edit for this long, so a new process knows no older `clear`.
const KNOWN_CLEAR_AGE_US: u64 = 10_000_000;

/// By the name of the track and its rendition.
type LatenessRecords = BTreeMap<String, StreamLateness>;

#[derive(Default)]
pub struct LatenessStore {
    records: watch::Sender<LatenessRecords>,
    first_frame_at: Option<SessionTimestamp>,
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
        Ok(Self { records, first_frame_at: None })
    }

    pub fn find_lateness(&self, stream: &str) -> Option<StreamLateness> {
        self.records.borrow().get(stream).copied()
    }

    /// Takes the lateness of a frame of `stream`. Returns whether this process knows each edit that
    /// has ended since the frame's capture.
    pub fn record_frame(
        &mut self,
        now: SessionTimestamp,
        stream: &str,
        lateness: Option<StreamLateness>,
    ) -> bool {
        self.records.send_if_modified(|records| {
            let Some(lateness) = lateness else { return records.remove(stream).is_some() };
            let is_due = (records.get(stream))
                .is_none_or(|old| old.arrived_at.0.abs_diff(now.0) >= REFRESH_INTERVAL_US);
            if is_due {
                records.insert(stream.to_owned(), lateness);
            }
            is_due
        });
        let first_frame_at = *self.first_frame_at.get_or_insert(now);
        lateness.is_none_or(|it| it.captured_at.0 + KNOWN_CLEAR_AGE_US >= first_frame_at.0)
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
    async fn a_new_process_has_the_lateness_and_withholds_frames_whose_clears_it_may_lack() {
        let build_lateness = |captured_s: u64| -> StreamLateness {
            let fields = serde_json::json!({
                "decode_time_us": 0, "captured_at": captured_s * 1_000_000, "arrived_at": 100_000_000,
            });
            serde_json::from_value(fields).unwrap()
        };
        let directory = tempfile::tempdir().unwrap();
        let (path, now) = (directory.path().join("lateness"), SessionTimestamp(100_000_000));
        let mut store = LatenessStore::open(path.clone()).unwrap();
        assert!(store.record_frame(now, "camera", Some(build_lateness(93))));
        while !path.exists() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let mut store = LatenessStore::open(path).unwrap();
        assert_eq!(store.find_lateness("camera"), Some(build_lateness(93)));
        assert!(!store.record_frame(now, "camera", Some(build_lateness(89))));
        assert!(store.record_frame(now, "camera", Some(build_lateness(90))));
        assert!(store.record_frame(now, "camera", None));
        assert_eq!(store.find_lateness("camera"), None);
    }
}
