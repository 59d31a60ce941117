//! Classifies the payloads of an encoder as declared opaque, as H.264, or as neither.

use trackmesh_protocol::stage::is_annex_b;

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
    /// Audio, or video that is declared to hold no picture. It passes with its edits as metadata.
    Opaque,
    /// Video that may hold a picture, and that the stage cannot decode. It passes only unedited.
    Undeclared {
        keyframe: bool,
    },
    Idr,
    /// Any other frame of an H.264 stream.
    Dependent,
}

impl PayloadKind {
    pub fn is_h264(self) -> bool {
        matches!(self, Self::Idr | Self::Dependent)
    }
}

/// The format of an encoder's connection. Mistaking one undeclared format for the other reveals
/// nothing, because neither passes an edit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum StreamFormat {
    /// The connection has sent no byte.
    #[default]
    Unknown,
    Opaque,
    /// Holds until a frame with an SPS and a PPS, because a big-endian counter at the start of a
    /// payload can look like a start code.
    Undeclared,
    /// Holds until a keyframe without a start code, so that a damaged frame does not end it.
    H264,
}

impl StreamFormat {
    /// Updates the format for the connection's next video frame, and returns that frame's kind.
    pub fn classify_payload(
        &mut self,
        payload: &[u8],
        keyframe: bool,
        is_opaque: bool,
    ) -> PayloadKind {
        let (slice_type, has_parameter_sets) = inspect_units(payload);
        *self = match *self {
            _ if is_opaque => Self::Opaque,
            _ if has_parameter_sets => Self::H264,
            Self::Opaque | Self::Unknown if payload.is_empty() => Self::Unknown,
            Self::H264 if !keyframe || payload.is_empty() => Self::H264,
            Self::Opaque | Self::Unknown | Self::H264 if starts_as_h264(payload) => Self::H264,
            _ => Self::Undeclared,
        };
        match self {
            Self::Opaque => PayloadKind::Opaque,
            Self::Unknown | Self::Undeclared => PayloadKind::Undeclared { keyframe },
            Self::H264 if slice_type == Some(IDR_SLICE_TYPE) => PayloadKind::Idr,
            Self::H264 => PayloadKind::Dependent,
        }
    }
}

/// Returns whether the first slice of an H.264 access unit has the type B.
pub(super) fn starts_with_b_slice(payload: &[u8]) -> bool {
    let mut units = payload.windows(5).filter(|bytes| bytes.starts_with(&START_CODE));
    let slice = units.find(|bytes| bytes[3] & UNIT_TYPE_MASK == FIRST_SLICE_TYPE);
    // The Exp-Golomb codes of `first_mb_in_slice` = 0, and of `slice_type` = 1 or 6.
    slice.is_some_and(|bytes| bytes[4] >> 4 == 0b1010 || bytes[4] >> 2 == 0b10_0111)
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
