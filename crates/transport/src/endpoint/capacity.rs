//! The estimates of the uplink and the downlink, and the padding and feedback that they need.

use std::time::Duration;

use rand::seq::IteratorRandom;
use trackmesh_protocol::time::MonotonicTime;

use super::Endpoint;
use crate::connection::{CONGESTION_MEMORY, Connection};
use crate::estimator::{BIN_DURATION, MIN_GAIN};
use crate::frame::PaddingRequest;
use crate::rate_window::RateWindow;

/// How often the peers are counted and the load is measured.
const SURVEY_INTERVAL: Duration = Duration::from_millis(250);
/// Heavy loss makes working peers suspected, so only this much silence excludes one.
const MAX_PEER_SILENCE: Duration = Duration::from_millis(700);
/// Several peers share a probe, so that no single uplink, downlink or path determines its result.
const PADDING_PEER_COUNT: usize = 8;
/// While the uplink is probed, delayed or overloaded, this many of the nearest peers report each bin.
const POLLED_PEER_COUNT: usize = 4;

/// The timers of the estimators, and the totals from which they derive rates.
pub(super) struct CapacityMonitor {
    surveyed_at: MonotonicTime,
    sent_load_bytes: u64,
    received_load_bytes: u64,
    next_poll_at: MonotonicTime,
    /// The links that were asked for the padding of the running downlink probe, and its start.
    padding_senders: Option<(Vec<usize>, MonotonicTime)>,
}

impl CapacityMonitor {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            surveyed_at: now,
            sent_load_bytes: 0,
            received_load_bytes: 0,
            next_poll_at: MonotonicTime::MAX,
            padding_senders: None,
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.next_poll_at
    }
}

impl Endpoint {
    /// Returns the IP rate that the uplink sustains beside other traffic, at most the limit.
    pub fn uplink_estimate_bps(&self) -> u64 {
        self.context.uplink.get_estimate_bps()
    }

    /// Returns the estimate without a recent decrease, which may still prove brief.
    pub fn confirmed_uplink_estimate_bps(&self) -> u64 {
        self.context.uplink.estimator.get_confirmed_bps(self.now) as u64
    }

    /// Returns the uplink limit, or without one the highest estimate so far.
    pub fn get_peak_uplink_bps(&self) -> u64 {
        self.context.uplink.get_peak_bps()
    }

    /// Returns the uplink limit, or without one the confirmed estimate.
    pub fn get_uplink_limit_bps(&self) -> u64 {
        self.context.uplink.limit_bps.unwrap_or(self.confirmed_uplink_estimate_bps())
    }

    /// Returns the delay of the queue that a noisy uplink shares with a broadcast, or else zero.
    pub fn get_broadcast_queue_delay(&self) -> Duration {
        let estimator = &self.context.uplink.estimator;
        estimator
            .get_noisy_broadcast_bps()
            .map_or(Duration::ZERO, |_| estimator.monitor.queue_delay)
    }

    /// Replaces the limit of the configuration.
    pub fn set_uplink_limit(&mut self, limit_bps: Option<u64>) {
        self.context.uplink.set_limit(limit_bps);
        self.pacer.window = RateWindow::new(self.now, limit_bps);
    }

    /// Sets the wire bitrate of the host's own tracks, for which probes must find room.
    pub fn set_uplink_demand(&mut self, published_bps: u64) {
        self.context.uplink.published_bps = published_bps;
    }

    /// Takes the total of the bytes that all programs have sent through the machine's interface.
    /// Call it about every 100 ms. Without it, only their effect on the queue shows other traffic.
    pub fn record_machine_bytes(&mut self, now: MonotonicTime, machine_bytes: u64) {
        let now = self.advance_clock(now);
        self.context.uplink.record_machine_bytes(
            now,
            self.context.counters.sent_ip_bytes,
            machine_bytes,
        );
    }

    /// Returns the IP rate that the downlink sustains, if it has recently been a bottleneck.
    pub fn downlink_estimate_bps(&self) -> Option<u64> {
        self.context.downlink.get_capacity_bps()
    }

    /// Returns the part of the downlink estimate that must stay free of video.
    pub fn downlink_reserve_bps(&self) -> u64 {
        self.context.downlink.get_reserve_bps()
    }

    /// Sets the IP rate of all the host's subscriptions. A downlink well above it is not probed.
    pub fn set_downlink_demand(&mut self, demand_bps: u64) {
        self.context.downlink.subscribed_bps = demand_bps;
    }

    /// Sets the IP rate of the streams that the plan routes to the host. If their encoders send much
    /// less, a short queue starts a probe at this rate.
    pub fn set_routed_downlink(&mut self, routed_bps: u64) {
        self.context.downlink.routed_bps = routed_bps;
    }

    #[cfg(test)]
    pub(crate) fn discard_padding_requests(&mut self) {
        self.context.padding_schedules.clear();
    }

