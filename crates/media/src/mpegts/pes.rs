//! Reads the PES packets of one elementary stream as their transport packets arrive.

use mpeg2ts_reader::packet::{ContinuityCounter, Packet};
use mpeg2ts_reader::pes::{PesContents, PesHeader, PesLength, PtsDts};

use super::PES_PREFIX_BYTES;
use crate::ingest::LossCause;

const TRANSPORT_HEADER_BYTES: usize = 4;
const PCR_BYTES: usize = 6;
const PCR_FLAG: u8 = 0x10;
/// Adaptation field flags for the OPCR, splicing, private data and extension fields.
const OTHER_FIELD_FLAGS: u8 = 0x0f;
/// The bytes up to and including `PES_header_data_length`.
const FIXED_HEADER_BYTES: usize = 9;

/// What one transport packet adds, in the order of the fields.
#[derive(Default)]
pub(super) struct PesChunk<'a> {
    pub loss: Option<LossCause>,
    /// Whether a PES header has ended.
    pub is_start: bool,
    /// The decode time and the presentation time in that header.
    pub ticks: Option<[u64; 2]>,
    pub data: &'a [u8],
    /// Whether the PES packet has reached its length or, if it has none, has stuffing. Only some
    /// muxers confine stuffing to the last transport packet.
    pub may_be_end: bool,
    /// Whether the PES packet has no length.
    pub is_unbounded: bool,
}

#[derive(Default)]
enum State {
    /// Skips the rest of a PES packet.
    #[default]
    Idle,
    Header(Vec<u8>),
    Payload {
        remaining_bytes: Option<usize>,
    },
}

#[derive(Default)]
pub(super) struct PesReader {
    state: State,
    previous_counter: Option<ContinuityCounter>,
    previous_payload: Vec<u8>,
    /// Whether the transport has reported a loss since the previous packet. The counter misses 16.
    pub follows_loss: bool,
}

impl PesReader {
    pub fn handle_packet<'a>(&mut self, packet: &'a Packet) -> PesChunk<'a> {
        let mut chunk = PesChunk::default();
        let is_reset =
            packet.adaptation_field().is_some_and(|field| field.discontinuity_indicator());
        let Some(payload) = packet.payload() else {
            self.previous_counter.take_if(|_| is_reset);
            return chunk;
        };
        let counter = packet.continuity_counter();
        let previous_counter = self.previous_counter.replace(counter);
        if previous_counter == Some(counter) && self.previous_payload == payload {
            return chunk;
        }
        payload.clone_into(&mut self.previous_payload);
        let is_damaged = packet.transport_error_indicator()
            || packet.transport_scrambling_control().is_scrambled();
        if std::mem::take(&mut self.follows_loss)
            || is_damaged
            || !is_reset && previous_counter.is_some_and(|last| !counter.follows(last))
        {
            self.state = State::Idle;
            chunk.loss = Some(LossCause::MissingPackets);
        }
        if packet.payload_unit_start_indicator() && !is_damaged {
            let previous = std::mem::replace(&mut self.state, State::Header(Vec::new()));
            if matches!(previous, State::Header(_) | State::Payload { remaining_bytes: Some(1..) })
            {
                chunk.loss = Some(LossCause::MalformedPacket);
            }
        }
        if self.read_payload(payload, has_stuffing(packet, payload), &mut chunk).is_none() {
            self.state = State::Idle;
            chunk.loss = Some(LossCause::MalformedPacket);
        }
        chunk
    }

    /// Returns `None` if the PES packet is malformed.
    fn read_payload<'a>(
        &mut self,
        mut payload: &'a [u8],
        has_stuffing: bool,
        chunk: &mut PesChunk<'a>,
    ) -> Option<()> {
        if let State::Header(buffer) = &mut self.state {
            buffer.extend_from_slice(payload);
            let Some(data_bytes) = buffer.get(FIXED_HEADER_BYTES - 1) else { return Some(()) };
            let header_bytes = FIXED_HEADER_BYTES + usize::from(*data_bytes);
            let Some(data) = buffer.get(header_bytes..) else { return Some(()) };
            payload = &payload[payload.len() - data.len()..];
            let header = PesHeader::from_bytes(buffer)?;
            let remaining_bytes = match header.pes_packet_length() {
                PesLength::Bounded(length) => {
                    Some((PES_PREFIX_BYTES + usize::from(length.get())).checked_sub(header_bytes)?)
                }
                PesLength::Unbounded => None,
            };
            let PesContents::Parsed(Some(contents)) = header.contents() else { return None };
            chunk.is_start = true;
            chunk.ticks = match contents.pts_dts() {
                Ok(PtsDts::Both { pts: Ok(pts), dts: Ok(dts) }) => Some([dts.value(), pts.value()]),
                Ok(PtsDts::PtsOnly(Ok(pts)) | PtsDts::Both { pts: Ok(pts), .. }) => {
                    Some([pts.value(); 2])
                }
                _ => None,
            };
            self.state = State::Payload { remaining_bytes };
        }
        match &mut self.state {
            State::Payload { remaining_bytes: Some(0) } if !chunk.is_start => return None,
            State::Payload { remaining_bytes: Some(remaining_bytes) } => {
                chunk.data = &payload[..payload.len().min(*remaining_bytes)];
                *remaining_bytes -= chunk.data.len();
                chunk.may_be_end = *remaining_bytes == 0;
            }
            State::Payload { remaining_bytes: None } => {
                (chunk.data, chunk.may_be_end, chunk.is_unbounded) = (payload, has_stuffing, true);
            }
            State::Idle | State::Header(_) => {}
        }
        Some(())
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
