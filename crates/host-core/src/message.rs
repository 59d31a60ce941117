//! The messages that hosts exchange over links. The link's version covers this format.
//!
//! A message starts with a varint: 0 for a signal, 1 for a segment, 2 for an observation, 3 for
//! a proxy message, 4 for an edit page, and otherwise the stream of a fragment. Segments are a
//! signature and MessagePack; everything else is postcard.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trackmesh_protocol::codec;
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId, StreamId, TrackId};
use trackmesh_protocol::keys::Signature;
use trackmesh_protocol::limits::{MAX_FRAME_BYTES, MAX_RENDITIONS_PER_TRACK};
use trackmesh_protocol::proxy::Envelope;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};
use trackmesh_transport::MAX_MEDIA_MESSAGE_BYTES;

use crate::edit_log::ChangeCodec;
pub use crate::edit_log::{EditChange, EditPage, LogDigest, LogHead};
pub use crate::encryption::{
    FrameDecryptor, FrameEncryptor, Keyring, SignedContent, StreamKeys, WrappedKeys,
};
pub use crate::segment::{Segment, SegmentDelta};

const SIGNAL_TAG: u8 = 0;
const SEGMENT_TAG: u8 = 1;
const OBSERVATION_TAG: u8 = 2;
const PROXY_TAG: u8 = 3;
const EDIT_PAGE_TAG: u8 = 4;
const FIRST_STREAM_TAG: u64 = 5;
const STREAMS_PER_TRACK: u64 = MAX_RENDITIONS_PER_TRACK as u64 + 1;
const MAX_FRAGMENT_HEADER_BYTES: usize = 32;
/// The tag and all fields of an edit page but its changes.
const MAX_EDIT_PAGE_HEADER_BYTES: usize = 152;
const MIN_FRAGMENT_PAYLOAD_BYTES: usize = MAX_MEDIA_MESSAGE_BYTES - MAX_FRAGMENT_HEADER_BYTES;
const MAX_FRAGMENTS_PER_FRAME: usize = MAX_FRAME_BYTES / MIN_FRAGMENT_PAYLOAD_BYTES + 2;
/// Each fragment but the last belongs to the parity group `index % PARITY_GROUP_COUNT`.
pub const PARITY_GROUP_COUNT: usize = 8;
const FLAG_BITS: u16 = 3;
const LAST_FLAG: u16 = 1;
const EXCESS_FLAG: u16 = 2;
const PARITY_FLAG: u16 = 4;
/// Keeps arithmetic on received frame numbers far from overflow.
const MAX_FRAME_NUMBER: u64 = 1 << 48;

#[derive(Clone, Debug, PartialEq)]
pub enum PeerMessage {
    Fragment(FragmentHeader),
    /// The XOR of one group of a frame's fragments. `index` is the group.
    Parity(FragmentHeader),
    Segment(Segment),
    Signal(StreamId, Signal),
    Observation(Observation),
    Proxy(ProxyMessage),
    EditPage(EditPage),
}

/// Precedes one datagram-sized part of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentHeader {
    pub stream: StreamId,
    pub incarnation: Incarnation,
    pub segment: u32,
    /// Counts the frames sent on this stream within `incarnation`, without gaps.
    pub frame: u64,
    pub index: u16,
    pub last: bool,
    /// The frame exceeds the declared bitrate, and may use only idle uplinks.
    pub excess: bool,
}

