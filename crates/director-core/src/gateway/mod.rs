//! The director's side of the control protocol, served by every replica from its own state.

mod channel;
mod connection;
mod down_hosts;
mod edit_batch;
mod handshake;
mod proxied_connection;
mod query_batch;
mod renewals;
mod signer;
#[cfg(test)]
mod tests;
mod visibility;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::ids::{HostId, Incarnation};

pub use self::connection::HostConnection;
pub(crate) use self::down_hosts::DownHostCache;
pub use self::handshake::{estimate_process_start, find_proven_timestamp, prepare_hello};
pub use self::signer::CheckpointSigner;
use crate::SessionId;

/// UDP addresses that one host may advertise.
const MAX_ADDRESSES_PER_HOST: usize = 32;

/// A host's report on its way from a replica to the leader. It may be lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForwardedReport {
    pub session: SessionId,
    pub host: HostId,
    pub incarnation: Incarnation,
    pub report: HostReport,
}

/// A message from the leader to the host connections of all replicas. It may be lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    ReportRequested,
    /// Each of `hosts` receives the query after the updates up to `revision`.
    EditQuery {
        session: SessionId,
        revision: u64,
        edit: Edit,
        hosts: Vec<HostId>,
    },
}

impl Notice {
    /// Returns the session that the notice concerns; `None` means all sessions.
    pub fn get_session(&self) -> Option<SessionId> {
        match self {
            Self::ReportRequested => None,
            Self::EditQuery { session, .. } => Some(*session),
        }
    }
}
