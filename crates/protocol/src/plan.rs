//! The committed routes of a session and the subscriptions that they do not fully serve.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ids::{HostId, RouteId, StreamId, TrackId};
use crate::route::Route;

/// A publisher that is this many routes behind has most likely lost its director, and will skip the
/// later ones. If it does use them, local admission keeps each relay within its uplink.
pub const MAX_PREVIOUS_ROUTES: usize = 15;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The number of deltas applied.
    pub version: u64,
    /// The manifest version of the latest planner run.
    pub manifest_version: u64,
    pub streams: BTreeMap<StreamId, StreamRoutes>,
    /// Sorted by track and host. Lists every subscription that is not served, protected and at
    /// its target rendition.
    pub degradations: Vec<Degradation>,
    pub next_route_id: RouteId,
}

/// The unretired routes of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamRoutes {
    pub current: Arc<Route>,
    /// The predecessors of `current` that frames may still follow, oldest first.
    pub previous: Vec<Arc<Route>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Degradation {
    pub track: TrackId,
    pub host: HostId,
    pub state: DegradationState,
    pub cause: DegradationCause,
    /// Present if `state` is `Staged`, unless the subscription first waits for other edges to move.
    #[serde(default)]
    pub reservation: Option<Reservation>,
    /// Present if `state` is `Downgraded` and the subscription is also unprotected.
    #[serde(default)]
    pub unprotected_cause: Option<DegradationCause>,
    /// Whether a host's failure or return stopped the subscription, which has not been served since.
    #[serde(default)]
    pub awaits_resumption: bool,
    /// Whether an inactive subscription may need a new plan once both of its hosts are up.
    #[serde(default)]
    pub may_lack_capacity: bool,
    /// How many runs have moved or downgraded others for the upgrade that the subscription awaits.
    #[serde(default)]
    pub preparation_count: u8,
}

impl Degradation {
    pub fn new(
        track: TrackId,
        host: HostId,
        state: DegradationState,
        cause: DegradationCause,
    ) -> Self {
        Self {
            track,
            host,
            state,
            cause,
            reservation: None,
            unprotected_cause: None,
            awaits_resumption: false,
            may_lack_capacity: false,
            preparation_count: 0,
        }
    }

    /// Returns each state that the subscription has, with its cause.
    pub fn iter_states(&self) -> impl Iterator<Item = (DegradationState, DegradationCause)> {
        let unprotected =
            self.unprotected_cause.map(|cause| (DegradationState::Unprotected, cause));
        std::iter::once((self.state, self.cause)).chain(unprotected)
    }
}

/// The edges whose capacity is held for a staged subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reservation {
    pub rendition: u8,
    pub parent: HostId,
    pub backup: Option<HostId>,
    /// The relay nodes that enter the route with the subscriber, in route order.
    #[serde(default)]
    pub relays: [Option<ReservedNode>; 2],
    /// The version of the plan from which the subscription was first staged with edges, or 0 if it
    /// was running until then.
    #[serde(default)]
    pub since_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReservedNode {
    pub host: HostId,
    pub parent: HostId,
    pub backup: Option<HostId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DegradationState {
    /// Served without a feasible backup.
    Unprotected,
    /// Served with a rendition below its target.
    Downgraded,
    /// Not served yet; it waits for an earlier route to retire.
    Staged,
    /// Not served, because its publisher or subscriber is down or has not joined.
    Inactive,
    /// Not served, although both hosts are up.
    Shed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DegradationCause {
    UplinkCapacity,
    BackupCapacity,
    DelayBudget,
    NoLink,
    RouteTransition,
    PublisherDown,
    SubscriberDown,
    DownlinkCapacity,
    /// No encoder sends a better rendition.
    RenditionNotSent,
}

/// The result of one planner run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanDelta {
    /// The `Plan::version` to which the delta applies.
    pub base_version: u64,
    pub manifest_version: u64,
    /// Routes that leave `previous`. Applied before `routes`.
    pub retired: Vec<(StreamId, RouteId)>,
    /// New current routes. The replaced route joins `previous`, up to `MAX_PREVIOUS_ROUTES`.
    pub routes: Vec<Arc<Route>>,
    /// Streams that leave the plan.
    pub removed: Vec<StreamId>,
    /// The new `Plan::degradations`, if it changed.
    pub degradations: Option<Vec<Degradation>>,
}

impl Plan {
    pub fn iter_previous_routes(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.streams.values().flat_map(|routes| &routes.previous)
    }

    /// Applies `delta`, whose `base_version` must equal `self.version`.
    pub fn apply_delta(&mut self, delta: &PlanDelta) {
        assert_eq!(delta.base_version, self.version, "base_version must equal the plan version");
        self.version += 1;
        self.manifest_version = delta.manifest_version;
        for (stream, id) in &delta.retired {
            if let Some(routes) = self.streams.get_mut(stream) {
                routes.previous.retain(|route| route.id != *id);
            }
        }
        for route in &delta.routes {
            self.next_route_id = self.next_route_id.max(RouteId(route.id.0 + 1));
            let mut previous = Vec::new();
            if let Some(old) = self.streams.remove(&route.stream) {
                previous.extend(
                    old.previous.into_iter().chain([old.current]).take(MAX_PREVIOUS_ROUTES),
                );
            }
            self.streams.insert(route.stream, StreamRoutes { current: route.clone(), previous });
        }
        for stream in &delta.removed {
            self.streams.remove(stream);
        }
        if let Some(degradations) = &delta.degradations {
            self.degradations.clone_from(degradations);
        }
    }
}
