//! Decides when the leader hands over to a better placed replica. The Raft driver and the
//! simulator share it. See `journal/leader-placement.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::MAX_LOCAL_ROUND_TRIP;
use trackmesh_protocol::time::MonotonicTime;

/// How long another replica must be better placed. Each recent handover of this replica doubles it.
const MIN_HANDOVER_DELAY: Duration = Duration::from_secs(2);
/// That time is also at least this many quorum round trips, of which a handover takes about five.
const MIN_HANDOVER_ROUND_TRIPS: u32 = 50;
const HANDOVER_RETENTION: Duration = Duration::from_secs(3600);
/// A handover must gain the leader's quorum round trip divided by this.
const MIN_GAIN_DIVISOR: u32 = 10;
/// The time constant of [`CommandCounter`].
const COMMAND_RETENTION: Duration = Duration::from_secs(2);

/// What a voter reports about its own position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position<Address: Ord> {
    /// To each other voter that answers.
    pub round_trips: BTreeMap<Address, Duration>,
    /// See [`CommandCounter`].
    pub command_count: f64,
    /// Whether the replica is ready and has the leader's log.
    pub may_lead: bool,
}

/// The number of commands that clients have recently submitted to one replica.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommandCounter {
    count: f64,
    updated_at: MonotonicTime,
}

impl CommandCounter {
    pub fn record_command(&mut self, now: MonotonicTime) {
        *self = Self { count: self.get_count(now) + 1.0, updated_at: now };
    }

    pub fn get_count(&self, now: MonotonicTime) -> f64 {
        self.count * (-(now - self.updated_at).div_duration_f64(COMMAND_RETENTION)).exp()
    }
}

#[derive(Debug, Default)]
pub struct LeaderPlacement {
    misplaced_since: Option<MonotonicTime>,
    handover_times: VecDeque<MonotonicTime>,
}

impl LeaderPlacement {
    /// Returns the replica to which `leader` must hand over now. `positions` has the voters that
    /// answer, `leader` included; it is empty while `leader` does not lead or must not be disturbed.
    pub fn poll_successor<'a, Address: Ord>(
        &mut self,
        now: MonotonicTime,
        leader: &Address,
        voter_count: usize,
        positions: &'a BTreeMap<Address, Position<Address>>,
    ) -> Option<&'a Address> {
        let Some((successor, round_trip)) = find_better_leader(leader, voter_count, positions)
        else {
            self.misplaced_since = None;
            return None;
        };
        self.handover_times.retain(|time| now - *time < HANDOVER_RETENTION);
        let delay = MIN_HANDOVER_DELAY.max(MIN_HANDOVER_ROUND_TRIPS * round_trip)
            * (1 << self.handover_times.len());
        (now - *self.misplaced_since.get_or_insert(now) >= delay).then(|| {
            self.misplaced_since = None;
            self.handover_times.push_back(now);
            successor
        })
    }
}

/// Returns the time in which a majority of `voter_count` answers a replica whose `round_trips` to
/// the other voters are given.
pub fn compute_quorum_round_trip(
    round_trips: impl IntoIterator<Item = Duration>,
    voter_count: usize,
) -> Option<Duration> {
    let mut round_trips = Vec::from_iter(round_trips.into_iter().chain([Duration::ZERO]));
    round_trips.sort();
    round_trips.get(voter_count / 2).copied()
}

struct LeaderCost {
    quorum_round_trip: Duration,
    /// The mean of the recent commands, which a follower forwards.
    commit_latency: Duration,
}

/// Returns `None` unless `candidate` and every other replica of `positions` reach each other.
fn compute_cost<Address: Ord>(
    candidate: &Address,
    voter_count: usize,
    positions: &BTreeMap<Address, Position<Address>>,
) -> Option<LeaderCost> {
    let own = positions.get(candidate)?;
    let (mut round_trips, mut forwarding_time) = (Vec::new(), Duration::ZERO);
    // The added command keeps a few real ones from deciding.
    let get_weight = |position: &Position<Address>| position.command_count + 1.0;
    let total_weight: f64 = positions.values().map(get_weight).sum();
    for (address, other) in positions.iter().filter(|(address, _)| *address != candidate) {
        // A busy replica is slow to read its own replies, so the lesser value is the distance.
        let round_trip = *own.round_trips.get(address)?.min(other.round_trips.get(candidate)?);
        round_trips.push(round_trip);
        forwarding_time += round_trip.mul_f64(get_weight(other) / total_weight);
    }
    let quorum_round_trip = compute_quorum_round_trip(round_trips, voter_count)?;
    Some(LeaderCost { quorum_round_trip, commit_latency: quorum_round_trip + forwarding_time })
}

/// The quorum round trip decides. Among the replicas that share the shortest, the commit latency does.
/// Returns the replica with its quorum round trip.
fn find_better_leader<'a, Address: Ord>(
    leader: &Address,
    voter_count: usize,
    positions: &'a BTreeMap<Address, Position<Address>>,
) -> Option<(&'a Address, Duration)> {
    let current = compute_cost(leader, voter_count, positions)?;
    let min_gain = MAX_LOCAL_ROUND_TRIP.max(current.quorum_round_trip / MIN_GAIN_DIVISOR);
    let costs: Vec<_> = (positions.iter())
        .filter(|(address, position)| position.may_lead || *address == leader)
        .filter_map(|(address, _)| Some((address, compute_cost(address, voter_count, positions)?)))
        .collect();
    let shortest = costs.iter().map(|(_, cost)| cost.quorum_round_trip).min()?;
    let (successor, best) = (costs.into_iter())
        .filter(|(_, cost)| cost.quorum_round_trip <= shortest + min_gain / 2)
        .min_by_key(|(_, cost)| cost.commit_latency)?;
    (best.quorum_round_trip + min_gain < current.quorum_round_trip
        || best.commit_latency + min_gain < current.commit_latency)
        .then_some((successor, best.quorum_round_trip))
}

#[cfg(test)]
mod tests;
