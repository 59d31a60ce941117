//! Splits a transport stream into frames.

use mpeg2ts_reader::packet::{ContinuityCounter, Packet, Pid};
use mpeg2ts_reader::psi::pat::PAT_PID;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::MonotonicTime;

use super::pending_program::PendingProgram;
use super::program::{Packetization, Program, ProgramReader, ProgramStream, read_stream_kind};
use super::stream::ElementaryStream;
use crate::ingest::{IngestError, IngestWarning, SourceEvent, StreamDescription};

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

pub struct Demuxer {
    framing: Framing,
    /// Less than one packet.
    remainder: Vec<u8>,
    /// The offset of `remainder` in the input.
    input_offset: u64,
    skipped_bytes: usize,
    program_reader: ProgramReader,
    /// That of the latest PMT.
    program: Option<Program>,
    /// Set until `streams` follows `program`.
    pending_program: Option<PendingProgram>,
    /// The streams that got no position because they had sent nothing, until their first PES packet.
    silent_streams: Vec<ProgramStream>,
    /// By stream index. A stream that leaves the program keeps its index for a successor.
    streams: Vec<ElementaryStream>,
    /// The streams that the PMT does not identify, until their first PES packet.
    unidentified_streams: Vec<ProgramStream>,
    /// The latest list in a [`SourceEvent::Streams`].
    announced_streams: Option<Vec<StreamDescription>>,
    /// The latest decode time of any stream, extended beyond 33 bits.
    reference_ticks: i64,
    /// That of the latest PAT.
    table_counter: Option<ContinuityCounter>,
    /// Whether only tables have followed a PAT whose counter follows that of the previous one.
    has_contiguous_table: bool,
    /// From the latest `record_arrival`.
    now: MonotonicTime,
    /// The stream that the latest packet of any stream belonged to.
    previous_pid: Option<Pid>,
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
            pending_program: None,
            silent_streams: Vec::new(),
            streams: Vec::new(),
            unidentified_streams: Vec::new(),
            announced_streams: None,
            reference_ticks: 0,
            table_counter: None,
            has_contiguous_table: false,
            now: MonotonicTime::default(),
            previous_pid: None,
            events: Vec::new(),
        }
    }

    /// Sets the arrival time of later input, from which [`SourceEvent::Hold`] is measured.
    pub fn record_arrival(&mut self, now: MonotonicTime) {
        self.now = now;
        self.streams.iter_mut().for_each(|stream| stream.record_arrival(now));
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

    /// Records that the transport may have lost input before the next `handle_input`.
    pub fn record_loss(&mut self) {
        self.pending_program.iter_mut().for_each(|pending| pending.packets.clear());
        self.streams.iter_mut().for_each(ElementaryStream::record_loss);
    }

    /// Returns the pictures that the end of the input completes.
    pub fn finish_input(&mut self) -> Vec<SourceEvent> {
        let events = self.streams.iter_mut().flat_map(ElementaryStream::finish_input).collect();
        self.append_events(events);
        std::mem::take(&mut self.events)
    }

    fn handle_packet(&mut self, packet: &Packet) -> Result<(), IngestError> {
        if let Some(program) = self.program_reader.handle_packet(packet)? {
            self.skipped_bytes = 0;
            if self.program.as_ref() != Some(&program) {
                if self.pending_program.is_some() {
                    self.record_loss();
                }
                self.pending_program = Some(PendingProgram::new(program.clone(), self.now));
                self.program = Some(program);
            }
        }
        let Some(pending) = &mut self.pending_program else {
            self.check_silent_streams(packet)?;
            self.route_packet(packet);
            return Ok(());
        };
        let is_complete = pending.hold_packet(packet, self.now)?;
        if let Some(pending) = self.pending_program.take_if(|_| is_complete) {
            self.silent_streams = pending.list_silent_streams();
            self.set_streams(&pending.program);
            let packets = pending.packets.chunks(Packet::SIZE);
            packets.for_each(|bytes| self.route_packet(&Packet::new(bytes)));
        }
        Ok(())
    }

    /// Fails if `packet` shows that the streams after a silent one have the wrong positions.
    fn check_silent_streams(&mut self, packet: &Packet) -> Result<(), IngestError> {
        let is_started = |it: &mut ProgramStream| {
            it.pid == packet.pid() && packet.payload_unit_start_indicator()
        };
        match self.silent_streams.extract_if(.., is_started).next() {
            Some(ProgramStream { pid, stream_type, .. }) if read_stream_kind(packet).is_some() => {
                Err(IngestError::UnidentifiedStream { pid: pid.into(), stream_type })
            }
            _ => Ok(()),
        }
    }

    fn route_packet(&mut self, packet: &Packet) {
        self.identify_stream(packet);
        if packet.pid() == PAT_PID && self.framing == Framing::Datagrams {
            let counter = packet.continuity_counter();
            let previous = self.table_counter.replace(counter);
            self.has_contiguous_table = previous.is_some_and(|previous| counter.follows(previous));
        }
        let mut events = Vec::new();
        if self.program.as_ref().is_some_and(|program| program.clock_pid == packet.pid())
            && let Some(clock) = packet.adaptation_field().and_then(|field| field.pcr().ok())
        {
            let streams = self.streams.iter_mut();
            events.extend(streams.flat_map(|stream| stream.handle_clock(clock.base())));
        }
        events.extend(self.finish_previous_stream(packet));
        let mut streams = self.streams.iter_mut();
        if let Some(stream) = streams.find(|stream| stream.pid == Some(packet.pid())) {
            let packetization = self.program_reader.packetization;
            events.extend(stream.handle_packet(
                packet,
                std::mem::take(&mut self.has_contiguous_table),
                packetization,
                &mut self.reference_ticks,
            ));
        }
        // The input may now come from another muxer. FFmpeg repeats its SDT every 500 ms.
        if events.iter().any(|event| matches!(event, SourceEvent::DataLoss { .. })) {
            self.program_reader.packetization = Packetization::Unknown;
        }
        self.append_events(events);
    }

    /// FFmpeg does not interleave PES packets, so the start of one ends that of another stream.
    fn finish_previous_stream(&mut self, packet: &Packet) -> Vec<SourceEvent> {
        let pid = Some(packet.pid());
        if packet.payload().is_none() || self.streams.iter().all(|stream| stream.pid != pid) {
            return Vec::new();
        }
        let previous_pid = std::mem::replace(&mut self.previous_pid, pid);
        // A datagram with the end of the picture may be missing.
        let is_ended = previous_pid != pid
            && self.framing == Framing::ByteStream
            && packet.payload_unit_start_indicator()
            && self.program_reader.packetization == Packetization::WholePictures;
        let previous =
            self.streams.iter_mut().find(|stream| is_ended && stream.pid == previous_pid);
        previous.map(ElementaryStream::finish_uninterrupted_picture).unwrap_or_default()
    }

    fn append_events(&mut self, events: Vec<SourceEvent>) {
        if !events.is_empty() {
            self.announce_streams();
            self.events.extend(events);
        }
    }

    fn announce_streams(&mut self) {
        let descriptions = self.streams.iter().map(|stream| &stream.description);
        if self.announced_streams.as_ref().is_none_or(|list| list.iter().ne(descriptions.clone())) {
            let list = self.announced_streams.insert(descriptions.cloned().collect());
            self.events.push(SourceEvent::Streams(list.clone()));
        }
    }

    fn set_streams(&mut self, program: &Program) {
        let is_listed = |stream: &ElementaryStream| {
            program.streams.iter().any(|listed| {
                Some(listed.pid) == stream.pid
                    && listed.description.as_ref() == Some(&stream.description)
            })
        };
        let mut events = Vec::new();
        for stream in self.streams.iter_mut().filter(|stream| !is_listed(stream)) {
            events.extend(stream.finish_input());
            stream.pid = None;
        }
        self.append_events(events);
        self.unidentified_streams.clear();
        let is_new = |pid| self.streams.iter().all(|stream| stream.original_pid != pid);
        let mut listed_streams = Vec::from_iter(&program.streams);
        listed_streams.sort_by_key(|listed| is_new(listed.pid));
        for listed in listed_streams {
            match &listed.description {
                Some(description) => self.add_stream(listed.pid, description.clone()),
                None => self.unidentified_streams.push(listed.clone()),
            }
        }
        // The list may replace a running encoder, so it waits for a stream that may be refused.
        if self.unidentified_streams.is_empty() {
            self.announce_streams();
        }
    }

    fn add_stream(&mut self, pid: Pid, description: StreamDescription) {
        if self.streams.iter().any(|stream| stream.pid == Some(pid)) {
            return;
        }
        let is_vacant = |(_, stream): &(usize, &ElementaryStream)| {
            stream.pid.is_none() && stream.description.kind == description.kind
        };
        // A stream that returns, or changes its codec, keeps its index and so its track.
        let vacancies = self.streams.iter().enumerate().filter(is_vacant);
        let vacancy = vacancies.min_by_key(|(_, stream)| stream.original_pid != pid);
        let index = vacancy.map_or(self.streams.len(), |(index, _)| index);
        let stream = ElementaryStream::new(index, pid, description, self.now);
        match self.streams.get_mut(index) {
            Some(vacant) => *vacant = stream,
            None => self.streams.push(stream),
        }
    }

    /// Adds or reports a stream on which the position of no other one depends.
    fn identify_stream(&mut self, packet: &Packet) {
        let mut streams = self.unidentified_streams.iter();
        let Some(index) = streams.position(|stream| stream.pid == packet.pid()) else { return };
        let payload = packet.payload().filter(|_| packet.payload_unit_start_indicator());
        let Some([0, 0, 1, ..]) = payload else { return };
        let stream @ ProgramStream { pid, stream_type, .. } =
            &self.unidentified_streams.remove(index);
        if read_stream_kind(packet) == Some(TrackKind::Video) {
            self.add_stream(*pid, stream.describe_unknown_codec(TrackKind::Video));
            self.announce_streams();
        } else {
            let warning =
                IngestWarning::UnknownStream { pid: (*pid).into(), stream_type: *stream_type };
            self.append_events(vec![SourceEvent::Warning(warning)]);
        }
    }
}
