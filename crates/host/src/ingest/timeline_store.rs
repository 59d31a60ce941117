//! Keeps the verified timeline of each stream across connections and restarts of the host.

use std::collections::BTreeMap;
use std::path::PathBuf;

use tokio::sync::watch;
use trackmesh_media::ingest::VerifiedTimeline;
use trackmesh_support::write_secret_file;

/// Exceeds the streams of a host.
const MAX_TIMELINE_COUNT: usize = 512;

/// By `TRACK` or `TRACK/RENDITION`.
type Timelines = BTreeMap<String, VerifiedTimeline>;

#[derive(Default)]
pub struct TimelineStore(watch::Sender<Timelines>);

impl TimelineStore {
    /// Without a readable file, each running encoder is unverified, which is safe.
    pub fn open(path: PathBuf) -> Self {
        let stored = std::fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let (timelines, receiver) = watch::channel(stored.unwrap_or_default());
        tokio::spawn(write_timelines(path, receiver));
        Self(timelines)
    }

    pub fn find_timeline(&self, stream: &str) -> Option<VerifiedTimeline> {
        self.0.borrow().get(stream).copied()
    }

    pub fn record_timeline(&self, stream: &str, timeline: VerifiedTimeline) {
        if self.find_timeline(stream).is_none_or(|stored| !stored.is_close_to(&timeline)) {
            self.0.send_modify(|timelines| {
                if timelines.len() >= MAX_TIMELINE_COUNT {
                    timelines.pop_first();
                }
                timelines.insert(stream.to_owned(), timeline);
            });
        }
    }
}

/// No frame waits for the disk.
async fn write_timelines(path: PathBuf, mut receiver: watch::Receiver<Timelines>) {
    while receiver.changed().await.is_ok() {
        let (path, timelines) = (path.clone(), receiver.borrow_and_update().clone());
        let write_file = move || write_secret_file(&path, &serde_json::to_vec(&timelines)?);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write_file).await {
            tracing::warn!("encoders may need a confirmation after a restart: {error:#}");
        }
    }
}
