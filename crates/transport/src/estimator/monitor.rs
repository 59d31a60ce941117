//! Tells a queue and its loss from the noise, pauses and random loss of a path.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::Scope;
use super::series::{BIN_DURATION, Series, Window};

pub const SHORT_WINDOW: Duration = Duration::from_millis(75);
pub const LONG_WINDOW: Duration = Duration::from_millis(300);
/// The time constant of the noise and of the base loss, and the longest averaged busy period.
pub const SETTLE_TIME: Duration = Duration::from_millis(600);
/// Delay and loss count above these values plus `DEVIATION_FACTOR` times their noise.
pub const DELAY_TARGET: Duration = Duration::from_millis(10);
pub const LOSS_TARGET: f64 = 0.01;
const DEVIATION_FACTOR: f64 = 2.5;
/// A queue fills or drains if its delay changes by more than this per second.
pub const MIN_SLOPE: f64 = 0.05;
/// A longer gap between packets is a pause of the path or of the sender.
const MAX_PACKET_GAP: Duration = Duration::from_millis(45);
/// The backlog of consecutive pauses rarely lasts this long.
pub const MAX_PAUSED_QUEUE_DURATION: Duration = Duration::from_millis(1500);

/// What the newest windows show.
#[derive(Clone, Copy)]
pub struct Observation {
    /// The start of their last bin.
    pub horizon: MonotonicTime,
    /// The time since the previous `horizon`.
    pub elapsed: Duration,
    pub short: Window,
    pub long: Window,
    /// `short`, extended to the time in which the bottleneck was neither idle nor paused.
    pub busy: Window,
    /// The change of the delay that noise can explain. It also lengthens the windows.
    pub allowance: Duration,
    /// `allowance` before the current queue, whose bursts also count as noise.
    pub earlier_allowance: Duration,
    /// Whether a recent stall of the path can still explain a queue or loss.
    pub may_be_backlog: bool,
    /// A greater increase of the delay is a queue.
    pub margin: Duration,
    /// The growth of the delay in `busy` that noise cannot explain.
    pub excess_growth: Duration,
    /// For how long every bin has met a queue.
    pub queue_duration: Duration,
    pub has_queue: bool,
    pub is_paused: bool,
    pub is_growing: bool,
    /// Whether a queue has grown until it loses packets.
    pub is_overflowing: bool,
    /// Whether the delay has been high throughout `long`, as it also is after a change of the path.
    pub is_standing: bool,
    pub has_short_loss: bool,
    pub has_long_loss: bool,
    /// Whether one of several paths has nearly all the loss.
    pub is_loss_confined: bool,
    is_loss_shared: bool,
}

impl Observation {
    /// Returns whether `window` lost significantly more than `expected_loss`, on several paths.
    pub fn exceeds_loss(&self, window: &Window, expected_loss: f64) -> bool {
        self.is_loss_shared && exceeds_loss(window, expected_loss)
    }
}

fn exceeds_loss(window: &Window, expected_loss: f64) -> bool {
    window.loss > expected_loss + LOSS_TARGET + DEVIATION_FACTOR * window.loss_deviation
}

pub struct Monitor {
    pub series: Series,
    /// The peers whose packets pass the bottleneck.
    pub peer_count: usize,
    /// The loss and the delay that do not respond to the rate.
    pub base_loss: f64,
    pub base_delay: Duration,
    /// Whether the newest bin met a queue, and whether the short window did.
    pub is_delayed: bool,
    pub has_queue: bool,
    /// The delay of the newest bin above `base_delay` if `is_delayed`, and else zero.
    pub queue_delay: Duration,
    /// Whether the short or the long window lost more than `base_loss`, on several paths.
    pub has_loss: bool,
    horizon: MonotonicTime,
    delay_noise: Duration,
    earlier_allowance: Duration,
    /// Since when every bin has met a queue, and since when without a pause.
    queued_since: MonotonicTime,
    busy_since: MonotonicTime,
    paused_at: MonotonicTime,
    /// The last pause that delayed packets, which one of the sender does not.
    stalled_at: MonotonicTime,
    /// Whether the queue has grown since `queued_since`. A longer path delays packets at once.
    has_grown: bool,
}

impl Monitor {
    pub fn new(now: MonotonicTime, scope: Scope) -> Self {
        Self {
            series: Series::new(scope == Scope::Uplink),
            peer_count: 0,
            base_loss: 0.0,
            base_delay: Duration::ZERO,
            is_delayed: false,
            has_queue: false,
            queue_delay: Duration::ZERO,
            has_loss: false,
            horizon: MonotonicTime::MIN,
            delay_noise: DELAY_TARGET / 3,
            earlier_allowance: DELAY_TARGET,
            queued_since: now,
            busy_since: now,
            paused_at: MonotonicTime::MIN,
            stalled_at: MonotonicTime::MIN,
            has_grown: false,
        }
    }

    /// Returns whether the noise before the current queue exceeded that of a wired uplink.
    pub fn is_noisy(&self) -> bool {
        self.earlier_allowance > DELAY_TARGET * 3 / 2
    }

    /// Returns whether a pause of the path or of a process has lowered the rate of `window`, which
    /// follows `start`, or has left a backlog in it. A very slow bottleneck also leaves gaps, but
    /// its queue lasts.
    pub fn has_met_pause(
        &self,
        observation: &Observation,
        start: MonotonicTime,
        window: &Window,
    ) -> bool {
        (self.stalled_at + LONG_WINDOW > start
            || window.longest_gap > MAX_PACKET_GAP + observation.margin)
            && observation.queue_duration < MAX_PAUSED_QUEUE_DURATION
    }

