//! Lets one of three replicas restart while another is down.
//!
//! The *grantor* of a lease exchanges no acknowledgement that could elect a leader or commit an
//! entry with the voter that is not its *witness*. Until the lease ends, the witness's storage therefore bounds all
//! that the grantor has acknowledged, and is a start-up floor for the grantor's next process, which
//! inherits the lease. A grantor that needs that voter asks the witness to end the lease, or waits
//! for its expiry. `journal/witness-lease.md` has the argument.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use openraft::BasicNode;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::floor::{Bounds, POLL_TIMEOUT, StorageReport};
use super::replica::{Consensus, ReplicaConfig};
use super::rpc::{RaftRequest, Reply, encode_reply};
use super::types::{ConsensusError, LogId, ReplicaId, ReplicatedState};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// While a peer is down. It covers a restart that takes 10 s.
const OUTAGE_LEASE_DURATION: Duration = Duration::from_secs(12);
/// While the grantor catches up. It is short, because a failure of the witness then stops commits.
const CATCH_UP_LEASE_DURATION: Duration = Duration::from_secs(3);
/// Covers a failed attempt and a grant at a round trip of 500 ms.
const MUTUAL_LEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// The grantor keeps a lease longer than the witness by the reciprocal.
const DRIFT_DIVISOR: u32 = 64;
/// A peer that is only cut off may be needed again at the moment when the witness is.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// A peer that refuses connections is down, unless it leads or campaigns.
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
    /// The witness's peers.
    peers: [ReplicaId; 2],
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
    excluded: ReplicaId,
    /// The grantor's storage and floor when the lease began, and those of the witness now.
    pub bounds: Bounds,
    /// Whether the witness grants a lease to the grantor too.
    is_mutual: bool,
}

#[derive(Clone, Copy)]
struct GrantedLease {
    witness: ReplicaId,
    /// The third voter. Any other peer counts only after a change of membership that the witness sees.
    excluded: ReplicaId,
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
    /// Set from the start-up floor on.
    has_floor: AtomicBool,
    /// Set if the witness of an inherited lease will grant one to this process.
    expects_lease: AtomicBool,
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
                if let Some(lease) = granted.as_mut().filter(|lease| lease.excluded == peer) {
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
        self.has_floor.store(false, Ordering::Relaxed);
    }

    pub fn inherit_lease(&self, witness: ReplicaId, lease: InheritedLease) {
        let InheritedLease { remaining_duration, excluded, bounds, is_mutual } = lease;
        self.expects_lease.store(is_mutual, Ordering::Relaxed);
        let expires_at = compute_expiry(remaining_duration);
        let lease = GrantedLease { witness, excluded, expires_at, bounds, is_blocking: false };
        self.granted.send_replace(Some(lease));
    }

