//! Estimates the capacity of a bottleneck from the delay and loss of the packets that pass it.
//!
//! A queue that fills lowers the estimate at once, to the rate at which packets leave it. Loss or
//! a constant delay may have other causes, so they first start a *symptom probe*: padding passes
//! unless the bottleneck is full. A *capacity probe* raises an estimate that is below the demand.

mod capacity_probe;
mod monitor;
mod path_losses;
mod series;
mod symptom_probe;
mod token_bucket;

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use self::monitor::{
    DELAY_TARGET, LONG_WINDOW, MAX_PAUSED_QUEUE_DURATION, Monitor, Observation, SETTLE_TIME,
};
pub use self::series::{BIN_DURATION, Sample, Window};
use self::token_bucket::TokenBucket;
use crate::packet::MAX_IP_PACKET_BYTES;

/// The estimate as a share of a measured rate.
pub const UTILIZATION: f64 = 0.95;
/// The least ratio of two rates that counts as a change.
pub const MIN_GAIN: f64 = 1.1;
/// How long an overload is announced to the peers and can be undone.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// A decrease is confirmed once it has lasted this long.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(800);
/// Heartbeats, routes and one voice need about this rate.
const MIN_ESTIMATE_BPS: f64 = 200e3;
/// A queue that drains at this multiple of the measured capacity has outlasted its bottleneck.
const FAST_DRAIN_FACTOR: f64 = 1.5;
/// After a pause of a noisy uplink, TCP catches up in a queue that resembles an overload. A queue
/// must therefore last this multiple of the allowance for noise, up to the maximum.
const QUEUE_DURATION_FACTOR: u32 = 16;
const MAX_QUEUE_DURATION: Duration = Duration::from_millis(420);
/// An uplink that delivers less of its traffic has a bottleneck, even if it also stalls.
const MIN_BACKLOG_DELIVERY_SHARE: f64 = 1.0 / 3.0;
/// Other traffic of this rate may be a broadcast, which each queue of the uplink delays.
const MIN_BROADCAST_BPS: f64 = 1e6;
/// After a stall, the broadcast's backlog displaces the sampled traffic, so the measured capacity
/// counts as at least this share of the load.
const MIN_BACKLOG_LOAD_SHARE: f64 = 0.8;
/// Jitter explains a queue only if its allowance reaches this share of the queue's delay. The end
/// of any drain also raises the allowance.
const MIN_JITTER_SHARE: f64 = 0.4;
/// A shorter queue that drops nothing leaves frames on time.
const MAX_HARMLESS_DELAY: Duration = Duration::from_millis(150);
/// An overload keeps a longer queue occupied.
const MAX_SHALLOW_DELAY: Duration = Duration::from_millis(100);
/// The growth of the delay at a load of 125%.
const MIN_STEEP_SLOPE: f64 = 0.2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// The traffic is paced at the estimate, and the samples come from feedback.
    Uplink,
    /// The traffic arrives in bursts, and the sizes of lost packets are unknown.
    Downlink,
}

/// The traffic that shares the bottleneck without being sampled, if it is known.
#[derive(Clone, Copy, Default)]
pub struct CrossTraffic {
    pub recent_bps: f64,
    pub usual_bps: f64,
}

impl CrossTraffic {
    fn get_peak_bps(&self) -> f64 {
        self.recent_bps.max(self.usual_bps)
    }
}

#[derive(Clone, Copy)]
pub struct Probe {
    /// The total rate to which padding raises the traffic.
    pub rate_bps: f64,
    /// When the padding reaches the bottleneck.
    pub starts_at: MonotonicTime,
    pub duration: Duration,
    is_for_symptom: bool,
    /// Whether its rate is `Estimator::highest_bps`.
    is_for_earlier_capacity: bool,
    before: Window,
}

impl Probe {
    pub fn get_end_time(&self) -> MonotonicTime {
        self.starts_at + self.duration
    }
}

/// A series of decreases, which may still be undone.
#[derive(Clone, Copy)]
struct Decrease {
    earlier_bps: f64,
    latest_at: MonotonicTime,
    confirm_at: MonotonicTime,
    /// The allowance for noise that later jitter must exceed, if jitter could explain it.
    allowance: Option<Duration>,
    /// Whether it only made room for a symptom probe.
    is_trial: bool,
    /// Whether a capacity probe has met the bottleneck since.
    is_verified: bool,
}

