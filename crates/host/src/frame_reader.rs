//! One local consumer's view of the delivered frames.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::broadcast::{self, error::RecvError};
use trackmesh_host_core::{DeliveredFrame, ReadableFrame, ReaderCursor};
use trackmesh_media::output::describe_format;
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::manifest::{Bus, TrackKind};
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::time::MonotonicTime;

use crate::driver::Call;
use crate::handle::{HostError, HostHandle};

#[derive(Clone, Copy)]
pub(crate) enum FrameOrigin {
    /// The tracks to which the host is subscribed.
    Subscribed,
    /// The audio frames of those tracks that have overtaken a missing one.
    Early { lane: usize },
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
    /// If set, the reader skips the tracks of the other kind.
    pub(crate) kind_filter: Option<TrackKind>,
    /// `Monitor` adds the frames that no broadcast may play.
    pub(crate) bus: Bus,
    /// Whether a reader of the program gets monitor audio as muted frames, instead of not at all.
    pub(crate) mutes_monitor_audio: bool,
    /// A recorder also takes expired frames, and skips talkback.
    pub(crate) is_recorder: bool,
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
            FrameOrigin::Early { lane } => state.early_frames[lane].subscribe(),
            FrameOrigin::Published => state.published_frames.subscribe(),
        });
        let frames = subscription.await?;
        Ok(Self {
            host: host.clone(),
            origin,
            frames,
            track_filter: TrackFilter::new(&track_filter),
            kind_filter: None,
            bus: Bus::Program,
            mutes_monitor_audio: false,
            is_recorder: false,
            cursor: ReaderCursor::default(),
        })
    }

    fn is_off_air(&self, frame: &DeliveredFrame) -> bool {
        frame.bus == Bus::Monitor && self.bus == Bus::Program
    }

    /// Returns `None` once the host has stopped. Cancel safe.
    pub async fn read_frame(&mut self) -> Option<DeliveredFrame> {
        loop {
            let dropped_count = match self.frames.recv().await {
                Ok(frame)
                    if self.is_off_air(&frame)
                        && !(self.mutes_monitor_audio && frame.kind == TrackKind::Audio) =>
                {
                    continue;
                }
                Ok(frame) if self.is_recorder && frame.is_talkback => continue,
                Ok(frame) if self.kind_filter.is_some_and(|kind| kind != frame.kind) => continue,
                Ok(frame) if !self.track_filter.contains(&frame.metadata.track) => continue,
                Ok(frame) => match self
                    .cursor
                    .accept_frame(self.get_expiry_time(), Arc::unwrap_or_clone(frame))
                {
                    Some(ReadableFrame { frame, needs_keyframe }) => {
                        if needs_keyframe {
                            self.request_recovery(frame.metadata.track.clone());
                        }
                        return Some(if self.is_off_air(&frame) {
                            mute_frame(frame)
                        } else {
                            frame
                        });
                    }
                    None => 1,
                },
                Err(RecvError::Lagged(count)) => count,
                Err(RecvError::Closed) => return None,
            };
            self.host.reader_dropped_frames.fetch_add(dropped_count, Ordering::Relaxed);
        }
    }

    fn get_expiry_time(&self) -> MonotonicTime {
        if self.is_recorder { MonotonicTime::MIN } else { self.host.clock.now() }
    }

    /// Requests a keyframe after a gap. One from the media stage would lower a recording's quality.
    pub(crate) fn request_recovery(&self, track: Arc<str>) {
        match self.is_recorder {
            true => self.request_source_keyframe(track),
            false => self.request_keyframe(track),
        }
    }

    /// Asks only the encoder of this host's `track`, named `HOST/TRACK`, for a keyframe.
    fn request_source_keyframe(&self, track: Arc<str>) {
        let name = track.split_once('/').unwrap_or_default().1.to_owned();
        self.host
            .calls
            .try_send(Box::new(|state, _| state.publishers.request_keyframe(name, None)))
            .ok();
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

/// Returns `frame` as a `mute` would leave it: with its format, and none of its content.
fn mute_frame(mut frame: DeliveredFrame) -> DeliveredFrame {
    let (payload, metadata) = (std::mem::take(&mut frame.payload), &mut frame.metadata);
    if !metadata.edits.removes_payload() {
        frame.format = describe_format(&payload, metadata.keyframe).unwrap_or_default();
        let (id, target_timestamp_us) = (EditId(0), metadata.timestamp_us);
        metadata.edits.insert(AppliedEdit {
            id,
            target_timestamp_us,
            operation: EditOperation::Mute,
        });
        metadata.silent = false;
    }
    frame
}
