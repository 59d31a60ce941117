//! Splits a transport stream into frames.

use std::time::Duration;

use bytes::Bytes;
use mpeg2ts_reader::packet::Packet;

use super::pes::{DataLoss, PesAssembler, PesPacket};
use super::picture::{Picture, PictureAssembler};
use super::program::{Packetization, Program, ProgramReader};
use super::{TICK_MODULUS, convert_to_microseconds, opus};
use crate::codec::Codec;
use crate::codec::audio::parse_adts_frame;
use crate::ingest::{IngestError, SourceEvent, SourceFrame};

/// The time between two calls of [`Demuxer::handle_timeout`].
pub const FLUSH_INTERVAL: Duration = Duration::from_millis(50);
/// Datagram input is refused once this many bytes were skipped without a valid PMT.
const MAX_SKIPPED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// No byte is lost, so a missing sync byte is an error. This also keeps a web page from
    /// publishing to a TCP port in the body of an HTTP request.
    ByteStream,
    /// Any part may be lost, and the demuxer searches for the next packet.
    Datagrams,
}

#[derive(Default)]
struct ElementaryStream {
    assembler: PesAssembler,
    pictures: PictureAssembler,
    previous_decode_ticks: Option<i64>,
}

pub struct Demuxer {
    framing: Framing,
    /// Less than one packet.
    remainder: Vec<u8>,
    /// The offset of `remainder` in the input.
    input_offset: u64,
    skipped_bytes: usize,
    program_reader: ProgramReader,
    program: Option<Program>,
    /// In the order of `program`.
    streams: Vec<ElementaryStream>,
    /// The latest decode time of any stream, extended beyond 33 bits.
    reference_ticks: i64,
    events: Vec<SourceEvent>,
}

impl Demuxer {
    pub fn new(framing: Framing) -> Self {
        Self {
            framing,
            remainder: Vec::new(),
            input_offset: 0,
            skipped_bytes: 0,
            program_reader: ProgramReader::new(),
            program: None,
            streams: Vec::new(),
            reference_ticks: 0,
            events: Vec::new(),
        }
    }

    /// Returns the events that `bytes` completes. The input may be split anywhere.
    pub fn handle_input(&mut self, bytes: &[u8]) -> Result<Vec<SourceEvent>, IngestError> {
        let mut buffer = std::mem::take(&mut self.remainder);
        buffer.extend_from_slice(bytes);
        let mut offset = 0;
        while let Some(candidate) = buffer.get(offset..offset + Packet::SIZE) {
            let is_aligned = self.framing == Framing::ByteStream
                || buffer.get(offset + Packet::SIZE).is_none_or(|&byte| Packet::is_sync_byte(byte));
            if let Some(packet) = Packet::try_new(candidate).filter(|_| is_aligned) {
                self.handle_packet(&packet)?;
                offset += Packet::SIZE;
            } else if self.framing == Framing::Datagrams && self.skipped_bytes < MAX_SKIPPED_BYTES {
                self.skipped_bytes += 1;
                offset += 1;
            } else {
                let offset = self.input_offset + offset as u64;
                return Err(IngestError::NotMpegTs { byte: candidate[0], offset });
            }
        }
        self.input_offset += offset as u64;
        buffer.drain(..offset);
        self.remainder = buffer;
        Ok(std::mem::take(&mut self.events))
    }

    /// Returns the pictures that have waited a whole [`FLUSH_INTERVAL`] for a further part.
    pub fn handle_timeout(&mut self) -> Vec<SourceEvent> {
        self.collect_pictures(PictureAssembler::handle_timeout)
    }

    /// Returns the pictures that the end of the input completes.
    pub fn finish_input(&mut self) -> Vec<SourceEvent> {
        self.collect_pictures(PictureAssembler::flush_picture)
    }

    /// Skips a stream within a PES packet, which may continue its picture.
    fn collect_pictures(
        &mut self,
        take_picture: fn(&mut PictureAssembler) -> Option<Picture>,
    ) -> Vec<SourceEvent> {
        (self.streams.iter_mut().enumerate())
            .filter(|(_, stream)| !stream.assembler.is_reading())
            .filter_map(|(index, stream)| {
                Some(build_event(index, take_picture(&mut stream.pictures)?))
            })
            .collect()
    }

