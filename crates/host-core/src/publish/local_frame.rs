//! A published frame in the form in which its subscribers receive it.

use bytes::Bytes;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::time::MonotonicTime;

use super::{PublishReceipt, Publisher};
use crate::event::DeliveredFrame;
use crate::links::{FRAME_LIFETIME, to_microseconds_u32};

/// A full-quality frame that this host has just published.
pub struct LocalFrame<'a> {
    /// The name without the host prefix.
    pub track: &'a str,
    pub receipt: PublishReceipt,
    pub keyframe: bool,
    pub payload: Bytes,
    pub format: Bytes,
}

impl Publisher {
    pub fn describe_local_frame(
        &self,
        now: MonotonicTime,
        LocalFrame { track, receipt, keyframe, payload, format }: LocalFrame,
    ) -> Option<DeliveredFrame> {
        let track = self.tracks.values().find(|other| other.descriptor.local_name() == track)?;
        let edits = track.latest_frame_edits.clone();
        let removes_payload = edits.removes_payload();
        let captured_at = track.latest_frame_captured_at;
        Some(DeliveredFrame {
            metadata: FrameMetadata {
                track: track.descriptor.name.as_str().into(),
                incarnation: receipt.incarnation,
                sequence: receipt.sequence,
                timestamp_us: receipt.timestamp,
                keyframe,
                edits,
                rendition: 0,
                gap: false,
                delay_us: to_microseconds_u32(now - captured_at),
            },
            kind: track.descriptor.kind,
            payload: if removes_payload { Bytes::new() } else { payload },
            format: if removes_payload { format } else { Bytes::new() },
            expires_at: captured_at + FRAME_LIFETIME,
        })
    }
}
