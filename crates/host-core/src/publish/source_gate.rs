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
const PARAMETER_SET_TYPES: [u8; 2] = [7, 8];
/// In H.264, this would be an SEI with a `nal_ref_idc` that the standard forbids.
const H265_DELIMITER_HEADER: [u8; 2] = [0x46, 0x01];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PayloadKind {
    /// Not H.264. It passes with its edits as metadata.
    Opaque,
    Idr,
    /// Any other frame of an H.264 stream.
    Dependent,
}

/// What the earlier frames of an encoder have shown. It decides the frames that are ambiguous.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum StreamFormat {
    #[default]
    Unknown,
    /// Holds until a frame with an SPS and a PPS, because a big-endian counter at the start of a
    /// payload can look like a start code.
    Opaque,
    /// Holds until an opaque keyframe, so that a damaged frame is not opaque.
    H264,
}

#[derive(Default)]
pub(super) struct SourceGate {
    /// The timestamp of the latest IDR picture, while no edit has touched its group.
    unedited_since: Option<SessionTimestamp>,
    /// The greatest timestamp since the latest IDR picture.
    pub newest_timestamp: Option<SessionTimestamp>,
    pub format: StreamFormat,
}

impl SourceGate {
    pub fn classify_payload(&mut self, payload: &[u8], keyframe: bool) -> PayloadKind {
        let (slice_type, has_parameter_sets) = inspect_units(payload);
        let is_h264 = has_parameter_sets
            || match self.format {
                StreamFormat::Unknown => starts_as_h264(payload),
                StreamFormat::Opaque => false,
                StreamFormat::H264 => starts_as_h264(payload) || !keyframe || payload.is_empty(),
            };
        if !is_h264 {
            // An empty payload says nothing about the next one.
            if !payload.is_empty() {
                self.format = StreamFormat::Opaque;
            }
            return PayloadKind::Opaque;
        }
        if std::mem::replace(&mut self.format, StreamFormat::H264) != StreamFormat::H264 {
            self.close();
        }
        if slice_type == Some(IDR_SLICE_TYPE) { PayloadKind::Idr } else { PayloadKind::Dependent }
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

fn starts_as_h264(payload: &[u8]) -> bool {
    let first_header = payload.iter().skip_while(|byte| **byte == 0).skip(1).take(2);
    is_annex_b(payload) && first_header.ne(&H265_DELIMITER_HEADER)
}

/// If `payload` starts with a start code, returns the type of its first slice, and whether an SPS
/// and a PPS precede that. Its first NAL unit may have any type, also an unspecified one.
fn inspect_units(payload: &[u8]) -> (Option<u8>, bool) {
    let zero_count = payload.iter().take_while(|byte| **byte == 0).count();
    if zero_count < 2 || payload.get(zero_count) != Some(&1) {
        return (None, false);
    }
    let headers = payload.windows(4).filter(|bytes| bytes.starts_with(&START_CODE));
    let mut has_sets = [false; 2];
    let slice_type = headers.map(|bytes| bytes[3] & UNIT_TYPE_MASK).find(|unit_type| {
        for (has_set, set_type) in has_sets.iter_mut().zip(PARAMETER_SET_TYPES) {
            *has_set |= *unit_type == set_type;
        }
        (FIRST_SLICE_TYPE..=IDR_SLICE_TYPE).contains(unit_type)
    });
    (slice_type, !has_sets.contains(&false))
}
