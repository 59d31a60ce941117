//! The plaintext of a data packet: a preamble followed by frames.

use bytes::{Buf, BufMut};

use crate::DatagramError;
use crate::packet::{MAX_PLAINTEXT_BYTES, read_counter, write_counter};

const PREAMBLE_BYTES: usize = 4;
pub const MESSAGE_HEADER_BYTES: usize = 4;
pub const FRAGMENT_HEADER_BYTES: usize = 12;
pub const FEEDBACK_HEADER_BYTES: usize = 10;
pub const NACK_ACK_BYTES: usize = 4;
pub const TIMESTAMP_BITS: u32 = 29;

/// The largest `Audio`, `Video` or `Advisory` body. It fills one datagram exactly.
pub const MAX_MEDIA_MESSAGE_BYTES: usize =
    MAX_PLAINTEXT_BYTES - PREAMBLE_BYTES - MESSAGE_HEADER_BYTES;
/// The largest `Control` body. The transport splits and reassembles it.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = 64 << 10;
pub const MAX_FRAGMENT_BYTES: usize = MAX_PLAINTEXT_BYTES - PREAMBLE_BYTES - FRAGMENT_HEADER_BYTES;
const MAX_FRAGMENT_COUNT: u8 = MAX_CONTROL_MESSAGE_BYTES.div_ceil(MAX_FRAGMENT_BYTES) as u8;

const PADDING: u8 = 0x00;
const MESSAGE: u8 = 0x10;
const FRAGMENT: u8 = 0x20;
const FEEDBACK: u8 = 0x30;
const NACK: u8 = 0x40;
const NACK_ACK: u8 = 0x50;
const PADDING_REQUEST: u8 = 0x60;
const PADDING_RESPONSE: u8 = 0x70;
const BLACK_HOLE: u8 = 0x80;
const UPLINK_QUEUE: u8 = 0x90;
const IDLE: u8 = 0xf0;
const RETRANSMITTED: u8 = 0x08;
const DOWNLINK_LIMITED: u8 = 0x01;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// The sender promises a datagram at least every fast heartbeat interval.
    pub fast_heartbeats: bool,
    pub feedback_requested: bool,
    /// The sender's silence timeout for the receiver has expired.
    pub receiver_silent: bool,
    /// Send time in ticks, truncated to [`TIMESTAMP_BITS`].
    pub timestamp: u32,
}

impl Preamble {
    pub fn encode(self, buffer: &mut Vec<u8>) {
        buffer.put_u32(
            self.timestamp << 3
                | u32::from(self.receiver_silent) << 2
                | u32::from(self.feedback_requested) << 1
                | u32::from(self.fast_heartbeats),
        );
    }
}

/// Identifies one part of a `Control` message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub message_id: u32,
    pub index: u8,
    pub count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageFrame<'a> {
    pub retransmitted: bool,
    /// Send time minus origin time. Encoding saturates it.
    pub age_ticks: i64,
    pub fragment: Option<Fragment>,
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feedback<'a> {
    /// The highest packet number received, truncated.
    pub highest_number: u32,
    /// Time from the arrival of that packet to the send time of this one, saturating.
    pub hold_ticks: u16,
    /// UDP payload bytes received on this connection, truncated.
    pub received_bytes: u32,
    /// Whether the downlink of this frame's sender is a bottleneck.
    pub is_downlink_limited: bool,
    /// The encoded [`PacketReport`]s of consecutive packets, which end with `highest_number`.
    pub reports: &'a [u8],
}

impl Feedback<'_> {
    pub fn iter_reports(&self) -> impl Iterator<Item = PacketReport> + Clone {
        let mut input = self.reports;
        std::iter::from_fn(move || PacketReport::decode(&mut input))
    }
}

/// What became of one packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketReport {
    Lost,
    /// The packet waited at the receiver, so its delay says nothing about the sender's uplink.
    Received,
    /// The one-way delay above the minimum of the path.
    Delayed {
        delay_ms: u16,
    },
}

