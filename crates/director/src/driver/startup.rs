//! Holds back a replica that has started until it has the session time, and until the counters of
//! all sessions are safe from a rollback of every disk.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trackmesh_director_core::{
    Action, CheckpointSigner, Command, DirectorState, GroupStatus, MemberStatus, Session,
};
use trackmesh_protocol::time::SessionTimestamp;

use super::Driver;
use super::replica_messages::broadcast_clock_report;
use crate::consensus::ConsensusError;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a leader waits for a silent voter, which may have kept running.
const VOTER_TIMEOUT: Duration = Duration::from_secs(1);
const START_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers the longest delay between two connection attempts of a host, and its handshakes.
const HOST_RETURN_TIMEOUT: Duration = Duration::from_secs(2);
const HOST_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Driver {
    /// Call it before serving the state to a client.
    pub async fn wait_until_started(&self) -> Result<(), ConsensusError> {
        if self.is_started() {
            return Ok(());
        }
        // Its error names the cause if the replica has no leader.
        self.inner.consensus.read_linearizable(|_| ()).await?;
        timeout(START_TIMEOUT, self.inner.started.wait()).await.copied().map_err(|_| {
            ConsensusError::Unavailable(format!(
                "the replica is starting, and received no session time within {START_TIMEOUT:?}"
            ))
        })
    }

    /// Call it before accepting a stored token. After a start of the group, only a host can reveal
    /// that the token was revoked in changes that every disk has lost.
    pub async fn wait_for_rollback_check(&self) -> Result<(), ConsensusError> {
        self.wait_until_started().await?;
        self.inner.rollback_check.wait().await;
        Ok(())
    }

    /// Waits until the replica has started, and its session clock is known to include any pause of
    /// this process. Returns the session time.
    pub async fn wait_for_clock(&self) -> Result<SessionTimestamp, ConsensusError> {
        self.wait_until_started().await?;
        let started_at = Instant::now();
        loop {
            match self.get_verified_timestamp() {
                Some(timestamp) => return Ok(timestamp),
                None if started_at.elapsed() < START_TIMEOUT => sleep(POLL_INTERVAL).await,
                None => {
                    return Err(ConsensusError::Unavailable(format!(
                        "the replica was paused, and received no session time from a majority within {START_TIMEOUT:?}"
                    )));
                }
            }
        }
    }

    pub(super) fn is_started(&self) -> bool {
        self.inner.started.initialized()
    }
}

/// Joins the running group, or commits `Action::StartGroup` if all voters have restarted.
pub(super) async fn run_startup(driver: Driver, signer: CheckpointSigner) {
    let consensus = &driver.inner.consensus;
    let mut voter_deadline = Instant::now() + VOTER_TIMEOUT;
    loop {
        let leadership = consensus.get_leadership();
        if !leadership.is_leader {
            voter_deadline = Instant::now() + VOTER_TIMEOUT;
        }
        let is_started = match driver.update_clock(|clock, _| clock.get_status()) {
            _ if !leadership.is_ready => false,
            // The read makes the local state include the start of the group. The voter that ran
            // may have restarted while it waited for a leader.
            GroupStatus::Running => {
                consensus.read_linearizable(|_| ()).await.is_ok()
                    && driver.update_clock(|clock, _| clock.get_status()) == GroupStatus::Running
            }
            _ if !leadership.is_leader => false,
            GroupStatus::Unknown => false,
            GroupStatus::MajorityRestarted if Instant::now() < voter_deadline => false,
            GroupStatus::MajorityRestarted | GroupStatus::AllRestarted => {
                let timestamp = driver.update_clock(|clock, now| clock.restart_clock(now));
                let action = Action::StartGroup { start_id: rand::random(), signer };
                let command = Command::new(timestamp, action);
                consensus.propose_as_leader(leadership.term, &command).await.is_ok()
            }
        };
        if is_started {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    driver.observe_clock_floor();
    driver.inner.started.set(()).ok();
    broadcast_clock_report(&driver);
    if let Some(started_at) = consensus.read_local(DirectorState::find_unchecked_start) {
        let elapsed = Duration::from_micros(driver.get_timestamp().0.saturating_sub(started_at.0));
        if let Some(remaining) = HOST_RETURN_TIMEOUT.checked_sub(elapsed) {
            timeout(remaining, wait_for_returned_hosts(&driver)).await.ok();
        }
    }
    driver.inner.rollback_check.set(()).ok();
}

/// Returns once no token is valid, or once there are hosts that are up and all of them have reported.
async fn wait_for_returned_hosts(driver: &Driver) {
    let state = driver.read_state();
    let list_up_hosts = |session: &Session| {
        let members =
            session.members.iter().filter(|(_, member)| member.status == MemberStatus::Up);
        Vec::from_iter(members.map(|(host, _)| *host))
    };
    let sessions = state.list_sessions().map(|session| (session.id, list_up_hosts(session)));
    let mut pending = Vec::from_iter(sessions.filter(|(_, hosts)| !hosts.is_empty()));
    while driver.inner.consensus.read_local(DirectorState::find_unchecked_start).is_some() {
        if let Some((session, hosts)) = pending.last()
            && let Ok(reports) = driver.fetch_reports(*session).await
            && hosts.iter().all(|host| reports.contains_key(host))
        {
            pending.pop();
            if pending.is_empty() {
                return;
            }
        } else {
            sleep(HOST_POLL_INTERVAL).await;
        }
    }
}
