//! Measures the round trips between the voters, and hands leadership to the best placed one.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trackmesh_director_core::{CommandCounter, LeaderPlacement, compute_quorum_round_trip};
use trackmesh_protocol::control::MAX_LOCAL_ROUND_TRIP;
use trackmesh_protocol::time::{MonotonicTime, to_microseconds};

use super::replica::Consensus;
use super::types::{ReplicaId, ReplicatedState};

const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The distance to a voter is the least of this many round trips, because load only adds to them.
const SAMPLE_COUNT: usize = 6;
/// A handover is omitted if the commands in flight take longer to commit.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// By advertised address.
pub(super) type Position = trackmesh_director_core::Position<String>;

/// The reply of one voter to `Request::GetPosition`.
pub(super) struct Sample {
    pub address: String,
    pub round_trip: Duration,
    pub position: Position,
}

pub(super) struct Placement {
    started_at: Instant,
    policy: LeaderPlacement,
    commands: CommandCounter,
    /// The latest samples of each voter, also of one that no longer answers.
    samples: BTreeMap<String, VecDeque<Duration>>,
    /// The distance to each voter that answered last time.
    round_trips: BTreeMap<String, Duration>,
    has_distant_voter: bool,
    has_distant_quorum: bool,
    /// Set from the loss of the leader until this replica has applied what it missed.
    is_catching_up: bool,
}

impl Default for Placement {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            policy: LeaderPlacement::default(),
            commands: CommandCounter::default(),
            samples: BTreeMap::new(),
            round_trips: BTreeMap::new(),
            has_distant_voter: false,
            has_distant_quorum: false,
            is_catching_up: false,
        }
    }
}

impl Placement {
    fn read_clock(&self) -> MonotonicTime {
        MonotonicTime(to_microseconds(self.started_at.elapsed()))
    }

    pub fn record_command(&mut self) {
        self.commands.record_command(self.read_clock());
    }

    /// Returns 0 unless the voter at `address` answers.
    pub fn get_round_trip(&self, address: &str) -> Duration {
        self.round_trips.get(address).copied().unwrap_or_default()
    }

    fn record_samples(&mut self, voters: &BTreeMap<String, ReplicaId>, samples: &[Sample]) {
        self.samples.retain(|address, _| voters.contains_key(address));
        self.round_trips.clear();
        for Sample { address, round_trip, .. } in samples {
            let history = self.samples.entry(address.clone()).or_default();
            history.push_front(*round_trip);
            history.truncate(SAMPLE_COUNT);
            self.round_trips.extend(history.iter().min().map(|least| (address.clone(), *least)));
        }
        let is_distant = |round_trip: &Duration| *round_trip > MAX_LOCAL_ROUND_TRIP;
        // The first sample includes the handshakes of a connection.
        self.has_distant_voter = (self.samples.values())
            .any(|history| history.len() > 1 && history.iter().all(is_distant));
        let quorum = compute_quorum_round_trip(self.round_trips.values().copied(), voters.len());
        self.has_distant_quorum = self.has_distant_voter && quorum.as_ref().is_some_and(is_distant);
    }
}

impl<S: ReplicatedState> Consensus<S> {
    /// Returns whether a host gains from moving here if this replica is its nearest: the voters are
    /// at several sites, and a join would not wait for a backlog.
    pub fn invites_near_hosts(&self) -> bool {
        let placement = self.inner.placement.lock();
        placement.has_distant_voter
            && !placement.is_catching_up
            && self.get_leadership().is_serving()
    }

    pub(super) async fn monitor_catch_up(&self) -> Infallible {
        // On one site no host moves.
        while !self.inner.placement.lock().has_distant_voter {
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
        let mut leadership = self.watch_leadership();
        loop {
            drop(leadership.wait_for(|leadership| leadership.is_serving()).await);
            self.inner.placement.lock().is_catching_up = false;
            drop(leadership.wait_for(|leadership| !leadership.is_serving()).await);
            self.inner.placement.lock().is_catching_up = true;
            drop(leadership.wait_for(|leadership| leadership.is_serving()).await);
            while self.read_linearizable(|_| ()).await.is_err() {
                sleep(CATCH_UP_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether a commit of this replica would need a voter at another site.
    pub(super) fn has_distant_quorum(&self) -> bool {
        self.inner.placement.lock().has_distant_quorum
    }

    pub(super) fn get_position(&self) -> Position {
        let may_lead = self.get_leadership().is_serving();
        let placement = self.inner.placement.lock();
        Position {
            round_trips: placement.round_trips.clone(),
            command_count: placement.commands.get_count(placement.read_clock()),
            may_lead,
        }
    }

    /// `may_hand_over` tells whether a handover to an address would interrupt no transfer to it.
    pub(super) async fn update_placement(
        &self,
        samples: Vec<Sample>,
        may_hand_over: impl Fn(&str) -> bool,
    ) {
        let (voters, own_address) = (self.list_voters(), &self.inner.config.address);
        self.inner.placement.lock().record_samples(&voters, &samples);
        let mut positions = BTreeMap::new();
        if self.get_leadership().is_leader && self.inner.membership_lock.try_lock().is_ok() {
            positions.insert(own_address.clone(), self.get_position());
            for Sample { address, mut position, .. } in samples {
                position.may_lead &= may_hand_over(&address);
                positions.insert(address, position);
            }
        }
        let successor = {
            let mut placement = self.inner.placement.lock();
            let now = placement.read_clock();
            placement.policy.poll_successor(now, own_address, voters.len(), &positions)
        };
        if let Some((address, id)) = successor.and_then(|address| voters.get_key_value(address)) {
            tracing::info!(successor = address, "handing leadership to a better placed replica");
            self.hand_over_to(*id).await;
        }
    }

    /// Hands over to the nearest voter, which unlike the most current one keeps the majority near.
    pub(super) async fn hand_over_to_nearest(&self) {
        let round_trips = self.inner.placement.lock().round_trips.clone();
        let voters = self.list_voters().into_iter();
        let nearest =
            voters.filter_map(|(address, id)| Some((*round_trips.get(&address)?, id))).min();
        if let Some((_, id)) = nearest {
            self.hand_over_to(id).await;
        }
    }

    async fn hand_over_to(&self, successor: ReplicaId) {
        if let Ok(_guard) = timeout(DRAIN_TIMEOUT, self.inner.handover_lock.write()).await {
            self.transfer_leadership_to(successor).await;
        }
    }

    /// By address.
    fn list_voters(&self) -> BTreeMap<String, ReplicaId> {
        let membership = self.get_membership();
        let find_voter = |id| Some((membership.get_node(&id)?.addr.clone(), id));
        membership.voter_ids().filter_map(find_voter).collect()
    }
}
