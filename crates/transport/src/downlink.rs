//! Detects a downlink that is slower than what the peers send, and measures its capacity.
//!
//! An overloaded downlink delays or drops the packets of every link. A growing queue identifies it
//! directly. Loss can have other causes, so it starts a probe: peers add padding, which raises the
//! receive rate unless the downlink is the bottleneck. Short queues start a probe at the rate of
//! the subscriptions. Smaller probes later show whether the capacity has grown, before any
//! subscription is restored.

mod demand_probing;
mod history;
mod loss_probing;
mod probe;
mod reserve;
mod sample;
mod shared_queue;
mod sole_link;

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use self::demand_probing::{DEMAND_PROBE_DURATION, DemandProbing};
use self::history::{BOTTLENECK_DELAY, SampleHistory};
use self::loss_probing::LossProbing;
use self::probe::{PROBE_DURATION, Probe, ProbePurpose};
use self::reserve::Reserve;
pub use self::sample::InboundPacket;
use self::sample::Sample;
use self::shared_queue::SharedQueueDetector;
use self::sole_link::SoleLinkDetector;
use crate::stall_history::StallHistory;

/// A rate within this share of the estimate does not contradict it.
const RATE_TOLERANCE: f64 = 0.1;
/// While bursts reach the estimate, loss is an overload if the mean rate is at least this share of it.
const MIN_OVERLOAD_SHARE: f64 = 0.7;
/// The padding of a probe for loss, as a multiple of what the peers already send.
const LOSS_PADDING_FACTOR: f64 = 1.5;
/// The total rate of a probe for an increase, as a multiple of the estimate. The first adds 30 ms
/// to the queue of an unchanged bottleneck. The second follows a probe that exceeded it.
const FIRST_PROBE_FACTOR: f64 = 1.25;
const REPEATED_PROBE_FACTOR: f64 = 1.5;
/// An inconclusive probe may have just missed the bottleneck, so the next adds only this much.
const PROBE_FACTOR_STEP: f64 = 0.1;
/// The retransmissions of what a probe displaced can cause further loss for this long.
const PROBE_RECOVERY_TIME: Duration = Duration::from_millis(400);
const PROBE_INTERVAL: Duration = Duration::from_millis(1500);
/// The estimate expires after this many consecutive probes that neither exceeded it nor met a
/// bottleneck, as when the peers have no spare uplink.
const MAX_INCONCLUSIVE_PROBE_COUNT: u32 = 6;
/// An estimate of this multiple of the demand limits nothing, and is withdrawn.
const SUFFICIENT_DEMAND_FACTOR: f64 = 1.5;
/// How long a decrease holds. The time doubles with each increase that brings the overload back.
const MIN_HOLD_TIME: Duration = Duration::from_secs(1);
const MAX_HOLD_TIME: Duration = Duration::from_secs(64);
const FAILED_INCREASE_TIME: Duration = Duration::from_secs(5);
/// A policer passes the same rate in each overload, within this share.
const POLICED_RATE_TOLERANCE: f64 = 0.03;

struct Estimate {
    capacity_bps: f64,
    created_at: MonotonicTime,
    reserve: Reserve,
    next_probe_at: MonotonicTime,
    loss_ignored_until: MonotonicTime,
    probe_factor: f64,
    /// Whether the last probe exceeded `capacity_bps`. An increase needs two such probes.
    was_exceeded: bool,
    inconclusive_probe_count: u32,
}

/// The padding that all peers of a probe send together.
pub struct Padding {
    pub rate_bps: u64,
    pub duration: Duration,
}

pub struct DownlinkEstimator {
    /// The IP rate of all the host's subscriptions, whether or not they are served.
    pub demand_bps: u64,
    pub decrease_count: u64,
    pub sole_link: SoleLinkDetector,
    estimate: Option<Estimate>,
    history: SampleHistory,
    probe: Option<Probe>,
    unrequested_padding: Option<Padding>,
    shared_queue: SharedQueueDetector,
    demand_probing: DemandProbing,
    loss_probing: LossProbing,
    hold_time: Duration,
    increased_at: MonotonicTime,
    last_decrease_bps: f64,
}

