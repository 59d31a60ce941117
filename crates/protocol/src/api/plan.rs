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
    #[serde(default)]
    pub subscriptions: Vec<PlannedSubscription>,
    #[serde(flatten)]
    pub degradations: Degradations,
}

/// Rendition 0 is the source, and higher numbers have lower bitrates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlannedSubscription {
    pub host: String,
    pub track: String,
    /// Null if the subscription is not served.
    pub rendition: Option<u8>,
    /// The lowest rendition that covers the host's slots, unless it needs the source.
    pub target_rendition: u8,
}

/// The subscriptions that are not served, protected and at their target rendition, and the slots
/// that lack one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Degradations {
    /// Not served, although both hosts are up.
    pub shed: Vec<DegradedSubscription>,
    /// Served with a rendition below its target.
    pub downgraded: Vec<DegradedSubscription>,
    /// Served without a feasible backup.
    pub unprotected: Vec<DegradedSubscription>,
    /// Waiting for an earlier route to retire.
    pub staged: Vec<DegradedSubscription>,
    /// The publisher or the subscriber is down or has not joined.
    pub inactive: Vec<DegradedSubscription>,
    #[serde(default)]
    pub unsubscribed_slots: Vec<UnsubscribedSlot>,
}

/// A slot that stays empty, because its host neither publishes nor subscribes to its source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnsubscribedSlot {
    pub host: String,
    pub slot: String,
    pub track: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DegradedSubscription {
    pub host: String,
    pub track: String,
    pub cause: DegradationCause,
    /// Whether an inactive subscription may need a new plan once both of its hosts are up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_capacity: bool,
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
