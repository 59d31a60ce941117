//! Splits the bytes of an H.264 stream into pictures, wherever its PES packets end. See
//! `journal/encoder-ingest.md`.
//!
//! A picture is released only when the input proves that it is complete, never after a timeout,
//! because a stall between two of its parts looks the same as a still picture.

use std::collections::VecDeque;

use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::time::MonotonicTime;

use super::FrameTimes;
use super::pes::PesChunk;
use super::picture_timer::PictureTimer;
use super::stream::EventQueue;
use crate::codec::h264::{UnitPosition, strip_start_code};
use crate::ingest::LossCause;

const START_CODE_PREFIX: [u8; 3] = [0, 0, 1];
/// The prefix, the NAL header, and the byte that tells a first slice from a later one.
const UNIT_START_BYTES: usize = 5;
/// The longest interval that MPEG-TS allows between two PCRs. A picture that is held for longer
/// is a still one.
const MAX_CLOCK_INTERVAL_US: i64 = 100_000;

/// What the start of the buffer holds.
#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// The rest of a picture whose start is missing.
    #[default]
    Partial,
    /// Whatever follows a picture that was released before the next one started.
    Released,
    /// A picture without a slice so far.
    Headers,
    /// A picture with a slice, and the times of the PES packet in which it started.
    Slices(Option<FrameTimes>),
}

#[derive(Default)]
pub(super) struct PictureAssembler {
    buffer: Vec<u8>,
    state: State,
    /// No unexamined NAL unit starts before this offset.
    scan_offset: usize,
    /// Where the next picture starts, unless a further slice of this one follows.
    next_picture_offset: Option<usize>,
    /// The offset and unused times of each PES packet that starts in `buffer`.
    packet_starts: VecDeque<(usize, Option<FrameTimes>)>,
    /// The unused times of the PES packet that started before `buffer`.
    carried_times: Option<FrameTimes>,
    /// The times that the latest picture took from a PES packet.
    previous_times: Option<FrameTimes>,
    /// When the first slice in `buffer` began to arrive.
    arrived_at: MonotonicTime,
    is_at_packet_end: bool,
    /// Whether the latest PES packet has no length, so that it may end with any transport packet.
    is_unbounded: bool,
    has_split_pictures: bool,
    /// The latest PCR, and the latest one before the last byte of `buffer`.
    clock_us: Option<i64>,
    data_clock_us: Option<i64>,
    timer: PictureTimer,
}

impl PictureAssembler {
    pub fn handle_chunk(
        &mut self,
        chunk: &PesChunk,
        times: Option<FrameTimes>,
        queue: &mut EventQueue,
    ) {
        if chunk.loss.is_some() {
            self.discard_buffer();
        }
        if chunk.is_start {
            let empty = self.packet_starts.pop_back_if(|(offset, _)| *offset == self.buffer.len());
            let times = times.or(empty.and_then(|(_, times)| times));
            self.packet_starts.push_back((self.buffer.len(), times));
        }
        if chunk.data.is_empty() {
            return;
        }
        (self.is_at_packet_end, self.data_clock_us) = (chunk.may_be_end, self.clock_us);
        self.is_unbounded = chunk.is_unbounded;
        self.buffer.extend_from_slice(chunk.data);
        while let Some(distance) = self.buffer[self.scan_offset..]
            .windows(UNIT_START_BYTES)
            .position(|window| window.starts_with(&START_CODE_PREFIX))
        {
            self.handle_unit(self.scan_offset + distance, queue);
        }
        let tail_offset = self.buffer.len().saturating_sub(UNIT_START_BYTES - 1);
        self.scan_offset = self.scan_offset.max(tail_offset);
        if self.buffer.len() > MAX_FRAME_BYTES {
            self.discard_buffer();
            queue.push_loss(LossCause::OversizedFrame);
        }
    }

    fn handle_unit(&mut self, prefix_offset: usize, queue: &mut EventQueue) {
        self.scan_offset = prefix_offset + START_CODE_PREFIX.len();
        let position = UnitPosition::from_unit(&self.buffer[self.scan_offset..][..2]);
        let offset = prefix_offset - usize::from(self.buffer[..prefix_offset].ends_with(&[0]));
        match position {
            _ if self.state == State::Headers => {}
            UnitPosition::BeforeSlice => _ = self.next_picture_offset.get_or_insert(offset),
            UnitPosition::LaterSlice => self.next_picture_offset = None,
            UnitPosition::BeforePicture | UnitPosition::FirstSlice => {
                self.end_picture(self.next_picture_offset.unwrap_or(offset), queue);
                self.state = State::Headers;
            }
            UnitPosition::Other => {}
        }
        if self.state == State::Headers
            && matches!(position, UnitPosition::FirstSlice | UnitPosition::LaterSlice)
        {
            (self.state, self.arrived_at) = (State::Slices(self.take_times()), queue.now);
        }
    }