/// Precedes the encrypted payload in the concatenated fragments of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedFrameHeader", into = "PackedFrameHeader")]
pub struct FrameHeader {
    /// The timestamp minus `Segment::base_timestamp`.
    pub timestamp_offset_us: i64,
    /// The track's sequence number minus the stream's frame number.
    pub sequence_offset: u64,
    /// The sequence number minus that of the stream's previous frame, sent or not. It is 0 if that
    /// frame has no sequence number.
    pub sequence_step: u64,
    pub frame_type: FrameType,
    /// The version of the track's edit log that gives the frame its edits.
    pub edit_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameType {
    Dependent,
    Keyframe,
    /// A keyframe at a picture that is one of the encoder too, while a subscriber is also in the route
    /// of another rendition.
    SwitchKeyframe,
    /// See `FrameMetadata::silent`.
    Silent,
}

/// The fields of `FrameHeader`, with `sequence_step << 2 | frame_type` as the third.
type PackedFrameHeader = (i64, u64, u64, u64);

impl From<FrameHeader> for PackedFrameHeader {
    fn from(header: FrameHeader) -> Self {
        let step_and_type = header.sequence_step << 2 | header.frame_type as u64;
        (header.timestamp_offset_us, header.sequence_offset, step_and_type, header.edit_version)
    }
}

impl From<PackedFrameHeader> for FrameHeader {
    fn from(
        (timestamp_offset_us, sequence_offset, step_and_type, edit_version): PackedFrameHeader,
    ) -> Self {
        let frame_type = match step_and_type & 3 {
            0 => FrameType::Dependent,
            1 => FrameType::Keyframe,
            2 => FrameType::SwitchKeyframe,
            _ => FrameType::Silent,
        };
        let sequence_step = step_and_type >> 2;
        Self { timestamp_offset_us, sequence_offset, sequence_step, frame_type, edit_version }
    }
}

impl FrameHeader {
    /// Returns the metadata that the payload's encryption authenticates.
    pub fn encode_metadata(&self) -> [u8; 32] {
        let (offset_us, sequence_offset, step_and_type, edit_version) = (*self).into();
        let fields = [offset_us.cast_unsigned(), sequence_offset, step_and_type, edit_version];
        fields.map(u64::to_be_bytes).as_flattened().try_into().expect("4 fields have 32 bytes")
    }

    pub fn is_keyframe(&self) -> bool {
        self.frame_type != FrameType::Dependent
    }
}

/// A control message about one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// From a backup: the newest frame of which it has a fragment.
    Advertisement {
        incarnation: Incarnation,
        segment: u32,
        frame: u64,
    },
    /// Asks for a segment that a fragment or advertisement named.
    SegmentRequest {
        segment: u32,
    },
    RepairRequest(RepairRequest),
    /// Ends the sender's lease. From a child, it answers `OffloadRequest`: another supplier delivers.
    RepairRelease {
        route: RouteId,
    },
    /// The sender refuses a repair, or stops supplying the receiver.
    Decline {
        route: RouteId,
    },
    /// The message's origin time is `KeyframeRequest::captured_at`.
    KeyframeRequest,
    /// The sender needs its uplink for a starved host, and asks the receiver to find another
    /// supplier. It sends its copy until `RepairRelease`, and repeats the request while that is suspended.
    OffloadRequest {
        route: RouteId,
    },
    /// Asks for the changes of the track's edit log after `base_version`.
    EditRequest {
        incarnation: Incarnation,
        base_version: u64,
    },
    /// To the publisher: the sender needs a keyframe and gets no frames. Only an idle encoder is
    /// asked, because otherwise the path is at fault, and the next frame repeats the request.
    IdleKeyframeRequest,
    /// To the parent: the sender's downlink has no room for the stream. It expires unless repeated.
    Pause,
    /// Starts, renews or ends a second copy of an audio stream. The receiver does not answer.
    CopyRequest {
        is_needed: bool,
    },
    /// To the parent: the sender or one of its descendants has skipped a video frame.
    SkipReport,
    SegmentDelta(SegmentDelta),
    /// As `KeyframeRequest`, for a frame that may still arrive in time.
    EarlyKeyframeRequest,
}

/// What the sender has observed of a host, regardless of any stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    /// The source address of the receiver's datagrams.
    Address(SocketAddr),
    /// To a restarted host: the greatest timestamp that the sender received from its earlier
    /// incarnations, on any track.
    Timestamp(Option<SessionTimestamp>),
    /// The heartbeats of this host have stopped or, if it is the sender, will stop at its exit.
    Silence(HostId),
    /// The sender has paused or its monotonic clock has jumped, and it reaches no director.
    ClockGap { sent_at: MonotonicTime },
    /// Answers `ClockGap` with the sender's session clock.
    SessionTime { sent_at: MonotonicTime, timestamp: SessionTimestamp },
    /// The source of the sender's track is alive, and its picture at `timestamp` is still current.
    StillPicture { track: TrackId, timestamp: SessionTimestamp },
}

