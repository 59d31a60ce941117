//! Reassembles the PES packets of one elementary stream.

use bytes::Bytes;
use mpeg2ts_reader::packet::{ContinuityCounter, Packet};
use mpeg2ts_reader::pes::{PesContents, PesError, PesHeader, PesLength, PtsDts};
use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use super::PES_PREFIX_BYTES;

const TRANSPORT_HEADER_BYTES: usize = 4;
const PCR_BYTES: usize = 6;
const PCR_FLAG: u8 = 0x10;
/// Adaptation field flags for the OPCR, splicing, private data and extension fields.
const OTHER_FIELD_FLAGS: u8 = 0x0f;

pub(super) struct PesPacket {
    /// The decode time and the presentation time.
    pub ticks: Option<[u64; 2]>,
    pub payload: Bytes,
}

/// A PES packet was incomplete, malformed or larger than `MAX_FRAME_BYTES`.
pub(super) struct DataLoss;

pub(super) type PesResult = Result<PesPacket, DataLoss>;

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Reading(Vec<u8>),
    EndedAtStuffing,
}

#[derive(Default)]
pub(super) struct PesAssembler {
    state: State,
    previous_counter: Option<ContinuityCounter>,
    previous_payload: Vec<u8>,
    /// Video PES packets usually have no length, and waiting for the next one would add a frame
    /// of delay. Stuffing marks their end, unless this muxer has also used it elsewhere.
    has_interior_stuffing: bool,
}

impl PesAssembler {
    pub fn handle_packet(&mut self, packet: &Packet, results: &mut Vec<PesResult>) {
        let is_reset =
            packet.adaptation_field().is_some_and(|field| field.discontinuity_indicator());
        let Some(payload) = packet.payload() else {
            self.previous_counter.take_if(|_| is_reset);
            return;
        };
        let counter = packet.continuity_counter();
        let previous_counter = self.previous_counter.replace(counter);
        if previous_counter == Some(counter) && self.previous_payload == payload {
            return;
        }
        payload.clone_into(&mut self.previous_payload);
        if packet.transport_error_indicator()
            || packet.transport_scrambling_control().is_scrambled()
        {
            return self.discard_packet(results);
        }
        if !is_reset && previous_counter.is_some_and(|previous| !counter.follows(previous)) {
            self.discard_packet(results);
        }
        if packet.payload_unit_start_indicator() {
            self.finish_packet(State::Reading(Vec::new()), results);
        }
        self.append_payload(payload, has_stuffing(packet, payload), results);
    }

    pub fn is_reading(&self) -> bool {
        matches!(self.state, State::Reading(_))
    }

    fn append_payload(&mut self, payload: &[u8], has_stuffing: bool, results: &mut Vec<PesResult>) {
        let buffer = match &mut self.state {
            State::Reading(buffer) => buffer,
            State::Idle => return,
            State::EndedAtStuffing => {
                self.has_interior_stuffing = true;
                return self.discard_packet(results);
            }
        };
        buffer.extend_from_slice(payload);
        match parse_length(buffer) {
            Some(length) if buffer.len() >= length => self.finish_packet(State::Idle, results),
            None if buffer.len() > MAX_FRAME_BYTES => self.discard_packet(results),
            None if has_stuffing && !self.has_interior_stuffing => {
                self.finish_packet(State::EndedAtStuffing, results)
            }
            _ => {}
        }
    }

    fn discard_packet(&mut self, results: &mut Vec<PesResult>) {
        self.state = State::Idle;
        results.push(Err(DataLoss));
    }

    fn finish_packet(&mut self, next_state: State, results: &mut Vec<PesResult>) {
        if let State::Reading(buffer) = std::mem::replace(&mut self.state, next_state) {
            results.push(parse_packet(&buffer.into()).ok_or(DataLoss));
        }
    }
}

fn has_stuffing(packet: &Packet, payload: &[u8]) -> bool {
    match &packet.buffer()[TRANSPORT_HEADER_BYTES..Packet::SIZE - payload.len()] {
        [] => false,
        [_] | [_, 0, ..] => true,
        [_, flags, fields @ ..] => {
            let used_bytes = if flags & PCR_FLAG == 0 { 0 } else { PCR_BYTES };
            flags & OTHER_FIELD_FLAGS == 0 && fields.len() > used_bytes
        }
    }
}

fn parse_length(bytes: &[u8]) -> Option<usize> {
    match PesHeader::from_bytes(bytes)?.pes_packet_length() {
        PesLength::Bounded(length) => Some(PES_PREFIX_BYTES + usize::from(length.get())),
        PesLength::Unbounded => None,
    }
}

fn parse_packet(bytes: &Bytes) -> Option<PesPacket> {
    let length = parse_length(bytes).unwrap_or(bytes.len());
    let header = PesHeader::from_bytes(bytes.get(..length)?)?;
    let PesContents::Parsed(Some(contents)) = header.contents() else { return None };
    let times = match contents.pts_dts() {
        Ok(PtsDts::PtsOnly(Ok(pts))) => Some([pts, pts]),
        Ok(PtsDts::Both { pts: Ok(pts), dts: Ok(dts) }) => Some([dts, pts]),
        Err(PesError::FieldNotPresent) => None,
        _ => return None,
    };
    Some(PesPacket {
        ticks: times.map(|times| times.map(|time| time.value())),
        payload: bytes.slice_ref(contents.payload()),
    })
}