    fn handle_packet(&mut self, packet: &Packet) -> Result<(), IngestError> {
        if let Some(program) = self.program_reader.handle_packet(packet)? {
            self.skipped_bytes = 0;
            self.set_program(program);
        }
        let mut streams = self.program.iter().flatten().enumerate();
        if let Some((stream_index, (_, stream))) =
            streams.find(|(_, (pid, _))| *pid == packet.pid())
            && let Ok(codec) = stream.codec
        {
            let mut results = Vec::new();
            self.streams[stream_index].assembler.handle_packet(packet, &mut results);
            for result in results {
                if result.and_then(|pes| self.emit_frames(stream_index, codec, &pes)).is_err() {
                    self.streams[stream_index].pictures.discard_picture();
                    self.events.push(SourceEvent::DataLoss { stream_index });
                }
            }
        }
        Ok(())
    }

    fn set_program(&mut self, program: Program) {
        if self.program.as_ref() != Some(&program) {
            self.streams = program.iter().map(|_| ElementaryStream::default()).collect();
            let descriptions = program.iter().map(|(_, description)| description.clone());
            self.events.push(SourceEvent::Streams(descriptions.collect()));
            self.events.extend(self.program.replace(program).map(|_| SourceEvent::Discontinuity));
        }
    }

    /// Converts a decode time and a presentation time to microseconds.
    fn extend_times(&mut self, stream_index: usize, ticks: [u64; 2]) -> [i64; 2] {
        let [decode_ticks, presentation_ticks] = ticks;
        let decode_ticks = extend_ticks(decode_ticks, self.reference_ticks);
        self.reference_ticks = decode_ticks;
        if Some(decode_ticks) < self.streams[stream_index].previous_decode_ticks {
            for stream in &mut self.streams {
                stream.previous_decode_ticks = None;
                stream.pictures = PictureAssembler::default();
            }
            // The input may now come from another muxer. FFmpeg repeats its SDT every 500 ms.
            self.program_reader.packetization = Packetization::Unknown;
            self.events.push(SourceEvent::Discontinuity);
        }
        self.streams[stream_index].previous_decode_ticks = Some(decode_ticks);
        [decode_ticks, extend_ticks(presentation_ticks, decode_ticks)].map(convert_to_microseconds)
    }

    fn emit_frames(
        &mut self,
        stream_index: usize,
        codec: Codec,
        pes: &PesPacket,
    ) -> Result<(), DataLoss> {
        let times_us = pes.ticks.map(|ticks| self.extend_times(stream_index, ticks));
        let read_frame = match codec {
            Codec::Aac => read_adts_frame,
            Codec::Opus => opus::read_access_unit,
            Codec::H264 => {
                let mut pictures = Vec::new();
                let packetization = self.program_reader.packetization;
                let assembler = &mut self.streams[stream_index].pictures;
                let result = assembler.handle_packet(pes, times_us, packetization, &mut pictures);
                self.events
                    .extend(pictures.into_iter().map(|picture| build_event(stream_index, picture)));
                return result;
            }
        };
        let [mut decode_time_us, mut presentation_time_us] = times_us.ok_or(DataLoss)?;
        let mut input = &pes.payload[..];
        while !input.is_empty() {
            let (frame, duration_us) = read_frame(&mut input).ok_or(DataLoss)?;
            let payload = Bytes::slice_ref(&pes.payload, frame);
            let frame = SourceFrame { stream_index, presentation_time_us, decode_time_us, payload };
            self.events.push(SourceEvent::Frame(frame));
            decode_time_us += duration_us;
            presentation_time_us += duration_us;
        }
        Ok(())
    }
}

fn build_event(stream_index: usize, picture: Picture) -> SourceEvent {
    let Picture { times_us: [decode_time_us, presentation_time_us], payload } = picture;
    SourceEvent::Frame(SourceFrame { stream_index, presentation_time_us, decode_time_us, payload })
}

/// Removes a frame from `input`. Returns it and the microseconds until the next one in `input`.
fn read_adts_frame<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], i64)> {
    parse_adts_frame(input).inspect(|(frame, _)| *input = &input[frame.len()..])
}

/// Returns the value nearest to `reference_ticks` whose low 33 bits are `ticks`.
fn extend_ticks(ticks: u64, reference_ticks: i64) -> i64 {
    let lowest = reference_ticks - TICK_MODULUS / 2;
    lowest + (ticks.cast_signed() - lowest).rem_euclid(TICK_MODULUS)
}