/// Finds or uses a path to the directors through other hosts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProxyMessage {
    /// The sender reaches no director, and asks for an `Offer`.
    Solicitation,
    /// The sender reaches a director, which has committed `revision`.
    Offer { revision: u64 },
    /// On its way to a director. `hop_count` includes this link.
    Request { hop_count: u8, envelope: Envelope },
    /// On its way to `envelope.host`.
    Chunk { hop_count: u8, envelope: Envelope },
    /// Answers a `Solicitation`: the sender keeps a renewal with `revision` for the receiver.
    RenewalOffer { revision: u64 },
    /// Asks for that renewal.
    RenewalRequest,
    /// Answers a `RenewalRequest`.
    Renewal(Envelope),
    /// The requests of `host` now reach a replica that does not have its connection.
    PathChanged { hop_count: u8, host: HostId },
}

/// Asks for the missing fragments from `first_frame` on and, unless the cause is `Hole`, for a
/// lease on the live ones. Repeating the request renews the lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest {
    pub incarnation: Incarnation,
    pub route: RouteId,
    pub cause: RepairCause,
    /// Whether the parent has stopped delivering even late frames or, for `Offload`, may have.
    pub is_starved: bool,
    pub first_frame: u64,
    /// What the sender has of `first_frame` and the frames after it.
    pub holdings: Vec<Holding>,
}

/// Why a host asks for a repair, in increasing order of precedence at the supplier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepairCause {
    /// One frame is close to its deadline, or the parent is about to be suspected. Covers only `holdings`.
    Hole,
    /// The parent is alive and delivers nothing in time.
    Lag,
    /// The parent sheds this copy or is leaving.
    Declined,
    /// The parent is suspected of failure.
    Silence,
    /// The sender's supplier sent `Signal::OffloadRequest`. The discriminant sets the precedence,
    /// and the variant's position sets the wire value.
    Offload = -1,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    Complete,
    /// Bit `index % 8` of byte `index / 8` is set for each fragment held.
    Partial(Vec<u8>),
}

impl Holding {
    pub fn contains(&self, index: usize) -> bool {
        match self {
            Self::Complete => true,
            Self::Partial(bitmap) => {
                bitmap.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
            }
        }
    }
}

/// Stream tag, incarnation, segment, frame, and the index with its three flags.
type PackedFragmentHeader = (u64, u32, u32, u64, u16);

pub(crate) fn append_postcard(mut buffer: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, &mut buffer).expect("a Vec accepts any length");
    buffer
}

pub fn encode_signal(stream: StreamId, signal: &Signal) -> Bytes {
    append_postcard(vec![SIGNAL_TAG], &(stream, signal)).into()
}

pub fn encode_observation(observation: Observation) -> Bytes {
    append_postcard(vec![OBSERVATION_TAG], &observation).into()
}

pub fn encode_proxy_message(message: &ProxyMessage) -> Bytes {
    append_postcard(vec![PROXY_TAG], message).into()
}

/// `keyring` is that of the segment's publisher.
pub fn encode_segment(segment: &Segment, keyring: &mut Keyring) -> Bytes {
    let content = codec::encode_wire(segment);
    let signature = keyring.sign_message(SignedContent::Segment, &content);
    [&[SEGMENT_TAG], &signature.0[..], &content].concat().into()
}

/// Returns the signature of the segment in `message`, and the bytes that it covers.
pub fn split_segment(message: &[u8]) -> Option<(Signature, &[u8])> {
    let (signature, content) = message.strip_prefix(&[SEGMENT_TAG])?.split_first_chunk()?;
    Some((Signature(*signature), content))
}

