//! The fences of `RulesVersion::V2`, with which its log entries replay, and their conversion.
//!
//! They know a host only by its name, and end with the publisher's removal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::InstanceId;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::limits::{DELIVERY_DEADLINE, MAX_HOSTS_PER_SESSION};
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::time::SessionTimestamp;

use crate::state::fences::{Fence, Fences, Process, UNBOUNDED};
use crate::state::{MemberStatus, Session};

/// For each host, the greatest timestamp that it may deliver from some ended incarnations. The key
/// is its name, because a host that is removed while it is cut off keeps delivering.
type DeliveryBounds = BTreeMap<String, SessionTimestamp>;

/// What is known about the ended incarnations of one publisher.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::state) struct LegacyFence {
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

impl LegacyFence {
    fn is_unconfirmed(&self, name: &str) -> bool {
        [&self.bounds, &self.earlier_bounds]
            .map(|bounds| bounds.get(name))
            .contains(&Some(&UNBOUNDED))
    }

    fn awaits_confirmation(&self, name: &str, revision: u64) -> bool {
        revision >= self.revision && self.is_unconfirmed(name)
    }

    /// Returns whether the process with `link_incarnation` is fenced and not known to have stopped.
    fn awaits_exit(&self, link_incarnation: Incarnation) -> bool {
        self.link_incarnation == link_incarnation
            && self.bounds.values().any(|bound| *bound == UNBOUNDED)
    }
}

impl Session {
    /// Returns the names for an indeterminate edit. They include each host with an ended process
    /// to which `publisher` may still send.
    pub(in crate::state) fn list_legacy_exposed_hosts(
        &self,
        publisher: HostId,
        target: SessionTimestamp,
    ) -> Vec<String> {
        let Some(publisher_host) = self.manifest.hosts.get(&publisher) else {
            // A removed publisher has no fence, and every host that is up has answered for the edit.
            let is_absent = |host| self.members[&host].status != MemberStatus::Up;
            let receivers = self.list_legacy_receivers().filter(|(host, _)| is_absent(*host));
            return receivers.map(|(_, name)| name.to_owned()).collect();
        };
        let superseded = (self.members.iter())
            .filter(|(host, member)| {
                **host != publisher && member.fence.is_unconfirmed(&publisher_host.name)
            })
            .map(|(host, _)| &*self.manifest.hosts[host].name);
        let fence = self.members.get(&publisher).map(|member| &*member.fence);
        let exposed =
            (fence.iter().flat_map(|fence| fence.bounds.iter().chain(&fence.earlier_bounds)))
                .filter(|(name, bound)| **bound >= target && **name != publisher_host.name)
                .map(|(name, _)| name.as_str());
        let names = BTreeSet::from_iter(exposed.chain(superseded));
        names.into_iter().map(str::to_owned).collect()
    }

    /// Lists the performers that have joined and may be running.
    fn list_legacy_receivers(&self) -> impl Iterator<Item = (HostId, &str)> {
        let members = self.members.iter().filter(|(_, member)| member.status != MemberStatus::Left);
        let hosts = members.map(|(id, _)| (*id, &self.manifest.hosts[id]));
        hosts
            .filter(|(_, host)| host.role == HostRole::Performer)
            .map(|(id, host)| (id, &*host.name))
    }

    /// Call it before a manifest replaces the current one, if `is_removed` holds for any host.
    pub(in crate::state) fn record_legacy_removals(&mut self, is_removed: impl Fn(HostId) -> bool) {
        let removed = self.list_legacy_receivers().filter(|(host, _)| is_removed(*host));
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
    pub(in crate::state) fn raise_legacy_fence(&mut self, publisher: HostId) {
        let receivers =
            Vec::from_iter(self.list_legacy_receivers().map(|(_, name)| name.to_owned()));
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

    pub(in crate::state) fn confirm_legacy_fences(
        &mut self,
        host: HostId,
        revision: u64,
        delivered_through: Option<SessionTimestamp>,
    ) {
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
                let LegacyFence { bounds, earlier_bounds, .. } = Arc::make_mut(&mut member.fence);
                for bound in [bounds, earlier_bounds].into_iter().flat_map(|map| map.get_mut(name))
                {
                    *bound = delivered_through.unwrap_or_default().min(*bound);
                }
            }
        }
    }

    /// Call it once `host` has left or has joined again. Its earlier incarnation may have
    /// delivered frames until now.
    pub(in crate::state) fn release_legacy_fences(&mut self, host: HostId) {
        self.confirm_legacy_fences(host, u64::MAX, Some(self.updated_at));
    }

    /// Records that the process of `host` with `link_incarnation` is being told that it is fenced.
    pub(in crate::state) fn record_legacy_exit(
        &mut self,
        host: HostId,
        link_incarnation: Incarnation,
    ) {
        let stopped_at = self.updated_at.0.saturating_add(DELIVERY_DEADLINE.as_micros() as u64);
        let member = Arc::make_mut(&mut self.members).get_mut(&host);
        if let Some(member) = member.filter(|member| member.fence.awaits_exit(link_incarnation)) {
            for bound in Arc::make_mut(&mut member.fence).bounds.values_mut() {
                *bound = SessionTimestamp(stopped_at).min(*bound);
            }
        }
    }

    pub(in crate::state) fn convert_legacy_fences(&self) -> Fences {
        let find_process = |name: &str| {
            let host = self.manifest.find_host(name).filter(|host| self.members.contains_key(host));
            host.map_or_else(|| Process::from_name(name), |host| self.describe_process(host))
        };
        let (mut fences, mut removals) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (&host, member) in self.members.iter() {
            let (legacy, name) = (&*member.fence, &self.manifest.hosts[&host].name);
            let is_current = legacy.link_incarnation == member.peer.incarnation;
            let earlier_incarnation = Incarnation(legacy.incarnation.0.saturating_sub(1));
            for (bounds, incarnation, is_current) in [
                (&legacy.earlier_bounds, earlier_incarnation, false),
                (&legacy.bounds, legacy.incarnation, is_current),
            ] {
                let process =
                    if is_current { find_process(name) } else { Process::from_name(name) };
                let others = bounds.iter().filter(|(other, _)| *other != name);
                let receivers = others.map(|(name, bound)| (find_process(name), *bound)).collect();
                let has_ended = !(is_current && member.status.is_joined());
                let received_through = has_ended.then_some(self.updated_at);
                let (id, revision) = ((host, incarnation), legacy.revision);
                if !bounds.is_empty() {
                    fences.push(Fence::new(id, process, revision, receivers, received_through));
                }
            }
            for removal in &legacy.unconfirmed_removals {
                removals.entry(removal).or_default().push((find_process(name), UNBOUNDED));
            }
        }
        for ((name, revision), receivers) in removals {
            let (id, process) = ((HostId(u32::MAX), Incarnation(0)), Process::from_name(name));
            fences.push(Fence::new(id, process, *revision, receivers, Some(self.updated_at)));
        }
        Arc::new(fences.into_iter().map(Arc::new).collect())
    }

    /// Also removes the members' instances, which later releases derive differently.
    pub(in crate::state) fn remove_legacy_fences(&mut self) {
        for (host, member) in Arc::make_mut(&mut self.members) {
            (member.fence, member.instance) = Default::default();
            member.is_relay = self.manifest.hosts[host].role == HostRole::Relay;
        }
    }
}
