//! The estimate of the uplink, and the pacing rate that follows from it.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::estimator::{CrossTraffic, Estimator, MIN_GAIN, Scope, UTILIZATION};
use crate::pacer::MIN_BUCKET_BYTES;

/// Without a limit, the estimate starts here.
pub const INITIAL_UPLINK_BPS: u64 = 4_000_000;
/// Probes verify this rate, or twice the traffic if that is more, so that plans can add load.
const MIN_DEMAND_BPS: f64 = 40e6;
/// The share of the estimate that is withheld until the queue of an overload has drained.
const DRAIN_SHARE: f64 = 0.6;
/// Frames behind a longer queue miss their deadline anyway, so it drains at a higher share.
const LONG_BACKLOG: Duration = Duration::from_millis(200);
const LONG_BACKLOG_DRAIN_SHARE: f64 = 0.85;
/// The periods over which the current and the usual rate of other traffic are averaged.
const RECENT_PERIOD: Duration = Duration::from_millis(200);
const USUAL_PERIOD: Duration = Duration::from_secs(1);
/// Other traffic above this rate is no broadcast, and probably stays in the LAN.
const MAX_BROADCAST_BPS: f64 = 25e6;

/// The bytes that this endpoint and the whole machine had sent at one time.
struct Reading {
    time: MonotonicTime,
    own_bytes: u64,
    machine_bytes: u64,
}

pub struct Uplink {
    pub estimator: Estimator,
    pub limit_bps: Option<u64>,
    /// The wire bitrate of the host's own tracks.
    pub published_bps: u64,
    drain_until: MonotonicTime,
    /// Oldest first; they span `USUAL_PERIOD`.
    readings: VecDeque<Reading>,
    /// The estimate plus the machine's other traffic, when a probe last raised the estimate.
    verified_total_bps: Option<f64>,
}

impl Uplink {
    pub fn new(now: MonotonicTime, limit_bps: Option<u64>) -> Self {
        let estimate_bps = limit_bps.unwrap_or(INITIAL_UPLINK_BPS) as f64;
        Self {
            estimator: Estimator::new(now, Scope::Uplink, estimate_bps, to_rate_limit(limit_bps)),
            limit_bps,
            published_bps: 0,
            drain_until: MonotonicTime::MIN,
            readings: VecDeque::new(),
            verified_total_bps: None,
        }
    }

    pub fn set_limit(&mut self, limit_bps: Option<u64>) {
        self.limit_bps = limit_bps;
        self.estimator.set_limit(to_rate_limit(limit_bps));
    }

    pub fn get_estimate_bps(&self) -> u64 {
        self.estimator.get_estimate_bps() as u64
    }

    /// Returns the limit, or else the highest estimate so far.
    pub fn get_peak_bps(&self) -> u64 {
        self.limit_bps.unwrap_or(
            (self.estimator.highest_bps as u64)
                .max(self.get_estimate_bps())
                .max(INITIAL_UPLINK_BPS),
        )
    }

    /// Returns whether the uplink explains a delay or loss that the peers observe.
    pub fn is_congested(&self, now: MonotonicTime) -> bool {
        let monitor = &self.estimator.monitor;
        monitor.has_queue
            || monitor.has_loss && monitor.peer_count > 1
            || self.estimator.was_recently_overloaded(now)
    }

    /// Returns the rate to which padding must raise the traffic.
    pub fn get_probe_rate_bps(&self, now: MonotonicTime) -> Option<u64> {
        let probe = self.estimator.probe.filter(|probe| now < probe.get_end_time())?;
        // The pacer leaves one bucket per second unused.
        Some(
            ((probe.rate_bps + 8.0 * MIN_BUCKET_BYTES) as u64)
                .min(self.limit_bps.unwrap_or(u64::MAX)),
        )
    }

    pub fn get_pacing_rate_bps(&self, now: MonotonicTime) -> u64 {
        let share = match self.drain_until - now {
            Duration::ZERO => 1.0,
            duration if duration <= LONG_BACKLOG.div_f64(DRAIN_SHARE) => 1.0 - DRAIN_SHARE,
            _ => 1.0 - LONG_BACKLOG_DRAIN_SHARE,
        };
        self.get_probe_rate_bps(now).unwrap_or((self.estimator.get_estimate_bps() * share) as u64)
    }

