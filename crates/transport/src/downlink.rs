//! The estimate of the downlink, which exists only while the downlink limits the subscriptions.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::estimator::{Estimator, Sample, Scope, UTILIZATION};
use crate::shared_queue::SharedQueueDetector;

/// An estimate of this multiple of the demand limits nothing, and is withdrawn.
const SUFFICIENT_DEMAND_FACTOR: f64 = 1.25;
/// Until an overload has ended, its retransmissions and keyframes take this share.
const OVERLOAD_SHARE: f64 = 0.25;
/// A queue this long would stay beyond the deadline for seconds, so twice that share drains it.
const LONG_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Keeps the error of a measurement from putting the report above the capacity.
const REPORTED_SHARE: f64 = 0.985;

pub struct InboundPacket {
    pub peer: HostId,
    pub ip_bytes: usize,
    pub queue_delay: Duration,
    /// The packets of the peer that are missing directly before this one.
    pub lost_count: usize,
    pub is_requested_padding: bool,
    /// Whether the peer has recently reported an overload of its uplink.
    pub is_sender_overloaded: bool,
    pub has_waited_for_stall: bool,
}

pub struct Downlink {
    pub estimator: Estimator,
    pub shared_queue: SharedQueueDetector,
    /// The wire bitrate of the host's subscriptions.
    pub subscribed_bps: u64,
    /// The wire bitrate of the streams that the plan routes to this host.
    pub routed_bps: u64,
    /// The greatest `routed_bps` since the estimate began. A relay node has no other demand.
    peak_routed_bps: u64,
    received_bytes: u64,
    /// The received and lost bytes that were not requested padding.
    pub load_bytes: u64,
}

impl Downlink {
    pub fn new(now: MonotonicTime) -> Self {
        let estimator = Estimator::new(now, Scope::Downlink, f64::INFINITY, f64::INFINITY);
        Self {
            estimator,
            shared_queue: SharedQueueDetector::new(now),
            subscribed_bps: 0,
            routed_bps: 0,
            peak_routed_bps: 0,
            received_bytes: 0,
            load_bytes: 0,
        }
    }

    fn update_demand(&mut self) {
        let has_estimate = self.estimator.get_estimate_bps().is_finite();
        let earlier_bps = if has_estimate { self.peak_routed_bps } else { 0 };
        self.peak_routed_bps = earlier_bps.max(self.routed_bps);
        let demand_bps =
            if self.subscribed_bps > 0 { self.subscribed_bps } else { self.peak_routed_bps };
        self.estimator.demand_bps = SUFFICIENT_DEMAND_FACTOR * demand_bps as f64;
    }

    /// Returns the measured rate. The planner leaves its own margin.
    pub fn get_capacity_bps(&self) -> Option<u64> {
        let estimate_bps = self.estimator.get_estimate_bps();
        estimate_bps.is_finite().then_some((estimate_bps / UTILIZATION * REPORTED_SHARE) as u64)
    }

    /// Returns the part of the capacity that must stay free of video.
    pub fn get_reserve_bps(&self) -> u64 {
        let share = self.estimator.overload.map_or(0.0, |window| {
            OVERLOAD_SHARE * if window.extrapolate_delay() >= LONG_QUEUE_DELAY { 2.0 } else { 1.0 }
        });
        (self.get_capacity_bps().unwrap_or(0) as f64 * share) as u64
    }

    pub fn record_packet(&mut self, now: MonotonicTime, packet: &InboundPacket) {
        let &InboundPacket { peer, ip_bytes, queue_delay, .. } = packet;
        // The sizes of lost packets are unknown.
        let lost_bytes = packet.lost_count * ip_bytes;
        let bytes = (ip_bytes + lost_bytes) as u64;
        self.received_bytes += ip_bytes as u64;
        self.load_bytes += if packet.is_requested_padding { 0 } else { bytes };
        if packet.has_waited_for_stall {
            return;
        }
        self.shared_queue.record_packet(now, peer, queue_delay);
        self.estimator.is_queue_shared = self.shared_queue.is_occupied();
        if self.estimator.is_queue_shared {
            // Even a short queue suggests that the routed streams may not fit.
            self.estimator.verify_rate(now, self.routed_bps as f64);
        }
        self.estimator.monitor.series.record_sample(&Sample {
            peer,
            exit_at: now,
            queue_delay,
            offered_bytes: self.received_bytes,
            ip_bytes,
            lost_bytes,
            is_explained: packet.is_sender_overloaded,
        });
        self.update_demand();
        self.estimator.update_estimate(now);
        if (self.estimator.demand_bps..f64::INFINITY).contains(&self.estimator.get_estimate_bps())
            && !self.estimator.was_recently_overloaded(now)
        {
            self.estimator.set_estimate(f64::INFINITY);
        }
    }
}
