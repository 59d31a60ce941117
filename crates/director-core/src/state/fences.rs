//! Tracks the hosts that may still deliver frames of a publisher's ended incarnation.
//!
//! A process that is cut off from the directors keeps publishing to the hosts that are cut off
//! with it, and learns of no later edit. Until each of them confirms the fence, an edit of that
//! publisher's tracks cannot be `accepted`. See `journal/edit-settlement.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{FenceConfirmation, InstanceId};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::time::SessionTimestamp;

use super::{MemberStatus, Session};

/// The bound of a host that has not confirmed the fence.
const UNBOUNDED: SessionTimestamp = SessionTimestamp(u64::MAX);

/// For each host, the greatest timestamp that it may deliver from some ended incarnations.
type DeliveryBounds = BTreeMap<HostId, SessionTimestamp>;

/// What is known about the ended incarnations of one publisher.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// The incarnation that ended last, and its instance.
    incarnation: Incarnation,
    instance: Option<InstanceId>,
    /// The revision that announced its end.
    revision: u64,
    /// Includes the publisher, whose own confirmation shows that it has stopped.
    bounds: DeliveryBounds,
    /// The same for all incarnations before `incarnation`.
    earlier_bounds: DeliveryBounds,
}

impl Fence {
    /// Returns whether a confirmation of `host` at `revision` would change this fence.
    pub fn awaits_confirmation(&self, host: HostId, revision: u64) -> bool {
        let bounds = [&self.bounds, &self.earlier_bounds].map(|bounds| bounds.get(&host));
        revision >= self.revision && bounds.contains(&Some(&UNBOUNDED))
    }
}

/// A host that may deliver a frame without an edit.
pub(crate) struct Exposure {
    pub host: HostId,
    /// If false, a confirmation may still rule it out.
    pub is_confirmed: bool,
}

impl Session {
    /// Lists the hosts that may deliver a frame at or after `target` from an incarnation of
    /// `publisher` that has ended and precedes `first_excluded`.
    pub(crate) fn list_exposures(
        &self,
        publisher: HostId,
        first_excluded: Incarnation,
        target: SessionTimestamp,
    ) -> Vec<Exposure> {
        let Some(Fence { incarnation, bounds, earlier_bounds, .. }) =
            self.members.get(&publisher).map(|member| &*member.fence)
        else {
            return Vec::new();
        };
        let find_exposure = |host: &HostId| {
            let latest_bound = bounds.get(host).filter(|_| *incarnation < first_excluded);
            let bound = *latest_bound.max(earlier_bounds.get(host))?;
            (bound >= target).then_some(Exposure { host: *host, is_confirmed: bound < UNBOUNDED })
        };
        self.manifest
            .hosts
            .keys()
            .filter(|host| **host != publisher)
            .filter_map(find_exposure)
            .collect()
    }

    /// Call it when the current incarnation of `publisher` ends without its cooperation, before
    /// the update that announces this.
    pub(super) fn raise_fence(&mut self, publisher: HostId) {
        let Self { manifest, members, revision, .. } = self;
        let receivers = members.iter().filter(|(host, member)| {
            member.status != MemberStatus::Left && manifest.hosts[*host].role == HostRole::Performer
        });
        let bounds = receivers.map(|(host, _)| (*host, UNBOUNDED)).collect();
        // The joins of release 0.1.3 have no instance.
        let member = Arc::make_mut(members).get_mut(&publisher);
        let Some(member) = member.filter(|member| member.instance.is_some()) else { return };
        let incarnation = member.get_publisher_incarnation();
        let fence = Arc::make_mut(&mut member.fence);
        for (host, bound) in std::mem::replace(&mut fence.bounds, bounds) {
            let earlier_bound = fence.earlier_bounds.entry(host).or_default();
            *earlier_bound = bound.max(*earlier_bound);
        }
        fence.earlier_bounds.retain(|host, _| manifest.hosts.contains_key(host));
        (fence.incarnation, fence.instance) = (incarnation, member.instance);
        fence.revision = *revision + 1;
    }

    pub(super) fn confirm_fences(&mut self, host: HostId, confirmation: FenceConfirmation) {
        let members = Arc::make_mut(&mut self.members);
        // The instance that published the latest ended incarnation has itself stopped it.
        if let Some(member) = members.get_mut(&host)
            && member.instance == member.fence.instance
            && confirmation.revision >= member.fence.revision
        {
            Arc::make_mut(&mut member.fence).bounds.clear();
        }
        for member in members.values_mut() {
            if member.fence.awaits_confirmation(host, confirmation.revision) {
                let Fence { bounds, earlier_bounds, .. } = Arc::make_mut(&mut member.fence);
                for bound in [bounds, earlier_bounds].into_iter().flat_map(|map| map.get_mut(&host))
                {
                    *bound = confirmation.delivered_through.unwrap_or_default().min(*bound);
                }
            }
        }
    }

    /// Call it once `host` has left or has joined again. Its earlier incarnation may have
    /// delivered frames until now.
    pub(super) fn release_fences(&mut self, host: HostId) {
        let delivered_through = Some(self.updated_at);
        self.confirm_fences(host, FenceConfirmation { revision: u64::MAX, delivered_through });
    }
}
