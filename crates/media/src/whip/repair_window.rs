//! Keeps a lost RTP packet repairable during a burst.
//!
//! str0m sends NACKs every 33 ms, and forgets a loss after 100 later packets. An encoder without
//! pacing, such as OBS, sends more than that at once for a keyframe above 120 kB.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const WINDOW_PACKETS: u16 = 100;
/// Allows for two NACKs.
const REPAIR_TIMEOUT: Duration = Duration::from_millis(180);
const MAX_HELD_PACKETS: usize = 4096;

/// Holds the packets of one RTP stream that would move a missing one out of the window.
pub(super) struct RepairWindow<T> {
    next_sequence: Option<u16>,
    /// Sequence numbers with their deadlines, oldest first.
    missing: VecDeque<(u16, Instant)>,
    packets: VecDeque<(u16, T)>,
}

impl<T> Default for RepairWindow<T> {
    fn default() -> Self {
        Self { next_sequence: None, missing: VecDeque::new(), packets: VecDeque::new() }
    }
}

impl<T> RepairWindow<T> {
    /// Drain `poll_packet` afterwards.
    pub fn push_packet(&mut self, sequence: u16, packet: T) {
        if self.missing.iter().any(|(missing, _)| *missing == sequence) {
            self.packets.push_front((sequence, packet));
        } else {
            self.packets.push_back((sequence, packet));
        }
    }

    pub fn poll_packet(&mut self, now: Instant) -> Option<T> {
        let (sequence, _) = *self.packets.front()?;
        self.missing.retain(|(missing, deadline)| *missing != sequence && now < *deadline);
        let next_sequence = self.next_sequence.unwrap_or(sequence);
        let gap_length = sequence.wrapping_sub(next_sequence);
        if gap_length.cast_signed() >= 0 {
            let is_beyond_window =
                |(missing, _): &(u16, _)| sequence.wrapping_sub(*missing) >= WINDOW_PACKETS;
            if self.missing.front().is_some_and(is_beyond_window)
                && self.packets.len() < MAX_HELD_PACKETS
            {
                return None;
            }
            if gap_length < WINDOW_PACKETS {
                let gap = (0..gap_length).map(|offset| next_sequence.wrapping_add(offset));
                self.missing.extend(gap.map(|missing| (missing, now + REPAIR_TIMEOUT)));
            }
            self.next_sequence = Some(sequence.wrapping_add(1));
        }
        self.packets.pop_front().map(|(_, packet)| packet)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.packets.front().and(self.missing.front()).map(|(_, deadline)| *deadline)
    }
}

/// Fields that SRTP does not encrypt.
#[derive(Clone, Copy)]
pub(super) struct RtpHeader {
    pub has_padding: bool,
    pub payload_type: u8,
    pub sequence: u16,
    pub ssrc: u32,
}

/// Returns `None` for RTCP (RFC 5761, section 4) and other protocols.
pub(super) fn parse_rtp_header(datagram: &[u8]) -> Option<RtpHeader> {
    match *datagram.first_chunk::<12>()? {
        [first @ 128..192, second @ (..192 | 224..), high, low, _, _, _, _, ssrc @ ..] => {
            Some(RtpHeader {
                has_padding: first & 0x20 != 0,
                payload_type: second & 0x7f,
                sequence: u16::from_be_bytes([high, low]),
                ssrc: u32::from_be_bytes(ssrc),
            })
        }
        _ => None,
    }
}
