//! Turns the transport packets of one elementary stream into events.

use bytes::Bytes;
use mpeg2ts_reader::packet::{Packet, Pid};
use trackmesh_protocol::time::MonotonicTime;

use super::audio::AudioAssembler;
use super::pes::PesReader;
use super::picture::PictureAssembler;
use super::program::Packetization;
use super::{FrameTimes, convert_to_microseconds, extend_ticks};
use crate::codec::Codec;
use crate::ingest::{LossCause, SourceEvent, SourceFrame, StreamDescription};

/// A shorter interval between two pictures cannot hide a wrap of `frame_num`.
const MIN_PAUSE_US: i64 = 100_000;

/// The events of one stream.
pub(super) struct EventQueue {
    stream_index: usize,
    events: Vec<SourceEvent>,
    /// The arrival of the input that is being read.
    pub now: MonotonicTime,
}

impl EventQueue {
    pub fn push_frame(&mut self, times: FrameTimes, payload: Bytes) {
        self.events.push(SourceEvent::Frame(SourceFrame {
            stream_index: self.stream_index,
            presentation_time_us: times.presentation_us,
            decode_time_us: times.decode_us,
            payload,
        }));
    }

    pub fn push_progress(&mut self, decode_time_us: i64) {
        self.events.push(SourceEvent::Progress { stream_index: self.stream_index, decode_time_us });
    }

    /// Call it before `push_frame`, with the time at which that frame began to arrive.
    pub fn push_hold(&mut self, arrived_at: MonotonicTime) {
        let (stream_index, duration_us) = (self.stream_index, self.now.0 - arrived_at.0);
        if duration_us > 0 {
            self.events.push(SourceEvent::Hold { stream_index, duration_us });
        }
    }

    fn push_continuity(&mut self, decode_time_us: i64) {
        let stream_index = self.stream_index;
        self.events.push(SourceEvent::Continuity { stream_index, decode_time_us });
    }

    pub fn push_loss(&mut self, cause: LossCause) {
        self.events.push(SourceEvent::DataLoss { stream_index: self.stream_index, cause });
    }

    fn take_events(&mut self) -> Vec<SourceEvent> {
        std::mem::take(&mut self.events)
    }
}

enum Assembler {
    Pictures(Box<PictureAssembler>),
    Audio(AudioAssembler),
}

pub(super) struct ElementaryStream {
    /// `None` once the stream has left the program.
    pub pid: Option<Pid>,
    pub original_pid: Pid,
    pub description: StreamDescription,
    reader: PesReader,
    /// `None` for an unsupported codec.
    assembler: Option<Assembler>,
    /// The latest decode time, extended beyond 33 bits.
    decode_ticks: Option<i64>,
    queue: EventQueue,
}

impl ElementaryStream {
    pub fn new(
        stream_index: usize,
        pid: Pid,
        description: StreamDescription,
        now: MonotonicTime,
    ) -> Self {
        let assembler = description.codec.as_ref().ok().map(|&codec| match codec {
            Codec::H264 => Assembler::Pictures(Box::default()),
            Codec::Aac | Codec::Opus => Assembler::Audio(AudioAssembler::new(codec)),
        });
        Self {
            pid: Some(pid),
            original_pid: pid,
            description,
            reader: PesReader::default(),
            assembler,
            decode_ticks: None,
            queue: EventQueue { stream_index, events: Vec::new(), now },
        }
    }

    /// `reference_ticks` is the latest decode time of any stream, and the time of a first frame
    /// that has none. `follows_contiguous_table` says that only tables separate the packet from a PAT
    /// whose predecessor has arrived.
    pub fn handle_packet(
        &mut self,
        packet: &Packet,
        follows_contiguous_table: bool,
        packetization: Packetization,
        reference_ticks: &mut i64,
    ) -> Vec<SourceEvent> {
        let Some(assembler) = &mut self.assembler else { return Vec::new() };
        let chunk = self.reader.handle_packet(packet);
        let previous_us = self.decode_ticks.map(convert_to_microseconds);
        let is_first = chunk.is_start && self.decode_ticks.is_none();
        let ticks = chunk.ticks.or(is_first.then_some([reference_ticks.cast_unsigned(); 2]));
        let times = ticks.map(|[decode_ticks, presentation_ticks]| {
            let previous_ticks = self.decode_ticks.unwrap_or(*reference_ticks);
            *reference_ticks =
                *self.decode_ticks.insert(extend_ticks(decode_ticks, previous_ticks));
            let presentation_ticks = extend_ticks(presentation_ticks, *reference_ticks);
            FrameTimes {
                decode_us: convert_to_microseconds(*reference_ticks),
                presentation_us: convert_to_microseconds(presentation_ticks),
            }
        });
        let queue = &mut self.queue;
        chunk.loss.into_iter().for_each(|cause| queue.push_loss(cause));
        match assembler {
            Assembler::Pictures(pictures) => {
                pictures.handle_chunk(&chunk, times, queue);
                if let Some((times, previous_us)) = times.zip(previous_us)
                    && follows_contiguous_table
                    && times.decode_us - previous_us > MIN_PAUSE_US
                {
                    queue.push_continuity(times.decode_us);
                }
                if packetization == Packetization::WholePictures {
                    pictures.finish_whole_picture(queue);
                }
            }
            Assembler::Audio(frames) => frames.handle_chunk(&chunk, times, queue),
        }
        queue.take_events()
    }

    pub fn record_arrival(&mut self, now: MonotonicTime) {
        self.queue.now = now;
    }

    /// Call it when a muxer that writes each picture at once has continued with another stream.
    pub fn finish_uninterrupted_picture(&mut self) -> Vec<SourceEvent> {
        if let Some(Assembler::Pictures(pictures)) = &mut self.assembler {
            pictures.finish_uninterrupted_picture(&mut self.queue);
        }
        self.queue.take_events()
    }

    pub fn record_loss(&mut self) {
        self.reader.follows_loss = true;
    }

    /// `ticks` is the base of a PCR.
    pub fn handle_clock(&mut self, ticks: u64) -> Vec<SourceEvent> {
        if let Some(Assembler::Pictures(pictures)) = &mut self.assembler {
            let ticks = extend_ticks(ticks, self.decode_ticks.unwrap_or(0));
            pictures.handle_clock(convert_to_microseconds(ticks), &mut self.queue);
        }
        self.queue.take_events()
    }

    pub fn finish_input(&mut self) -> Vec<SourceEvent> {
        if let Some(Assembler::Pictures(pictures)) = &mut self.assembler {
            pictures.finish_whole_picture(&mut self.queue);
        }
        self.queue.take_events()
    }
}