impl PacketReport {
    /// Writes one byte, or two if the first has its high bit set.
    pub fn encode(self, buffer: &mut Vec<u8>) {
        let code = match self {
            Self::Lost => 0,
            Self::Received => 1,
            Self::Delayed { delay_ms } => delay_ms.min(0x7ffd) + 2,
        };
        if code < 0x80 { buffer.put_u8(code as u8) } else { buffer.put_u16(code | 0x8000) }
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let code = match input.try_get_u8().ok()? {
            code @ ..0x80 => code.into(),
            high => u16::from_be_bytes([high & 0x7f, input.try_get_u8().ok()?]),
        };
        Some(match code {
            0 => Self::Lost,
            1 => Self::Received,
            _ => Self::Delayed { delay_ms: code - 2 },
        })
    }
}

/// Asks the peer for padded packets, which it sends only with spare uplink. It replaces the last request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PaddingRequest {
    /// From the arrival of the request to the first packet.
    pub delay_ms: u8,
    pub duration_ms: u16,
    /// Includes the IP headers.
    pub rate_kbps: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Message(MessageFrame<'a>),
    Feedback(Feedback<'a>),
    Nack {
        first_number: u32,
        count: u16,
    },
    NackAck {
        first_number: u32,
    },
    PaddingRequest(PaddingRequest),
    PaddingResponse,
    /// The full-size packets of the sender do not reach the receiver.
    BlackHole,
    /// The sender's uplink is overloaded, so the receiver's downlink does not cause the delay.
    UplinkQueue,
    /// The next packet follows within `factor` slow heartbeat intervals, where `factor` is 1 to 16.
    Idle {
        factor: u8,
    },
}

impl<'a> Frame<'a> {
    pub fn encode(self, buffer: &mut Vec<u8>) {
        match self {
            Self::Message(message) => message.encode(buffer),
            Self::Feedback(feedback) => {
                let flags = if feedback.is_downlink_limited { DOWNLINK_LIMITED } else { 0 };
                buffer.put_u8(FEEDBACK | flags);
                write_counter(buffer, feedback.highest_number);
                buffer.put_u16(feedback.hold_ticks);
                write_counter(buffer, feedback.received_bytes);
                buffer.put_u8(feedback.reports.len() as u8);
                buffer.extend_from_slice(feedback.reports);
            }
            Self::BlackHole => buffer.put_u8(BLACK_HOLE),
            Self::UplinkQueue => buffer.put_u8(UPLINK_QUEUE),
            Self::Idle { factor } => buffer.put_u8(IDLE | (factor - 1)),
            Self::Nack { first_number, count } => {
                buffer.put_u8(NACK);
                write_counter(buffer, first_number);
                buffer.put_u16(count);
            }
            Self::NackAck { first_number } => {
                buffer.put_u8(NACK_ACK);
                write_counter(buffer, first_number);
            }
            Self::PaddingRequest(request) => {
                buffer.extend([PADDING_REQUEST, request.delay_ms]);
                buffer.put_u16(request.duration_ms);
                buffer.put_u16(request.rate_kbps);
            }
            Self::PaddingResponse => buffer.put_u8(PADDING_RESPONSE),
        }
    }

    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        Some(match input.try_get_u8().ok()? {
            first if first & !DOWNLINK_LIMITED == FEEDBACK => Self::Feedback(Feedback {
                highest_number: read_counter(input).ok()?,
                hold_ticks: input.try_get_u16().ok()?,
                received_bytes: read_counter(input).ok()?,
                is_downlink_limited: first & DOWNLINK_LIMITED != 0,
                reports: {
                    let length = input.try_get_u8().ok()?;
                    input.split_off(..length.into())?
                },
            }),
            BLACK_HOLE => Self::BlackHole,
            UPLINK_QUEUE => Self::UplinkQueue,
            first @ IDLE.. => Self::Idle { factor: first - IDLE + 1 },
            NACK => Self::Nack {
                first_number: read_counter(input).ok()?,
                count: input.try_get_u16().ok()?,
            },
            NACK_ACK => Self::NackAck { first_number: read_counter(input).ok()? },
            PADDING_REQUEST => Self::PaddingRequest(PaddingRequest {
                delay_ms: input.try_get_u8().ok()?,
                duration_ms: input.try_get_u16().ok()?,
                rate_kbps: input.try_get_u16().ok()?,
            }),
            PADDING_RESPONSE => Self::PaddingResponse,
            first @ MESSAGE..FEEDBACK => Self::Message(MessageFrame::decode(first, input)?),
            _ => return None,
        })
    }
}

