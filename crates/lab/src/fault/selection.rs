//! Selects the victims of a fault from the state of the cluster.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use trackmesh_checker::{FaultScope, HostIndex, ObservedRoute, RouteEdge};

use super::{ActiveFault, Fault, FaultKind, FaultTarget, IsolatedNodes, Victim};
use crate::random::derive_random;
use crate::workload::Workload;

/// What an engine last observed of the fault's session. During a director outage that is the
/// last plan before it.
#[derive(Clone, Debug, Default)]
pub struct ClusterView {
    /// The current route of each stream.
    pub routes: Vec<ObservedRoute>,
    /// `(parent, backup)` of each route node that has a backup.
    pub backups: Vec<(HostIndex, HostIndex)>,
    /// By host index: IP bytes sent in about the last 2 s.
    pub sent_bytes: Vec<u64>,
    pub leader: Option<usize>,
}

impl ClusterView {
    /// Returns, for each route in which `host` relays, the number of hosts below it.
    fn count_dependents(&self, host: HostIndex) -> impl Iterator<Item = usize> {
        let routes = self.routes.iter();
        routes
            .filter(move |route| route.edges.iter().any(|edge| edge.child == host))
            .map(move |route| count_descendants(route, host))
            .filter(|&count| count > 0)
    }
}

fn count_descendants(route: &ObservedRoute, host: HostIndex) -> usize {
    let edges = route.edges.iter().filter(|edge| edge.parent == host);
    edges.map(|edge| 1 + count_descendants(route, edge.child)).sum()
}

/// Returns `group`, or all other nodes if `group` holds a majority of the replicas.
fn find_isolated_side(workload: &Workload, group: IsolatedNodes) -> IsolatedNodes {
    if 2 * group.replicas.len() <= workload.replica_count {
        return group;
    }
    IsolatedNodes {
        hosts: &BTreeSet::from_iter(0..workload.hosts.len() as HostIndex) - &group.hosts,
        replicas: &BTreeSet::from_iter(0..workload.replica_count) - &group.replicas,
    }
}

/// Resolves the faults of one run in timeline order, and remembers those that have not ended.
#[derive(Debug, Default)]
pub struct VictimSelector {
    active_faults: BTreeMap<u32, ActiveFault>,
    previous_victim: Option<HostIndex>,
}

impl VictimSelector {
    /// Fails if no running host or replica has the role that `fault` names.
    pub fn resolve_fault(
        &mut self,
        workload: &Workload,
        fault: &Fault,
        view: &ClusterView,
    ) -> Result<ActiveFault> {
        let Fault { index, kind, .. } = *fault;
        let get_name = |host: HostIndex| &*workload.hosts[host as usize].name;
        let describe_failure = |victim| format!("fault {kind}: nothing matches victim={victim:?}");
        let (target, description) = if let Victim::Group(victims) = &fault.victim {
            let mut nodes = IsolatedNodes::default();
            for victim in victims {
                if victim.is_replica() {
                    let replicas = self.select_replicas(workload, victim, view);
                    nodes.replicas.extend(replicas.with_context(|| describe_failure(victim))?);
                } else {
                    let host = self.select_host(workload, fault, victim, &nodes.hosts, view);
                    self.previous_victim = host;
                    nodes.hosts.insert(host.with_context(|| describe_failure(victim))?);
                }
            }
            let names = Vec::from_iter(nodes.hosts.iter().map(|&host| get_name(host)));
            let description = format!("{kind} hosts {names:?} replicas {:?}", nodes.replicas);
            (FaultTarget::Partition(find_isolated_side(workload, nodes)), description)
        } else if kind.targets_director() {
            let replicas = (self.select_replicas(workload, &fault.victim, view))
                .with_context(|| describe_failure(&fault.victim))?;
            let description = format!("{kind} replicas {replicas:?}");
            (FaultTarget::Replicas(replicas), description)
        } else {
            let select_host = |victim, excluded: Option<HostIndex>| {
                self.select_host(workload, fault, victim, &BTreeSet::from_iter(excluded), view)
                    .with_context(|| describe_failure(victim))
            };
            let host = select_host(&fault.victim, None)?;
            let peer = fault.peer.as_ref().map(|peer| select_host(peer, Some(host))).transpose()?;
            self.previous_victim = Some(host);
            let hosts = std::iter::once(host).chain(peer);
            let names: Vec<_> = hosts.map(get_name).collect();
            (FaultTarget::Host { host, peer }, format!("{kind} {}", names.join(" and ")))
        };
        let active_fault = ActiveFault { index, kind, target, description };
        self.active_faults.insert(index, active_fault.clone());
        Ok(active_fault)
    }

