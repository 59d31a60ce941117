//! Forwarding trees, backups, admission and plan validation.
//!
//! Every function is pure and deterministic. A run that exceeds its work limit panics, so a director
//! calls the planner inside `catch_panic`. `docs/planner.md` describes the rules.

mod budget;
mod host_load;
mod planning;
mod renditions;
mod validation;
mod weak_publishers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use trackmesh_protocol::ids::{HostId, RouteId, StreamId, TrackId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::plan::{Degradation, DegradationState, Plan};

pub use budget::compute_budget_bps;
pub use host_load::{HostLoad, compute_host_loads};
pub use planning::{plan_session, plan_without_improvements};
pub use renditions::{list_usable_renditions, select_target_rendition};
pub use validation::{PlanViolation, validate_delta};

/// Upper bound on the planner runs of one preview.
const MAX_PREVIEW_STAGES: usize = 60;

#[derive(Clone, Copy, Debug)]
pub struct PlanInput<'a> {
    pub manifest: &'a Manifest,
    pub plan: &'a Plan,
    /// One entry for each host that is up.
    pub measurements: &'a BTreeMap<HostId, Arc<HostMeasurement>>,
    /// The hosts that have joined but are not up. They keep dormant nodes for their subscriptions.
    pub suspects: &'a BTreeSet<HostId>,
    /// Previous routes whose successor was adopted one deadline ago, or whose publisher is down.
    pub retirable: &'a BTreeSet<RouteId>,
    /// Once it is set, the run unwinds at its next edit of a tree, without calling the panic hook.
    pub cancellation: Option<&'a AtomicBool>,
}

impl PlanInput<'_> {
    /// See [`list_usable_renditions`].
    fn list_renditions(&self, id: TrackId) -> Vec<(StreamId, u64)> {
        let track = self.manifest.tracks.get(&id);
        let publisher = track.and_then(|track| self.measurements.get(&track.publisher));
        list_usable_renditions(self.manifest, self.plan, id, publisher.map(|host| &**host))
    }

    /// See [`select_target_rendition`].
    fn select_target(&self, track: TrackId, host: HostId) -> u8 {
        select_target_rendition(self.manifest, self.measurements, track, host)
    }

    /// Returns whether `host` has a subscription to `track` that the plan predates or has only staged.
    fn is_new_subscription(&self, track: TrackId, host: HostId) -> bool {
        let definition = self.manifest.tracks.get(&track);
        definition.and_then(|track| track.subscriptions.get(&host)).is_some_and(|subscription| {
            subscription.since_version > self.plan.manifest_version
                || find_degradation(self.plan, track, host)
                    .is_some_and(|entry| entry.state == DegradationState::Staged)
        })
    }

    /// Returns whether `host` is in the manifest, and up or suspect.
    fn is_joined(&self, host: HostId) -> bool {
        self.manifest.hosts.contains_key(&host)
            && (self.measurements.contains_key(&host) || self.suspects.contains(&host))
    }
}

/// Returns the plan that results once all stages have run, if nothing else changes.
pub fn preview_plan(input: &PlanInput) -> Plan {
    let mut plan = input.plan.clone();
    for _ in 0..MAX_PREVIEW_STAGES {
        let retirable = plan.iter_previous_routes().map(|route| route.id).collect();
        let stage = PlanInput { plan: &plan, retirable: &retirable, ..*input };
        let Some(delta) = plan_session(&stage) else { break };
        plan.apply_delta(&delta);
    }
    plan
}

fn find_degradation(plan: &Plan, track: TrackId, host: HostId) -> Option<&Degradation> {
    let entries = &plan.degradations;
    let index = entries.binary_search_by_key(&(track, host), |entry| (entry.track, entry.host));
    index.ok().map(|index| &entries[index])
}
