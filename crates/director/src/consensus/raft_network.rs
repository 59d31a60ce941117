//! openraft's network interface on top of [`Transport`].

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{
    BasicNode, ErrorSubject, ErrorVerb, RaftNetworkFactory, RaftNetworkV2, StorageError,
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::byte_stream::ByteStream;
use super::continuity::Continuity;
use super::rpc::{
    RaftRequest, Reply, Request, Transport, call_replica, compute_transfer_time, wait_for_reply,
};
use super::storage::get_command_length;
use super::types::{LogId, ReplicaId, Snapshot, SnapshotData, TypeConfig, Vote};
use super::witness::Leases;

/// openraft suggests the heartbeat interval, which a slow sync or a distant replica exceeds.
const RPC_TIMEOUT: Duration = Duration::from_secs(1);
/// Per follower. A new entry is sent without waiting for the reply to the previous one. Under
/// load an entry waits for up to the round trip divided by this.
const MAX_APPENDS_IN_FLIGHT: usize = 16;
/// Consecutive failed probes of its target after which a transfer ends before its timeout.
const MAX_FAILED_PROBES: usize = 2;
/// Exceeds the maximum TCP segment size between replicas.
const PROBE_BYTES: usize = 1500;
/// Covers the handshakes of a new connection, TCP's slow start, and the reply.
const COLD_START_ROUND_TRIPS: u32 = 12;
/// `RPC_TIMEOUT` covers that many of these.
const COVERED_ROUND_TRIP: Duration = Duration::from_millis(50);

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

pub(super) struct RaftClientFactory {
    pub transport: Arc<dyn Transport>,
    pub continuity: Arc<Continuity>,
    pub leases: Arc<Leases>,
    pub is_suspended: Arc<AtomicBool>,
    pub paths: HashMap<ReplicaId, Arc<Mutex<PathState>>>,
}

/// What the clients of one target share. Its heartbeats have a client of their own.
#[derive(Default)]
pub(super) struct PathState {
    /// Whether a probe or an append has timed out, and no probe has passed since.
    has_failed_probe: bool,
    /// Those of the last two heartbeats or probes.
    round_trips: [Duration; 2],
}

impl PathState {
    fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips = [self.round_trips[1], round_trip];
    }

    /// Returns what a transfer of `byte_count` takes beyond `RPC_TIMEOUT`. A timeout closes its
    /// connection, so each repetition would be as slow as the first attempt.
    fn estimate_transfer_time(&self, byte_count: usize) -> Duration {
        let round_trip = self.round_trips[0].min(self.round_trips[1]);
        compute_transfer_time(byte_count)
            + COLD_START_ROUND_TRIPS * round_trip.saturating_sub(COVERED_ROUND_TRIP)
    }
}

impl RaftNetworkFactory<TypeConfig> for RaftClientFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, target: ReplicaId, node: &BasicNode) -> RaftClient {
        RaftClient {
            transport: self.transport.clone(),
            continuity: self.continuity.clone(),
            leases: self.leases.clone(),
            is_suspended: self.is_suspended.clone(),
            path: self.paths.entry(target).or_default().clone(),
            target,
            address: node.addr.clone(),
        }
    }
}

#[derive(Clone)]
pub(super) struct RaftClient {
    transport: Arc<dyn Transport>,
    continuity: Arc<Continuity>,
    leases: Arc<Leases>,
    is_suspended: Arc<AtomicBool>,
    path: Arc<Mutex<PathState>>,
    target: ReplicaId,
    address: String,
}

impl RaftClient {
    async fn call_target<T: DeserializeOwned>(
        &self,
        request: RaftRequest,
        timeout: Duration,
    ) -> Result<T, Unreachable<TypeConfig>> {
        // The witness must know each term in which this replica has asked for a vote.
        if matches!(request, RaftRequest::PreVote(_) | RaftRequest::Vote(_))
            && self.leases.get_excluded_peer() == Some(self.target)
        {
            return Err(Unreachable::new(&std::io::Error::other("a lease excludes the target")));
        }
        let is_quorum_request = request.is_quorum_request();
        let request = self.continuity.create_request(self.target, request);
        let reply = self.transport.send_request(&self.address, request);
        let reply = async {
            let reply = reply.await;
            if is_quorum_request && reply.is_ok() {
                self.leases.wait_until_permitted(self.target).await;
            }
            reply
        };
        self.receive_reply(reply, timeout).await
    }

    async fn receive_reply<T: DeserializeOwned>(
        &self,
        reply: impl Future<Output = Reply>,
        timeout: Duration,
    ) -> Result<T, Unreachable<TypeConfig>> {
        let reply = reply.map(|reply| self.continuity.open_reply(reply));
        let result = wait_for_reply(reply, &self.address, timeout).await;
        result.map_err(|error| Unreachable::new(&error))
    }

