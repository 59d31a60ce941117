//! Executes the requests that a replica receives.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use openraft::type_config::alias::LeaderIdOf;
use openraft::{LinearizerOption, ReadPolicy};
use tokio::sync::oneshot;

use super::floor::StorageReport;
use super::raft_network::AppendRejection;
use super::replica::Consensus;
use super::rpc::{LeaderRequest, RaftRequest, Reply, Request, encode_reply};
use super::types::{
    ConsensusError, EncodedCommand, LogId, ReplicaId, ReplicaMessage, ReplicatedState, Snapshot,
    TypeConfig,
};

/// The stored form of a change within the request limits has up to about 40 MB.
const MAX_COMMAND_BYTES: usize = 64 << 20;
/// A read takes up to two round trips, which can exceed openraft's default, the leader's lease.
const READ_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl<S: ReplicatedState> Consensus<S> {
    fn create_read_option(&self) -> LinearizerOption {
        let timeout = self.get_timeout_factor() * READ_CONFIRMATION_TIMEOUT;
        LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(timeout)
    }

    /// Executes a request from a peer that has proved that it holds the group key.
    pub(crate) async fn handle_request(&self, request: Request) -> Reply {
        match request {
            Request::Raft { target, .. } | Request::Message { target, .. }
                if target != self.replica_id() =>
            {
                Err(ConsensusError::Unavailable(format!(
                    "the request is for replica_id={target}, but this is replica_id={}",
                    self.replica_id()
                )))
            }
            Request::Raft { stamp, request, .. } => {
                let (sender, is_quorum_request) = (stamp.sender, request.is_quorum_request());
                // A peer that can only call is of no use to a majority, unless it leads.
                if is_quorum_request || matches!(request, RaftRequest::Heartbeat(_)) {
                    self.inner.leases.record_contact(sender);
                }
                let reveals_vote = !matches!(
                    request,
                    RaftRequest::CompareClocks
                        | RaftRequest::Lease(_)
                        | RaftRequest::ReadLog { .. }
                );
                let handler = async {
                    let reply = self.handle_raft_request(sender, request).await;
                    // The witness may not know the term of this replica's candidacy.
                    let is_candidate = self.inner.log_store.get_vote().is_some_and(|vote| {
                        !vote.committed && vote.leader_id.node_id == self.replica_id()
                    });
                    if is_quorum_request || (reveals_vote && is_candidate) {
                        self.inner.leases.wait_until_permitted(sender).await;
                    }
                    reply
                };
                self.inner.continuity.serve_request(stamp, handler).await
            }
            Request::Leader(request) => self.handle_leader_request(request).await,
            Request::Message { sender, body, .. } => {
                encode_reply(&self.queue_message(sender, body.into(), None)?)
            }
            Request::InspectStorage => encode_reply(&self.inspect_storage()),
            Request::PrepareStart { sender } => {
                let lease = self.hand_over_lease(sender);
                encode_reply(&StorageReport { lease, ..self.inspect_storage() })
            }
            Request::GetStatus => encode_reply(&self.get_status()),
            Request::GetPosition => encode_reply(&self.get_position()),
            Request::TrustDisk => encode_reply(&self.trust_disk()?),
            Request::AnnounceMembership { latest, committed, sender, token_hash } => {
                self.observe_token_hash(sender, token_hash);
                self.observe_membership(&latest);
                encode_reply(&self.observe_committed_membership(&committed))
            }
            Request::Probe { sender, applied } => self.handle_probe(sender, applied),
            Request::OpenConnection(_) | Request::ProbePath { .. } => encode_reply(&()),
        }
    }

    async fn handle_raft_request(&self, sender: ReplicaId, request: RaftRequest) -> Reply {
        let raft = self.get_raft();
        match request {
            RaftRequest::AppendEntries(request) | RaftRequest::Heartbeat(request) => {
                let raft = raft?;
                let log_ids = request.entries.iter().map(|entry| entry.log_id);
                let log_ids = log_ids.chain(request.prev_log_id).chain(request.leader_commit);
                self.check_leader_log(request.vote, log_ids)?;
                let result = raft.append_entries(request).await;
                encode_result(result.map(|appended| appended.map_err(AppendRejection::from)))
            }
            RaftRequest::PreVote(request) => {
                self.check_floor(request.last_log_id)?;
                self.check_no_transfer()?;
                encode_result(raft?.pre_vote(request).await)
            }
            RaftRequest::Vote(request) => {
                self.check_floor(request.last_log_id)?;
                encode_result(raft?.vote(request).await)
            }
            RaftRequest::InstallSnapshot { vote, meta, state } => {
                self.check_leader_log(vote, meta.last_log_id)?;
                let snapshot = Snapshot { meta, snapshot: Box::pin(async { Ok(state.into()) }) };
                encode_result(raft?.install_full_snapshot(vote, snapshot).await)
            }
            RaftRequest::CompareClocks => encode_reply(&()),
            RaftRequest::Lease(request) => self.handle_lease_request(sender, request),
            RaftRequest::ReadLog { last_log_id } => {
                encode_reply(&self.inner.log_store.list_entries_after(last_log_id))
            }
            RaftRequest::TransferLeader(request) => {
                // The target of a transfer campaigns even while elections are disabled.
                self.check_floor(self.inner.log_store.get_last_log_id())?;
                encode_result(raft?.handle_transfer_leader(request).await)
            }
        }
    }

    pub(super) async fn handle_leader_request(&self, request: LeaderRequest) -> Reply {
        let raft = self.get_raft()?;
        let leadership = self.get_leadership();
        if !leadership.is_leader {
            let address = &self.inner.config.address;
            return Err(ConsensusError::Unavailable(format!(
                "replica={address} is not the leader"
            )));
        }
        match request {
            LeaderRequest::Propose { command, queue_id } => {
                encode_reply(&self.commit_command(leadership.term, command, queue_id).await?)
            }
            LeaderRequest::GetReadIndex => {
                let linearizer = raft.get_read_linearizer(self.create_read_option()).await;
                encode_result(linearizer.map(|linearizer| *linearizer.read_log_id().log_id()))
            }
            LeaderRequest::Call { sender, body } => {
                let (reply_sender, reply) = oneshot::channel();
                self.queue_message(sender, body.into(), Some(reply_sender))?;
                encode_result(
                    reply.await.map(Bytes::from).or(Err("the leader dropped the request")),
                )
            }
            LeaderRequest::CommitFloor => {
                self.wait_for_lease().await;
                encode_result(raft.write_blank().await.map(|response| response.log_id))
            }
            LeaderRequest::Join { replica_id, address } => {
                encode_reply(&self.admit_returning_replica(replica_id, &address).await?)
            }
            LeaderRequest::AddReplica { address, replaced_address } => {
                encode_reply(&self.add_replica(&address, replaced_address.as_deref()).await?)
            }
            LeaderRequest::RemoveReplica { address } => {
                encode_reply(&self.remove_replica(&address).await?)
            }
            LeaderRequest::ExportState => {
                let barrier = raft.ensure_linearizable(self.create_read_option()).await;
                barrier.map_err(ConsensusError::from_rejection)?;
                let state = self.read_local(S::clone);
                encode_result(self.inner.state_machine.encode_state(state).await)
            }
        }
    }

    /// Appends `command` as the leader of `term`; returns its log ID and encoded response.
    pub(super) async fn commit_command(
        &self,
        term: u64,
        command: EncodedCommand,
        queue_id: u64,
    ) -> Result<(LogId, Bytes), ConsensusError> {
        if command.0.len() > MAX_COMMAND_BYTES {
            let cause = format!("the {command} exceeds the limit of {MAX_COMMAND_BYTES} bytes");
            return Err(ConsensusError::Unavailable(cause));
        }
        let _handover_guard = (self.inner.handover_lock.try_read())
            .map_err(|_| ConsensusError::from_rejection("the leader is handing over"))?;
        let (is_large, is_slow_to_send) = (command.is_large(), command.is_slow_to_send());
        let _guard =
            OptionFuture::from(is_large.then(|| self.inner.large_command_lock.lock())).await;
        let backlog_permit = self.inner.backlog.reserve_room(queue_id, command.0.len()).await?;
        // A committed entry that cannot be decoded would stop every replica.
        let preparation = self.inner.state_machine.prepare_command(command.clone()).await;
        preparation.map_err(ConsensusError::from_rejection)?;
        let (responder, completion) = ProgressResponder::complete_only();
        let leader_id = LeaderIdOf::<TypeConfig> { term, node_id: self.replica_id() };
        self.wait_for_lease().await;
        let raft = self.get_raft()?;
        let write = raft.write(command).with_leader(leader_id).responder(responder);
        write.await.map_err(ConsensusError::from_interruption)?;
        // The entry stays in the backlog after its caller has timed out.
        let completion = tokio::spawn(completion.inspect(|_| drop(backlog_permit)));
        let completion = completion.map(|result| result.ok()?.ok());
        let mut leadership = self.watch_leadership();
        let completion = tokio::select! {
            biased;
            completion = completion => completion,
            // The timeout of a large command is for its transfer, not for a missing majority.
            _ = leadership.wait_for(|current| !current.is_leader), if is_slow_to_send => {
                return Err(ConsensusError::from_interruption("the leader lost its majority"));
            }
        };
        match completion {
            Some(Ok(written)) => Ok((written.log_id, written.data)),
            Some(Err(ClientWriteError::ForwardToLeader(rejection))) => {
                Err(ConsensusError::Unavailable(format!(
                    "replica={} cannot write as the leader of term={term}: {:?}",
                    self.inner.config.address, rejection.reason
                )))
            }
            Some(Err(error)) => Err(ConsensusError::from_interruption(error)),
            None => Err(ConsensusError::from_interruption("the leader stopped")),
        }
    }

    pub(super) fn queue_message(
        &self,
        sender: ReplicaId,
        body: Vec<u8>,
        reply: Option<oneshot::Sender<Vec<u8>>>,
    ) -> Result<(), ConsensusError> {
        self.inner.message_queue.try_send(ReplicaMessage { sender, body, reply }).map_err(|error| {
            ConsensusError::Unavailable(format!("cannot queue the replica message: {error}"))
        })
    }
}

fn encode_result(result: Result<impl serde::Serialize, impl ToString>) -> Reply {
    encode_reply(&result.map_err(ConsensusError::from_interruption)?)
}
