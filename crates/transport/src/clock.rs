//! The clock offset, round-trip time and queueing delay of one link.
//!
//! A *transit time* is a packet's arrival time on the receiver's clock minus its send time on the
//! sender's: the one-way delay plus or minus the clock offset. The minimum of each direction is
//! tracked separately, so the offset needs no round trip that met no queue in both directions.
//! All values are microseconds.

mod asymmetry;

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use self::asymmetry::{AsymmetryTracker, INBOUND, OUTBOUND};
use crate::frame::TIMESTAMP_BITS;
use crate::packet::expand_truncated;

/// The unit of times on the wire.
pub const TICK_MICROSECONDS: i64 = 128;
/// A smaller queueing delay counts as an empty queue.
pub const QUEUE_THRESHOLD: Duration = Duration::from_millis(15);
/// How fast a minimum may rise, and so the largest relative clock drift that is tracked.
const MAX_DRIFT_PPM: i64 = 1000;
/// Caps the rise per sample, so datagrams buffered during a long pause cannot move the offset.
const MAX_SAMPLE_INTERVAL: i64 = 1_000_000;
/// A minimum round trip below this cannot come from rounding, so one of the clocks has stepped.
const STEP_THRESHOLD: i64 = -2000;
/// A larger decrease of a minimum may be a clock step that is shorter than the round trip.
const MAX_TRANSIT_DECREASE: i64 = 30_000;
/// The same after a local stall, whose backlog reveals a step a little with each packet.
const MAX_BACKLOG_DECREASE: i64 = 3000;
const MAX_ROUND_TRIP_INCREASE: i64 = 50_000;
/// The standing delay is the minimum over the current and the previous window of this length.
const STANDING_DELAY_WINDOW: Duration = Duration::from_millis(1500);
/// If a new connection's round trip stays above its predecessor's for this long, the path has changed.
const INHERITED_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(10);

pub fn to_ticks(time: MonotonicTime) -> i64 {
    time.0.div_euclid(TICK_MICROSECONDS)
}

fn to_duration(microseconds: i64) -> Duration {
    Duration::from_micros(microseconds.max(0) as u64)
}

struct MinimumTransit {
    value: i64,
    updated_at: MonotonicTime,
    /// Whether `value` was derived from a clock step instead of measured.
    inferred: bool,
}

impl MinimumTransit {
    fn new(now: MonotonicTime, value: i64) -> Self {
        Self { value, updated_at: now, inferred: false }
    }

    /// Records `transit` and returns its excess over the minimum. A clock step, as after a system
    /// suspend, lowers one direction and raises `opposite` by the same amount.
    fn record_sample(
        &mut self,
        now: MonotonicTime,
        transit: i64,
        max_decrease: i64,
        opposite: &mut Self,
    ) -> Duration {
        let has_dropped = !self.inferred && self.value - transit > max_decrease;
        if has_dropped || transit + opposite.value < STEP_THRESHOLD {
            opposite.value = (self.value + opposite.value).max(0) - transit;
            opposite.inferred = true;
            opposite.updated_at = now;
        }
        let elapsed = (now.0 - self.updated_at.0).clamp(0, MAX_SAMPLE_INTERVAL);
        let rise = elapsed * MAX_DRIFT_PPM / 1_000_000;
        if rise > 0 {
            self.updated_at = now;
        }
        self.value = transit.min(self.value + rise);
        to_duration(transit - self.value)
    }
}

/// The part of a queueing delay that has lasted for seconds, as after a small clock step or a
/// change of the path.
pub struct StandingDelay {
    previous_minimum: Duration,
    current_minimum: Duration,
    window_end: MonotonicTime,
}

impl StandingDelay {
    pub fn new(now: MonotonicTime) -> Self {
        Self { previous_minimum: Duration::ZERO, current_minimum: Duration::ZERO, window_end: now }
    }

