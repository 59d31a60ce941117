//! Divides the uplink of a pool machine among its sessions. See `journal/relay-pool.md`.

/// A session asks for half as much again as its plan uses, and for this, so that the plan can grow.
const HEADROOM_BPS: u64 = 10_000_000;
/// A session keeps a share of at least this part of what is due, because each change costs a plan.
const KEPT_PERCENT: u64 = 90;

#[derive(Clone, Copy, Debug)]
pub struct SessionDemand {
    /// The planned load and reserve.
    pub load_bps: u64,
    /// The current share; 0 for a new session.
    pub share_bps: u64,
}

/// Returns the next shares, whose sum is at most `limit_bps`.
pub fn divide_uplink(limit_bps: u64, demands: &[SessionDemand]) -> Vec<u64> {
    let fair_bps = compute_fair_shares(limit_bps, demands);
    // Half of the spare uplink stays free, so that most changes affect only one session.
    let spare_bps = limit_bps - fair_bps.iter().sum::<u64>();
    let extra_bps = spare_bps / (2 * demands.len().max(1) as u64);
    let kept_bps = Vec::from_iter(demands.iter().zip(&fair_bps).map(|(demand, fair_bps)| {
        let is_enough = demand.share_bps >= fair_bps * KEPT_PERCENT / 100;
        if is_enough { demand.share_bps } else { fair_bps + extra_bps }
    }));
    if kept_bps.iter().sum::<u64>() <= limit_bps {
        return kept_bps;
    }
    fair_bps.iter().map(|fair_bps| fair_bps + extra_bps).collect()
}

/// Returns the max-min fair allocation: each session gets its request, or as much as any other.
fn compute_fair_shares(limit_bps: u64, demands: &[SessionDemand]) -> Vec<u64> {
    let mut indexes = Vec::from_iter(0..demands.len());
    indexes.sort_by_key(|index| demands[*index].load_bps);
    let (mut shares_bps, mut remaining_bps) = (vec![0; demands.len()], limit_bps);
    for (rank, index) in indexes.into_iter().enumerate() {
        let request_bps = demands[index].load_bps.min(limit_bps) * 3 / 2 + HEADROOM_BPS;
        shares_bps[index] = request_bps.min(remaining_bps / (demands.len() - rank) as u64);
        remaining_bps -= shares_bps[index];
    }
    shares_bps
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const LIMIT_BPS: u64 = 1_000_000_000;

    /// Each session plans as much of its demand as its share holds. Returns the number of changes.
    fn run_round(sessions: &mut [SessionDemand], demands_bps: &[u64]) -> usize {
        let shares_bps = divide_uplink(LIMIT_BPS, sessions);
        assert!(shares_bps.iter().sum::<u64>() <= LIMIT_BPS, "shares_bps={shares_bps:?}");
        let mut change_count = 0;
        for (index, session) in sessions.iter_mut().enumerate() {
            change_count += usize::from(session.share_bps != shares_bps[index]);
            session.share_bps = shares_bps[index];
            session.load_bps = demands_bps[index].min(session.share_bps * 95 / 100);
        }
        change_count
    }

    #[test]
    fn each_session_gets_its_demand_or_an_equal_share_and_the_shares_settle() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut sessions, mut demands_bps) = (Vec::new(), Vec::new());
            for _ in 0..random.random_range(1..40) {
                sessions.push(SessionDemand { load_bps: 0, share_bps: 0 });
                demands_bps.push((2 * LIMIT_BPS) >> random.random_range(0..12));
                (0..20).for_each(|_| _ = run_round(&mut sessions, &demands_bps));
                assert_eq!(run_round(&mut sessions, &demands_bps), 0, "seed={seed}");
                let equal_bps = LIMIT_BPS / sessions.len() as u64 * 85 / 100;
                for (session, demand_bps) in sessions.iter().zip(&demands_bps) {
                    assert!(session.load_bps >= equal_bps.min(*demand_bps), "seed={seed}");
                }
            }
        }
    }

    #[test]
    fn one_session_can_use_what_idle_sessions_leave() {
        let mut sessions = [SessionDemand { load_bps: 0, share_bps: 0 }; 10];
        let demands_bps = [[800_000_000].as_slice(), &[0; 9]].concat();
        (0..10).for_each(|_| _ = run_round(&mut sessions, &demands_bps));
        assert_eq!(sessions[0].load_bps, 800_000_000);
    }
}
