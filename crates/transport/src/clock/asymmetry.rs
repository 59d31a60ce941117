//! Separates the delay that one direction of a link has gained from clock drift.
//!
//! Drift raises a minimum transit time so slowly that packets keep reaching it. A minimum that
//! rises for seconds below every packet follows a queue or a longer path, which must not move the
//! clock offset. Neither must a slower growth of the round trip, which drift leaves constant.
//! All values are microseconds, and arrays are indexed by `INBOUND` and `OUTBOUND`.

use trackmesh_protocol::time::MonotonicTime;

pub const INBOUND: usize = 0;
pub const OUTBOUND: usize = 1;
/// Jitter can keep every packet above a minimum while it rises by less than this.
const MIN_RISE: i64 = 10_000;
/// A slow growth counts as inbound delay as far as this drift could hide it there, so that no
/// message looks too young.
const MAX_HIDDEN_DRIFT_PPM: i64 = 100;

/// The state from which a slow growth of the round trip is measured.
#[derive(Clone, Copy)]
struct GrowthOrigin {
    time: MonotonicTime,
    minimums: [i64; 2],
    asymmetry: i64,
}

/// The minimums when a packet last reached that of one direction.
#[derive(Clone, Copy)]
struct Baseline {
    minimum: i64,
    opposite_minimum: i64,
}

/// Added delay that a minimum has reached. Later changes of the round trip are attributed to it,
/// so the other direction tracks the drift.
#[derive(Clone, Copy)]
struct SettledDelay {
    /// 1 if inbound, -1 if outbound.
    sign: i64,
    symmetric_round_trip: i64,
}

pub struct AsymmetryTracker {
    minimums: [i64; 2],
    baselines: [Baseline; 2],
    settled_delay: Option<SettledDelay>,
    /// `None` while a minimum follows added delay at its full speed.
    growth_origin: Option<GrowthOrigin>,
}

impl AsymmetryTracker {
    pub fn new(minimums: [i64; 2]) -> Self {
        let baselines = [INBOUND, OUTBOUND].map(|direction| Baseline {
            minimum: minimums[direction],
            opposite_minimum: minimums[1 - direction],
        });
        Self { minimums, baselines, settled_delay: None, growth_origin: None }
    }

    /// Returns the delay that the inbound direction has gained, less that of the outbound one.
    pub fn get_asymmetry(&self) -> i64 {
        self.compute_settled_asymmetry() + self.compute_rise(INBOUND) - self.compute_rise(OUTBOUND)
    }

    /// `minimums` include `transit`, which was measured in `direction`.
    pub fn record_sample(
        &mut self,
        now: MonotonicTime,
        direction: usize,
        transit: i64,
        minimums: [i64; 2],
    ) {
        self.minimums = minimums;
        let is_rising = self.compute_rise(INBOUND) + self.compute_rise(OUTBOUND) > 0;
        self.growth_origin.take_if(|_| is_rising);
        if transit > minimums[direction] {
            return;
        }
        let rise = self.compute_rise(direction);
        let asymmetry =
            self.compute_settled_asymmetry() + if direction == INBOUND { rise } else { -rise };
        let opposite = &mut self.baselines[1 - direction];
        opposite.opposite_minimum += rise;
        self.baselines[direction] =
            Baseline { minimum: transit, opposite_minimum: opposite.minimum };
        self.set_settled_asymmetry(asymmetry, self.compute_settled_round_trip());
        if !is_rising {
            self.attribute_growth(now);
        }
    }

    /// Divides a slow growth of the round trip between the directions.
    fn attribute_growth(&mut self, now: MonotonicTime) {
        let minimums = self.baselines.map(|baseline| baseline.minimum);
        let mut current = GrowthOrigin { time: now, minimums, asymmetry: self.get_asymmetry() };
        let origin = *self.growth_origin.get_or_insert(current);
        let [inbound, outbound] =
            [INBOUND, OUTBOUND].map(|direction| minimums[direction] - origin.minimums[direction]);
        let growth = inbound + outbound;
        if growth >= MIN_RISE / 2 {
            let hidden_drift = (now.0 - origin.time.0) * MAX_HIDDEN_DRIFT_PPM / 1_000_000;
            current.asymmetry =
                origin.asymmetry + (inbound - outbound + 2 * hidden_drift).clamp(-growth, growth);
            self.set_settled_asymmetry(current.asymmetry, minimums.iter().sum());
        } else if growth > -MIN_RISE {
            return;
        }
        self.growth_origin = Some(current);
    }

    /// Replaces the minimums after a clock step, and keeps the symmetric part of the round trip.
    pub fn handle_step(&mut self, minimums: [i64; 2]) {
        self.set_settled_asymmetry(self.get_asymmetry(), self.minimums.iter().sum());
        *self = Self { settled_delay: self.settled_delay, ..Self::new(minimums) };
    }

    fn set_settled_asymmetry(&mut self, asymmetry: i64, round_trip: i64) {
        self.settled_delay = (asymmetry.abs() >= MIN_RISE / 2).then(|| SettledDelay {
            sign: asymmetry.signum(),
            symmetric_round_trip: round_trip - asymmetry.abs(),
        });
    }

    /// Returns the rise since the baseline, corrected by the drift of the opposite direction.
    fn compute_rise(&self, direction: usize) -> i64 {
        let baseline = self.baselines[direction];
        let rise = self.minimums[direction] - baseline.minimum;
        if rise < MIN_RISE {
            return 0;
        }
        let drift = self.baselines[1 - direction].minimum - baseline.opposite_minimum;
        rise + drift.clamp(-rise, rise)
    }

    fn compute_settled_round_trip(&self) -> i64 {
        self.minimums.iter().sum::<i64>() - self.compute_rise(INBOUND) - self.compute_rise(OUTBOUND)
    }

    fn compute_settled_asymmetry(&self) -> i64 {
        self.settled_delay.map_or(0, |delay| {
            delay.sign * (self.compute_settled_round_trip() - delay.symmetric_round_trip).max(0)
        })
    }
}