impl DownlinkEstimator {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            demand_bps: 0,
            decrease_count: 0,
            sole_link: SoleLinkDetector::default(),
            estimate: None,
            history: SampleHistory::new(now),
            probe: None,
            unrequested_padding: None,
            shared_queue: SharedQueueDetector::new(now),
            demand_probing: DemandProbing::new(),
            loss_probing: LossProbing::new(),
            hold_time: MIN_HOLD_TIME,
            increased_at: MonotonicTime::MIN,
            last_decrease_bps: 0.0,
        }
    }

    /// Returns `None` while the downlink is not known to limit anything.
    pub fn get_capacity_bps(&self) -> Option<u64> {
        self.estimate.as_ref().map(|estimate| estimate.capacity_bps as u64)
    }

    /// Returns the part of the capacity that must stay free of video.
    pub fn get_reserve_bps(&self) -> u64 {
        (self.estimate.as_ref())
            .map_or(0, |estimate| (estimate.capacity_bps * estimate.reserve.get_share()) as u64)
    }

    /// Returns whether the latest packets waited at this downlink, not at their senders' uplinks.
    pub fn is_queue_occupied(&self) -> bool {
        self.shared_queue.is_occupied()
    }

    /// Returns the padding that the caller must now request.
    pub fn take_padding_request(&mut self) -> Option<Padding> {
        self.unrequested_padding.take()
    }

    pub fn record_packet(
        &mut self,
        now: MonotonicTime,
        packet: &InboundPacket,
        stalls: &StallHistory,
    ) {
        if let Some(probe) = self.probe.take_if(|probe| now >= probe.ends_at) {
            match probe.purpose {
                ProbePurpose::Loss => self.finish_loss_probe(now, &probe, stalls),
                ProbePurpose::Increase => self.finish_increase_probe(now, &probe),
            }
        }
        if self.history.try_finish_sample(now) {
            self.evaluate_history(now, stalls);
        }
        self.sole_link.record_packet(now, packet.peer);
        self.shared_queue.record_packet(now, packet);
        self.history.record_packet(now, packet);
        if let Some(probe) = &mut self.probe {
            probe.record_packet(now, packet);
        }
    }

    /// Records that `peer` finds a delay on its other link too. An estimate that the sole link has
    /// just caused is withdrawn, because the announcement waited in the same queue.
    pub fn handle_sender_queue(&mut self, now: MonotonicTime, peer: HostId) {
        if self.sole_link.record_announcement(now, peer)
            && self
                .estimate
                .as_ref()
                .is_some_and(|estimate| now - estimate.created_at < MIN_HOLD_TIME)
            && self.sole_link.try_excuse_overload(now)
        {
            self.estimate = None;
        }
    }

    fn evaluate_history(&mut self, now: MonotonicTime, stalls: &StallHistory) {
        if let Some(estimate) = &mut self.estimate {
            estimate.reserve.handle_sample(now, &self.history);
        }
        let demand_bps = self.demand_bps as f64;
        let is_valid = |period: &Sample| !period.is_distorted_by_stalls(now, stalls);
        let saturated_period = (self.history.find_standing_queue())
            .or_else(|| self.demand_probing.find_saturated_period(now, &self.history, demand_bps))
            .or_else(|| self.find_policed_period(now));
        if let Some(period) = saturated_period.filter(is_valid) {
            self.handle_overload(now, period.compute_rate_bps());
        } else if self.probe.is_none()
            && let Some(period) = self.history.find_sustained_loss().filter(is_valid)
        {
            self.handle_loss(now, period);
        }
        if self.probe.is_some() || self.history.is_receiving_padding() {
            return;
        }
        if self.estimate.is_some() {
            self.review_estimate(now);
        } else if let Some(padding_bps) = self.demand_probing.try_start_probe(
            now,
            &self.history,
            &self.shared_queue,
            demand_bps,
            stalls,
        ) {
            self.unrequested_padding =
                Some(Padding { rate_bps: padding_bps as u64, duration: DEMAND_PROBE_DURATION });
        }
    }

    /// Returns a period of heavy loss at `last_decrease_bps` after a recent increase, whose probes a
    /// token bucket has carried. Retransmissions then hide the effect of a probe for loss.
    fn find_policed_period(&self, now: MonotonicTime) -> Option<Sample> {
        if now - self.increased_at >= FAILED_INCREASE_TIME {
            return None;
        }
        self.history.find_heavy_loss_at_constant_rate().filter(|period| {
            (period.compute_rate_bps() / self.last_decrease_bps - 1.0).abs()
                <= POLICED_RATE_TOLERANCE
        })
    }

    fn handle_loss(&mut self, now: MonotonicTime, period: Sample) {
        let rate_bps = period.compute_rate_bps();
        let max_sent_bps = match &self.estimate {
            Some(estimate) if now < estimate.loss_ignored_until => return,
            &Some(Estimate { capacity_bps, .. })
                if self.history.compute_peak_rate_bps()
                    >= capacity_bps * (1.0 - RATE_TOLERANCE) =>
            {
                if (MIN_OVERLOAD_SHARE..=1.0 + RATE_TOLERANCE).contains(&(rate_bps / capacity_bps))
                {
                    let is_saturated = period.has_shared_queue();
                    self.handle_overload(now, if is_saturated { rate_bps } else { capacity_bps });
                }
                return;
            }
            // A larger probe would cause heavy loss if the capacity has not decreased.
            Some(estimate) => estimate.capacity_bps / 2.0,
            // The gap of an outage counts as loss too, and must not inflate the probe.
            None => rate_bps.max(self.demand_bps as f64 * SUFFICIENT_DEMAND_FACTOR),
        };
        if self.loss_probing.try_start_probe(now, period.compute_loss_ratio()) {
            let sent_bps = max_sent_bps.min(rate_bps / (1.0 - period.compute_loss_ratio()));
            self.start_probe(now, ProbePurpose::Loss, period, sent_bps * LOSS_PADDING_FACTOR);
        }
    }

    fn start_probe(
        &mut self,
        now: MonotonicTime,
        purpose: ProbePurpose,
        baseline: Sample,
        padding_bps: f64,
    ) {
        self.probe = Some(Probe::new(now, purpose, baseline));
        self.unrequested_padding =
            Some(Padding { rate_bps: padding_bps as u64, duration: PROBE_DURATION });
    }

    fn finish_loss_probe(&mut self, now: MonotonicTime, probe: &Probe, stalls: &StallHistory) {
        if let Some(period) = probe.find_saturated_period(now, stalls)
            && self.loss_probing.confirm_bottleneck(now, &period)
        {
            self.handle_overload(now, period.compute_rate_bps());
        }
    }

    fn handle_overload(&mut self, now: MonotonicTime, capacity_bps: f64) {
        let queue_delay = self.history.get_queue_delay();
        self.history.clear();
        (self.probe, self.demand_probing) = (None, DemandProbing::new());
        if self.estimate.is_none() && self.sole_link.try_excuse_overload(now) {
            return;
        }
        if let Some(estimate) = &mut self.estimate
            && capacity_bps > estimate.capacity_bps * (1.0 - RATE_TOLERANCE)
        {
            return estimate.reserve.handle_overload(now, queue_delay);
        }
        let increased_at = std::mem::replace(&mut self.increased_at, MonotonicTime::MIN);
        let has_failed_increase = now - increased_at < FAILED_INCREASE_TIME;
        self.hold_time =
            if has_failed_increase { MAX_HOLD_TIME.min(self.hold_time * 2) } else { MIN_HOLD_TIME };
        self.decrease_count += 1;
        self.last_decrease_bps = capacity_bps;
        self.estimate = Some(Estimate {
            capacity_bps,
            created_at: now,
            reserve: Reserve::after_overload(now, queue_delay),
            next_probe_at: now + self.hold_time,
            loss_ignored_until: now,
            probe_factor: FIRST_PROBE_FACTOR,
            was_exceeded: false,
            inconclusive_probe_count: 0,
        });
    }

    /// Withdraws the estimate or probes for an increase, if that is due.
    fn review_estimate(&mut self, now: MonotonicTime) {
        let Some(estimate) = &mut self.estimate else { return };
        // The end of an overload restores subscriptions, which the baseline must include.
        if estimate.reserve.is_overloaded() {
            estimate.next_probe_at = estimate.next_probe_at.max(now + MIN_HOLD_TIME);
        }
        let baseline = self.history.merge_all_samples();
        let is_burst_queued =
            self.history.get_queue_delay().saturating_sub(baseline.min_queue_delay)
                >= BOTTLENECK_DELAY;
        if now < estimate.next_probe_at || is_burst_queued {
            return;
        }
        let rate_bps = baseline.compute_unpadded_rate_bps();
        let sufficient_bps = rate_bps.max(self.demand_bps as f64) * SUFFICIENT_DEMAND_FACTOR;
        if estimate.capacity_bps * (1.0 - estimate.reserve.get_share()) >= sufficient_bps
            || estimate.inconclusive_probe_count >= MAX_INCONCLUSIVE_PROBE_COUNT
        {
            (self.estimate, self.increased_at) = (None, now);
        } else {
            let total_bps = estimate.capacity_bps.max(rate_bps) * estimate.probe_factor;
            self.start_probe(now, ProbePurpose::Increase, baseline, total_bps - rate_bps);
        }
    }

    fn finish_increase_probe(&mut self, now: MonotonicTime, probe: &Probe) {
        let Some(estimate) = &mut self.estimate else { return };
        let rate_bps = probe.compute_sustained_rate_bps();
        let is_exceeded = rate_bps > estimate.capacity_bps * (1.0 + RATE_TOLERANCE);
        if std::mem::replace(&mut estimate.was_exceeded, is_exceeded) && is_exceeded {
            (estimate.capacity_bps, estimate.reserve) = (rate_bps, Reserve::NONE);
            self.increased_at = now;
        }
        let has_met_bottleneck = probe.has_met_bottleneck();
        estimate.probe_factor = if has_met_bottleneck {
            FIRST_PROBE_FACTOR
        } else if is_exceeded {
            REPEATED_PROBE_FACTOR
        } else {
            REPEATED_PROBE_FACTOR.min(estimate.probe_factor + PROBE_FACTOR_STEP)
        };
        (estimate.next_probe_at, estimate.inconclusive_probe_count) = if is_exceeded {
            (now, 0)
        } else if has_met_bottleneck {
            estimate.loss_ignored_until = now + PROBE_RECOVERY_TIME;
            (now + PROBE_INTERVAL, 0)
        } else {
            (now + PROBE_DURATION, estimate.inconclusive_probe_count + 1)
        };
    }
}

#[cfg(test)]
mod tests;