    /// Returns the times of the PES packet in which the picture starts, or else of one that
    /// starts with one of its NAL units, as after parameter sets in a packet without times.
    fn take_times(&mut self) -> Option<FrameTimes> {
        // Some muxers repeat a picture's times on its later parts.
        let is_new = |times: &FrameTimes| Some(*times) != self.previous_times;
        let carried_times = self.carried_times.take().filter(is_new);
        let mut starts = self.packet_starts.iter_mut().filter(|(offset, _)| {
            (carried_times.is_none() || *offset == 0)
                && *offset < self.scan_offset
                && strip_start_code(&self.buffer[*offset..]).is_some()
        });
        let times = starts.find_map(|(_, times)| times.take().filter(is_new)).or(carried_times);
        self.previous_times = times.or(self.previous_times);
        times
    }

    /// Removes the first `length` bytes, which end a picture.
    fn end_picture(&mut self, length: usize, queue: &mut EventQueue) {
        let is_split = self.has_packet_start_before(length);
        let latest_times = self.packet_starts.iter().rev().find_map(|(_, times)| *times);
        while let Some((_, times)) = self.packet_starts.pop_front_if(|(offset, _)| *offset < length)
        {
            self.carried_times = times.or(self.carried_times);
        }
        self.packet_starts.iter_mut().for_each(|(offset, _)| *offset -= length);
        let remainder = self.buffer.split_off(length);
        let payload = std::mem::replace(&mut self.buffer, remainder);
        (self.scan_offset, self.next_picture_offset) =
            (self.scan_offset.saturating_sub(length), None);
        match self.state {
            State::Slices(times) => {
                self.has_split_pictures |= is_split;
                let times = self.timer.assign_times(&payload, times);
                let is_later =
                    |next: &FrameTimes| next.decode_us > times.decode_us + MAX_CLOCK_INTERVAL_US;
                if let Some(next) = latest_times.filter(is_later) {
                    queue.push_progress(next.decode_us);
                }
                queue.push_hold(self.arrived_at);
                queue.push_frame(times, payload.into());
            }
            State::Released if payload.iter().any(|byte| *byte != 0) => {
                self.has_split_pictures = true;
                queue.push_loss(LossCause::LateRemainder);
            }
            _ => {}
        }
    }

    fn has_packet_start_before(&self, end_offset: usize) -> bool {
        self.packet_starts.iter().any(|(offset, _)| (1..end_offset).contains(offset))
    }

    fn discard_buffer(&mut self) {
        let (timer, has_split_pictures) =
            (std::mem::take(&mut self.timer), self.has_split_pictures);
        *self = Self { timer, has_split_pictures, ..Self::default() };
    }

    fn release_picture(&mut self, queue: &mut EventQueue) {
        if self.is_at_packet_end && matches!(self.state, State::Slices(_)) {
            self.end_picture(self.next_picture_offset.unwrap_or(self.buffer.len()), queue);
            self.state = if self.buffer.is_empty() { State::Released } else { State::Headers };
        }
    }

    /// Releases the picture at the end of its PES packet, unless the muxer has split one.
    pub fn finish_whole_picture(&mut self, queue: &mut EventQueue) {
        if !self.has_split_pictures && !self.has_packet_start_before(self.buffer.len()) {
            self.release_picture(queue);
        }
    }

    /// As `finish_whole_picture`, also if the picture has filled its last transport packet.
    pub fn finish_uninterrupted_picture(&mut self, queue: &mut EventQueue) {
        let is_at_packet_end = self.is_at_packet_end;
        self.is_at_packet_end |= self.is_unbounded;
        self.finish_whole_picture(queue);
        self.is_at_packet_end = is_at_packet_end;
    }

    /// Releases a still picture: a muxer sends all of a picture before the PCR reaches its decode
    /// time, and a stalled input has no PCRs.
    pub fn handle_clock(&mut self, clock_us: i64, queue: &mut EventQueue) {
        self.clock_us = Some(clock_us);
        let idle_us = clock_us - *self.data_clock_us.get_or_insert(clock_us);
        if idle_us >= MAX_CLOCK_INTERVAL_US
            && matches!(self.state, State::Slices(Some(times)) if clock_us > times.decode_us)
        {
            self.release_picture(queue);
        }
    }
}
