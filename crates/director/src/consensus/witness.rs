//! Lets one of three replicas restart while another is down.
//!
//! The *grantor* of a lease exchanges no acknowledgement that could elect a leader or commit an
//! entry, except with its *witness*. Until the lease ends, the witness's storage therefore bounds all
//! that the grantor has acknowledged, and is a start-up floor for the grantor's next process, which
//! inherits the lease. A grantor that needs another peer asks the witness to end the lease, or waits
//! for its expiry. `journal/witness-lease.md` has the argument.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::floor::{Bounds, POLL_TIMEOUT};
use super::replica::{Consensus, ReplicaConfig};
use super::rpc::{RaftRequest, RefusalTimes, Reply, encode_reply};
use super::types::{ConsensusError, LogId, ReplicaId, ReplicatedState};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
/// While a peer is down. It covers a restart that takes 10 s.
const OUTAGE_LEASE_DURATION: Duration = Duration::from_secs(12);
/// While the grantor catches up. It is short, because a failure of the witness then stops commits.
const CATCH_UP_LEASE_DURATION: Duration = Duration::from_secs(3);
/// The grantor keeps a lease longer than the witness by the reciprocal.
const DRIFT_DIVISOR: u32 = 64;
/// A peer that is only cut off may be needed again at the moment when the witness is.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// A peer that refuses connections is down, unless it still sends requests.
const REFUSING_PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// A request from a process may be read this long after the first refusal at its address.
const REFUSAL_REORDERING_MARGIN: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum LeaseRequest {
    GetTicket,
    Grant { ticket: Ticket, duration: Duration, bounds: Bounds },
    Release,
}

/// The state of the witness before a grant was sent, so that a delayed grant gains nothing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ticket {
    /// Changes when the grantor releases its lease or starts again.
    nonce: u64,
    /// By the witness's clock, since [`HeldLease::created_at`].
    issued_at: Duration,
    log_state: LogState,
    last_log_id: Option<LogId>,
}

/// If either field changes, a later process of the grantor may have got its floor from a leader,
/// and not know of the lease. With three voters, that takes an entry in the witness's log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LogState {
    floor_entry_count: u64,
    membership_log_id: Option<LogId>,
}

/// What a witness tells the next process of the grantor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct InheritedLease {
    remaining_duration: Duration,
    /// The grantor's storage and floor when the lease began.
    pub bounds: Bounds,
}

#[derive(Clone, Copy)]
struct GrantedLease {
    witness: ReplicaId,
    expires_at: Instant,
    bounds: Bounds,
    /// An acknowledgement waits for the end of the lease.
    is_blocking: bool,
}

/// What a witness keeps for one grantor.
struct HeldLease {
    created_at: Instant,
    nonce: u64,
    /// The latest ticket that was granted, the duration and the bounds.
    grant: Option<(Ticket, Duration, Bounds)>,
}

impl Default for HeldLease {
    fn default() -> Self {
        Self { created_at: Instant::now(), nonce: generate_nonce(), grant: None }
    }
}

/// Each value has the same encoded length, so that it changes no simulated transfer.
fn generate_nonce() -> u64 {
    rand::random::<u64>() | 1 << 63
}

fn compute_expiry(duration: Duration) -> Instant {
    Instant::now() + duration + duration / DRIFT_DIVISOR
}

#[derive(Default)]
pub(super) struct Leases {
    granted: watch::Sender<Option<GrantedLease>>,
    /// By grantor.
    held: Mutex<BTreeMap<ReplicaId, HeldLease>>,
    contact_times: Mutex<BTreeMap<ReplicaId, Instant>>,
    /// Makes the grantor review its lease before the next renewal.
    pub review: Notify,
    #[cfg(test)]
    is_ignored: bool,
}

impl Leases {
    #[cfg_attr(not(test), expect(unused_variables))]
    pub fn new(config: &ReplicaConfig) -> Self {
        Self {
            #[cfg(test)]
            is_ignored: config.floor_mutation == Some(super::floor::FloorMutation::IgnoreLease),
            ..Self::default()
        }
    }

    /// Waits until an acknowledgement to or from `peer` may count. Call it after the acknowledged
    /// vote or entry is in the local log store.
    pub async fn wait_until_permitted(&self, peer: ReplicaId) {
        #[cfg(test)]
        if self.is_ignored {
            return;
        }
        let mut leases = self.granted.subscribe();
        loop {
            let mut expiry = None;
            self.granted.send_if_modified(|granted| {
                if let Some(lease) = granted.as_mut().filter(|lease| lease.witness != peer) {
                    lease.is_blocking = true;
                    expiry = Some(lease.expires_at).filter(|time| *time > Instant::now());
                }
                false
            });
            let Some(expiry) = expiry else { return };
            self.review.notify_one();
            timeout_at(expiry, leases.changed()).await.ok();
        }
    }

