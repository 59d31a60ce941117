//! The messages that drivers exchange outside the log.

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use trackmesh_director_core::{DirectorState, ForwardedReport, Notice, SessionId};
use trackmesh_protocol::codec::encode_wire;

use crate::consensus::Consensus;

const MAX_REPORTS_PER_BATCH: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum DriverMessage {
    /// From any replica to the leader.
    Reports(Vec<ForwardedReport>),
    /// From the leader to all replicas.
    Notices(Vec<Notice>),
    /// The leader replies with the session's `Measurements`.
    GetMeasurements(SessionId),
}

/// Sends all queued reports in one message. Without a leader it drops them; hosts repeat them.
pub(super) async fn forward_reports(
    consensus: Consensus<DirectorState>,
    mut queue: mpsc::Receiver<ForwardedReport>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_REPORTS_PER_BATCH).await > 0 {
        let message = DriverMessage::Reports(std::mem::take(&mut batch));
        if let Some(leader) = consensus.get_leadership().leader {
            consensus.send_message(leader, encode_wire(&message));
        }
    }
}

pub(super) fn broadcast_notices(consensus: &Consensus<DirectorState>, notices: Vec<Notice>) {
    let body = encode_wire(&DriverMessage::Notices(notices));
    for member in consensus.get_status().members {
        consensus.send_message(member.replica_id, body.clone());
    }
}