    /// `load_bps` is the recent rate of the traffic without padding.
    pub fn set_load(&mut self, load_bps: f64) {
        self.estimator.load_bps += (load_bps - self.estimator.load_bps) / 4.0;
        let load_bps = self.estimator.load_bps;
        let demand_bps = MIN_DEMAND_BPS.max(2.0 * load_bps.max(self.published_bps as f64));
        self.estimator.demand_bps = self.limit_bps.map_or(demand_bps, |bps| bps as f64);
    }

    /// Evaluates new feedback. `sent_bytes` is the total of IP bytes sent.
    pub fn update_estimate(&mut self, now: MonotonicTime, sent_bytes: u64) {
        let previous_bps = self.estimator.get_estimate_bps();
        let queue = self.estimator.update_estimate(now);
        let estimate_bps = self.estimator.get_estimate_bps();
        if let Some(window) = queue {
            // Feedback is older than the queue is long, so the bytes sent since give its length.
            let backlog_s =
                (sent_bytes - window.last_offered_bytes) as f64 * 8.0 * (1.0 - window.loss)
                    / estimate_bps;
            let backlog =
                Duration::from_secs_f64(backlog_s).saturating_sub(now - window.last_exit_at);
            let backlog = backlog.min(3 * window.last_delay);
            self.drain_until = now
                + backlog.saturating_sub(LONG_BACKLOG).div_f64(LONG_BACKLOG_DRAIN_SHARE)
                + backlog.min(LONG_BACKLOG).div_f64(DRAIN_SHARE);
        } else if !self.estimator.monitor.is_delayed {
            self.drain_until = MonotonicTime::MIN;
        }
        if estimate_bps > previous_bps {
            self.verified_total_bps = Some(estimate_bps + self.measure_other_bps(USUAL_PERIOD));
        }
    }

    /// Lowers the estimate by any traffic that other programs have added since its last increase.
    /// That traffic may stay in the LAN, so it sheds nothing, and the next probe can disprove it.
    pub fn record_machine_bytes(&mut self, now: MonotonicTime, own_bytes: u64, machine_bytes: u64) {
        let interval = self.readings.back().map_or(Duration::ZERO, |reading| now - reading.time);
        self.readings.push_back(Reading { time: now, own_bytes, machine_bytes });
        while self.readings.get(1).is_some_and(|reading| now - reading.time >= USUAL_PERIOD) {
            self.readings.pop_front();
        }
        let other_bps = self.measure_other_bps(USUAL_PERIOD);
        // TCP is slower than usual during an overload.
        let period = if self.estimator.was_recently_overloaded(now) {
            5 * USUAL_PERIOD
        } else {
            USUAL_PERIOD
        };
        let weight = interval.div_duration_f64(period).min(1.0);
        let recent_bps = self.measure_other_bps(RECENT_PERIOD);
        let mut usual_bps = self.estimator.cross_traffic.usual_bps;
        // Under a limit or with noise, an overload reveals a new broadcast late, so its rate must
        // count at once. Otherwise the estimate follows that rate below.
        if self.limit_bps.is_some() || self.estimator.monitor.is_noisy() {
            usual_bps = usual_bps.max(other_bps);
        }
        self.estimator.cross_traffic = match other_bps < MAX_BROADCAST_BPS {
            true => {
                CrossTraffic { recent_bps, usual_bps: usual_bps + (other_bps - usual_bps) * weight }
            }
            false => CrossTraffic::default(),
        };
        if let Some(total_bps) = self.verified_total_bps.filter(|_| self.limit_bps.is_none()) {
            let free_bps = (total_bps - other_bps)
                .max(total_bps / 2.0)
                .max(self.estimator.load_bps * MIN_GAIN);
            if free_bps < UTILIZATION * self.estimator.get_estimate_bps() {
                self.estimator.yield_to_traffic(free_bps, other_bps);
            }
        }
    }

    fn measure_other_bps(&self, period: Duration) -> f64 {
        let Some(last) = self.readings.back() else { return 0.0 };
        let first = self.readings.iter().rfind(|reading| last.time - reading.time >= period);
        let first = first.unwrap_or(&self.readings[0]);
        let machine_bytes = last.machine_bytes.saturating_sub(first.machine_bytes);
        let other_bytes = machine_bytes.saturating_sub(last.own_bytes - first.own_bytes);
        other_bytes as f64 * 8.0 / (last.time - first.time).max(RECENT_PERIOD).as_secs_f64()
    }
}

fn to_rate_limit(limit_bps: Option<u64>) -> f64 {
    limit_bps.map_or(f64::INFINITY, |bps| bps as f64)
}