impl<'a> MessageFrame<'a> {
    fn encode(self, buffer: &mut Vec<u8>) {
        let kind = if self.fragment.is_some() { FRAGMENT } else { MESSAGE };
        let flags = if self.retransmitted { RETRANSMITTED } else { 0 };
        buffer.put_u16(u16::from(kind | flags) << 8 | self.body.len() as u16);
        if let Some(fragment) = self.fragment {
            buffer.put_i32(self.age_ticks.clamp(i32::MIN.into(), i32::MAX.into()) as i32);
            buffer.put_u32(fragment.message_id);
            buffer.put_u8(fragment.index);
            buffer.put_u8(fragment.count);
        } else {
            buffer.put_i16(self.age_ticks.clamp(i16::MIN.into(), i16::MAX.into()) as i16);
        }
        buffer.extend_from_slice(self.body);
    }

    fn decode(first: u8, input: &mut &'a [u8]) -> Option<Self> {
        let length = usize::from(first & 0x07) << 8 | usize::from(input.try_get_u8().ok()?);
        let (age_ticks, fragment) = if first & 0xf0 == FRAGMENT {
            let age_ticks = input.try_get_i32().ok()?;
            let message_id = input.try_get_u32().ok()?;
            let [index, count] = input.try_get_u16().ok()?.to_be_bytes();
            if index >= count || count > MAX_FRAGMENT_COUNT {
                return None;
            }
            (age_ticks.into(), Some(Fragment { message_id, index, count }))
        } else {
            (input.try_get_i16().ok()?.into(), None)
        };
        let body = input.split_off(..length)?;
        Some(Self { retransmitted: first & RETRANSMITTED != 0, age_ticks, fragment, body })
    }
}

/// Validates all of `plaintext` before returning any frame, so a malformed packet has no effect.
pub fn decode_plaintext(
    plaintext: &[u8],
) -> Result<(Preamble, impl Iterator<Item = Frame<'_>>), DatagramError> {
    let malformed = || DatagramError::Malformed { length: plaintext.len() };
    let mut frames = plaintext;
    let word = frames.try_get_u32().map_err(|_| malformed())?;
    let mut unchecked = frames;
    while unchecked.first().is_some_and(|&kind| kind != PADDING) {
        Frame::decode(&mut unchecked).ok_or_else(malformed)?;
    }
    let preamble = Preamble {
        fast_heartbeats: word & 1 != 0,
        feedback_requested: word & 2 != 0,
        receiver_silent: word & 4 != 0,
        timestamp: word >> 3,
    };
    Ok((preamble, std::iter::from_fn(move || Frame::decode(&mut frames))))
}

/// Returns whether `plaintext` answers a padding request. That frame must be the first.
pub fn is_padding_response(plaintext: &[u8]) -> bool {
    plaintext.get(PREAMBLE_BYTES) == Some(&PADDING_RESPONSE)
}

pub fn get_free_bytes(plaintext: &[u8]) -> usize {
    MAX_PLAINTEXT_BYTES - plaintext.len()
}

/// Extends `plaintext` to at least `length` bytes, and returns the count of added bytes.
pub fn pad_plaintext(plaintext: &mut Vec<u8>, length: usize) -> usize {
    let padding_bytes = length.saturating_sub(plaintext.len());
    plaintext.put_bytes(PADDING, padding_bytes);
    padding_bytes
}
