//! The relay pool: its machines, and the sessions that each one serves.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::control::ReplicaList;
use crate::keys::Secret;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateRelayRequest {
    /// Unique among relays and tokens. Sessions list the machine as the host `pool/NAME`.
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayCredential {
    pub name: String,
    /// The value for `trackmesh relay --credential-file`. It cannot be retrieved again.
    pub credential: Secret,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayList {
    pub relays: Vec<RelayView>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayView {
    pub name: String,
    /// Null unless the machine has reported within the last 3 s.
    pub report: Option<RelayHeartbeat>,
    /// The sessions to which the machine is assigned.
    pub sessions: Vec<String>,
    /// What their plans make the machine send, with the reserve of each for one failed host.
    pub load_bps: u64,
}

/// What a pool machine reports twice a second. Bitrates are IP bits per second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RelayHeartbeat {
    /// The first address that the machine advertises.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// For all sessions together.
    pub uplink_limit_bps: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayAssignments {
    /// The machine leaves each session that is absent.
    pub assignments: Vec<RelayAssignment>,
    /// The signed list of the voters.
    #[schema(value_type = Option<Object>)]
    pub replicas: Option<ReplicaList>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayAssignment {
    pub session: String,
    /// The secret with which the machine joins. Each assignment has its own.
    pub invitation: Secret,
    /// The part of `RelayView::load_bps` that belongs to this session.
    pub load_bps: u64,
}