    pub fn record_contact(&self, peer: ReplicaId) {
        let previous = self.contact_times.lock().insert(peer, Instant::now());
        if previous.is_none_or(|time| time.elapsed() > 2 * RENEWAL_INTERVAL) {
            self.review.notify_one();
        }
    }

    /// Call it before each start-up floor. After a return to a snapshot, all leases are outdated.
    pub fn clear(&self) {
        self.granted.send_replace(None);
        self.held.lock().clear();
    }

    pub fn inherit_lease(&self, witness: ReplicaId, lease: InheritedLease) {
        let expires_at = compute_expiry(lease.remaining_duration);
        let lease = GrantedLease { witness, expires_at, bounds: lease.bounds, is_blocking: false };
        self.granted.send_replace(Some(lease));
    }

    fn get_granted_lease(&self) -> Option<GrantedLease> {
        self.granted.borrow().filter(|lease| lease.expires_at > Instant::now())
    }
}

impl<S: ReplicatedState> Consensus<S> {
    fn get_log_state(&self) -> LogState {
        LogState {
            floor_entry_count: self.inner.log_store.count_floor_entries(),
            membership_log_id: *self.get_stored_membership().log_id(),
        }
    }

    pub(super) fn handle_lease_request(&self, grantor: ReplicaId, request: LeaseRequest) -> Reply {
        let log_state = self.get_log_state();
        let mut held = self.inner.leases.held.lock();
        let lease = held.entry(grantor).or_default();
        match request {
            LeaseRequest::GetTicket => {
                // Below its own floor, a replica may lack a membership that it has acknowledged.
                self.get_raft()?;
                self.check_floor(self.inner.log_store.get_last_log_id())?;
                let (nonce, issued_at) = (lease.nonce, lease.created_at.elapsed());
                let last_log_id = self.get_stored_bounds().log_id;
                return encode_reply(&Ticket { nonce, issued_at, log_state, last_log_id });
            }
            LeaseRequest::Grant { ticket, duration, bounds } if ticket.nonce == lease.nonce => {
                if lease.grant.is_none_or(|(previous, ..)| previous.issued_at <= ticket.issued_at) {
                    lease.grant = Some((ticket, duration, bounds));
                }
            }
            LeaseRequest::Grant { .. } => {}
            LeaseRequest::Release => *lease = HeldLease::default(),
        }
        encode_reply(&())
    }

    /// Returns the lease that the starting `grantor` inherits, and accepts no further grant from its
    /// earlier processes.
    pub(super) fn hand_over_lease(&self, grantor: ReplicaId) -> Option<InheritedLease> {
        self.inner.leases.record_contact(grantor);
        let log_state = self.get_log_state();
        let mut held = self.inner.leases.held.lock();
        let lease = held.get_mut(&grantor)?;
        lease.nonce = generate_nonce();
        // The log state can return to an earlier value, when an uncommitted membership is discarded.
        lease.grant.take_if(|(ticket, ..)| ticket.log_state != log_state);
        let (ticket, duration, bounds) = lease.grant?;
        let remaining_duration =
            (ticket.issued_at + duration).checked_sub(lease.created_at.elapsed())?;
        Some(InheritedLease { remaining_duration, bounds })
    }

    /// Call it between the floor and the start of Raft, so that all of a catch-up has a witness.
    pub(super) async fn grant_initial_lease(&self) {
        if let Some((witness, duration)) = self.choose_witness(&RefusalTimes::new(), Instant::now())
        {
            timeout(RENEWAL_INTERVAL, self.grant_lease(witness, duration)).await.ok();
        }
    }

    /// Grants, renews and releases this replica's lease.
    pub(super) async fn maintain_lease(&self) -> Infallible {
        let (leases, started_at) = (&self.inner.leases, Instant::now());
        let mut refusals = self.inner.transport.watch_refusals();
        loop {
            let refusal_times = refusals.borrow_and_update().clone();
            let choice = self.choose_witness(&refusal_times, started_at);
            match (leases.get_granted_lease(), choice) {
                (Some(lease), _)
                    if lease.is_blocking || choice.is_none_or(|(id, _)| id != lease.witness) =>
                {
                    if self.call_witness::<()>(lease.witness, LeaseRequest::Release).await.is_ok() {
                        leases.granted.send_replace(None);
                    }
                    // Lets the waiting acknowledgements pass, and limits the rate of retries.
                    sleep(RENEWAL_INTERVAL / 4).await;
                    continue;
                }
                (_, Some((witness, duration))) => drop(self.grant_lease(witness, duration).await),
                (_, None) => {}
            }
            tokio::select! {
                biased;
                () = leases.review.notified() => {}
                Ok(()) = refusals.changed() => {}
                () = sleep(RENEWAL_INTERVAL) => {}
            }
        }
    }