    /// Records `queue_delay` and returns its excess over the standing delay.
    pub fn record_sample(&mut self, now: MonotonicTime, queue_delay: Duration) -> Duration {
        if now >= self.window_end {
            self.window_end = now + STANDING_DELAY_WINDOW;
            self.previous_minimum = std::mem::replace(&mut self.current_minimum, queue_delay);
        }
        self.current_minimum = self.current_minimum.min(queue_delay);
        queue_delay - self.current_minimum.min(self.previous_minimum)
    }
}

pub struct LinkClock {
    inbound: MinimumTransit,
    outbound: MinimumTransit,
    asymmetry: AsymmetryTracker,
    latest_inbound_transit: i64,
    /// The queueing delay of the latest packet that the peer reported.
    pub outbound_queue_delay: Duration,
    /// `None` before the first feedback: a handshake's round trip includes key agreement.
    smoothed_round_trip: Option<i64>,
    /// The minimum round trip of the previous connection or before a clock step, and when it expires.
    inherited_round_trip: Option<(i64, MonotonicTime)>,
    /// From a step of the peer's clock to the next measured round trip: the minimum inbound transit
    /// time if the first packet after the step has queued as long as the last one before it.
    stepped_minimum: Option<i64>,
}

impl LinkClock {
    pub fn new(now: MonotonicTime, inbound_transit: i64, round_trip: i64) -> Self {
        Self {
            inbound: MinimumTransit::new(now, inbound_transit),
            outbound: MinimumTransit::new(now, round_trip - inbound_transit),
            asymmetry: AsymmetryTracker::new([inbound_transit, round_trip - inbound_transit]),
            latest_inbound_transit: inbound_transit,
            outbound_queue_delay: Duration::ZERO,
            smoothed_round_trip: None,
            inherited_round_trip: None,
            stepped_minimum: None,
        }
    }

    /// A connection may open behind a standing queue, whose direction it cannot tell. Any excess
    /// over `round_trip` therefore counts as inbound delay, so that no message looks too young.
    pub fn inherit_round_trip(&mut self, now: MonotonicTime, round_trip: i64) {
        self.inherited_round_trip = Some((round_trip, now + INHERITED_ROUND_TRIP_LIFETIME));
    }

    /// Returns the part of the minimum round trip that both directions share equally.
    pub fn get_symmetric_round_trip(&self) -> i64 {
        let round_trip = self.sum_minimums() - self.get_asymmetry().abs();
        self.inherited_round_trip.map_or(i64::MAX, |(value, _)| value).min(round_trip)
    }

    /// Returns the time on the peer's clock that the truncated `timestamp` denotes.
    pub fn expand_timestamp(&self, now: MonotonicTime, timestamp: u32) -> i64 {
        let expected = to_ticks(MonotonicTime(now.0 - self.inbound.value));
        expand_truncated(timestamp, TIMESTAMP_BITS, expected) * TICK_MICROSECONDS
    }

    /// Records a packet that was read at `now` and returns its queueing delay.
    pub fn record_inbound(
        &mut self,
        now: MonotonicTime,
        peer_send_time: i64,
        follows_stall: bool,
    ) -> Duration {
        let max_decrease = if follows_stall { MAX_BACKLOG_DECREASE } else { MAX_TRANSIT_DECREASE };
        let previous_queue_delay = (self.latest_inbound_transit - self.inbound.value).max(0);
        let (round_trip, was_inferred) = (self.get_symmetric_round_trip(), self.outbound.inferred);
        self.latest_inbound_transit = now.0 - peer_send_time;
        let queue_delay = self.inbound.record_sample(
            now,
            self.latest_inbound_transit,
            max_decrease,
            &mut self.outbound,
        );
        if self.outbound.inferred && !was_inferred {
            // A queue that outlasts the step would otherwise pass for a part of the clock offset.
            // The backlog of a local stall is no such queue, because it shrinks with each packet.
            self.stepped_minimum =
                (!follows_stall).then_some(self.latest_inbound_transit - previous_queue_delay);
            self.inherit_round_trip(now, round_trip);
        }
        self.update_asymmetry(now, INBOUND, self.latest_inbound_transit);
        queue_delay
    }

