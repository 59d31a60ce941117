//! Decides whether an encoder's own bytes may leave the publisher.
//!
//! An H.264 picture that is predicted from a hidden one shows what changed there. So once an edit
//! touches a group of pictures, none of its remaining source frames passes.

use trackmesh_protocol::stage::is_annex_b;
use trackmesh_protocol::time::SessionTimestamp;

use super::edit_ledger::EditLedger;

const START_CODE: [u8; 3] = [0, 0, 1];
/// The forbidden bit and the type of a NAL unit header.
const UNIT_TYPE_MASK: u8 = 0x9f;
const FIRST_SLICE_TYPE: u8 = 1;
const IDR_SLICE_TYPE: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PayloadKind {
    /// Not H.264. It passes with its edits as metadata.
    Opaque,
    Idr,
    /// Any other frame of an H.264 stream.
    Dependent,
}

#[derive(Default)]
pub(super) struct SourceGate {
    /// The timestamp of the latest IDR picture, while no edit has touched its group.
    unedited_since: Option<SessionTimestamp>,
    /// The greatest timestamp since the latest IDR picture.
    pub newest_timestamp: Option<SessionTimestamp>,
    /// Holds from an IDR picture to an opaque keyframe, so that a damaged frame is not opaque.
    pub is_h264: bool,
}

impl SourceGate {
    pub fn classify_payload(&mut self, payload: &[u8], keyframe: bool) -> PayloadKind {
        if !is_annex_b(payload) {
            self.is_h264 &= !keyframe;
            return if self.is_h264 { PayloadKind::Dependent } else { PayloadKind::Opaque };
        }
        let headers = payload.windows(4).filter(|bytes| bytes.starts_with(&START_CODE));
        let mut unit_types = headers.map(|bytes| bytes[3] & UNIT_TYPE_MASK);
        let slice_type = unit_types.find(|it| (FIRST_SLICE_TYPE..=IDR_SLICE_TYPE).contains(it));
        let is_idr = slice_type == Some(IDR_SLICE_TYPE);
        self.is_h264 |= is_idr;
        if is_idr { PayloadKind::Idr } else { PayloadKind::Dependent }
    }

    /// Returns whether the frame may pass, if it is H.264.
    pub fn admit_frame(
        &mut self,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
        is_edited: bool,
        ledger: &EditLedger,
    ) -> bool {
        if kind != PayloadKind::Dependent {
            (self.unedited_since, self.newest_timestamp) = (Some(timestamp), None);
        }
        let newest = self.newest_timestamp.map_or(timestamp, |newest| newest.max(timestamp));
        self.newest_timestamp = Some(newest);
        // An edit that has ended may have covered a frame that was lost, or a B-frame to come.
        self.unedited_since.take_if(|first| is_edited || ledger.has_clear_between(*first, newest));
        self.unedited_since.is_some()
    }

    /// Lets no frame pass until the next IDR picture.
    pub fn close(&mut self) {
        self.unedited_since = None;
    }
}