    pub fn get_excluded_peer(&self) -> Option<ReplicaId> {
        self.get_granted_lease().map(|lease| lease.excluded)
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

    /// Returns the other voters, if this replica knows that the group has three.
    fn find_two_peers(&self) -> Option<[ReplicaId; 2]> {
        let stored = self.get_stored_membership();
        let [voters] = &stored.membership().get_joint_config()[..] else { return None };
        // Below its floor, a replica may lack a membership that it has acknowledged. The replicas
        // that gave it the floor have reported that one.
        let is_below_floor = self.check_floor(self.inner.log_store.get_last_log_id()).is_err();
        let reported = self.inner.reported_membership.lock();
        let is_outdated = is_below_floor
            && reported.log_id() > stored.log_id()
            && reported.membership().get_joint_config() != stored.membership().get_joint_config();
        let peers = Vec::from_iter(voters.iter().copied().filter(|id| *id != self.replica_id()));
        let has_floor = self.inner.leases.has_floor.load(Ordering::Relaxed);
        peers.try_into().ok().filter(|_| voters.len() == 3 && has_floor && !is_outdated)
    }

    /// Returns the greatest vote and log ID that this replica may have granted or acknowledged.
    fn get_acknowledged_bounds(&self) -> Bounds {
        let floor = self.inner.floor.lock().log_id;
        self.get_stored_bounds().raise_to(Bounds { vote: None, log_id: floor })
    }

    pub(super) fn handle_lease_request(&self, grantor: ReplicaId, request: LeaseRequest) -> Reply {
        let (log_state, peers) = (self.get_log_state(), self.find_two_peers());
        let mut held = self.inner.leases.held.lock();
        let lease = held.entry(grantor).or_default();
        match request {
            LeaseRequest::GetTicket => {
                let (nonce, issued_at) = (lease.nonce, lease.created_at.elapsed());
                let ticket = peers.map(|peers| Ticket { nonce, issued_at, log_state, peers });
                return encode_reply(&ticket);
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
        let (own, own_lease) =
            (self.get_acknowledged_bounds(), self.inner.leases.get_granted_lease());
        let log_state = self.get_log_state();
        let mut held = self.inner.leases.held.lock();
        let lease = held.get_mut(&grantor)?;
        lease.nonce = generate_nonce();
        // The log state can return to an earlier value, when an uncommitted membership is discarded.
        lease.grant.take_if(|(ticket, ..)| ticket.log_state != log_state);
        let (ticket, duration, bounds) = lease.grant?;
        let remaining_duration =
            (ticket.issued_at + duration).checked_sub(lease.created_at.elapsed())?;
        let excluded = ticket.peers.into_iter().find(|id| *id != grantor)?;
        let is_mutual = own_lease.is_some_and(|lease| lease.witness == grantor);
        Some(InheritedLease {
            remaining_duration,
            excluded,
            bounds: bounds.raise_to(own),
            is_mutual,
        })
    }

    /// Call it between the floor and the start of Raft, so that all of a catch-up has a witness, and
    /// so that the witness can restart as soon as this replica is ready.
    pub(super) async fn exchange_initial_leases(&self) {
        let leases = &self.inner.leases;
        leases.has_floor.store(true, Ordering::Relaxed);
        if let Some((witness, duration)) = self.choose_witness(Instant::now()) {
            timeout(RENEWAL_INTERVAL, self.grant_lease(witness, duration)).await.ok();
        }
        if leases.expects_lease.swap(false, Ordering::Relaxed) {
            let deadline = Instant::now() + MUTUAL_LEASE_TIMEOUT;
            let has_grant = || leases.held.lock().values().any(|lease| lease.grant.is_some());
            while !has_grant() && Instant::now() < deadline {
                sleep(RETRY_INTERVAL / 5).await;
            }
        }
    }

    /// Waits until no lease is left from this replica's absence and catch-up, or for a timeout. Once it
    /// is ready, an operator may stop the next replica, which may be a witness.
    pub(super) async fn wait_for_released_leases(&self) {
        let Some(peers) = self.find_two_peers() else { return };
        let (membership, leases) = (self.get_membership(), &self.inner.leases);
        let wait_for_peer = async |node: &BasicNode| {
            let excludes_self = |report: StorageReport| report.excluded == Some(self.replica_id());
            while self.fetch_report(&node.addr).await.is_ok_and(excludes_self) {
                sleep(RETRY_INTERVAL).await;
            }
        };
        let releases = async {
            // Beside a replica that is down, the leases must stay.
            while self.choose_witness(Instant::now()).is_none() {
                if leases.get_excluded_peer().is_none() {
                    join_all(
                        peers.iter().filter_map(|id| membership.get_node(id)).map(wait_for_peer),
                    )
                    .await;
                    return;
                }
                sleep(RETRY_INTERVAL / 5).await;
            }
        };
        timeout(self.get_timeout_factor() * POLL_TIMEOUT, releases).await.ok();
    }

    /// Grants, renews and releases this replica's lease.
    pub(super) async fn maintain_lease(&self) -> Infallible {
        let (leases, started_at) = (&self.inner.leases, Instant::now());
        let mut refusals = self.inner.transport.watch_refusals();
        loop {
            refusals.mark_unchanged();
            let choice = self.choose_witness(started_at);
            let mut interval = RENEWAL_INTERVAL;
            match (leases.get_granted_lease(), choice) {
                (Some(lease), _)
                    if lease.is_blocking || choice.is_none_or(|(id, _)| id != lease.witness) =>
                {
                    if self.call_witness::<()>(lease.witness, LeaseRequest::Release).await.is_ok() {
                        leases.granted.send_replace(None);
                    }
                    // Lets the waiting acknowledgements pass, and limits the rate of retries.
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
                (_, Some((witness, duration))) => {
                    if self.grant_lease(witness, duration).await != Ok(true) {
                        interval = RETRY_INTERVAL;
                    }
                }
                (_, None) => {}
            }
            tokio::select! {
                biased;
                () = leases.review.notified() => {}
                Ok(()) = refusals.changed() => {}
                () = sleep(interval) => {}
            }
        }
    }

    /// Returns the witness and the duration of the lease that this replica should grant. Any choice
    /// is safe; a wrong one stops commits for up to that duration if the witness fails.
    fn choose_witness(&self, started_at: Instant) -> Option<(ReplicaId, Duration)> {
        let (membership, [first, second]) = (self.get_membership(), self.find_two_peers()?);
        let witness = self.inner.leases.get_granted_lease().map(|lease| lease.witness);
        let refusal_times = self.inner.transport.watch_refusals().borrow().clone();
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
            // The witness may be restarting.
            (true, true) => Some((witness?, OUTAGE_LEASE_DURATION)),
            (false, false) => {
                self.check_floor(self.inner.log_store.get_last_log_id()).err()?;
                let vote = self.inner.log_store.get_vote().filter(|vote| vote.committed)?;
                let follower = if vote.leader_id.node_id == first { second } else { first };
                Some((witness.unwrap_or(follower), CATCH_UP_LEASE_DURATION))
            }
        }
    }

    /// Returns whether the witness got the lease.
    async fn grant_lease(
        &self,
        witness: ReplicaId,
        duration: Duration,
    ) -> Result<bool, ConsensusError> {
        let ticket: Option<Ticket> = self.call_witness(witness, LeaseRequest::GetTicket).await?;
        // A group of three cannot change its voters without one of the two, so both must know the same.
        let peers = self.find_two_peers().filter(|peers| peers.contains(&witness));
        let excluded = peers.into_iter().flatten().find(|id| *id != witness);
        let Some((ticket, excluded)) = ticket.zip(excluded).filter(|(ticket, excluded)| {
            [self.replica_id(), *excluded].iter().all(|id| ticket.peers.contains(id))
        }) else {
            return Ok(false);
        };
        let (expires_at, mut granted_bounds) = (compute_expiry(duration), None);
        self.inner.leases.granted.send_if_modified(|granted| {
            granted.take_if(|lease| lease.expires_at <= Instant::now());
            let lease = granted.get_or_insert_with(|| GrantedLease {
                witness,
                excluded,
                expires_at,
                bounds: self.get_acknowledged_bounds(),
                is_blocking: false,
            });
            if (lease.witness, lease.excluded) == (witness, excluded) && !lease.is_blocking {
                lease.expires_at = lease.expires_at.max(expires_at);
                granted_bounds = Some(lease.bounds);
            }
            false
        });
        let Some(bounds) = granted_bounds else { return Ok(false) };
        self.call_witness::<()>(witness, LeaseRequest::Grant { ticket, duration, bounds }).await?;
        Ok(true)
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