    fn check_not_suspended(&self) -> Result<(), Unreachable<TypeConfig>> {
        if self.is_suspended.load(Ordering::Relaxed) {
            return Err(Unreachable::new(&std::io::Error::other("this leader has no majority")));
        }
        Ok(())
    }

    /// The probe fills a packet and shares the heartbeats' connection. A path that drops full-size
    /// packets therefore stops the heartbeats as well as the entries, and the followers elect.
    async fn probe_target(&self) -> Result<(), Unreachable<TypeConfig>> {
        // The connection would compress padding that is not random.
        let request =
            Request::ProbePath { padding: rand::random_iter().take(PROBE_BYTES).collect() };
        let started_at = Instant::now();
        let result = call_replica(&*self.transport, &self.address, request, RPC_TIMEOUT).await;
        let mut path = self.path.lock();
        if result.is_ok() {
            path.has_failed_probe = false;
            path.record_round_trip(started_at.elapsed());
        } else {
            path.has_failed_probe |= started_at.elapsed() >= RPC_TIMEOUT;
        }
        result.map_err(|error| Unreachable::new(&error))
    }

    /// Returns once the target stops answering, which tells a failed link from a slow one.
    async fn wait_until_unreachable(&self) -> Unreachable<TypeConfig> {
        let mut failure_count = 0;
        loop {
            tokio::time::sleep(RPC_TIMEOUT / 2).await;
            match self.probe_target().await {
                Ok(()) => failure_count = 0,
                Err(error) if failure_count + 1 == MAX_FAILED_PROBES => return error,
                Err(_) => failure_count += 1,
            }
        }
    }

    /// `queued_bytes` are those of `request` and of the appends ahead of it on its connection.
    async fn send_append(
        &self,
        request: RaftRequest,
        queued_bytes: usize,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        self.check_not_suspended()?;
        let is_heartbeat = matches!(request, RaftRequest::Heartbeat(_));
        // Heartbeats that passed between two probes would keep the followers from electing.
        if is_heartbeat && self.path.lock().has_failed_probe {
            self.probe_target().await?;
        }
        let timeout = match is_heartbeat {
            true => RPC_TIMEOUT,
            false => RPC_TIMEOUT + self.path.lock().estimate_transfer_time(queued_bytes),
        };
        let started_at = Instant::now();
        let result: Result<_, AppendRejection> = tokio::select! {
            biased;
            result = self.call_target(request, timeout) => result.inspect_err(|_| {
                // A small append times out before the probe that it has started.
                self.path.lock().has_failed_probe |= !is_heartbeat && started_at.elapsed() >= timeout;
            })?,
            error = self.wait_until_unreachable() => return Err(error.into()),
        };
        if is_heartbeat {
            self.path.lock().record_round_trip(started_at.elapsed());
        }
        Ok(result.map_err(AppendError::from))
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
        let request = self.continuity.create_request(self.target, request);
        let state = ByteStream { length, chunks: chunks.boxed() };
        let reply = self.transport.send_snapshot(&self.address, request, state);
        tokio::select! {
            biased;
            Some(error) = read_errors.recv() => Err(convert_read_error(error).into()),
            result = self.receive_reply(reply, timeout) => Ok(result?),
            error = self.wait_until_unreachable() => Err(error.into()),
        }
    }
}

fn count_command_bytes(request: &AppendEntriesRequest<TypeConfig>) -> usize {
    request.entries.iter().map(get_command_length).sum()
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
        let byte_count = count_command_bytes(&request);
        self.send_append(RaftRequest::AppendEntries(request), byte_count).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<TypeConfig>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<TypeConfig>> + Send + Unpin + 'static,
    {
        let (bytes_in_flight, mut has_sent_entries) = (Arc::new(AtomicUsize::new(0)), false);
        let calls = requests.map(move |request| {
            let (client, bytes_in_flight) = (self.clone(), bytes_in_flight.clone());
            let byte_count = count_command_bytes(&request);
            let queued_bytes =
                bytes_in_flight.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
            // Each heartbeat is a stream of its own. Within a stream, nothing may overtake entries.
            has_sent_entries |= !request.entries.is_empty();
            let request = match has_sent_entries {
                true => RaftRequest::AppendEntries(request),
                false => RaftRequest::Heartbeat(request),
            };
            async move {
                let result = client.send_append(request, queued_bytes).await;
                bytes_in_flight.fetch_sub(byte_count, Ordering::Relaxed);
                result
            }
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
            self.check_not_suspended()?;
            // Otherwise each retry for a replica that is down would read the whole snapshot.
            self.probe_target().await?;
            let state = snapshot.await.map_err(convert_read_error)?;
            let transfer_time = self.path.lock().estimate_transfer_time(state.length);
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
