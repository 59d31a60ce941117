//! Tracks the hosts that may still deliver frames of a publisher's ended incarnation.
//!
//! A process that is cut off from the directors keeps publishing to the hosts that are cut off
//! with it, and learns of no later edit. Until each of them confirms the fence, an edit of that
//! publisher's tracks cannot be `accepted`. See `journal/edit-settlement.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{FenceConfirmation, InstanceId};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::limits::{DELIVERY_DEADLINE, MAX_HOSTS_PER_SESSION};
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::time::SessionTimestamp;

use super::{MemberStatus, Session};

/// The bound of a host that has not confirmed the fence.
const UNBOUNDED: SessionTimestamp = SessionTimestamp(u64::MAX);

/// For each host, the greatest timestamp that it may deliver from some ended incarnations. The key
/// is its name, because a host that is removed while it is cut off keeps delivering.
type DeliveryBounds = BTreeMap<String, SessionTimestamp>;

/// What is known about the ended incarnations of one publisher.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// The publisher incarnation that ended last, its instance, and the incarnation of its links.
    incarnation: Incarnation,
    instance: Option<InstanceId>,
    link_incarnation: Incarnation,
    /// The revision that announced its end.
    revision: u64,
    /// For the ended incarnations of `instance`. Includes the publisher, whose own confirmation
    /// shows that it has stopped.
    bounds: DeliveryBounds,
    /// For those of earlier instances.
    earlier_bounds: DeliveryBounds,
    /// The removed hosts to which the current incarnation may still send, each with the revision
    /// of its removal.
    unconfirmed_removals: BTreeMap<String, u64>,
}

impl Fence {
    fn is_unconfirmed(&self, name: &str) -> bool {
        [&self.bounds, &self.earlier_bounds]
            .map(|bounds| bounds.get(name))
            .contains(&Some(&UNBOUNDED))
    }

    fn awaits_confirmation(&self, name: &str, revision: u64) -> bool {
        revision >= self.revision && self.is_unconfirmed(name)
    }

    /// Returns whether the process with `link_incarnation` is fenced and not known to have stopped.
    pub fn awaits_exit(&self, link_incarnation: Incarnation) -> bool {
        self.link_incarnation == link_incarnation
            && self.bounds.values().any(|bound| *bound == UNBOUNDED)
    }
}

/// A host that may deliver a frame without an edit.
pub(crate) struct Exposure<'a> {
    pub name: &'a str,
    /// If false, a confirmation may still rule it out.
    pub is_confirmed: bool,
}

