//! Tells a queue at the downlink from queues at the senders' uplinks, packet by packet.
//!
//! One queue keeps the order in which the packets of all links would have arrived without it.
//! Separate queues differ in length, so the packets of one peer overtake those of another.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::clock::StandingDelay;

/// A shorter queue does not count.
const BOTTLENECK_DELAY: Duration = Duration::from_millis(5);
/// Jitter before the queue can change the order by this much.
const MAX_REORDERING: Duration = Duration::from_millis(15);
/// The sender must change this often among consecutive packets that waited and kept their order.
const MIN_PEER_CHANGE_COUNT: u32 = 8;

pub struct SharedQueueDetector {
    /// A longer path also delays all links and keeps the order.
    standing_delay: StandingDelay,
    last_peer: Option<HostId>,
    last_enqueued_at: MonotonicTime,
    peer_change_count: u32,
}

impl SharedQueueDetector {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            standing_delay: StandingDelay::new(now),
            last_peer: None,
            last_enqueued_at: now,
            peer_change_count: 0,
        }
    }

    pub fn record_packet(&mut self, now: MonotonicTime, peer: HostId, queue_delay: Duration) {
        let enqueued_at = now - queue_delay;
        let delay_increase = self.standing_delay.record_sample(now, queue_delay);
        if delay_increase < BOTTLENECK_DELAY || enqueued_at + MAX_REORDERING < self.last_enqueued_at
        {
            self.peer_change_count = 0;
        } else if self.last_peer != Some(peer) {
            self.peer_change_count = self.peer_change_count.saturating_add(1);
        }
        (self.last_peer, self.last_enqueued_at) = (Some(peer), enqueued_at);
    }

    pub fn is_occupied(&self) -> bool {
        self.peer_change_count >= MIN_PEER_CHANGE_COUNT
    }
}

#[cfg(test)]
mod tests;
