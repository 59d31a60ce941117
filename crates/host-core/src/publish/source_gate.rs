//! Decides whether an encoder's own bytes may leave the publisher.
//!
//! A picture that is predicted from a hidden one shows what changed there. So once an edit
//! touches a group of pictures, none of its remaining source frames passes.

use std::time::Duration;

use trackmesh_protocol::stage::is_annex_b;
use trackmesh_protocol::time::SessionTimestamp;

use super::FrameAnnotations;
use super::edit_ledger::EditLedger;
use super::synthetic_payload::{has_raw_pixels, is_padding};
use super::video_signature::{has_inter_frame_syntax, has_long_start_code, has_video_signature};

const MAX_REFUSED_IDR_COUNT: u32 = 2;
/// The pictures from a recovery point on are taken to refer to none that is older than this.
const MAX_REFERENCE_AGE: Duration = Duration::from_secs(10);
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
    /// Audio, or video without pixels. It passes with its edits as metadata.
    Opaque,
    /// Video that the stage cannot decode. It passes only unedited.
    Undecodable {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VideoCodec {
    /// In Annex B.
    H264,
    Other,
}

impl VideoCodec {
    /// Returns `None` unless `payload` alone proves its codec, as a keyframe does.
    pub(super) fn detect(payload: &[u8]) -> Option<Self> {
        if inspect_units(payload).1 {
            return Some(Self::H264);
        }
        has_video_signature(payload).then_some(Self::Other)
    }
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
    /// What the encoder's connection has proven last. None of its later frames is `Opaque`.
    codec: Option<VideoCodec>,
    /// The same for the previous connection, until the current one sends a keyframe.
    previous_codec: Option<VideoCodec>,
    /// Whether the connection has flagged a keyframe. Until then, each signature counts as one.
    flags_keyframes: bool,
    /// Whether the connection has sent raw pixels. None of its later frames is `Opaque`.
    has_sent_pixels: bool,
    /// Whether the latest frame may continue encoded video whose keyframe preceded its connection.
    may_be_encoded: bool,
    /// Whether the connection has sent a payload that cannot be an inter frame.
    has_other_syntax: bool,
    /// Whether any connection has flagged a keyframe.
    has_flagged_keyframe: bool,
    /// Whether an edit has touched the frames since the latest keyframe.
    is_group_edited: bool,
    /// The timestamp of the latest keyframe, if an edit has touched the group before it. A later frame
    /// with an earlier timestamp may be predicted from that group, as in H.265 and MPEG-2.
    open_group_start: Option<SessionTimestamp>,
    /// The consecutive IDR pictures that were refused.
    refused_idr_count: u32,
}

impl SourceGate {
    /// Prepares for a connection whose format may be another.
    pub fn start_connection(&mut self) {
        (self.flags_keyframes, self.has_sent_pixels) = (false, false);
        (self.has_other_syntax, self.may_be_encoded) = (false, false);
        self.previous_codec = self.codec.take().or(self.previous_codec);
        if self.format == StreamFormat::Opaque {
            self.format = StreamFormat::Unknown;
        }
        // Its first frames may be predicted from pictures that an earlier edit hid.
        self.close();
    }

    /// `is_restarted` tells whether an earlier incarnation may have had the stream.
    pub fn classify_payload(
        &mut self,
        payload: &[u8],
        keyframe: bool,
        annotations: &FrameAnnotations,
        is_restarted: bool,
    ) -> PayloadKind {
        let detected_codec = VideoCodec::detect(payload);
        self.codec = detected_codec.or(annotations.codec).or(self.codec);
        self.flags_keyframes |= keyframe;
        self.has_flagged_keyframe |= keyframe;
        self.previous_codec.take_if(|_| keyframe);
        self.has_other_syntax = self.has_other_syntax
            || keyframe
            || !payload.is_empty() && !has_inter_frame_syntax(payload);
        let codec = self.codec.or(self.previous_codec);
        let is_h264 = match (codec, self.format) {
            (Some(VideoCodec::Other), _) => false,
            _ if detected_codec.is_some() => true,
            (_, StreamFormat::H264) => starts_as_h264(payload) || !keyframe || payload.is_empty(),
            (Some(VideoCodec::H264), _) | (_, StreamFormat::Unknown) => starts_as_h264(payload),
            (None, StreamFormat::Opaque) => false,
        };
        if !is_h264 {
            // An empty payload says nothing about the next one.
            if !payload.is_empty() {
                self.format = StreamFormat::Opaque;
            }
            return if codec.is_some() || has_long_start_code(payload) {
                PayloadKind::Undecodable {
                    keyframe: keyframe || detected_codec.is_some() && !self.flags_keyframes,
                }
            } else {
                // Most codecs have a signature only in their keyframes.
                let follows_restart =
                    is_restarted && annotations.awaits_first_keyframe && !self.has_flagged_keyframe;
                self.may_be_encoded = (follows_restart || !self.has_other_syntax)
                    && (self.may_be_encoded || !is_padding(payload));
                self.classify_unknown_payload(payload, keyframe)
            };
        }
        if std::mem::replace(&mut self.format, StreamFormat::H264) != StreamFormat::H264 {
            self.close();
        }
        let (slice_type, _) = inspect_units(payload);
        if slice_type == Some(IDR_SLICE_TYPE) { PayloadKind::Idr } else { PayloadKind::Dependent }
    }

    fn classify_unknown_payload(&mut self, payload: &[u8], keyframe: bool) -> PayloadKind {
        self.has_sent_pixels = self.has_sent_pixels || has_raw_pixels(payload);
        if !self.has_sent_pixels && !self.may_be_encoded {
            return PayloadKind::Opaque;
        }
        // Only an edit makes such a stream wait for a keyframe, and only if its source flags them.
        let awaits_keyframe =
            self.is_group_edited && (self.has_flagged_keyframe || self.may_be_encoded);
        PayloadKind::Undecodable {
            keyframe: keyframe || self.unedited_since.is_none() && !awaits_keyframe,
        }
    }

    /// Returns whether the frame may pass, unless it is `Opaque`.
    pub fn admit_frame(
        &mut self,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
        is_edited: bool,
        ledger: &EditLedger,
    ) -> bool {
        if !matches!(kind, PayloadKind::Dependent | PayloadKind::Undecodable { keyframe: false }) {
            let previous_start = self.unedited_since.unwrap_or_default();
            let follows_edit =
                self.is_group_edited || ledger.has_clear_between(previous_start, timestamp);
            self.open_group_start = (follows_edit && !kind.is_h264()).then_some(timestamp);
            (self.unedited_since, self.newest_timestamp) = (Some(timestamp), None);
            (self.refused_idr_count, self.is_group_edited) = (0, false);
        }
        let newest = self.newest_timestamp.map_or(timestamp, |newest| newest.max(timestamp));
        self.newest_timestamp = Some(newest);
        // An edit that has ended may have covered a frame that was lost, or a B-frame to come.
        let is_touched = is_edited
            || self.unedited_since.is_some_and(|first| ledger.has_clear_between(first, newest));
        self.is_group_edited |= is_touched;
        self.unedited_since.take_if(|_| is_touched);
        self.unedited_since.is_some() && Some(timestamp) >= self.open_group_start
    }

    /// Lets frames pass from a recovery point on, unless an edit may have hidden their references.
    pub fn open_at_recovery_point(
        &mut self,
        timestamp: SessionTimestamp,
        added_delay: Duration,
        ledger: &EditLedger,
    ) {
        let age_us = (added_delay + MAX_REFERENCE_AGE).as_micros() as u64;
        let oldest_reference = SessionTimestamp(timestamp.0.saturating_sub(age_us));
        if !self.is_group_edited && !ledger.has_clear_between(oldest_reference, timestamp) {
            self.unedited_since.get_or_insert(timestamp);
        }
    }

    pub fn refuse_frame(&mut self, kind: PayloadKind) {
        self.refused_idr_count =
            self.refused_idr_count.saturating_add((kind == PayloadKind::Idr).into());
        self.close();
    }

    /// Returns whether another IDR picture is likely to pass. A browser paces a large one beyond
    /// the delivery deadline, so that each request only freezes the track.
    pub fn may_open_at_idr(&self) -> bool {
        self.refused_idr_count < MAX_REFUSED_IDR_COUNT
    }

    /// Records a frame that was withheld because of an edit, and that later ones may refer to.
    pub fn record_hidden_frame(&mut self) {
        self.is_group_edited = true;
        self.close();
    }

    /// Lets no frame pass until the next IDR picture.
    pub fn close(&mut self) {
        self.unedited_since = None;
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
