//! The plan by name.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ids::RouteId;
use crate::plan::DegradationCause;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlanView {
    pub version: u64,
    /// The manifest version from which the plan was computed.
    pub manifest_version: u64,
    pub routes: Vec<RouteView>,
    pub load: Vec<HostLoadView>,
    #[serde(flatten)]
    pub degradations: Degradations,
}

/// The subscriptions that are not served, protected and at full quality.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Degradations {
    /// Not served, although both hosts are up.
    pub shed: Vec<DegradedSubscription>,
    /// Served with a lower rendition.
    pub downgraded: Vec<DegradedSubscription>,
    /// Served without a feasible backup.
    pub unprotected: Vec<DegradedSubscription>,
    /// Waiting for an earlier route to retire.
    pub staged: Vec<DegradedSubscription>,
    /// The publisher or the subscriber is down or has not joined.
    pub inactive: Vec<DegradedSubscription>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DegradedSubscription {
    pub host: String,
    pub track: String,
    pub cause: DegradationCause,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteView {
    pub id: RouteId,
    pub track: String,
    /// 0 for the full-quality encoding.
    pub rendition: u8,
    pub bitrate_bps: u64,
    /// The publisher first. Each other node follows its parent and its backup.
    pub nodes: Vec<RouteNodeView>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteNodeView {
    pub host: String,
    pub parent: Option<String>,
    pub backup: Option<String>,
    pub subscriber: bool,
}

/// Planned use of one host's uplink, in IP bits per second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostLoadView {
    pub host: String,
    pub planned_bps: u64,
    /// The most that the failure of one other host adds.
    pub reserve_bps: u64,
}
