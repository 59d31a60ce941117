//! Writes, linearizable reads and application messages, from any replica.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::replica::Consensus;
use super::rpc::{LeaderRequest, Reply, Request, decode_reply};
use super::types::{ConsensusError, EncodedCommand, ReplicaId, ReplicatedState};

/// The longest that a request waits, which covers several elections.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a former leader may still reply. After a leadership transfer it usually does.
const FORMER_LEADER_TIMEOUT: Duration = Duration::from_millis(50);

impl<S: ReplicatedState> Consensus<S> {
    /// Commits `command` at most once. On success the local state has applied it.
    pub async fn propose(&self, command: &S::Command) -> Result<S::Response, ConsensusError> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let (index, response) = self.send_proposal(command, deadline).await?;
        self.wait_until_applied(index, deadline)
            .await
            .map_err(ConsensusError::from_interruption)?;
        Ok(response)
    }

    /// As [`Self::propose`], but on a follower only a linearizable read is sure to see `command`.
    pub async fn commit_on_leader(
        &self,
        command: &S::Command,
    ) -> Result<S::Response, ConsensusError> {
        Ok(self.send_proposal(command, Instant::now() + REQUEST_TIMEOUT).await?.1)
    }

    /// Returns the log index and the response.
    async fn send_proposal(
        &self,
        command: &S::Command,
        deadline: Instant,
    ) -> Result<(u64, S::Response), ConsensusError> {
        let request = LeaderRequest::Propose(EncodedCommand::new(command));
        let (index, response): (u64, Bytes) = self.execute_on_leader(request, deadline).await?;
        Ok((index, decode_reply(Ok(response))?))
    }

    /// Commits `command` only if this replica is still the leader of `term`.
    pub async fn propose_as_leader(
        &self,
        term: u64,
        command: &S::Command,
    ) -> Result<S::Response, ConsensusError> {
        let commit = self.commit_command(term, EncodedCommand::new(command));
        let (_, response) =
            timeout(REQUEST_TIMEOUT, commit).await.map_err(|_| create_timeout_error())??;
        decode_reply(Ok(response))
    }

    /// Reads a state that includes every command acknowledged before this call.
    pub async fn read_linearizable<T>(
        &self,
        reader: impl FnOnce(&S) -> T,
    ) -> Result<T, ConsensusError> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let index = self.execute_on_leader(LeaderRequest::GetReadIndex, deadline).await?;
        self.wait_until_applied(index, deadline).await?;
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

    /// Repeats `request` until `deadline`, for as long as it has certainly had no effect.
    async fn execute_on_leader<T: DeserializeOwned>(
        &self,
        request: LeaderRequest,
        deadline: Instant,
    ) -> Result<T, ConsensusError> {
        let is_read_only = matches!(request, LeaderRequest::GetReadIndex);
        loop {
            let mut leadership = self.watch_leadership();
            let attempt = timeout_at(deadline, self.send_to_leader(request.clone())).await;
            let cause = match attempt.unwrap_or_else(|_| Err(create_timeout_error())) {
                Err(ConsensusError::Unavailable(cause)) => cause,
                Err(ConsensusError::Indeterminate(cause)) if is_read_only => cause,
                reply => return decode_reply(reply),
            };
            // An attempt just before `deadline` would turn a certain failure into an unknown one.
            if Instant::now() + 2 * RETRY_INTERVAL >= deadline {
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
        let leader_change = async {
            self.watch_leadership().wait_for(|current| current.leader != leader).await.ok();
            sleep(FORMER_LEADER_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            reply = self.inner.transport.send_request(&address, Request::Leader(request)) => reply,
            () = leader_change => Err(ConsensusError::Indeterminate(format!(
                "replica={address} lost leadership before it replied"
            ))),
        }
    }

    async fn wait_until_applied(
        &self,
        index: u64,
        deadline: Instant,
    ) -> Result<(), ConsensusError> {
        let mut progress = self.get_raft()?.watch_apply_progress();
        let applied = progress.wait_until(|applied| applied.is_some_and(|id| id.index >= index));
        match timeout_at(deadline, applied).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(ConsensusError::Unavailable(format!(
                "replica={} did not apply log_index={index} within {REQUEST_TIMEOUT:?}",
                self.inner.config.address
            ))),
        }
    }
}

fn create_timeout_error() -> ConsensusError {
    ConsensusError::Indeterminate(format!(
        "a majority of the replicas did not confirm the request within {REQUEST_TIMEOUT:?}"
    ))
}