    /// Records the `transit` that the latest inbound packet reported; returns its queueing delay.
    pub fn record_outbound(
        &mut self,
        now: MonotonicTime,
        sent_at: MonotonicTime,
        transit: i64,
    ) -> Duration {
        self.inherited_round_trip.take_if(|(_, expires_at)| *expires_at <= now);
        // The packet may have arrived before the peer's clock stepped.
        if self.outbound.inferred && sent_at < self.outbound.updated_at {
            return Duration::ZERO;
        }
        let queue_delay =
            self.outbound.record_sample(now, transit, MAX_TRANSIT_DECREASE, &mut self.inbound);
        self.update_asymmetry(now, OUTBOUND, transit);
        let smoothed = self.smoothed_round_trip.unwrap_or(self.sum_minimums());
        // The clamp bounds the effect of a sample that spans a pause of either process.
        let max_sample = smoothed + MAX_ROUND_TRIP_INCREASE;
        let sample = (transit + self.latest_inbound_transit).clamp(0, max_sample);
        if (self.inbound.inferred || self.outbound.inferred) && (1..max_sample).contains(&sample) {
            self.inbound = MinimumTransit::new(now, self.latest_inbound_transit);
            self.outbound = MinimumTransit::new(now, transit);
            self.stepped_minimum = None;
            self.asymmetry.handle_step([self.inbound.value, self.outbound.value]);
        }
        self.smoothed_round_trip = Some(smoothed + (sample - smoothed) / 8);
        self.outbound_queue_delay = queue_delay;
        queue_delay
    }

    /// Converts a time on the peer's clock. Feedback in the latest inbound packet can predate a
    /// clock step and raise the minimum, so that packet's own transit time bounds the result.
    pub fn to_local_time(&self, peer_time: i64) -> MonotonicTime {
        let transit = self.inbound.value.min(self.latest_inbound_transit);
        let transit = self.stepped_minimum.map_or(transit, |minimum| minimum.min(transit));
        // A handshake can span a pause of this process, so until the first feedback its whole
        // round trip counts as inbound delay.
        let outbound_delay = self
            .smoothed_round_trip
            .map_or(0, |_| self.get_symmetric_round_trip() / 2 + (-self.get_asymmetry()).max(0));
        MonotonicTime(peer_time + transit - (self.sum_minimums() - outbound_delay))
    }

    /// Returns the earliest arrival time of a packet sent at `now`.
    pub fn predict_arrival(&self, now: MonotonicTime) -> MonotonicTime {
        MonotonicTime(now.0 + self.sum_minimums() / 2)
    }

    pub fn get_round_trip(&self) -> Duration {
        to_duration(self.smoothed_round_trip.unwrap_or(0).max(self.sum_minimums()))
    }

    pub fn get_min_round_trip(&self) -> Duration {
        to_duration(self.sum_minimums())
    }

    pub fn get_inbound_queue_delay(&self) -> Duration {
        to_duration(self.latest_inbound_transit - self.inbound.value)
    }

    fn update_asymmetry(&mut self, now: MonotonicTime, direction: usize, transit: i64) {
        let minimums = [self.inbound.value, self.outbound.value];
        if self.inbound.inferred || self.outbound.inferred {
            self.asymmetry.handle_step(minimums);
        } else {
            self.asymmetry.record_sample(now, direction, transit, minimums);
        }
    }

    fn get_asymmetry(&self) -> i64 {
        self.asymmetry.get_asymmetry().clamp(-self.sum_minimums(), self.sum_minimums())
    }

    fn sum_minimums(&self) -> i64 {
        (self.inbound.value + self.outbound.value).max(0)
    }
}
