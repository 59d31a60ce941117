//! The messages that drivers exchange outside the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use trackmesh_director_core::{
    ClockReport, DirectorState, ForwardedReport, MachineReport, Notice, Session, SessionId,
    SessionShard, SilentHostCounts,
};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::ids::HostId;

use super::replica_clock::{ClockClaim, READING_INTERVAL};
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
    /// Follows each `Clock` of a replica whose clock has an unverified gap.
    ClockClaim(ClockClaim),
    /// The reply to a false claim.
    ClockRefutation(ClockClaim),
    /// The leader replies with the union of its shards' `Leader::count_silent_hosts`.
    CountSilentHosts,
    /// From the replica that received a pool machine's heartbeat to all.
    MachineReport(MachineReport),
    /// The reply to a claim that the receiver's clock has reached.
    ClockConfirmation(ClockClaim),
    /// The leader replies with `Leader::get_clock_lead_us`.
    GetClockLead(SessionId, HostId),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum MeasurementSource {
    Reports,
    /// Only the reports that name a crop.
    CropReports,
    /// Includes estimates for hosts without a current report.
    PlannerInput,
}

/// The part of a `DriverMessage` that concerns the event loop of one shard.
pub(super) enum ShardMessage {
    Reports(Vec<ForwardedReport>),
    MachineReport(MachineReport),
    GetMeasurements {
        session: SessionId,
        source: MeasurementSource,
        reply: oneshot::Sender<Vec<u8>>,
    },
    GetClockLead {
        session: SessionId,
        host: HostId,
        reply: oneshot::Sender<Vec<u8>>,
    },
    CountSilentHosts(oneshot::Sender<SilentHostCounts>),
    /// From this replica as the leader of `term`.
    UncommittedChange {
        term: u64,
        session: Arc<Session>,
    },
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
            Ok(DriverMessage::GetClockLead(session, host)) => {
                let Some(reply) = reply else { continue };
                let message = ShardMessage::GetClockLead { session, host, reply };
                shards[find_shard(session)].send(message).await.ok();
            }
            Ok(DriverMessage::CountSilentHosts) => {
                let Some(reply) = reply else { continue };
                tokio::spawn(count_silent_hosts(shards.clone(), reply));
            }
            Ok(DriverMessage::MachineReport(report)) => {
                for shard in &shards {
                    shard.try_send(ShardMessage::MachineReport(report.clone())).ok();
                }
                driver
                    .inner
                    .pool_machines
                    .lock()
                    .record_report(driver.get_monotonic_time(), report);
            }
            Ok(DriverMessage::Clock(report)) => handle_clock_report(&driver, sender, report),
            Ok(DriverMessage::ClockClaim(claim)) => answer_clock_claim(&driver, sender, claim),
            Ok(DriverMessage::ClockConfirmation(claim)) => {
                let voters = list_voters(&driver.inner.consensus);
                driver.lock_clock().0.handle_confirmation(&voters, sender, claim);
            }
            Ok(DriverMessage::ClockRefutation(claim)) => {
                let voters = list_voters(&driver.inner.consensus);
                driver.lock_clock().0.handle_refutation(&voters, sender, claim);
            }
            Err(error) => tracing::warn!(%sender, %error, "ignored a replica message"),
        }
    }
}

async fn count_silent_hosts(
    shards: Vec<mpsc::Sender<ShardMessage>>,
    reply: oneshot::Sender<Vec<u8>>,
) -> Option<()> {
    let mut host_counts = SilentHostCounts::new();
    for shard in shards {
        let (sender, shard_counts) = oneshot::channel();
        shard.try_send(ShardMessage::CountSilentHosts(sender)).ok()?;
        host_counts.extend(shard_counts.await.ok()?);
    }
    reply.send(encode_wire(&host_counts)).ok()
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
    matches!(
        report.report,
        HostReport::Measurement(_) | HostReport::RoutesAdopted { .. } | HostReport::Incidents(_)
    )
}

pub(super) fn broadcast_notices(consensus: &Consensus<DirectorState>, notices: Vec<Notice>) {
    broadcast_message(consensus, &DriverMessage::Notices(notices));
}

pub(super) async fn broadcast_clock(driver: Driver) {
    loop {
        broadcast_clock_report(&driver);
        let interval =
            if driver.is_started() { CLOCK_BROADCAST_INTERVAL } else { STARTUP_BROADCAST_INTERVAL };
        let deadline = tokio::time::Instant::now() + interval;
        loop {
            tokio::time::sleep(READING_INTERVAL).await;
            if driver.lock_clock().0.has_short_gap() || tokio::time::Instant::now() >= deadline {
                break;
            }
        }
    }
}

/// The report gives a replica whose claim is false the time that has really passed.
fn answer_clock_claim(driver: &Driver, sender: ReplicaId, claim: ClockClaim) {
    // Until it has started, a replica has no session time with which to compare.
    if !driver.is_started() {
        return;
    }
    let mut messages = vec![create_clock_message(driver)];
    let (mut clock, _) = driver.lock_clock();
    messages.extend(clock.confirms_claim(claim).then_some(DriverMessage::ClockConfirmation(claim)));
    messages.extend(clock.refutes_claim(claim).then_some(DriverMessage::ClockRefutation(claim)));
    drop(clock);
    for message in messages {
        driver.inner.consensus.send_message(sender, encode_wire(&message));
    }
}

pub(super) fn broadcast_clock_report(driver: &Driver) {
    broadcast_message(&driver.inner.consensus, &create_clock_message(driver));
    let claim = driver.lock_clock().0.create_claim();
    if let Some(claim) = claim {
        broadcast_message(&driver.inner.consensus, &DriverMessage::ClockClaim(claim));
    }
}

fn list_voters(consensus: &Consensus<DirectorState>) -> BTreeSet<ReplicaId> {
    let voters = consensus.get_status().members.into_iter().filter(|member| member.is_voter);
    voters.map(|member| member.replica_id).collect()
}

fn create_clock_message(driver: &Driver) -> DriverMessage {
    DriverMessage::Clock(ClockReport {
        unix_time: read_unix_time(driver.inner.platform),
        session_time: driver.is_started().then(|| driver.get_timestamp()),
    })
}

fn handle_clock_report(driver: &Driver, sender: ReplicaId, report: ClockReport) {
    let consensus = &driver.inner.consensus;
    let voters = list_voters(consensus);
    driver.lock_clock().0.handle_report(&voters, sender, report);
    if report.session_time.is_none() && driver.is_started() {
        consensus.send_message(sender, encode_wire(&create_clock_message(driver)));
    }
}

pub(super) fn broadcast_message(consensus: &Consensus<DirectorState>, message: &DriverMessage) {
    let body = encode_wire(message);
    for member in consensus.get_status().members {
        consensus.send_message(member.replica_id, body.clone());
    }
}
