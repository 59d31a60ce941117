//! openraft's network interface on top of [`Transport`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{
    BasicNode, ErrorSubject, ErrorVerb, RaftNetworkFactory, RaftNetworkV2, StorageError,
};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::byte_stream::ByteStream;
use super::rpc::{RaftRequest, Request, Transport, call_replica, wait_for_reply};
use super::types::{LogId, ReplicaId, Snapshot, SnapshotData, TypeConfig, Vote};

/// openraft suggests the heartbeat interval, which a slow sync or a distant replica exceeds.
const RPC_TIMEOUT: Duration = Duration::from_secs(1);
/// Per follower. A new entry is sent without waiting for the reply to the previous one.
const MAX_APPENDS_IN_FLIGHT: usize = 4;
/// The slowest snapshot transfer that does not time out.
const MIN_SNAPSHOT_BYTES_PER_SECOND: usize = 500_000;

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

pub(super) struct RaftClientFactory(pub Arc<dyn Transport>);

impl RaftNetworkFactory<TypeConfig> for RaftClientFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, target: ReplicaId, node: &BasicNode) -> RaftClient {
        RaftClient { transport: self.0.clone(), target, address: node.addr.clone() }
    }
}

#[derive(Clone)]
pub(super) struct RaftClient {
    transport: Arc<dyn Transport>,
    target: ReplicaId,
    address: String,
}

impl RaftClient {
    async fn call_target<T: DeserializeOwned>(
        &self,
        request: RaftRequest,
        timeout: Duration,
    ) -> Result<T, Unreachable<TypeConfig>> {
        let request = Request::Raft { target: self.target, request };
        let result = call_replica(&*self.transport, &self.address, request, timeout).await;
        result.map_err(|error| Unreachable::new(&error))
    }

    async fn probe_target(&self) -> Result<(), Unreachable<TypeConfig>> {
        let result =
            call_replica(&*self.transport, &self.address, Request::GetStatus, RPC_TIMEOUT).await;
        result.map(|IgnoredAny| ()).map_err(|error| Unreachable::new(&error))
    }

    /// A chunk that cannot be read is a failure of this replica's storage, not of the target.
    async fn transfer_snapshot(
        &self,
        request: RaftRequest,
        ByteStream { length, chunks }: ByteStream,
        timeout: Duration,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let (error_sender, mut read_errors) = mpsc::channel(1);
        let chunks = chunks.map_err(move |error| {
            let kind = error.kind();
            error_sender.try_send(error).ok();
            kind.into()
        });
        let request = Request::Raft { target: self.target, request };
        let state = ByteStream { length, chunks: chunks.boxed() };
        let reply = self.transport.send_snapshot(&self.address, request, state);
        tokio::select! {
            biased;
            Some(error) = read_errors.recv() => Err(convert_read_error(error).into()),
            result = wait_for_reply(reply, &self.address, timeout) => {
                Ok(result.map_err(|error| Unreachable::new(&error))?)
            }
        }
    }
}

fn convert_read_error(error: std::io::Error) -> StorageError<TypeConfig> {
    StorageError::from_io_error(ErrorSubject::Snapshot(None), ErrorVerb::Read, error)
}

impl RaftNetworkV2<TypeConfig> for RaftClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let result: Result<_, AppendRejection> =
            self.call_target(RaftRequest::AppendEntries(request), RPC_TIMEOUT).await?;
        Ok(result.map_err(AppendError::from))
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<TypeConfig>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<TypeConfig>> + Send + Unpin + 'static,
    {
        let calls = requests.map(move |request| {
            let (mut client, option) = (self.clone(), option.clone());
            async move { client.append_entries(request, option).await }
        });
        Box::pin(async move { Ok(calls.buffered(MAX_APPENDS_IN_FLIGHT).boxed()) })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        Ok(self.call_target(RaftRequest::Vote(request), RPC_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        Ok(self.call_target(RaftRequest::PreVote(request), RPC_TIMEOUT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self.call_target(RaftRequest::TransferLeader(request), RPC_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let transfer = async {
            // Otherwise each retry for a replica that is down would read the whole snapshot.
            self.probe_target().await?;
            let state = snapshot.await.map_err(convert_read_error)?;
            let transfer_time =
                Duration::from_secs((state.length / MIN_SNAPSHOT_BYTES_PER_SECOND) as u64);
            let timeout = option.soft_ttl().min(2 * RPC_TIMEOUT + transfer_time);
            let request = RaftRequest::InstallSnapshot { vote, meta, state: Bytes::new() };
            self.transfer_snapshot(request, state, timeout).await
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = transfer => result,
        }
    }
}

/// The wire form of [`AppendError`], for which openraft defines none.
#[derive(Serialize, Deserialize)]
pub(super) enum AppendRejection {
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendError<TypeConfig>> for AppendRejection {
    fn from(error: AppendError<TypeConfig>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendRejection> for AppendError<TypeConfig> {
    fn from(rejection: AppendRejection) -> Self {
        match rejection {
            AppendRejection::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            AppendRejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}
