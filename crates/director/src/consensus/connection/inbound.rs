//! Accepts connections from other replicas and from operator commands.

use axum::Router;
use axum::http::{HeaderName, StatusCode, header};
use futures_util::{StreamExt, poll, stream};
use hyper::upgrade::OnUpgrade;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;
use trackmesh_protocol::control::RELEASE;
use trackmesh_support::move_to_current_runtime;

use super::handshake::{GroupKey, HANDSHAKE_TIMEOUT, Role};
use super::{
    QUEUE_CAPACITY, RELEASE_HEADER, REPLICA_PATH, RESTORE_TIME_HEADER, ReplyFrame, RequestFrame,
    UPGRADE_PROTOCOL, encode_frame, read_frame, split_stream, write_frames,
};
use crate::consensus::rpc::TrafficClass;
use crate::consensus::{Consensus, ReplicatedState};

/// Each connection moves to `runtime` after its upgrade.
pub(crate) fn create_replica_router<S: ReplicatedState>(
    consensus: Consensus<S>,
    key: GroupKey,
    restored_at_us: i64,
    runtime: Handle,
) -> Router {
    let upgrade_connection = move |request: axum::extract::Request| async move {
        let has_formed = consensus.get_committed_membership().log_id().is_some();
        let restore_time = has_formed.then_some([(RESTORE_TIME_HEADER, restored_at_us)]);
        let headers = [
            (header::CONNECTION, "upgrade"),
            (header::UPGRADE, UPGRADE_PROTOCOL),
            (HeaderName::from_static(RELEASE_HEADER), RELEASE),
        ];
        if request.headers().get(header::UPGRADE).is_none_or(|value| value != UPGRADE_PROTOCOL) {
            return (StatusCode::UPGRADE_REQUIRED, headers, restore_time, ());
        }
        let upgrade = hyper::upgrade::on(request);
        runtime.spawn(async move {
            if let Err(error) = serve_connection(consensus, &key, upgrade).await {
                tracing::debug!(%error, "a replica connection ended");
            }
        });
        (StatusCode::SWITCHING_PROTOCOLS, headers, restore_time, ())
    };
    Router::new().route(REPLICA_PATH, axum::routing::get(upgrade_connection))
}

async fn serve_connection<S: ReplicatedState>(
    consensus: Consensus<S>,
    key: &GroupKey,
    upgrade: OnUpgrade,
) -> anyhow::Result<()> {
    let mut stream = move_to_current_runtime(upgrade.await?)?;
    let handshake = key.authenticate_peer(&mut stream, Role::Responder);
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let (mut reader, writer) = split_stream(stream);
    let (reply_queue, mut replies) = mpsc::channel(QUEUE_CAPACITY);
    let replies = stream::poll_fn(|context| replies.poll_recv(context));
    let read_requests = async {
        let mut handlers = JoinSet::new();
        loop {
            let on_progress = |is_incomplete| consensus.record_transfer_progress(is_incomplete);
            let RequestFrame { request_id, request } = read_frame(&mut reader, on_progress).await?;
            let Some(request_id) = request_id else {
                // Notifications are executed here to keep their order.
                consensus.handle_request(request).await.ok();
                continue;
            };
            let permit = reply_queue.clone().reserve_owned().await?;
            let consensus = consensus.clone();
            let is_ordered = request.get_traffic_class() == TrafficClass::Replication;
            let mut handler = Box::pin(async move {
                permit.send(ReplyFrame {
                    request_id,
                    reply: consensus.handle_request(request).await,
                });
            });
            // The first poll queues an append for Raft, so pipelined appends keep their order.
            if !is_ordered || poll!(unconstrained(&mut handler)).is_pending() {
                handlers.spawn(handler);
            }
            while handlers.try_join_next().is_some() {}
        }
    };
    tokio::select! {
        result = read_requests => result,
        result = write_frames(writer, replies.map(|reply| encode_frame(&reply))) => result,
    }
}
