//! One local consumer's view of the delivered frames.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::broadcast::{self, error::RecvError};
use trackmesh_host_core::{DeliveredFrame, ReadableFrame, ReaderCursor};
use trackmesh_protocol::name::fold_name;

use crate::driver::Call;
use crate::handle::{HostError, HostHandle};

#[derive(Clone, Copy)]
pub(crate) enum FrameOrigin {
    /// The tracks to which the host is subscribed.
    Subscribed,
    /// The host's own tracks.
    Published,
}

/// Yields frames that are still within their deadline. A reader that falls behind loses frames,
/// sees `gap` on the next one of each track, and delays neither the host nor another reader.
pub struct FrameReader {
    host: HostHandle,
    origin: FrameOrigin,
    frames: broadcast::Receiver<Arc<DeliveredFrame>>,
    track_filter: TrackFilter,
    cursor: ReaderCursor,
}

impl FrameReader {
    /// Reads the tracks in `track_filter`, named `HOST/TRACK`, or all tracks if it is empty.
    pub async fn open(
        host: &HostHandle,
        track_filter: BTreeSet<String>,
    ) -> Result<Self, HostError> {
        Self::open_with_origin(host, FrameOrigin::Subscribed, track_filter).await
    }

    pub(crate) async fn open_with_origin(
        host: &HostHandle,
        origin: FrameOrigin,
        track_filter: BTreeSet<String>,
    ) -> Result<Self, HostError> {
        let subscription = host.call(move |state, _| match origin {
            FrameOrigin::Subscribed => state.frames.subscribe(),
            FrameOrigin::Published => state.published_frames.subscribe(),
        });
        let frames = subscription.await?;
        Ok(Self {
            host: host.clone(),
            origin,
            frames,
            track_filter: TrackFilter::new(&track_filter),
            cursor: ReaderCursor::default(),
        })
    }

    /// Returns `None` once the host has stopped. Cancel safe.
    pub async fn read_frame(&mut self) -> Option<DeliveredFrame> {
        loop {
            let dropped_count = match self.frames.recv().await {
                Ok(frame) if !self.track_filter.contains(&frame.metadata.track) => continue,
                Ok(frame) => match self
                    .cursor
                    .accept_frame(self.host.clock.now(), Arc::unwrap_or_clone(frame))
                {
                    Some(ReadableFrame { frame, needs_keyframe }) => {
                        if needs_keyframe {
                            self.request_keyframe(frame.metadata.track.clone());
                        }
                        return Some(frame);
                    }
                    None => 1,
                },
                Err(RecvError::Lagged(count)) => count,
                Err(RecvError::Closed) => return None,
            };
            self.host.reader_dropped_frames.fetch_add(dropped_count, Ordering::Relaxed);
        }
    }

    /// Asks the publisher of `track`, named `HOST/TRACK`, for a keyframe.
    pub fn request_keyframe(&self, track: Arc<str>) {
        let origin = self.origin;
        let call: Call = Box::new(move |state, now| {
            let Some(manifest) = &state.manifest else { return };
            let track = manifest.spell_track(&track);
            match (origin, track.split_once('/')) {
                (FrameOrigin::Published, Some((_, name))) => {
                    if !state.core.request_stage_keyframe(name) {
                        state.publishers.request_keyframe(name.to_owned(), None)
                    }
                }
                _ => state.core.request_keyframe(now, &track),
            }
        });
        if self.host.calls.try_send(call).is_err() {
            tracing::debug!("keyframe request dropped, because the call queue is full");
        }
    }
}

/// Selects tracks by any equivalent spelling of `HOST/TRACK`, or all tracks if it has no name.
pub(crate) struct TrackFilter(BTreeSet<Vec<String>>);

impl TrackFilter {
    pub fn new(tracks: &BTreeSet<String>) -> Self {
        Self(tracks.iter().map(|track| fold_track_name(track)).collect())
    }

    pub fn contains(&self, track: &str) -> bool {
        self.0.is_empty() || self.0.contains(&fold_track_name(track))
    }
}

fn fold_track_name(track: &str) -> Vec<String> {
    track.split('/').map(fold_name).collect()
}
