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
    /// The frame of each track that would follow without a gap.
    next_positions: BTreeMap<Arc<str>, (Incarnation, u64)>,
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
        if self.next_positions.len() > MAX_HOSTS_PER_SESSION * MAX_TRACKS_PER_HOST {
            self.next_positions.clear();
        }
        let metadata = &mut frame.metadata;
        let next = (metadata.incarnation, metadata.sequence.wrapping_add(1));
        let expected = self.next_positions.insert(metadata.track.clone(), next);
        let has_gap =
            metadata.sequence > 0 && expected != Some((metadata.incarnation, metadata.sequence));
        let needs_keyframe =
            has_gap && !metadata.gap && !metadata.keyframe && frame.kind == TrackKind::Video;
        metadata.gap |= has_gap;
        Some(ReadableFrame { frame, needs_keyframe })
    }
}