/// Splits `changes` into pages of one datagram each. `page` is the first one, without changes.
pub fn encode_edit_pages(
    mut page: EditPage,
    changes: impl Iterator<Item = (u64, EditChange)>,
) -> impl Iterator<Item = Bytes> {
    let mut changes = changes.peekable();
    std::iter::from_fn(move || {
        changes.peek()?;
        let mut page_bytes = MAX_EDIT_PAGE_HEADER_BYTES;
        let mut codec = ChangeCodec::default();
        while let Some(change) = changes.next_if(|(version, change)| {
            page_bytes += append_postcard(Vec::new(), &codec.pack_change(*version, change)).len();
            page_bytes <= MAX_MEDIA_MESSAGE_BYTES
        }) {
            page.changes.push(change);
        }
        let message = append_postcard(vec![EDIT_PAGE_TAG], &page);
        page.base_version = page.get_last_version();
        page.changes.clear();
        Some(message.into())
    })
}

pub fn is_segment(message: &[u8]) -> bool {
    message.first() == Some(&SEGMENT_TAG)
}

/// Splits a frame into messages that share one buffer.
///
/// `header` supplies every field but `index` and `last`.
pub fn encode_fragments(
    header: FragmentHeader,
    frame_header: &FrameHeader,
    mut payload: &[u8],
) -> Vec<(FragmentHeader, Bytes)> {
    let stream_tag = FIRST_STREAM_TAG
        + u64::from(header.stream.track.0) * STREAMS_PER_TRACK
        + u64::from(header.stream.rendition);
    let max_header_count = payload.len() / MIN_FRAGMENT_PAYLOAD_BYTES + 2;
    let mut buffer =
        Vec::with_capacity(payload.len() + max_header_count * MAX_FRAGMENT_HEADER_BYTES);
    for index in 0_u16.. {
        let end_offset = buffer.len() + MAX_MEDIA_MESSAGE_BYTES;
        buffer = append_postcard(
            buffer,
            &(stream_tag, header.incarnation, header.segment, header.frame),
        );
        let flags_offset = buffer.len();
        buffer = append_postcard(
            buffer,
            &(index << FLAG_BITS | (u16::from(header.excess) * EXCESS_FLAG)),
        );
        if index == 0 {
            buffer = append_postcard(buffer, frame_header);
        }
        let (part, rest) = payload.split_at(payload.len().min(end_offset - buffer.len()));
        payload = rest;
        buffer.extend_from_slice(part);
        if rest.is_empty() {
            // A varint starts with its least significant bits.
            buffer[flags_offset] |= LAST_FLAG as u8;
            break;
        }
    }
    let mut buffer = Bytes::from(buffer);
    (0..buffer.len().div_ceil(MAX_MEDIA_MESSAGE_BYTES) as u16)
        .map(move |index| {
            let message = buffer.split_to(buffer.len().min(MAX_MEDIA_MESSAGE_BYTES));
            (FragmentHeader { index, last: buffer.is_empty(), ..header }, message)
        })
        .collect()
}

/// Joins all messages of one frame, given in order, into its header and encrypted payload.
pub fn assemble_frame<'a>(
    messages: impl Iterator<Item = &'a Bytes>,
) -> Option<(FrameHeader, Vec<u8>)> {
    let mut parts = SmallVec::<[&[u8]; 16]>::new();
    for message in messages {
        parts.push(postcard::take_from_bytes::<PackedFragmentHeader>(message).ok()?.1);
    }
    let header;
    (header, parts[0]) = postcard::take_from_bytes(parts.first()?).ok()?;
    Some((header, parts.concat()))
}

/// Returns the header of the frame whose first fragment is `message`.
pub fn decode_frame_header(message: &[u8]) -> Option<FrameHeader> {
    let (_, header) = postcard::from_bytes::<(PackedFragmentHeader, FrameHeader)>(message).ok()?;
    Some(header)
}

