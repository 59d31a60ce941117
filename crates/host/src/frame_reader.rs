//! One local consumer's view of the delivered frames.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::broadcast::{self, error::RecvError};
use trackmesh_host_core::DeliveredFrame;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::limits::{MAX_HOSTS_PER_SESSION, MAX_TRACKS_PER_HOST};
use trackmesh_protocol::manifest::TrackKind;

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
    track_filter: BTreeSet<String>,
    /// The frame of each track that would follow without a gap.
    next_positions: HashMap<Arc<str>, (Incarnation, u64)>,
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
            track_filter,
            next_positions: HashMap::new(),
        })
    }

    /// Returns `None` once the host has stopped. Cancel safe.
    pub async fn read_frame(&mut self) -> Option<DeliveredFrame> {
        loop {
            let dropped_count = match self.frames.recv().await {
                Ok(frame) if !self.matches_filter(&frame.metadata.track) => continue,
                Ok(frame) if self.host.clock.now() > frame.expires_at => 1,
                Ok(frame) => return Some(self.mark_gap(Arc::unwrap_or_clone(frame))),
                Err(RecvError::Lagged(count)) => count,
                Err(RecvError::Closed) => return None,
            };
            self.host.reader_dropped_frames.fetch_add(dropped_count, Ordering::Relaxed);
        }
    }

    /// Asks the publisher of `track`, named `HOST/TRACK`, for a keyframe.
    pub fn request_keyframe(&self, track: Arc<str>) {
        let origin = self.origin;
        let call: Call = Box::new(move |state, now| match (origin, track.split_once('/')) {
            (FrameOrigin::Published, Some((_, name))) => {
                state.publishers.request_keyframe(name.to_owned(), None)
            }
            _ => state.core.request_keyframe(now, &track),
        });
        if self.host.calls.try_send(call).is_err() {
            tracing::debug!("keyframe request dropped, because the call queue is full");
        }
    }

    fn matches_filter(&self, track: &str) -> bool {
        self.track_filter.is_empty() || self.track_filter.contains(track)
    }

    /// Sets `gap` if this reader lacks the preceding frame, and requests the keyframe that its
    /// decoder then needs. The host core does both for the gaps that all readers share.
    fn mark_gap(&mut self, mut frame: DeliveredFrame) -> DeliveredFrame {
        if self.next_positions.len() > MAX_HOSTS_PER_SESSION * MAX_TRACKS_PER_HOST {
            self.next_positions.clear();
        }
        let metadata = &mut frame.metadata;
        let next = (metadata.incarnation, metadata.sequence.wrapping_add(1));
        let expected = self.next_positions.insert(metadata.track.clone(), next);
        let has_gap =
            metadata.sequence > 0 && expected != Some((metadata.incarnation, metadata.sequence));
        if has_gap && !metadata.gap && !metadata.keyframe && frame.kind == TrackKind::Video {
            self.request_keyframe(metadata.track.clone());
        }
        metadata.gap |= has_gap;
        frame
    }
}
