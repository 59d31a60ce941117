use super::*;
use crate::fault::FaultKind;
use crate::scenario::{Overrides, Scenario};

struct Fixture {
    workload: Workload,
    view: ClusterView,
    selector: VictimSelector,
    fault_count: u32,
}

impl Fixture {
    /// Host 0 publishes. Host 1 relays one track to three hosts, and host 2 two tracks to one.
    fn new(seed: u64) -> Self {
        let build_route = |edges: &[(HostIndex, HostIndex)]| ObservedRoute {
            track: 0,
            edges: edges.iter().map(|&(parent, child)| RouteEdge { parent, child }).collect(),
        };
        let small_route = build_route(&[(0, 2), (2, 3)]);
        let view = ClusterView {
            routes: vec![
                build_route(&[(0, 1), (1, 2), (1, 3), (3, 4)]),
                small_route.clone(),
                small_route,
            ],
            backups: vec![(1, 0), (1, 4), (1, 4), (2, 0), (2, 0)],
            sent_bytes: vec![10, 20, 30, 90, 40],
            leader: Some(0),
        };
        let overrides = Overrides { host_count: Some(5), ..Overrides::default() };
        let workload = Scenario::default().expand(seed, &overrides).unwrap();
        Self { workload, view, selector: VictimSelector::default(), fault_count: 0 }
    }

    fn start_fault(
        &mut self,
        kind: FaultKind,
        victim: Victim,
        peer: Option<Victim>,
    ) -> Result<FaultTarget> {
        let fault = Fault { index: self.fault_count, kind, session: 0, victim, peer };
        self.fault_count += 1;
        Ok(self.selector.resolve_fault(&self.workload, &fault, &self.view)?.target)
    }

    fn crash_host(&mut self, victim: Victim) -> Option<HostIndex> {
        match self.start_fault(FaultKind::Crash, victim, None).ok()? {
            FaultTarget::Host { host, .. } => Some(host),
            target => panic!("target={target:?} is not a host"),
        }
    }
}

#[test]
fn a_partition_isolates_the_side_without_a_majority_of_the_replicas() {
    let isolate_group = |replicas: &[usize]| {
        let hosts = [Victim::Host("host-00".into()), Victim::ChildOfPrevious];
        let victims = hosts.into_iter().chain(replicas.iter().copied().map(Victim::Replica));
        Fixture::new(1)
            .start_fault(FaultKind::Partition, Victim::Group(victims.collect()), None)
            .unwrap()
    };
    let group = IsolatedNodes { hosts: [0, 1].into(), replicas: [2].into() };
    assert_eq!(isolate_group(&[2]), FaultTarget::Partition(group));
    let others = IsolatedNodes { hosts: [2, 3, 4].into(), replicas: [0].into() };
    assert_eq!(isolate_group(&[1, 2]), FaultTarget::Partition(others));
}

#[test]
fn each_role_selects_its_host() {
    for (seed, victim, expected_host) in [
        (1, Victim::BusiestRelay, 1),
        (2, Victim::BusiestRelay, 3),
        (2, Victim::MostDependents, 1),
        (1, Victim::MostBytesSent, 3),
        (1, Victim::MostRelayedTracks, 2),
        (1, Victim::Host("host-04".into()), 4),
    ] {
        let host = Fixture::new(seed).crash_host(victim.clone());
        assert_eq!(host, Some(expected_host), "seed={seed} victim={victim:?}");
    }
}

#[test]
fn later_faults_refer_to_the_previous_victim() {
    let mut fixture = Fixture::new(1);
    let victims =
        [Victim::Previous, Victim::MostDependents, Victim::Previous, Victim::BackupOfPrevious];
    assert_eq!(victims.map(|victim| fixture.crash_host(victim)), [None, Some(1), Some(1), Some(4)]);
}

#[test]
fn a_role_skips_a_host_until_its_fault_ends() {
    let mut fixture = Fixture::new(1);
    let mut hosts: Vec<_> = (0..6).filter_map(|_| fixture.crash_host(Victim::Random)).collect();
    fixture.selector.end_fault(2);
    assert_eq!(fixture.crash_host(Victim::MostDependents), Some(hosts[2]));
    hosts.sort_unstable();
    assert_eq!(hosts, [0, 1, 2, 3, 4]);
}

#[test]
fn the_peer_differs_from_the_victim() {
    let role = Victim::MostDependents;
    let target = Fixture::new(1).start_fault(FaultKind::Cut, role.clone(), Some(role)).unwrap();
    assert_eq!(target, FaultTarget::Host { host: 1, peer: Some(2) });
}

#[test]
fn a_follower_is_a_running_replica_other_than_the_leader() {
    let mut fixture = Fixture::new(1);
    for (victim, expected_replicas) in [
        (Victim::Follower, Some(vec![1])),
        (Victim::Follower, Some(vec![2])),
        (Victim::Follower, None),
        (Victim::Leader, Some(vec![0])),
        (Victim::AllReplicas, Some(vec![0, 1, 2])),
    ] {
        let target = fixture.start_fault(FaultKind::DirectorCrash, victim, None).ok();
        assert_eq!(target, expected_replicas.map(FaultTarget::Replicas));
    }
}
