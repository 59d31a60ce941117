//! Writes, linearizable reads and application messages, from any replica.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::replica::Consensus;
use super::rpc::{LeaderRequest, Reply, Request, compute_transfer_time, decode_reply};
use super::types::{ConsensusError, EncodedCommand, LogId, ReplicaId, ReplicatedState};

/// The longest that a request waits, which covers several elections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a former leader may still reply, beyond the round trip. After a handover it does.
const FORMER_LEADER_TIMEOUT: Duration = Duration::from_millis(50);

impl<S: ReplicatedState> Consensus<S> {
    /// Commits `command` at most once. On success the local state has applied it.
    pub async fn propose(&self, command: &S::Command) -> Result<S::Response, ConsensusError> {
        let (queue_id, command) = (S::get_queue_id(command), EncodedCommand::new(command));
        let deadline = compute_commit_deadline(&command);
        let (log_id, response) = self.send_proposal(command, queue_id, deadline).await?;
        self.wait_until_applied(log_id, deadline)
            .await
            .map_err(ConsensusError::from_interruption)?;
        Ok(response)
    }

    /// As [`Self::propose`], but on a follower only a linearizable read is sure to see `command`.
    pub async fn commit_on_leader(
        &self,
        command: &S::Command,
    ) -> Result<S::Response, ConsensusError> {
        let (queue_id, command) = (S::get_queue_id(command), EncodedCommand::new(command));
        let deadline = compute_commit_deadline(&command);
        Ok(self.send_proposal(command, queue_id, deadline).await?.1)
    }

    /// Returns the log ID and the response.
    async fn send_proposal(
        &self,
        command: EncodedCommand,
        queue_id: u64,
        deadline: Instant,
    ) -> Result<(LogId, S::Response), ConsensusError> {
        self.inner.placement.lock().record_command();
        let request = LeaderRequest::Propose { command, queue_id };
        let (log_id, response): (LogId, Bytes) = self.execute_on_leader(request, deadline).await?;
        Ok((log_id, decode_reply(Ok(response))?))
    }

    /// Commits `command` only if this replica is still the leader of `term`.
    pub async fn propose_as_leader(
        &self,
        term: u64,
        command: &S::Command,
    ) -> Result<S::Response, ConsensusError> {
        let (queue_id, command) = (S::get_queue_id(command), EncodedCommand::new(command));
        let commit = timeout_at(
            compute_commit_deadline(&command),
            self.commit_command(term, command, queue_id),
        );
        let (_, response) = commit.await.map_err(|_| create_timeout_error())??;
        decode_reply(Ok(response))
    }

    /// Reads a state that includes every command acknowledged before this call.
    pub async fn read_linearizable<T>(
        &self,
        reader: impl FnOnce(&S) -> T,
    ) -> Result<T, ConsensusError> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let log_id = self.execute_on_leader(LeaderRequest::GetReadIndex, deadline).await?;
        self.wait_until_applied(log_id, deadline).await?;
        Ok(self.read_local(reader))
    }

    /// Delivers `body` to the leader's message queue and returns the reply.
    pub async fn call_leader(&self, body: Vec<u8>) -> Result<Vec<u8>, ConsensusError> {
        let request = LeaderRequest::Call { sender: self.replica_id(), body: body.into() };
        let reply: Bytes =
            self.execute_on_leader(request, Instant::now() + REQUEST_TIMEOUT).await?;
        Ok(reply.into())
    }

    /// Sends `body` to the message queue of `target`. Messages arrive in order or are lost.
    pub fn send_message(&self, target: ReplicaId, body: Vec<u8>) {
        let sender = self.replica_id();
        if target == sender {
            self.queue_message(sender, body, None).ok();
        } else if let Some(address) = self.find_address(target) {
            let request = Request::Message { sender, target, body: body.into() };
            self.inner.transport.send_notification(&address, request);
        }
    }

    /// Repeats `request` within [`REQUEST_TIMEOUT`], for as long as it has certainly had no effect.
    /// An attempt may run until `deadline`.
    async fn execute_on_leader<T: DeserializeOwned>(
        &self,
        request: LeaderRequest,
        deadline: Instant,
    ) -> Result<T, ConsensusError> {
        let is_read_only = matches!(request, LeaderRequest::GetReadIndex);
        let retry_deadline = deadline.min(Instant::now() + REQUEST_TIMEOUT);
        loop {
            let mut leadership = self.watch_leadership();
            let attempt = timeout_at(deadline, self.send_to_leader(request.clone())).await;
            let cause = match attempt.unwrap_or_else(|_| Err(create_timeout_error())) {
                Err(ConsensusError::Unavailable(cause)) => cause,
                Err(ConsensusError::Indeterminate(cause)) if is_read_only => cause,
                reply => return decode_reply(reply),
            };
            // An attempt just before `deadline` would turn a certain failure into an unknown one.
            if Instant::now() + 2 * RETRY_INTERVAL >= retry_deadline {
                return Err(ConsensusError::Unavailable(cause));
            }
            timeout(RETRY_INTERVAL, leadership.changed()).await.ok();
        }
    }

    async fn send_to_leader(&self, request: LeaderRequest) -> Reply {
        self.get_raft()?;
        let leader = self.get_leadership().leader;
        if leader == Some(self.replica_id()) {
            // Boxing keeps the futures of callers within the default recursion limit.
            return Box::pin(self.handle_leader_request(request)).await;
        }
        let address = leader.and_then(|leader| self.find_address(leader)).ok_or_else(|| {
            ConsensusError::Unavailable(format!(
                "replica={} has no leader: a majority of the replicas must be running and connected",
                self.inner.config.address
            ))
        })?;
        let round_trip = self.inner.placement.lock().get_round_trip(&address);
        let leader_change = async {
            self.watch_leadership().wait_for(|current| current.leader != leader).await.ok();
            sleep(FORMER_LEADER_TIMEOUT + round_trip).await;
        };
        tokio::select! {
            biased;
            reply = self.inner.transport.send_request(&address, Request::Leader(request)) => reply,
            () = leader_change => Err(ConsensusError::Indeterminate(format!(
                "replica={address} lost leadership before it replied"
            ))),
        }
    }

    /// Compares whole IDs, because the applied index of a diverged replica proves nothing.
    async fn wait_until_applied(
        &self,
        log_id: LogId,
        deadline: Instant,
    ) -> Result<(), ConsensusError> {
        let mut progress = self.get_raft()?.watch_apply_progress();
        let applied = progress.wait_until(|applied| *applied >= Some(log_id));
        match timeout_at(deadline, applied).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(ConsensusError::Unavailable(format!(
                "replica={} did not apply log_id={log_id} within {REQUEST_TIMEOUT:?}",
                self.inner.config.address
            ))),
        }
    }
}

/// A large command may take longer, because each repetition would send all of it again.
fn compute_commit_deadline(command: &EncodedCommand) -> Instant {
    Instant::now() + REQUEST_TIMEOUT + compute_transfer_time(command.0.len())
}

fn create_timeout_error() -> ConsensusError {
    ConsensusError::from_interruption(
        "a majority of the replicas did not confirm the request in time",
    )
}
