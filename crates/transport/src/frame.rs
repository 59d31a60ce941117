//! The plaintext of a data packet: a preamble followed by frames.

use bytes::{Buf, BufMut};

use crate::DatagramError;
use crate::packet::{MAX_PLAINTEXT_BYTES, read_counter, write_counter};

const PREAMBLE_BYTES: usize = 4;
pub const MESSAGE_HEADER_BYTES: usize = 4;
pub const FRAGMENT_HEADER_BYTES: usize = 12;
pub const FEEDBACK_BYTES: usize = 9;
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
const RETRANSMITTED: u8 = 0x08;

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
pub struct Feedback {
    /// The highest packet number received, truncated.
    pub highest_number: u32,
    /// Time from the arrival of that packet to the send time of this one, saturating.
    pub hold_ticks: u16,
    /// UDP payload bytes received on this connection, truncated.
    pub received_bytes: u32,
}

/// Asks the peer for padded packets, which it sends only with spare uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaddingRequest {
    /// From the arrival of the request to the first packet.
    pub delay_ms: u8,
    pub duration_ms: u8,
    /// Includes the IP headers.
    pub rate_kbps: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Message(MessageFrame<'a>),
    Feedback(Feedback),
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
    /// The sender's other link is delayed too, so the cause is not the receiver's downlink.
    UplinkQueue,
}

impl<'a> Frame<'a> {
    pub fn encode(self, buffer: &mut Vec<u8>) {
        match self {
            Self::Message(message) => message.encode(buffer),
            Self::Feedback(feedback) => {
                buffer.put_u8(FEEDBACK);
                write_counter(buffer, feedback.highest_number);
                buffer.put_u16(feedback.hold_ticks);
                write_counter(buffer, feedback.received_bytes);
            }
            Self::BlackHole => buffer.put_u8(BLACK_HOLE),
            Self::UplinkQueue => buffer.put_u8(UPLINK_QUEUE),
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
                buffer.extend([PADDING_REQUEST, request.delay_ms, request.duration_ms]);
                buffer.put_u16(request.rate_kbps);
            }
            Self::PaddingResponse => buffer.put_u8(PADDING_RESPONSE),
        }
    }

    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        Some(match input.try_get_u8().ok()? {
            FEEDBACK => Self::Feedback(Feedback {
                highest_number: read_counter(input).ok()?,
                hold_ticks: input.try_get_u16().ok()?,
                received_bytes: read_counter(input).ok()?,
            }),
            BLACK_HOLE => Self::BlackHole,
            UPLINK_QUEUE => Self::UplinkQueue,
            NACK => Self::Nack {
                first_number: read_counter(input).ok()?,
                count: input.try_get_u16().ok()?,
            },
            NACK_ACK => Self::NackAck { first_number: read_counter(input).ok()? },
            PADDING_REQUEST => Self::PaddingRequest(PaddingRequest {
                delay_ms: input.try_get_u8().ok()?,
                duration_ms: input.try_get_u8().ok()?,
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