    /// Starts and stops what the estimators need. Call it after each datagram and timeout.
    pub(super) fn serve_estimators(&mut self, now: MonotonicTime) {
        if now >= self.monitor.surveyed_at + SURVEY_INTERVAL {
            self.survey_traffic(now);
        }
        let (uplink, monitor) = (&self.context.uplink, &mut self.monitor);
        let is_padding = uplink.get_probe_rate_bps(now).is_some();
        let needs_reports = uplink.estimator.monitor.peer_count > 0
            && (uplink.estimator.probe.is_some()
                || uplink.estimator.monitor.is_delayed
                || uplink.estimator.was_recently_overloaded(now));
        if !needs_reports {
            monitor.next_poll_at = MonotonicTime::MAX;
        } else if monitor.next_poll_at == MonotonicTime::MAX || now >= monitor.next_poll_at {
            self.poll_peers(now);
        }
        if !is_padding {
            self.padding_links.clear();
        }
        let probe_start = self.context.downlink.estimator.probe.map(|probe| probe.starts_at);
        if probe_start != self.monitor.padding_senders.as_ref().map(|(_, start)| *start) {
            self.request_padding(now);
        }
    }

    fn iter_remote_connections(&self) -> impl Iterator<Item = (usize, &Connection)> {
        (0..self.links.len())
            .filter_map(|index| Some((index, self.find_connection(index)?)))
            .filter(|(_, connection)| !connection.is_on_lan())
            .filter(|(_, connection)| {
                self.now - connection.liveness.last_received_at < MAX_PEER_SILENCE
            })
    }

    fn survey_traffic(&mut self, now: MonotonicTime) {
        let peer_count = self.iter_remote_connections().count();
        let (context, monitor) = (&mut self.context, &mut self.monitor);
        let elapsed_s = (now - std::mem::replace(&mut monitor.surveyed_at, now)).as_secs_f64();
        let measure_bps = |previous: &mut u64, total: u64| {
            (total - std::mem::replace(previous, total)) as f64 * 8.0 / elapsed_s
        };
        let sent_bytes = context.counters.sent_ip_bytes - context.counters.sent_padding_bytes;
        context.uplink.set_load(measure_bps(&mut monitor.sent_load_bytes, sent_bytes));
        context.downlink.estimator.load_bps =
            measure_bps(&mut monitor.received_load_bytes, context.downlink.load_bytes);
        context.uplink.estimator.monitor.peer_count = peer_count;
        context.downlink.estimator.monitor.peer_count = peer_count;
    }

    /// Requests feedback from the nearest peers, and selects those that receive padding.
    fn poll_peers(&mut self, now: MonotonicTime) {
        self.monitor.next_poll_at = now + BIN_DURATION;
        let mut peers =
            Vec::from_iter(self.iter_remote_connections().map(|(index, connection)| {
                let is_limited = now < connection.downlink_limited_at + CONGESTION_MEMORY;
                (is_limited, connection.clock.get_min_round_trip(), index)
            }));
        peers.sort_unstable();
        for &(.., index) in peers.iter().take(POLLED_PEER_COUNT) {
            self.modify_connection(index, |connection| connection.requests_feedback = true);
        }
        if self.padding_links.is_empty() {
            // Padding spares the peers whose downlink is a bottleneck, unless all are.
            let receivers = peers.iter().take_while(|(is_limited, ..)| *is_limited == peers[0].0);
            self.padding_links.extend(receivers.take(PADDING_PEER_COUNT).map(|(.., index)| index));
        }
    }

    /// Stops the padding of the last downlink probe, and divides that of a new one among random
    /// peers. Nearer ones wait, so that it all arrives together.
    fn request_padding(&mut self, now: MonotonicTime) {
        for index in self.monitor.padding_senders.take().into_iter().flat_map(|(links, _)| links) {
            let request = Some(PaddingRequest::default());
            self.modify_connection(index, |connection| connection.padding_request = request);
        }
        let Some(mut probe) = self.context.downlink.estimator.probe else { return };
        let round_trips = Vec::from_iter(
            (self.iter_remote_connections())
                .map(|(index, connection)| (index, connection.clock.get_min_round_trip())),
        );
        let round_trips = round_trips.into_iter().sample(&mut self.context.rng, PADDING_PEER_COUNT);
        let max_round_trip = round_trips.iter().map(|(_, time)| *time).max().unwrap_or_default();
        let estimator = &self.context.downlink.estimator;
        // The load of an overload falls once its subscriptions are shed.
        let load_bps = estimator.load_bps.min(estimator.get_estimate_bps() / MIN_GAIN);
        let padding_kbps =
            (probe.rate_bps / (1.0 - estimator.monitor.base_loss) - load_bps) / 1000.0;
        for &(index, round_trip) in &round_trips {
            let request = PaddingRequest {
                delay_ms: (max_round_trip - round_trip).as_millis().try_into().unwrap_or(u8::MAX),
                duration_ms: probe.duration.as_millis() as u16,
                rate_kbps: (padding_kbps / round_trips.len() as f64) as u16,
            };
            self.modify_connection(index, |connection| connection.padding_request = Some(request));
        }
        probe.starts_at = now + max_round_trip;
        self.context.downlink.estimator.probe = Some(probe);
        self.context.counters.downlink_probes += 1;
        let links = round_trips.into_iter().map(|(index, _)| index).collect();
        self.monitor.padding_senders = Some((links, probe.starts_at));
    }
}