pub struct Estimator {
    /// An estimate of this rate is not raised.
    pub demand_bps: f64,
    /// The recent traffic without padding.
    pub load_bps: f64,
    pub cross_traffic: CrossTraffic,
    /// The end of the last stall of this process that can affect the samples.
    pub stalled_at: MonotonicTime,
    /// Whether the packets of all senders keep their order, as in one queue at a downlink.
    pub is_queue_shared: bool,
    pub monitor: Monitor,
    pub probe: Option<Probe>,
    pub decrease_count: u64,
    /// The window of the last overload, until its queue or loss has ended.
    pub overload: Option<Window>,
    /// The highest rate that has passed without a queue.
    pub highest_bps: f64,
    scope: Scope,
    estimate_bps: f64,
    /// Neither the estimate nor a probe exceeds it.
    limit_bps: f64,
    decrease: Decrease,
    symptom_since: MonotonicTime,
    /// When loss alone last suggested that a downlink without an estimate is full.
    suspected_at: MonotonicTime,
    bucket: TokenBucket,
    /// The capacity that the last overload or failed probe measured, until a probe exceeds it.
    ceiling_bps: Option<f64>,
    /// The rate of the next capacity probe as a multiple of the estimate.
    gain: f64,
    /// The capacity probes that have failed since one passed or the estimate fell.
    failed_probe_count: u32,
    /// Whether a capacity probe has ever met the bottleneck.
    has_met_ceiling: bool,
    /// The consecutive capacity probes whose padding was not sent.
    unsent_probe_count: u32,
    /// The time and rate of the last call of `verify_rate`.
    requested_probe: Option<(MonotonicTime, f64)>,
    /// The time of the last decrease or the end of the last probe.
    changed_at: MonotonicTime,
    /// The cross traffic that the estimate last had to leave room for.
    earlier_cross_bps: f64,
    probe_interval: Duration,
    /// The time of the last decrease, or of the last increase of an estimate that limited the load.
    stable_since: MonotonicTime,
}

impl Estimator {
    /// Both rates may be infinite.
    pub fn new(now: MonotonicTime, scope: Scope, estimate_bps: f64, limit_bps: f64) -> Self {
        Self {
            demand_bps: 0.0,
            load_bps: 0.0,
            cross_traffic: CrossTraffic::default(),
            stalled_at: MonotonicTime::MIN,
            is_queue_shared: false,
            suspected_at: MonotonicTime::MIN,
            monitor: Monitor::new(now, scope),
            probe: None,
            decrease_count: 0,
            overload: None,
            highest_bps: 0.0,
            scope,
            estimate_bps,
            limit_bps,
            decrease: Decrease {
                earlier_bps: estimate_bps,
                latest_at: MonotonicTime::MIN,
                confirm_at: MonotonicTime::MIN,
                allowance: None,
                is_trial: false,
                is_verified: true,
            },
            symptom_since: MonotonicTime::MAX,
            bucket: TokenBucket::NONE,
            ceiling_bps: None,
            gain: capacity_probe::MAX_GAIN,
            failed_probe_count: 0,
            has_met_ceiling: false,
            unsent_probe_count: 0,
            requested_probe: None,
            changed_at: now,
            earlier_cross_bps: 0.0,
            probe_interval: Duration::ZERO,
            stable_since: MonotonicTime::MIN,
        }
    }

    /// Returns the IP rate that the bottleneck sustains.
    pub fn get_estimate_bps(&self) -> f64 {
        self.estimate_bps
    }

    /// Returns the estimate without a large recent decrease, which may still prove brief.
    pub fn get_confirmed_bps(&self, now: MonotonicTime) -> f64 {
        let Decrease { earlier_bps, confirm_at, .. } = self.decrease;
        let is_large = self.estimate_bps * MIN_GAIN * MIN_GAIN < earlier_bps;
        if now < confirm_at && is_large { earlier_bps } else { self.estimate_bps }
    }

