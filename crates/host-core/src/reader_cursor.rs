//! The last stage of delivery: what one local reader gets of the frames that the host delivered.

use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::limits::{MAX_HOSTS_PER_SESSION, MAX_TRACKS_PER_HOST};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::MonotonicTime;

use crate::DeliveredFrame;

/// One reader's position in each track.
#[derive(Debug, Default)]
pub struct ReaderCursor {
    /// The latest frame of each track.
    last_positions: BTreeMap<Arc<str>, (Incarnation, u64)>,
}

pub struct ReadableFrame {
    pub frame: DeliveredFrame,
    /// The driver must request a keyframe, because only this reader lacks the preceding frame.
    /// The host core requests one for each gap that all readers share.
    pub needs_keyframe: bool,
}

impl ReaderCursor {
    /// Call this when the reader is ready for `frame`. Returns `None` if the frame has expired,
    /// and sets `gap` if the reader lacks the preceding one.
    pub fn accept_frame(
        &mut self,
        now: MonotonicTime,
        mut frame: DeliveredFrame,
    ) -> Option<ReadableFrame> {
        if now > frame.expires_at {
            return None;
        }
        if self.last_positions.len() > MAX_HOSTS_PER_SESSION * MAX_TRACKS_PER_HOST {
            self.last_positions.clear();
        }
        let metadata = &mut frame.metadata;
        let position = (metadata.incarnation, metadata.sequence);
        let expected = frame.previous_sequence.map(|sequence| (metadata.incarnation, sequence));
        let has_gap = self.last_positions.insert(metadata.track.clone(), position) != expected;
        let needs_keyframe =
            has_gap && !metadata.gap && !metadata.keyframe && frame.kind == TrackKind::Video;
        metadata.gap |= has_gap;
        Some(ReadableFrame { frame, needs_keyframe })
    }
}