impl Session {
    /// Lists the hosts that may deliver a frame at or after `target` from an incarnation of
    /// `publisher` that has ended and precedes `first_excluded`. A host can be listed twice.
    pub(crate) fn list_exposures(
        &self,
        publisher: HostId,
        first_excluded: Incarnation,
        target: SessionTimestamp,
    ) -> Vec<Exposure<'_>> {
        let Some(fence) = self.members.get(&publisher).map(|member| &*member.fence) else {
            return Vec::new();
        };
        let latest_bounds = fence.bounds.iter().filter(|_| fence.incarnation < first_excluded);
        (latest_bounds.chain(&fence.earlier_bounds))
            .filter(|(name, bound)| {
                **bound >= target && **name != self.manifest.hosts[&publisher].name
            })
            .map(|(name, bound)| Exposure { name, is_confirmed: *bound < UNBOUNDED })
            .collect()
    }

    /// Returns the names for an indeterminate edit. They include each host with an ended process
    /// to which `publisher` may still send.
    pub(super) fn list_exposed_hosts(
        &self,
        publisher: HostId,
        target: SessionTimestamp,
    ) -> Vec<String> {
        let Some(publisher_host) = self.manifest.hosts.get(&publisher) else {
            // A removed publisher has no fence, and every host that is up has answered for the edit.
            let is_absent = |host| self.members[&host].status != MemberStatus::Up;
            let receivers = self.list_receivers().filter(|(host, _)| is_absent(*host));
            return receivers.map(|(_, name)| name.to_owned()).collect();
        };
        let superseded = (self.members.iter())
            .filter(|(host, member)| {
                **host != publisher && member.fence.is_unconfirmed(&publisher_host.name)
            })
            .map(|(host, _)| &*self.manifest.hosts[host].name);
        let exposures = self.list_exposures(publisher, Incarnation(u32::MAX), target);
        let names =
            BTreeSet::from_iter(exposures.iter().map(|exposure| exposure.name).chain(superseded));
        names.into_iter().map(str::to_owned).collect()
    }

    /// Returns whether a confirmation of `host` at `revision` would change any fence.
    pub(crate) fn awaits_confirmation(&self, host: HostId, revision: u64) -> bool {
        let Some(member) = self.members.get(&host) else { return false };
        let name = &self.manifest.hosts[&host].name;
        member.fence.unconfirmed_removals.values().any(|removal| *removal <= revision)
            || self.members.values().any(|other| other.fence.awaits_confirmation(name, revision))
    }

    /// Lists the performers that have joined and may be running.
    fn list_receivers(&self) -> impl Iterator<Item = (HostId, &str)> {
        let members = self.members.iter().filter(|(_, member)| member.status != MemberStatus::Left);
        let hosts = members.map(|(id, _)| (*id, &self.manifest.hosts[id]));
        hosts
            .filter(|(_, host)| host.role == HostRole::Performer)
            .map(|(id, host)| (id, &*host.name))
    }

    /// Call it before a manifest replaces the current one, if `is_removed` holds for any host.
    pub(super) fn record_removals(&mut self, is_removed: impl Fn(HostId) -> bool) {
        let removed = self.list_receivers().filter(|(host, _)| is_removed(*host));
        let removals =
            Vec::from_iter(removed.map(|(_, name)| (name.to_owned(), self.revision + 1)));
        for member in Arc::make_mut(&mut self.members).values_mut() {
            if member.status.is_joined()
                && member.instance.is_some()
                && member.fence.unconfirmed_removals.len() < MAX_HOSTS_PER_SESSION
            {
                Arc::make_mut(&mut member.fence).unconfirmed_removals.extend(removals.clone());
            }
        }
    }

    /// Call it when the current incarnation of `publisher` ends without its cooperation, before
    /// the update that announces this.
    pub(super) fn raise_fence(&mut self, publisher: HostId) {
        let receivers = Vec::from_iter(self.list_receivers().map(|(_, name)| name.to_owned()));
        // The joins of release 0.1.3 have no instance.
        let member = Arc::make_mut(&mut self.members).get_mut(&publisher);
        let Some(member) = member.filter(|member| member.instance.is_some()) else { return };
        let incarnation = member.get_publisher_incarnation();
        let fence = Arc::make_mut(&mut member.fence);
        if fence.instance != member.instance {
            for (name, bound) in std::mem::take(&mut fence.bounds) {
                let earlier_bound = fence.earlier_bounds.entry(name).or_default();
                *earlier_bound = bound.max(*earlier_bound);
            }
        }
        let removed = std::mem::take(&mut fence.unconfirmed_removals).into_keys();
        fence.bounds.extend(receivers.into_iter().chain(removed).map(|name| (name, UNBOUNDED)));
        (fence.incarnation, fence.instance) = (incarnation, member.instance);
        (fence.link_incarnation, fence.revision) = (member.peer.incarnation, self.revision + 1);
    }

    pub(super) fn confirm_fences(&mut self, host: HostId, confirmation: FenceConfirmation) {
        let FenceConfirmation { revision, delivered_through } = confirmation;
        let members = Arc::make_mut(&mut self.members);
        let Some(member) = members.get_mut(&host) else { return };
        let fence = Arc::make_mut(&mut member.fence);
        fence.unconfirmed_removals.retain(|_, removal| *removal > revision);
        // The instance that published the latest ended incarnation has itself stopped it.
        if member.instance == fence.instance && revision >= fence.revision {
            fence.bounds.clear();
        }
        let name = &self.manifest.hosts[&host].name;
        for member in members.values_mut() {
            if member.fence.awaits_confirmation(name, revision) {
                let Fence { bounds, earlier_bounds, .. } = Arc::make_mut(&mut member.fence);
                for bound in [bounds, earlier_bounds].into_iter().flat_map(|map| map.get_mut(name))
                {
                    *bound = delivered_through.unwrap_or_default().min(*bound);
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

    /// Records that the process of `host` with `link_incarnation` is being told that it is fenced.
    pub(super) fn record_exit(&mut self, host: HostId, link_incarnation: Incarnation) {
        let stopped_at = self.updated_at.0.saturating_add(DELIVERY_DEADLINE.as_micros() as u64);
        let member = Arc::make_mut(&mut self.members).get_mut(&host);
        if let Some(member) = member.filter(|member| member.fence.awaits_exit(link_incarnation)) {
            for bound in Arc::make_mut(&mut member.fence).bounds.values_mut() {
                *bound = SessionTimestamp(stopped_at).min(*bound);
            }
        }
    }
}