    pub fn restart_busy_period(&mut self) {
        self.busy_since = self.horizon;
    }

    /// Returns `None` unless the samples have reached a new bin. On a slow link, the delay also
    /// varies by `packet_time`, the time of a full packet.
    pub fn observe_windows(&mut self, packet_time: Duration) -> Option<Observation> {
        let horizon = self.series.find_horizon(self.peer_count).filter(|it| *it > self.horizon)?;
        let elapsed = horizon - std::mem::replace(&mut self.horizon, horizon);
        let allowance = self.update_noise(elapsed, packet_time);
        let margin = DELAY_TARGET + packet_time + allowance;
        // Sparse packets, such as heartbeats, show no queue but must permit a probe.
        let summarize_window = |length| self.series.summarize_window(horizon, length + allowance);
        let long = summarize_window(LONG_WINDOW).or_else(|| summarize_window(3 * LONG_WINDOW))?;
        let short = summarize_window(SHORT_WINDOW).unwrap_or(long);

        self.base_delay = self.base_delay.min(short.least_delay + allowance / 2);
        let excess_loss = self.base_loss - long.loss - DEVIATION_FACTOR * long.loss_deviation;
        self.base_loss -= excess_loss.max(0.0) * elapsed.div_duration_f64(SETTLE_TIME).min(1.0);
        let threshold = self.base_delay + margin;
        let (has_queue, is_paused) =
            (short.least_delay > threshold, short.longest_gap > MAX_PACKET_GAP + margin);
        (self.is_delayed, self.has_queue) = (short.last_delay > threshold, has_queue);
        self.queue_delay =
            if self.is_delayed { short.last_delay - self.base_delay } else { Duration::ZERO };
        if !self.is_delayed {
            (self.queued_since, self.earlier_allowance) = (horizon, allowance);
        }
        if is_paused {
            self.paused_at = horizon;
            if self.is_delayed {
                self.stalled_at = horizon;
            }
        }
        let is_busy = has_queue && !is_paused;
        if !is_busy {
            self.busy_since = horizon + BIN_DURATION - SHORT_WINDOW - allowance;
        }

        let busy = Some((horizon - self.busy_since).min(SETTLE_TIME))
            .filter(|length| *length > SHORT_WINDOW + allowance)
            .and_then(|length| self.series.summarize_window(horizon, length))
            .unwrap_or(short);
        let growth = busy.last_delay.saturating_sub(busy.first_delay);
        let excess_growth = growth.saturating_sub(allowance + DELAY_TARGET / 2);
        // In a pause, the packets that jitter delayed most arrive alone, and their delay grows too.
        let has_newer_packets = busy.duration >= growth + 3 * allowance;
        let is_growing = is_busy
            && has_newer_packets
            && short.delay_slope > MIN_SLOPE
            && !excess_growth.is_zero();
        self.has_grown = self.is_delayed && (self.has_grown || is_growing);
        let is_loss_confined =
            self.peer_count > 1 && self.series.path_losses.is_confined_to_one_path();
        let is_loss_shared =
            !is_loss_confined && self.series.is_loss_shared(self.peer_count, horizon - LONG_WINDOW);
        let [has_short_loss, has_long_loss] =
            [&short, &long].map(|window| is_loss_shared && exceeds_loss(window, self.base_loss));
        self.has_loss = has_short_loss || has_long_loss;
        let queue_duration = horizon - self.queued_since;
        Some(Observation {
            horizon,
            elapsed,
            short,
            long,
            busy,
            allowance,
            earlier_allowance: self.earlier_allowance,
            may_be_backlog: queue_duration.max(horizon - self.stalled_at)
                < MAX_PAUSED_QUEUE_DURATION,
            margin,
            excess_growth,
            queue_duration,
            has_queue,
            is_paused,
            is_growing,
            is_overflowing: is_busy
                && self.has_grown
                && has_short_loss
                && short.delay_slope > -3.0 * MIN_SLOPE,
            is_standing: long.least_delay > threshold
                && long.delay_slope > -MIN_SLOPE
                && (self.paused_at < self.queued_since
                    || queue_duration > MAX_PAUSED_QUEUE_DURATION),
            has_short_loss,
            has_long_loss,
            is_loss_confined,
            is_loss_shared,
        })
    }

    /// Returns the allowance for noise. A pause is no noise, so a sample spans no long gap, and one
    /// sample raises the noise only by a part.
    fn update_noise(&mut self, elapsed: Duration, packet_time: Duration) -> Duration {
        let max_span =
            (MAX_PACKET_GAP + self.delay_noise).mul_f64(DEVIATION_FACTOR) + 2 * packet_time;
        if let Some(noise) = self.series.measure_delay_noise(self.horizon, max_span) {
            let noise = noise.min(4 * self.delay_noise + DELAY_TARGET);
            let weight = elapsed.min(SHORT_WINDOW).div_duration_f64(SETTLE_TIME);
            self.delay_noise = self.delay_noise.mul_f64(1.0 - weight) + noise.mul_f64(weight);
        }
        self.delay_noise.mul_f64(DEVIATION_FACTOR).min(LONG_WINDOW)
    }
}
