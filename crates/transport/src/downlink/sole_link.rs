//! Detects that all packets come from one peer, which has other peers.
//!
//! That peer compares its links and clears or announces a queue at its own uplink, so an overload
//! that remains is at this downlink. In a session of two, the sender treats any overload as its own.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

/// Every working link carries several heartbeats in this time.
const MIN_SOLE_SENDER_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SoleLinkDetector {
    pub session_host_count: usize,
    /// The sender of the latest packets, and the arrival of the first of them.
    latest_sender: Option<(HostId, MonotonicTime)>,
}

impl SoleLinkDetector {
    pub fn record_packet(&mut self, now: MonotonicTime, peer: HostId) {
        self.latest_sender.take_if(|(sender, _)| *sender != peer);
        self.latest_sender.get_or_insert((peer, now));
    }

    pub fn restart_observation(&mut self) {
        self.latest_sender = None;
    }

    pub fn is_sole_sender(&self, now: MonotonicTime, peer: HostId) -> bool {
        self.session_host_count > 2
            && self.latest_sender.is_some_and(|(sender, started_at)| {
                sender == peer && now - started_at >= MIN_SOLE_SENDER_DURATION
            })
    }
}
