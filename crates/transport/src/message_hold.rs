//! Holds the messages whose age is unknown, because the peer's clock may have jumped.
//!
//! The datagrams that waited in the socket during a local stall have no arrival time. A gap in their
//! timestamps is then a stall of the peer or a jump of its clock, and only a later packet tells which.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::InboundMessage;
use crate::stall_history::StallHistory;

/// A gap is the excess of the time between two packets over the heartbeat interval.
const MIN_GAP: Duration = Duration::from_millis(26);

#[derive(Default)]
pub struct MessageHold {
    /// On the peer's clock.
    latest_send_time: Option<MonotonicTime>,
    /// A packet that arrives from this time on ends the hold.
    ends_at: Option<MonotonicTime>,
    /// Their times are on the peer's clock.
    pub messages: Vec<InboundMessage>,
}

impl MessageHold {
    /// Records the peer's newest packet, and returns whether it starts a hold.
    pub fn record_packet(
        &mut self,
        now: MonotonicTime,
        send_time: MonotonicTime,
        heartbeat_interval: Duration,
        stalls: &StallHistory,
    ) -> bool {
        let has_gap = (self.latest_send_time.replace(send_time))
            .is_some_and(|previous| send_time - previous > heartbeat_interval + MIN_GAP);
        if !has_gap || self.is_active() {
            return false;
        }
        self.ends_at = stalls.estimate_backlog_end(now);
        self.is_active()
    }

    /// Returns the held messages if a packet that arrives at `now` ends the hold.
    pub fn release_messages(&mut self, now: MonotonicTime) -> Vec<InboundMessage> {
        let has_ended = self.ends_at.take_if(|ends_at| now >= *ends_at).is_some();
        if has_ended { std::mem::take(&mut self.messages) } else { Vec::new() }
    }

    pub fn is_active(&self) -> bool {
        self.ends_at.is_some()
    }
}