/// Returns `None` if `message` is malformed.
pub fn decode_message(message: &[u8]) -> Option<PeerMessage> {
    let decoded = match message.split_first()? {
        (&SIGNAL_TAG, rest) => {
            let (stream, signal) = postcard::from_bytes(rest).ok()?;
            PeerMessage::Signal(stream, signal)
        }
        (&SEGMENT_TAG, _) => PeerMessage::Segment(codec::decode(split_segment(message)?.1).ok()?),
        (&OBSERVATION_TAG, rest) => PeerMessage::Observation(postcard::from_bytes(rest).ok()?),
        (&PROXY_TAG, rest) => PeerMessage::Proxy(postcard::from_bytes(rest).ok()?),
        (&EDIT_PAGE_TAG, rest) => PeerMessage::EditPage(postcard::from_bytes(rest).ok()?),
        _ => decode_media_header(message)?,
    };
    let is_valid = match &decoded {
        PeerMessage::Fragment(header) => {
            header.frame < MAX_FRAME_NUMBER && usize::from(header.index) < MAX_FRAGMENTS_PER_FRAME
        }
        PeerMessage::Parity(header) => {
            usize::from(header.index) < PARITY_GROUP_COUNT
                && message.len() == MAX_MEDIA_MESSAGE_BYTES
        }
        PeerMessage::Segment(segment) => {
            segment.first_frame < MAX_FRAME_NUMBER && segment.route.is_well_formed()
        }
        PeerMessage::EditPage(page) => page.is_well_formed(),
        PeerMessage::Signal(_, Signal::Advertisement { frame, .. }) => *frame < MAX_FRAME_NUMBER,
        PeerMessage::Signal(_, Signal::RepairRequest(request)) => {
            request.first_frame < MAX_FRAME_NUMBER
        }
        PeerMessage::Signal(..) | PeerMessage::Observation(_) | PeerMessage::Proxy(_) => true,
    };
    is_valid.then_some(decoded)
}

fn decode_media_header(message: &[u8]) -> Option<PeerMessage> {
    let ((stream_tag, incarnation, segment, frame, flags), _) =
        postcard::take_from_bytes::<PackedFragmentHeader>(message).ok()?;
    let stream_number = stream_tag.checked_sub(FIRST_STREAM_TAG)?;
    let header = FragmentHeader {
        stream: StreamId {
            track: TrackId(u32::try_from(stream_number / STREAMS_PER_TRACK).ok()?),
            rendition: (stream_number % STREAMS_PER_TRACK) as u8,
        },
        incarnation: Incarnation(incarnation),
        segment,
        frame,
        index: flags >> FLAG_BITS,
        excess: flags & EXCESS_FLAG != 0,
        last: flags & LAST_FLAG != 0,
    };
    Some(if flags & PARITY_FLAG != 0 {
        PeerMessage::Parity(header)
    } else {
        PeerMessage::Fragment(header)
    })
}

/// Returns the parity message of `group`, given all its `fragments`.
pub fn encode_parity<'a>(fragments: impl Iterator<Item = &'a Bytes>, group: u16) -> Option<Bytes> {
    xor_messages(fragments, group << FLAG_BITS | PARITY_FLAG)
}

/// Returns fragment `index`, given the other fragments and the parity of its group.
pub fn reconstruct_fragment<'a>(
    messages: impl Iterator<Item = &'a Bytes>,
    index: u16,
) -> Option<Bytes> {
    xor_messages(messages, index << FLAG_BITS)
}

/// Keeps the header that `messages` share, sets the first byte of `flags` and XORs all later bytes,
/// so the result is no longer than a fragment. Returns `None` if the lengths differ.
fn xor_messages<'a>(mut messages: impl Iterator<Item = &'a Bytes>, flags: u16) -> Option<Bytes> {
    let mut result = messages.next()?.to_vec();
    let (_, rest) = postcard::take_from_bytes::<(u64, u32, u32, u64)>(&result).ok()?;
    let flags_offset = result.len() - rest.len();
    for message in messages {
        if message.len() != result.len() {
            return None;
        }
        for (byte, other) in result[flags_offset..].iter_mut().zip(&message[flags_offset..]) {
            *byte ^= other;
        }
    }
    *result.get_mut(flags_offset)? = append_postcard(Vec::new(), &flags)[0];
    Some(result.into())
}