    /// Returns the witness and the duration of the lease that this replica should grant. Any choice
    /// is safe; a wrong one stops commits for up to that duration if the witness fails.
    fn choose_witness(
        &self,
        refusal_times: &RefusalTimes,
        started_at: Instant,
    ) -> Option<(ReplicaId, Duration)> {
        let membership = self.get_membership();
        let peers = Vec::from_iter(membership.voter_ids().filter(|id| *id != self.replica_id()));
        let is_group_of_three = membership.nodes().count() == 3
            && membership.voter_ids().count() == 3
            && membership.get_joint_config().len() == 1;
        let [first, second] = <[_; 2]>::try_from(peers).ok().filter(|_| is_group_of_three)?;
        let witness = self.inner.leases.get_granted_lease().map(|lease| lease.witness);
        let is_down = |id: ReplicaId| {
            let refused_at =
                membership.get_node(&id).and_then(|node| refusal_times.get(&node.addr));
            match (self.inner.leases.contact_times.lock().get(&id), refused_at) {
                (Some(contact_time), Some(refused_at)) => {
                    *contact_time < *refused_at + REFUSAL_REORDERING_MARGIN
                        || contact_time.elapsed() > REFUSING_PEER_TIMEOUT
                }
                (Some(contact_time), None) => contact_time.elapsed() > SILENT_PEER_TIMEOUT,
                (None, Some(_)) => true,
                (None, None) => {
                    witness.is_some_and(|witness| witness != id)
                        || started_at.elapsed() > SILENT_PEER_TIMEOUT
                }
            }
        };
        match (is_down(first), is_down(second)) {
            (true, false) => Some((second, OUTAGE_LEASE_DURATION)),
            (false, true) => Some((first, OUTAGE_LEASE_DURATION)),
            (true, true) => None,
            (false, false) => {
                self.check_floor(self.inner.log_store.get_last_log_id()).err()?;
                let vote = self.inner.log_store.get_vote().filter(|vote| vote.committed)?;
                let follower = if vote.leader_id.node_id == first { second } else { first };
                Some((witness.unwrap_or(follower), CATCH_UP_LEASE_DURATION))
            }
        }
    }

    async fn grant_lease(
        &self,
        witness: ReplicaId,
        duration: Duration,
    ) -> Result<(), ConsensusError> {
        let membership_log_id = *self.get_stored_membership().log_id();
        let ticket: Ticket = self.call_witness(witness, LeaseRequest::GetTicket).await?;
        // A group of three cannot change its voters without one of the two. But below its floor,
        // this replica may lack such a change, so the witness must have reached that floor.
        let floor = self.inner.floor.lock().log_id;
        if ticket.log_state.membership_log_id != membership_log_id || ticket.last_log_id < floor {
            return Ok(());
        }
        let (expires_at, mut granted_bounds) = (compute_expiry(duration), None);
        self.inner.leases.granted.send_if_modified(|granted| {
            granted.take_if(|lease| lease.expires_at <= Instant::now());
            let lease = granted.get_or_insert_with(|| GrantedLease {
                witness,
                expires_at,
                bounds: self.get_stored_bounds().raise_to(Bounds { vote: None, log_id: floor }),
                is_blocking: false,
            });
            if lease.witness == witness && !lease.is_blocking {
                lease.expires_at = lease.expires_at.max(expires_at);
                granted_bounds = Some(lease.bounds);
            }
            false
        });
        let Some(bounds) = granted_bounds else { return Ok(()) };
        self.call_witness(witness, LeaseRequest::Grant { ticket, duration, bounds }).await
    }

    async fn call_witness<T: DeserializeOwned>(
        &self,
        witness: ReplicaId,
        request: LeaseRequest,
    ) -> Result<T, ConsensusError> {
        let membership = self.get_membership();
        let node = membership.get_node(&witness).ok_or_else(|| {
            ConsensusError::Unavailable(format!("replica_id={witness} is not a member"))
        })?;
        let timeout = self.get_timeout_factor() * POLL_TIMEOUT;
        self.call_with_stamps(witness, &node.addr, RaftRequest::Lease(request), timeout).await
    }
}
