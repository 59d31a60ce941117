//! Detects that all packets come from one peer, which has other peers.
//!
//! That peer compares its links and clears or announces a queue at its own uplink, so an overload
//! that remains is at this downlink. In a session of two, the sender treats any overload as its own.

use std::ops::Range;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

/// Every working link carries several heartbeats in this time.
const MIN_SOLE_SENDER_DURATION: Duration = Duration::from_secs(1);
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);
/// With jitter, a sender clears its queue within this time.
const MAX_EXCUSED_DURATION: Duration = Duration::from_secs(2);
/// Overloads that are further apart are unrelated.
const MAX_OVERLOAD_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct SoleLinkDetector {
    pub session_host_count: usize,
    /// The sender of the latest packets, and the arrival of the first of them.
    latest_sender: Option<(HostId, MonotonicTime)>,
    announced_at: Option<MonotonicTime>,
    /// The first and the last of the recent overloads that met an announcement.
    overloads: Option<Range<MonotonicTime>>,
}

impl SoleLinkDetector {
    pub fn record_packet(&mut self, now: MonotonicTime, peer: HostId) {
        self.latest_sender.take_if(|(sender, _)| *sender != peer);
        self.latest_sender.get_or_insert((peer, now));
    }

    /// Records that `peer` has announced a queue at its uplink; returns whether it is the sole sender.
    pub fn record_announcement(&mut self, now: MonotonicTime, peer: HostId) -> bool {
        let is_sole_sender = self.is_sole_sender(now, peer);
        if is_sole_sender {
            self.announced_at = Some(now);
        }
        is_sole_sender
    }

    /// Returns whether an overload at `now` counts as the sender's. Jitter or a longer path can make
    /// the sender announce a queue forever, so an overload that recurs for longer counts anyway.
    pub fn try_excuse_overload(&mut self, now: MonotonicTime) -> bool {
        if self.announced_at.is_none_or(|time| now - time >= ANNOUNCEMENT_LIFETIME) {
            return false;
        }
        self.overloads.take_if(|period| now - period.end >= MAX_OVERLOAD_INTERVAL);
        let period = self.overloads.get_or_insert(now..now);
        period.end = now;
        now - period.start < MAX_EXCUSED_DURATION
    }

    pub fn is_sole_sender(&self, now: MonotonicTime, peer: HostId) -> bool {
        self.session_host_count > 2
            && self.latest_sender.is_some_and(|(sender, started_at)| {
                sender == peer && now - started_at >= MIN_SOLE_SENDER_DURATION
            })
    }
}