    /// Replaces the estimate by a value that no sample gave.
    pub fn set_estimate(&mut self, estimate_bps: f64) {
        // An estimate that had already fallen must still return to the rest of the earlier rate.
        if estimate_bps < self.estimate_bps {
            let fallen_bps = (self.highest_bps - self.estimate_bps).max(0.0);
            self.highest_bps = self.highest_bps.min(estimate_bps + fallen_bps);
        }
        self.estimate_bps = estimate_bps.min(self.limit_bps);
        self.ceiling_bps = self.ceiling_bps.map(|bps| bps.min(estimate_bps / UTILIZATION));
    }

    /// Lowers the estimate to `free_bps` for `other_bps` of other traffic, whose end starts a probe.
    pub fn yield_to_traffic(&mut self, free_bps: f64, other_bps: f64) {
        self.set_estimate(free_bps);
        self.earlier_cross_bps = self.earlier_cross_bps.max(other_bps);
    }

    /// An estimate that has met no bottleneck below the limit follows a higher limit at once.
    pub fn set_limit(&mut self, limit_bps: f64) {
        if self.estimate_bps == self.limit_bps && limit_bps.is_finite() {
            self.estimate_bps = limit_bps;
        }
        (self.limit_bps, self.probe) = (limit_bps, None);
        self.estimate_bps = self.estimate_bps.min(limit_bps);
        self.decrease.earlier_bps = self.decrease.earlier_bps.min(limit_bps);
    }

    /// Postpones symptom probes, because the samples have omitted some loss.
    pub fn restart_symptom(&mut self) {
        self.probe.take_if(|probe| probe.is_for_symptom);
        self.symptom_since = MonotonicTime::MAX;
    }

