//! After any series of disturbances, the tracks that fit a downlink return within a bound.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::*;

const MAX_RECOVERY_MS: i64 = 20_000;
/// The time in which the faults stay constant.
const STEP_MS: i64 = 20;
const DEMAND_BPS: u64 = TRACK_COUNT as u64 * TRACK_BPS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum DownlinkKind {
    Wired,
    /// Has jitter, 10% of loss, and a stall of 150 ms about every second.
    Wifi,
}

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    Dip,
    Loss,
    PathStalls,
    ReceiverStalls,
    SenderStalls,
}

struct RandomSession {
    session: Session,
    kind: DownlinkKind,
    capacity_bps: u64,
    rng: ChaCha8Rng,
}

impl RandomSession {
    fn new(kind: DownlinkKind, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let min_percent = if kind == DownlinkKind::Wifi { 200 } else { 135 };
        let capacity_bps = DEMAND_BPS * rng.random_range(min_percent..300) / 100;
        let mut session = Session::new(seed, capacity_bps, rng.random_range(200_000..1_000_000));
        session.get_downlink().max_jitter_us = if kind == DownlinkKind::Wifi { 20_000 } else { 0 };
        Self { session, kind, capacity_bps, rng }
    }

    /// The severity of a disturbance is between 0 and 1. Returns whether all tracks were served.
    fn run_step(&mut self, disturbance: Option<(Disturbance, f64)>) -> bool {
        let Self { session, rng, .. } = self;
        let is_wifi = self.kind == DownlinkKind::Wifi;
        let (mut capacity_bps, mut stalled_nodes, mut resume_probability) =
            (self.capacity_bps, 0..0, 1.0);
        let mut loss_probability = if is_wifi { 0.1 } else { 0.001 };
        let mut stall_us = if is_wifi && rng.random_bool(0.02) { 150_000 } else { 0 };
        if let Some((disturbance, severity)) = disturbance {
            resume_probability = 0.05 / severity;
            match disturbance {
                Disturbance::Dip => capacity_bps = (DEMAND_BPS as f64 * (1.0 - severity)) as u64,
                Disturbance::Loss => loss_probability = 0.7 * severity,
                Disturbance::PathStalls if rng.random_bool(0.03) => {
                    stall_us = (500e3 * severity) as i64
                }
                Disturbance::PathStalls => {}
                Disturbance::ReceiverStalls => stalled_nodes = 0..1,
                Disturbance::SenderStalls => stalled_nodes = 1..1 + TRACK_COUNT,
            }
        }
        for (index, node) in session.network.nodes.iter_mut().enumerate() {
            let toggles = rng.random_bool(if node.paused { resume_probability } else { 0.13 });
            node.paused = stalled_nodes.contains(&index) && node.paused ^ toggles;
        }
        let now_us = session.network.now_us;
        let downlink = session.get_downlink();
        (downlink.capacity_bps, downlink.loss_probability) = (capacity_bps, loss_probability);
        downlink.idle_at_us = downlink.idle_at_us.max(now_us + stall_us);
        session.advance_ms(STEP_MS) == STEP_MS
    }

    /// Returns the number of milliseconds in which tracks were shed.
    fn run_for(&mut self, duration_ms: i64, disturbance: Option<(Disturbance, f64)>) -> i64 {
        (0..duration_ms / STEP_MS).filter(|_| !self.run_step(disturbance)).count() as i64 * STEP_MS
    }
}

#[test]
fn tracks_return_within_20_s_after_random_disturbances() {
    use Disturbance::*;
    assert_failure_rates(&[DownlinkKind::Wired, DownlinkKind::Wifi], 6, |&kind, seed| {
        let mut session = RandomSession::new(kind, seed);
        let mut history = Vec::new();
        for _ in 0..session.rng.random_range(1..=4) {
            let rng = &mut session.rng;
            let (gap_ms, duration_ms) = (rng.random_range(500..5000), rng.random_range(500..6000));
            let repetition = history.last().copied().filter(|_| rng.random_bool(0.5));
            let disturbances = [Dip, Dip, Dip, Loss, PathStalls, ReceiverStalls, SenderStalls];
            let new = (*disturbances.choose(rng).unwrap(), rng.random_range(0.1..0.95));
            history.push(repetition.unwrap_or(new));
            session.run_for(gap_ms, None);
            session.run_for(duration_ms, history.last().copied());
        }
        let (mut elapsed_ms, mut recovery_ms) = (0, 0);
        while elapsed_ms < recovery_ms + 2000 && recovery_ms <= MAX_RECOVERY_MS {
            elapsed_ms += STEP_MS;
            if !session.run_step(None) {
                recovery_ms = elapsed_ms;
            }
        }
        ensure!(recovery_ms <= MAX_RECOVERY_MS, "history={history:?}");
        Ok(())
    });
}

#[test]
fn stalls_of_a_process_or_a_lossy_path_shed_nothing() {
    let cases = [
        (DownlinkKind::Wired, Some(Disturbance::ReceiverStalls)),
        (DownlinkKind::Wired, Some(Disturbance::SenderStalls)),
        (DownlinkKind::Wifi, None),
    ];
    assert_failure_rates(&cases, 4, |&(kind, disturbance), seed| {
        let mut session = RandomSession::new(kind, seed);
        let severity = session.rng.random_range(0.1..1.0);
        session.run_for(1000, None);
        let shed_ms = session.run_for(15_000, disturbance.map(|it| (it, severity)));
        ensure!(shed_ms == 0, "severity={severity} shed_ms={shed_ms}");
        Ok(())
    });
}
