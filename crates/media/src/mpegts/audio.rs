//! Splits the bytes of an AAC or Opus stream into frames, wherever its PES packets end.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

use super::pes::PesChunk;
use super::stream::EventQueue;
use super::{FrameTimes, opus};
use crate::codec::Codec;
use crate::codec::audio::{may_start_adts_frame, parse_adts_frame, parse_opus_duration_us};
use crate::ingest::LossCause;

/// Exceeds 120 ms of Opus at its highest bitrate, and any ADTS frame.
const MAX_FRAME_BYTES: usize = 64 << 10;
/// Enough to validate the header of either codec.
const MAX_HEADER_BYTES: usize = 9;
/// Input may start inside a frame, which has at most this length in ADTS.
const MAX_LEADING_BYTES: usize = 8 << 10;

enum Parsed<'a> {
    Frame { payload: &'a [u8], duration_us: i64, remainder: &'a [u8] },
    Incomplete,
    Invalid,
}

pub(super) struct AudioAssembler {
    codec: Codec,
    buffer: BytesMut,
    /// The offset of `buffer` in the stream.
    offset: usize,
    /// The offset and PTS of each PES packet in which no frame has started yet.
    packet_times: VecDeque<(usize, i64)>,
    next_time_us: i64,
    /// False from the start, and from a loss, until a frame.
    is_synchronized: bool,
}

impl AudioAssembler {
    pub fn new(codec: Codec) -> Self {
        Self {
            codec,
            buffer: BytesMut::new(),
            offset: 0,
            packet_times: VecDeque::new(),
            next_time_us: 0,
            is_synchronized: false,
        }
    }

    pub fn handle_chunk(
        &mut self,
        chunk: &PesChunk,
        times: Option<FrameTimes>,
        queue: &mut EventQueue,
    ) {
        if chunk.loss.is_some() {
            *self = Self { next_time_us: self.next_time_us, ..Self::new(self.codec) };
        }
        if let Some(times) = times {
            let offset = self.offset + self.buffer.len();
            self.packet_times.pop_back_if(|(previous, _)| *previous == offset);
            self.packet_times.push_back((offset, times.presentation_us));
        }
        self.buffer.extend_from_slice(chunk.data);
        loop {
            // A PTS belongs to the first frame that starts in its packet.
            while let Some((_, time_us)) =
                self.packet_times.pop_front_if(|(offset, _)| *offset <= self.offset)
            {
                self.next_time_us = time_us;
            }
            let consumed_bytes = match self.parse_verified_frame(chunk.may_be_end) {
                Parsed::Incomplete => return,
                Parsed::Invalid => {
                    if std::mem::take(&mut self.is_synchronized) || self.offset == MAX_LEADING_BYTES
                    {
                        queue.push_loss(LossCause::MalformedFrame);
                    }
                    1
                }
                Parsed::Frame { payload, duration_us, remainder } => {
                    let time_us = self.next_time_us;
                    let times = FrameTimes { decode_us: time_us, presentation_us: time_us };
                    queue.push_frame(times, Bytes::copy_from_slice(payload));
                    let frame_bytes = self.buffer.len() - remainder.len();
                    (self.next_time_us, self.is_synchronized) = (time_us + duration_us, true);
                    frame_bytes
                }
            };
            self.buffer.advance(consumed_bytes);
            self.offset += consumed_bytes;
        }
    }

    /// Payload bytes can imitate a header, so the first frame must end at another header or at
    /// the end of a PES packet.
    fn parse_verified_frame(&self, is_packet_end: bool) -> Parsed<'_> {
        let parsed = self.parse_frame();
        match parsed {
            Parsed::Frame { remainder, .. } if !self.is_synchronized => {
                if !self.may_start_frame(remainder) {
                    Parsed::Invalid
                } else if remainder.len() >= MAX_HEADER_BYTES
                    || remainder.is_empty() && is_packet_end
                {
                    parsed
                } else {
                    Parsed::Incomplete
                }
            }
            Parsed::Incomplete if self.buffer.len() > MAX_FRAME_BYTES => Parsed::Invalid,
            _ => parsed,
        }
    }

    fn may_start_frame(&self, bytes: &[u8]) -> bool {
        match self.codec {
            Codec::Opus => opus::may_start_access_unit(bytes),
            _ => may_start_adts_frame(bytes),
        }
    }

    fn parse_frame(&self) -> Parsed<'_> {
        let mut remainder = &self.buffer[..];
        if !self.may_start_frame(remainder) {
            return Parsed::Invalid;
        }
        let frame = match self.codec {
            Codec::Opus => opus::read_access_unit(&mut remainder)
                .map(|packet| (packet, parse_opus_duration_us(packet))),
            _ => parse_adts_frame(remainder).map(|(frame, duration_us)| {
                remainder = &remainder[frame.len()..];
                (frame, Some(duration_us))
            }),
        };
        match frame {
            Some((payload, Some(duration_us))) => Parsed::Frame { payload, duration_us, remainder },
            Some((_, None)) => Parsed::Invalid,
            None => Parsed::Incomplete,
        }
    }
}