    pub fn was_recently_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.decrease.latest_at + OVERLOAD_MEMORY
    }

    /// Returns the rate of a broadcast on the same uplink, if noise hides the short queues that
    /// delay it and no limit leaves room for it.
    pub fn get_noisy_broadcast_bps(&self) -> Option<f64> {
        self.get_broadcast_bps().filter(|_| self.monitor.is_noisy())
    }

    fn get_broadcast_bps(&self) -> Option<f64> {
        Some(self.cross_traffic.get_peak_bps())
            .filter(|bps| *bps >= MIN_BROADCAST_BPS && self.limit_bps.is_infinite())
    }

    /// Evaluates the samples if they have reached a new bin. Returns the newest window if it has
    /// met a queue that the sender must drain.
    pub fn update_estimate(&mut self, now: MonotonicTime) -> Option<Window> {
        if self.probe.is_some_and(|probe| {
            now > probe.get_end_time() + self.monitor.base_delay + OVERLOAD_MEMORY
        }) {
            self.end_probe(now, MIN_GAIN, LONG_WINDOW);
        }
        let observation = self.monitor.observe_windows(self.compute_packet_time())?;
        let Observation { horizon, short, long, has_queue, .. } = observation;
        self.bucket.record_traffic(&observation);
        let was_probing = self.probe.is_some();
        // The base delay is part of each exit time.
        let probe =
            self.probe.map(|it| Probe { starts_at: it.starts_at + self.monitor.base_delay, ..it });
        let is_past_loss = self.scope == Scope::Uplink
            && horizon < self.decrease.latest_at + SETTLE_TIME
            && short.loss <= self.monitor.base_loss;
        // An estimate would shed subscriptions that fill a downlink but still arrive in time.
        let is_harmless = self.estimate_bps.is_infinite()
            && self.predict_delay(&observation) < self.monitor.base_delay + MAX_HARMLESS_DELAY
            && !observation.has_short_loss;
        let has_symptom =
            observation.is_standing && !is_harmless || observation.has_long_loss && !is_past_loss;
        self.symptom_since =
            if has_symptom { self.symptom_since.min(horizon) } else { MonotonicTime::MAX };
        if !has_queue && !has_symptom {
            let delivered_bps = long.compute_delivery_bps().min(self.estimate_bps);
            (self.overload, self.highest_bps) = (None, self.highest_bps.max(delivered_bps));
        }
        let is_backlog = self.is_backlog(now, &observation);
        let is_filling = (observation.is_growing || observation.is_overflowing)
            && observation.queue_duration >= self.compute_min_queue_duration(&observation)
            && !is_harmless
            && !is_backlog;

        if self.try_undo_decrease(now, &observation) || short.is_explained {
            if short.is_explained {
                (self.overload, self.probe, self.changed_at) = (None, None, now);
            }
        } else if let Some(probe) = probe.filter(|it| !it.is_for_symptom && horizon >= it.starts_at)
        {
            self.evaluate_capacity_probe(now, &observation, &probe);
        } else if is_filling && self.try_lower_estimate(now, &observation) {
        } else if let Some(probe) = probe {
            self.evaluate_symptom_probe(now, &observation, &probe, is_filling);
        } else if has_symptom {
            if !is_backlog {
                self.start_symptom_probe(now, &observation);
            }
        } else if !has_queue {
            self.start_capacity_probe(now, &observation);
        }
        // Probes beside a broadcast are small, so a drain would delay more video than their queue.
        let has_probe_queued = was_probing
            && self.probe.is_none()
            && self.monitor.is_delayed
            && (self.get_noisy_broadcast_bps().is_none() || self.was_recently_overloaded(now));
        // The packets that were sent before a decrease lengthen the queue after it, until it overflows.
        let is_still_growing = self.overload.is_some()
            && observation.is_growing
            && !observation.has_short_loss
            && self.was_recently_overloaded(now);
        (self.decrease.latest_at == now || has_probe_queued || is_still_growing).then_some(short)
    }

    /// Returns whether a recent stall explains a queue or loss.
    fn is_backlog(&self, now: MonotonicTime, observation: &Observation) -> bool {
        let long = &observation.long;
        match self.scope {
            // A very slow bottleneck and a stall of this process also leave gaps between packets. A
            // broadcast on the same uplink cannot wait until the cause is known.
            Scope::Uplink => {
                observation.may_be_backlog
                    && self.cross_traffic.usual_bps < MIN_ESTIMATE_BPS
                    && long.compute_delivery_bps() > long.offered_bps * MIN_BACKLOG_DELIVERY_SHARE
                    && now > self.stalled_at + MAX_PAUSED_QUEUE_DURATION
            }
            // The peers send again what the socket has dropped during a stall of this process. A
            // shallow queue often empties, so frequent stalls would excuse it without end.
            Scope::Downlink => {
                now < self.stalled_at + OVERLOAD_MEMORY
                    && observation.short.last_delay > self.monitor.base_delay + MAX_SHALLOW_DELAY
                    && observation.queue_duration < MAX_PAUSED_QUEUE_DURATION
            }
        }
    }

    /// Returns whether the queue that all senders share grows too fast to wait for more evidence.
    fn is_steep(&self, observation: &Observation) -> bool {
        self.is_queue_shared
            && observation.is_growing
            && observation.busy.delay_slope > MIN_STEEP_SLOPE
            && !observation.may_be_backlog
    }

    /// Returns the delay that a packet which enters the queue now has at least.
    fn predict_delay(&self, observation: &Observation) -> Duration {
        let Observation { short, busy, .. } = observation;
        match self.is_steep(observation) {
            true => Window { delay_slope: busy.delay_slope, ..*short }.extrapolate_delay(),
            false => short.least_delay,
        }
    }

    fn compute_min_queue_duration(&self, observation: &Observation) -> Duration {
        match self.scope {
            Scope::Uplink => {
                MAX_QUEUE_DURATION.min(QUEUE_DURATION_FACTOR * observation.earlier_allowance)
            }
            // The only sender must have time to claim the queue for its uplink.
            Scope::Downlink if self.monitor.peer_count < 2 => CONFIRMATION_DELAY,
            Scope::Downlink if self.estimate_bps.is_finite() => Duration::ZERO,
            Scope::Downlink if self.is_steep(observation) => LONG_WINDOW / 2,
            Scope::Downlink if self.is_queue_shared => LONG_WINDOW,
            Scope::Downlink => CONFIRMATION_DELAY,
        }
    }

    /// Undoes a recent decrease if the other ends, jitter or the end of the bottleneck explain it.
    fn try_undo_decrease(&mut self, now: MonotonicTime, observation: &Observation) -> bool {
        if observation.has_queue && observation.has_short_loss {
            self.decrease.allowance = None;
        }
        if !self.was_recently_overloaded(now) {
            return false;
        }
        self.raise_required_jitter(observation);
        let jitter = observation.allowance.saturating_sub(2 * self.compute_packet_time());
        let is_jitter =
            self.decrease.allowance.is_some_and(|it| jitter > it + DELAY_TARGET * 3 / 2);
        // A queue also drains while its sender stalls.
        let drain_bps = (self.monitor.series)
            .measure_drain_bps(observation.horizon, observation.margin, self.bucket.sustained_bps)
            .filter(|bps| *bps > FAST_DRAIN_FACTOR * self.bucket.sustained_bps)
            // The packets that a full queue has dropped did not drain from it.
            .filter(|_| {
                !observation.has_short_loss
                    || observation.short.compute_delivery_bps()
                        > MIN_GAIN * self.bucket.sustained_bps
            })
            .filter(|_| self.scope == Scope::Uplink && now > self.stalled_at + LONG_WINDOW);
        if observation.short.is_explained || is_jitter {
            self.undo_decrease(now, f64::INFINITY);
        } else if let Some(drain_bps) = drain_bps {
            // The queue was empty for a part of the measured bin.
            self.undo_decrease(now, 2.0 * drain_bps);
        }
        !self.was_recently_overloaded(now)
    }

    fn undo_decrease(&mut self, now: MonotonicTime, max_bps: f64) {
        self.estimate_bps = self.estimate_bps.max(self.decrease.earlier_bps.min(max_bps));
        (self.ceiling_bps, self.overload, self.bucket) = (None, None, TokenBucket::NONE);
        self.decrease.latest_at = MonotonicTime::MIN;
        self.monitor.restart_busy_period();
        match self.get_noisy_broadcast_bps() {
            Some(_) => self.end_probe(now, MIN_GAIN, OVERLOAD_MEMORY),
            None => self.end_probe(now, capacity_probe::MAX_GAIN, Duration::ZERO),
        }
    }

    /// Lowers the estimate to the rate at which a filling queue delivers, if that is below it.
    fn try_lower_estimate(&mut self, now: MonotonicTime, observation: &Observation) -> bool {
        // No estimate would slow down heartbeats, whose few samples jitter can make grow.
        let Window { offered_bps, delay_slope, .. } = observation.busy;
        if offered_bps < MIN_ESTIMATE_BPS * (1.0 - delay_slope) {
            return false;
        }
        // A pause lowers the rate of a window that contains it, and nothing raises it by much.
        let mut capacity_bps = (self.compute_capacity_bps(&observation.busy))
            .max(UTILIZATION * self.compute_capacity_bps(&observation.short));
        if observation.may_be_backlog && self.get_noisy_broadcast_bps().is_some() {
            capacity_bps = capacity_bps.max(MIN_BACKLOG_LOAD_SHARE * self.load_bps);
        }
        // The least of many measurements in one overload would be too low.
        if capacity_bps * if self.overload.is_some() { MIN_GAIN } else { 1.0 } >= self.estimate_bps
        {
            return false;
        }
        // The less the growth of the delay exceeds the noise, the smaller is each step.
        let noise = observation.allowance / 2;
        let min_bps = self.estimate_bps * noise.div_duration_f64(noise + observation.excess_growth);
        let is_bounded = min_bps.is_finite() && !observation.is_overflowing;
        let allowance = match self.was_recently_overloaded(now) {
            true => self.decrease.allowance,
            false => Some(observation.allowance).filter(|_| self.scope == Scope::Uplink),
        };
        self.handle_overload(
            now,
            if is_bounded { capacity_bps.max(min_bps) } else { capacity_bps },
            observation,
        );
        self.decrease.allowance = allowance;
        self.raise_required_jitter(observation);
        true
    }

    /// The longer the queue becomes, the more jitter it takes to undo the decrease.
    fn raise_required_jitter(&mut self, observation: &Observation) {
        let queue_delay = observation.short.least_delay.saturating_sub(self.monitor.base_delay);
        if let Some(allowance) = &mut self.decrease.allowance {
            *allowance = queue_delay.mul_f64(MIN_JITTER_SHARE).max(*allowance);
        }
    }

    fn handle_overload(
        &mut self,
        now: MonotonicTime,
        capacity_bps: f64,
        observation: &Observation,
    ) {
        let estimate_bps = self
            .estimate_bps
            .min((self.compute_utilization(observation) * capacity_bps).max(MIN_ESTIMATE_BPS));
        if !self.was_recently_overloaded(now) {
            if now >= self.decrease.confirm_at {
                self.decrease.earlier_bps = self.estimate_bps;
                self.decrease.confirm_at = now + CONFIRMATION_DELAY;
                self.decrease.is_verified = false;
            }
            self.decrease_count += u64::from(estimate_bps < self.estimate_bps);
            // Beside a broadcast, noisy capacities agree by chance, and a long probe would delay it.
            match self.get_noisy_broadcast_bps() {
                Some(_) => self.bucket = TokenBucket::NONE,
                None => self.bucket.compare_overload(self.estimate_bps, capacity_bps),
            }
        }
        self.ceiling_bps = Some(capacity_bps.min(self.estimate_bps / UTILIZATION));
        (self.estimate_bps, self.bucket.sustained_bps) = (estimate_bps, capacity_bps);
        self.overload = Some(observation.short);
        (self.failed_probe_count, self.stable_since) = (0, now);
        self.decrease =
            Decrease { latest_at: now, allowance: None, is_trial: false, ..self.decrease };
        self.end_probe(now, MIN_GAIN, self.get_reaction_time());
    }

    /// Returns the time in which the traffic follows a lower estimate.
    fn get_reaction_time(&self) -> Duration {
        if self.scope == Scope::Uplink { LONG_WINDOW / 2 } else { OVERLOAD_MEMORY }
    }

    /// Returns the delivery rate. A sender must also pace the packets that random loss takes.
    fn measure_rate_bps(&self, window: &Window) -> f64 {
        let random_loss = if self.scope == Scope::Uplink { self.monitor.base_loss } else { 0.0 };
        window.compute_delivery_bps() / (1.0 - random_loss.min(window.loss))
    }

    /// Returns the rate that the usual cross traffic leaves, if the bottleneck was busy in `window`.
    fn compute_capacity_bps(&self, window: &Window) -> f64 {
        let rate_bps = self.measure_rate_bps(window);
        let passed_share =
            (1.0 - window.delay_slope.max(0.0)) * rate_bps / window.offered_bps.max(1.0);
        // TCP slows down in a queue and catches up afterwards. Neither changes what it needs.
        let CrossTraffic { recent_bps, usual_bps } = self.cross_traffic;
        rate_bps + (recent_bps * passed_share - usual_bps).min(usual_bps).max(-rate_bps / 2.0)
    }

    fn compute_packet_time(&self) -> Duration {
        Duration::from_secs_f64(MAX_IP_PACKET_BYTES as f64 * 8.0 / self.estimate_bps.max(1.0))
    }

    /// Returns a probe that starts now. A wider margin hides a slight overload for longer.
    fn create_probe(&self, now: MonotonicTime, observation: &Observation, rate_bps: f64) -> Probe {
        let duration = LONG_WINDOW * 4 / 5 + 3 * observation.margin.saturating_sub(DELAY_TARGET);
        Probe {
            rate_bps: rate_bps.min(self.limit_bps),
            starts_at: now,
            duration: duration.min(OVERLOAD_MEMORY),
            is_for_symptom: false,
            is_for_earlier_capacity: rate_bps == self.highest_bps,
            before: observation.long,
        }
    }

    /// Returns the newest part of the probe's time that has been reported.
    fn summarize_probe(&self, probe: &Probe, horizon: MonotonicTime) -> Option<Window> {
        let end = horizon.min(probe.get_end_time() - BIN_DURATION);
        let length = (end - probe.starts_at).saturating_sub(BIN_DURATION / 2);
        self.monitor.series.summarize_window(end, length.min(OVERLOAD_MEMORY))
    }

    fn end_probe(&mut self, now: MonotonicTime, next_gain: f64, interval: Duration) {
        (self.probe, self.changed_at, self.probe_interval) = (None, now, interval);
        self.earlier_cross_bps = self.cross_traffic.usual_bps;
        self.gain = next_gain.clamp(MIN_GAIN, capacity_probe::MAX_GAIN);
    }
}