    /// Returns the fault to undo, or `None` if it never started.
    pub fn end_fault(&mut self, index: u32) -> Option<ActiveFault> {
        self.active_faults.remove(&index)
    }

    /// Returns the victim of the host fault `index`, if that fault is active.
    pub fn find_victim(&self, index: u32) -> Option<HostIndex> {
        match self.active_faults.get(&index)?.target {
            FaultTarget::Host { host, .. } => Some(host),
            FaultTarget::Replicas(_) | FaultTarget::Partition(_) => None,
        }
    }

    /// Returns whether a hang or a pause keeps the process of `host` stopped.
    pub fn is_host_stopped(&self, host: HostIndex) -> bool {
        self.active_faults.values().any(|fault| {
            matches!(fault.kind, FaultKind::Hang | FaultKind::Pause)
                && fault.get_scope() == FaultScope::Host(host)
        })
    }

    pub fn is_host_down(&self, host: HostIndex) -> bool {
        self.active_faults.values().any(|fault| fault.get_scope() == FaultScope::Host(host))
    }

    fn is_replica_down(&self, replica: usize) -> bool {
        self.active_faults.values().any(|fault| {
            fault.get_scope() == FaultScope::Director
                && matches!(&fault.target, FaultTarget::Replicas(down) if down.contains(&replica))
        })
    }

    fn select_replicas(
        &self,
        workload: &Workload,
        victim: &Victim,
        view: &ClusterView,
    ) -> Option<Vec<usize>> {
        let mut replicas = 0..workload.replica_count;
        let replica = match *victim {
            Victim::AllReplicas => return Some(replicas.collect()),
            Victim::LeaderSite => {
                let (sites, leader) = (&workload.replica_sites, view.leader?);
                return Some(replicas.filter(|replica| sites[*replica] == sites[leader]).collect());
            }
            Victim::Replica(replica) => replica,
            Victim::Leader => view.leader?,
            Victim::Follower => replicas
                .find(|&replica| Some(replica) != view.leader && !self.is_replica_down(replica))?,
            _ => return None,
        };
        Some(vec![replica])
    }

    fn select_host(
        &self,
        workload: &Workload,
        fault: &Fault,
        victim: &Victim,
        excluded: &BTreeSet<HostIndex>,
        view: &ClusterView,
    ) -> Option<HostIndex> {
        let hosts = &workload.sessions[fault.session as usize].hosts;
        let candidates = (hosts.values().copied())
            .filter(|&host| !excluded.contains(&host) && !self.is_host_down(host));
        let count_dependents = |host| view.count_dependents(host).sum::<usize>();
        let find_maximum = |score: &dyn Fn(HostIndex) -> usize| {
            (candidates.clone())
                .max_by_key(|&host| (score(host), count_dependents(host), Reverse(host)))
        };
        match victim {
            Victim::Host(name) => hosts.get(name).copied(),
            Victim::MostDependents => find_maximum(&count_dependents),
            Victim::BusiestRelay if workload.seed % 2 == 1 => find_maximum(&count_dependents),
            Victim::BusiestRelay | Victim::MostBytesSent => {
                find_maximum(&|host| view.sent_bytes[host as usize] as usize)
            }
            Victim::MostRelayedTracks => find_maximum(&|host| view.count_dependents(host).count()),
            Victim::Random => {
                let purpose = if excluded.is_empty() { "fault victim" } else { "fault peer" };
                candidates.choose(&mut derive_random(workload.seed, purpose, fault.index))
            }
            Victim::LargestUplink => find_maximum(&|host| {
                workload.network.access_links[host as usize].uplink_bps as usize
            }),
            Victim::Previous => self.previous_victim,
            Victim::BackupOfPrevious => {
                let parent = self.previous_victim?;
                find_maximum(&|host| {
                    view.backups.iter().filter(|&&pair| pair == (parent, host)).count()
                })
            }
            Victim::ChildOfPrevious => {
                let parent = self.previous_victim?;
                find_maximum(&|child| {
                    let routes = view.routes.iter();
                    let routes =
                        routes.filter(|route| route.edges.contains(&RouteEdge { parent, child }));
                    routes.map(|route| 1 + count_descendants(route, child)).sum()
                })
            }
            Victim::Replica(_)
            | Victim::Leader
            | Victim::LeaderSite
            | Victim::Follower
            | Victim::AllReplicas
            | Victim::Group(_) => None,
        }
    }
}

#[cfg(test)]
mod tests;
