//! The messages that drivers exchange outside the log.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use trackmesh_director_core::{
    ClockReport, DirectorState, ForwardedReport, Notice, SessionId, SessionShard,
};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::HostReport;

use super::{Driver, read_unix_time};
use crate::consensus::{Consensus, ReplicaId, ReplicaMessage};

const MAX_REPORTS_PER_BATCH: usize = 256;
/// How long periodic reports wait for others with which they share a message.
const BATCH_DELAY: Duration = Duration::from_millis(10);
const CLOCK_BROADCAST_INTERVAL: Duration = Duration::from_millis(500);
const STARTUP_BROADCAST_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum DriverMessage {
    /// From any replica to the leader.
    Reports(Vec<ForwardedReport>),
    /// From the leader to all replicas.
    Notices(Vec<Notice>),
    /// The leader replies with the session's `Measurements`.
    GetMeasurements(SessionId, MeasurementSource),
    /// From each replica to all, so that their session clocks agree without writes.
    Clock(ClockReport),
    /// The leader replies with the sum of its shards' `Leader::count_silent_hosts`.
    CountSilentHosts,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum MeasurementSource {
    Reports,
    /// Includes estimates for hosts without a current report.
    PlannerInput,
}

/// The part of a `DriverMessage` that concerns the event loop of one shard.
pub(super) enum ShardMessage {
    Reports(Vec<ForwardedReport>),
    GetMeasurements {
        session: SessionId,
        source: MeasurementSource,
        reply: oneshot::Sender<Vec<u8>>,
    },
    CountSilentHosts(oneshot::Sender<usize>),
}

/// Passes notices to the host connections, and other messages to the shard of their session.
pub(super) async fn route_messages(
    driver: Driver,
    mut messages: mpsc::Receiver<ReplicaMessage>,
    shards: Vec<mpsc::Sender<ShardMessage>>,
) {
    let find_shard = |session| SessionShard::find_index(session, shards.len());
    while let Some(ReplicaMessage { sender, body, reply }) = messages.recv().await {
        match decode(&body) {
            Ok(DriverMessage::Notices(notices)) => {
                notices.into_iter().for_each(|notice| driver.inner.hub.publish_notice(notice));
            }
            Ok(DriverMessage::Reports(reports)) => {
                let mut batches = BTreeMap::<_, Vec<_>>::new();
                for report in reports {
                    batches.entry(find_shard(report.session)).or_default().push(report);
                }
                for (shard, batch) in batches {
                    shards[shard].send(ShardMessage::Reports(batch)).await.ok();
                }
            }
            Ok(DriverMessage::GetMeasurements(session, source)) => {
                let Some(reply) = reply else { continue };
                let message = ShardMessage::GetMeasurements { session, source, reply };
                shards[find_shard(session)].send(message).await.ok();
            }
            Ok(DriverMessage::CountSilentHosts) => {
                let Some(reply) = reply else { continue };
                tokio::spawn(count_silent_hosts(shards.clone(), reply));
            }
            Ok(DriverMessage::Clock(report)) => handle_clock_report(&driver, sender, report),
            Err(error) => tracing::warn!(%sender, %error, "ignored a replica message"),
        }
    }
}

async fn count_silent_hosts(
    shards: Vec<mpsc::Sender<ShardMessage>>,
    reply: oneshot::Sender<Vec<u8>>,
) -> Option<()> {
    let mut host_count = 0;
    for shard in shards {
        let (sender, shard_count) = oneshot::channel();
        shard.try_send(ShardMessage::CountSilentHosts(sender)).ok()?;
        host_count += shard_count.await.ok()?;
    }
    reply.send(encode_wire(&host_count)).ok()
}

/// Sends all queued reports in one message. Without a leader it drops them; hosts repeat them.
pub(super) async fn forward_reports(
    consensus: Consensus<DirectorState>,
    mut queue: mpsc::Receiver<ForwardedReport>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_REPORTS_PER_BATCH).await > 0 {
        let extend_batch = async {
            while batch.len() < MAX_REPORTS_PER_BATCH
                && batch.iter().all(is_periodic)
                && queue.recv_many(&mut batch, MAX_REPORTS_PER_BATCH).await > 0
            {}
        };
        tokio::time::timeout(BATCH_DELAY, extend_batch).await.ok();
        let message = DriverMessage::Reports(std::mem::take(&mut batch));
        if let Some(leader) = consensus.get_leadership().leader {
            consensus.send_message(leader, encode_wire(&message));
        }
    }
}

fn is_periodic(report: &ForwardedReport) -> bool {
    matches!(report.report, HostReport::Measurement(_) | HostReport::RoutesAdopted { .. })
}

pub(super) fn broadcast_notices(consensus: &Consensus<DirectorState>, notices: Vec<Notice>) {
    broadcast_message(consensus, &DriverMessage::Notices(notices));
}

pub(super) async fn broadcast_clock(driver: Driver) {
    loop {
        broadcast_clock_report(&driver);
        let interval =
            if driver.is_started() { CLOCK_BROADCAST_INTERVAL } else { STARTUP_BROADCAST_INTERVAL };
        tokio::time::sleep(interval).await;
    }
}

pub(super) fn broadcast_clock_report(driver: &Driver) {
    broadcast_message(&driver.inner.consensus, &create_clock_message(driver));
}

fn create_clock_message(driver: &Driver) -> DriverMessage {
    DriverMessage::Clock(ClockReport {
        unix_time: read_unix_time(driver.inner.platform),
        session_time: driver.is_started().then(|| driver.get_timestamp()),
    })
}

fn handle_clock_report(driver: &Driver, sender: ReplicaId, report: ClockReport) {
    let consensus = &driver.inner.consensus;
    let voters = consensus.get_status().members.into_iter().filter(|member| member.is_voter);
    let voters = voters.map(|member| member.replica_id).collect();
    driver.lock_clock().0.handle_report(&voters, sender, report);
    if report.session_time.is_none() && driver.is_started() {
        consensus.send_message(sender, encode_wire(&create_clock_message(driver)));
    }
}

fn broadcast_message(consensus: &Consensus<DirectorState>, message: &DriverMessage) {
    let body = encode_wire(message);
    for member in consensus.get_status().members {
        consensus.send_message(member.replica_id, body.clone());
    }
}
