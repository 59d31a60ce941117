//! Plans again in another order if a subscription was interrupted or got no edge.
//!
//! Orphans are placed first, and near capacity they take every free copy. A full publisher then
//! cannot move a child away for its own subscriber, which waits for two retirements or is shed.

use std::collections::BTreeSet;

use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::plan::DegradationCause::{BackupCapacity, RouteTransition, UplinkCapacity};
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed, Staged};
use trackmesh_protocol::plan::{Degradation, Plan};

use super::Attempt;
use super::draft::{Draft, Rank};
use super::monitors::Monitors;
use crate::{PlanInput, find_degradation};

const MAX_RETRY_COUNT: usize = 2;

type Subscriptions = BTreeSet<(TrackId, HostId)>;

/// Returns `first`, unless an attempt that places its failed tracks first serves more.
pub fn select_best_attempt(input: &PlanInput, monitors: &Monitors, first: Attempt) -> Attempt {
    let mut failed_tracks = first.collect_failed_tracks(input.plan);
    let (mut best, mut preferred_tracks) = (first, BTreeSet::new());
    for _ in 0..MAX_RETRY_COUNT {
        if failed_tracks.is_subset(&preferred_tracks) {
            break;
        }
        // The publisher's other tracks compete for the same uplink, and would fail next.
        let tracks = &input.manifest.tracks;
        let publishers = BTreeSet::from_iter(failed_tracks.iter().map(|id| tracks[id].publisher));
        let published = tracks.iter().filter(|(_, track)| publishers.contains(&track.publisher));
        preferred_tracks.extend(published.map(|(id, _)| *id));
        let attempt = Draft::load_plan(input).run_phases(&preferred_tracks, monitors);
        failed_tracks = attempt.collect_failed_tracks(input.plan);
        if attempt.is_better_than(&best, input) {
            best = attempt;
        }
    }
    best
}

impl Attempt {
    fn get_entries<'a>(&'a self, plan: &'a Plan) -> &'a [Degradation] {
        let changed = self.delta.as_ref().and_then(|delta| delta.degradations.as_ref());
        changed.unwrap_or(&plan.degradations)
    }

    /// Returns the tracks with a subscription that newly lacks uplink capacity.
    fn collect_failed_tracks(&self, plan: &Plan) -> BTreeSet<TrackId> {
        let failed = self.get_entries(plan).iter().filter(|entry| {
            let is_new =
                || !find_degradation(plan, entry.track, entry.host).is_some_and(lacks_edge);
            matches!(entry.cause, UplinkCapacity | BackupCapacity | RouteTransition)
                && (is_interrupted(plan, entry) || (lacks_edge(entry) && is_new()))
        });
        failed.map(|entry| entry.track).collect()
    }

    /// Returns whether this attempt interrupts or omits a proper subset of what `other` does, without
    /// losing protection or downgrading a subscription of a higher rank than those that it gains.
    fn is_better_than(&self, other: &Self, input: &PlanInput) -> bool {
        let select = |predicate: &dyn Fn(&Degradation) -> bool| {
            [self, other].map(|attempt| {
                let entries =
                    attempt.get_entries(input.plan).iter().filter(|entry| predicate(entry));
                Subscriptions::from_iter(entries.map(|entry| (entry.track, entry.host)))
            })
        };
        let [own, others] = match select(&|entry| is_interrupted(input.plan, entry)) {
            [own, others] if own == others => select(&lacks_edge),
            interrupted => interrupted,
        };
        let get_rank = |(id, host): &(TrackId, HostId)| {
            let track = &input.manifest.tracks[id];
            Rank::new(track.kind, &track.subscriptions[host])
        };
        let Some(gained_rank) = others.difference(&own).map(get_rank).min() else { return false };
        let losses = [select(&lacks_edge), select(&|entry| entry.state == Downgraded)];
        own.is_subset(&others)
            && self.unprotectable_count <= other.unprotectable_count
            && (losses.iter().flat_map(|[own, others]| own.difference(others)))
                .all(|subscription| get_rank(subscription) <= gained_rank)
    }
}

fn lacks_edge(entry: &Degradation) -> bool {
    matches!(entry.state, Staged | Shed) && entry.reservation.is_none()
}

/// Returns whether `entry` stops a subscription that `plan` serves.
fn is_interrupted(plan: &Plan, &Degradation { track, host, state, .. }: &Degradation) -> bool {
    let renditions = StreamId::primary(track)..=StreamId { track, rendition: u8::MAX };
    matches!(state, Staged | Shed)
        && plan
            .streams
            .range(renditions)
            .any(|(_, routes)| routes.current.find_planned_index(host).is_some())
}
