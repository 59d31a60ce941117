//! Finds the Opus packets whose forward error correction holds a copy of muted audio (RFC 6716).

use trackmesh_protocol::time::SessionTimestamp;

use super::edit_ledger::EditLedger;
use super::output_queue::AdmittedFrame;

/// Almost any bytes parse as Opus, so a stream counts as Opus after this many packets of one duration.
const MIN_RUN_LENGTH: u32 = 8;
/// Three frames of the greatest length.
const MAX_PACKET_BYTES: usize = 3 * 1276;
const FIRST_CELT_CONFIGURATION: u8 = 16;

#[derive(Default)]
pub(super) struct OpusGate {
    /// The timestamp and the first bytes of the previous packet.
    previous: Option<(SessionTimestamp, [u8; 4])>,
    was_muted: bool,
    run_length: u32,
    /// Whether the data of the run's packets varies. A constant header is not Opus.
    has_variation: bool,
}

impl OpusGate {
    /// Records a packet, and returns whether it has no `mute` but repeats audio that had one.
    pub fn reveals_muted_audio(
        &mut self,
        payload: &[u8],
        frame: &AdmittedFrame,
        ledger: &EditLedger,
    ) -> bool {
        let is_muted = frame.edits.removes_payload();
        let was_muted = std::mem::replace(&mut self.was_muted, is_muted);
        let Some(&start) = payload.first_chunk() else { return false };
        let Some((previous_timestamp, previous_start)) =
            self.previous.replace((frame.timestamp, start))
        else {
            return false;
        };
        let duration_us = get_frame_duration_us(start[0]);
        if duration_us != get_frame_duration_us(previous_start[0])
            || payload.len() > MAX_PACKET_BYTES
        {
            (self.run_length, self.has_variation) = (0, false);
            return false;
        }
        self.run_length = self.run_length.saturating_add(1);
        self.has_variation |= start[1..] != previous_start[1..];
        let follows_lost_clear = || {
            frame.timestamp.0 > previous_timestamp.0.saturating_add(duration_us * 3 / 2)
                && ledger.has_clear_between(previous_timestamp, frame.timestamp)
        };
        self.run_length >= MIN_RUN_LENGTH
            && self.has_variation
            && !is_muted
            && may_have_redundancy(start)
            && (was_muted || follows_lost_clear())
    }
}

/// `toc` is a packet's first byte.
fn get_frame_duration_us(toc: u8) -> u64 {
    match usize::from(toc >> 3) {
        configuration @ 0..12 => [10_000, 20_000, 40_000, 60_000][configuration % 4],
        configuration @ 12..16 => 10_000 << (configuration % 2),
        configuration => 2500 << (configuration % 4),
    }
}

/// Each channel of a SILK frame starts with one VAD flag for each 20 ms, then its LBRR flag.
fn may_have_redundancy([toc, flags, ..]: [u8; 4]) -> bool {
    let (has_several_frames, is_stereo) = (toc & 0x03 != 0, toc & 0x04 != 0);
    let flag_count = get_frame_duration_us(toc).div_ceil(20_000) + 1;
    let has_flag = |channel_number| flags >> (8 - channel_number * flag_count) & 1 == 1_u8;
    toc >> 3 < FIRST_CELT_CONFIGURATION
        && (has_several_frames || has_flag(1_u64) || is_stereo && has_flag(2))
}
