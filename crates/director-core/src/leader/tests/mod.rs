//! Runs a `Leader` with the real planner against scripted hosts, on a virtual clock.

mod edit_settlement;
mod fences;
mod liveness;
mod planning;
mod pool;
mod random_requests;

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::{
    DirectorMessage, Hello, HelloIntent, HostMessage, HostReport, InstanceId, SessionUpdate,
};
use trackmesh_protocol::edit::Verdict;
use trackmesh_protocol::ids::{HostId, RouteId};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::time::MonotonicTime;

use crate::test_harness::*;
use crate::*;

const STEP_MS: u64 = 10;
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

struct ScriptedHost {
    connection: HostConnection,
    has_director_link: bool,
    uplink_limit_bps: u64,
    uplink_estimate_bps: u64,
    unconfirmed_uplink_bps: Option<u64>,
    /// A host that reports one relays only its own subscriptions.
    downlink_estimate_bps: Option<u64>,
    is_tunneled: bool,
    is_stalling: bool,
    /// Hosts reach each other if they are in the same partition.
    partition: Option<u8>,
    /// Peers that this host does not reach in any partition.
    blocked_peers: Vec<HostId>,
    round_trip_us: u32,
    /// The answer to each `EditQuery`.
    observed_verdict: Verdict,
    links: BTreeMap<HostId, LinkMeasurement>,
    adopted: Option<RouteId>,
    report_at: MonotonicTime,
}

impl ScriptedHost {
    fn handle_message(&mut self, message: DirectorMessage) -> Option<HostReport> {
        let routes = match message {
            DirectorMessage::EditQueries(queries) => {
                let observations =
                    queries.iter().map(|query| query.create_observation(self.observed_verdict));
                return Some(HostReport::EditsObserved(observations.collect()));
            }
            DirectorMessage::Snapshot(snapshot) => snapshot.routes,
            DirectorMessage::Update {
                update: SessionUpdate::RoutesChanged { routes, .. }, ..
            } => routes,
            DirectorMessage::ReportRequested => Vec::new(),
            _ => return None,
        };
        self.adopted = routes.iter().map(|route| route.id).max().max(self.adopted);
        self.report_at = MonotonicTime::MIN;
        None
    }

    fn create_reports(
        &mut self,
        now: MonotonicTime,
        partitions: &BTreeMap<HostId, Option<u8>>,
    ) -> Vec<HostReport> {
        let previous_links = self.links.clone();
        for (peer, partition) in partitions.iter().filter(|(id, _)| **id != self.connection.host) {
            let reachable = partition.is_some()
                && *partition == self.partition
                && !self.blocked_peers.contains(peer);
            if reachable || self.links.contains_key(peer) {
                self.links.insert(
                    *peer,
                    LinkMeasurement {
                        reachable,
                        round_trip_us: self.round_trip_us,
                        loss_permille: 0,
                    },
                );
            }
        }
        if self.links == previous_links && now < self.report_at {
            return Vec::new();
        }
        self.report_at = now + REPORT_INTERVAL;
        let measurement = HostReport::Measurement(HostMeasurement {
            uplink_limit_bps: self.uplink_limit_bps,
            uplink_estimate_bps: self.uplink_estimate_bps,
            unconfirmed_uplink_bps: self.unconfirmed_uplink_bps,
            downlink_estimate_bps: self.downlink_estimate_bps,
            is_tunneled: self.is_tunneled,
            is_stalling: self.is_stalling,
            links: self.links.clone(),
            ..HostMeasurement::default()
        });
        self.adopted
            .map(|through| HostReport::RoutesAdopted { through })
            .into_iter()
            .chain([measurement])
            .collect()
    }
}

struct Cluster {
    replica: Replica,
    leader: Leader,
    hosts: BTreeMap<HostId, ScriptedHost>,
    now: MonotonicTime,
    drops_proposals: bool,
    planner_run_count: usize,
}

impl Cluster {
    fn from_replica(replica: Replica) -> Self {
        let now = MonotonicTime(0);
        let leader = Leader::new(now, &replica.state);
        Self {
            replica,
            leader,
            hosts: BTreeMap::new(),
            now,
            drops_proposals: false,
            planner_run_count: 0,
        }
    }

    /// Returns a cluster whose hosts have joined and whose plan has settled.
    fn new(host_count: u32) -> Self {
        let mut cluster = Self::from_replica(Replica::new(host_count));
        (0..host_count).for_each(|index| cluster.start_host(index));
        cluster.advance_ms(5000);
        assert_eq!(cluster.count_served_subscriptions(), host_count as usize - 1);
        cluster
    }

    fn start_host(&mut self, index: u32) {
        self.start_instance(index, InstanceId(0));
    }

    fn start_instance(&mut self, index: u32, instance: InstanceId) {
        let intent =
            HelloIntent::Join { nonce: self.now.0 as u64, instance, addresses: Vec::new() };
        let host = ScriptedHost {
            connection: self
                .replica
                .connect_host(&Hello { intent, ..create_join(index, 0) })
                .unwrap(),
            has_director_link: true,
            uplink_limit_bps: 10_000_000,
            uplink_estimate_bps: 10_000_000,
            unconfirmed_uplink_bps: None,
            downlink_estimate_bps: None,
            is_tunneled: false,
            is_stalling: false,
            partition: Some(0),
            blocked_peers: Vec::new(),
            round_trip_us: 30_000,
            observed_verdict: Verdict::Pending,
            links: BTreeMap::new(),
            adopted: None,
            report_at: self.now,
        };
        self.hosts.insert(HostId(index), host);
    }

    fn get_host(&mut self, index: u32) -> &mut ScriptedHost {
        self.hosts.get_mut(&HostId(index)).unwrap()
    }

    fn crash_host(&mut self, index: u32) {
        self.get_host(index).has_director_link = false;
        self.get_host(index).partition = None;
    }

    fn cut_link(&mut self, first: u32, second: u32) {
        self.get_host(first).blocked_peers.push(HostId(second));
        self.get_host(second).blocked_peers.push(HostId(first));
    }

    fn replace_leader(&mut self) {
        self.leader = Leader::new(self.now, &self.replica.state);
    }

    fn list_hosts(&self, status: MemberStatus) -> Vec<u32> {
        let members = self.replica.get_session().members.iter();
        members.filter(|(_, member)| member.status == status).map(|(id, _)| id.0).collect()
    }

    fn count_served_subscriptions(&self) -> usize {
        let streams = self.replica.get_session().plan.streams.values();
        streams
            .flat_map(|routes| routes.current.get_planned_nodes())
            .filter(|node| node.subscriber)
            .count()
    }

    fn send_report(&mut self, index: u32, report: HostReport) {
        self.leader.synchronize_state(self.now, &self.replica.state);
        let timestamp = self.replica.timestamp;
        let connection = &mut self.get_host(index).connection;
        if let Some(report) =
            connection.handle_message(None, HostMessage::Report(report), timestamp)
        {
            self.leader.handle_report(self.now, report);
        }
    }

    fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now += Duration::from_millis(STEP_MS);
            self.replica.timestamp.0 += STEP_MS * 1000;
            self.run_hosts();
            self.run_leader();
        }
    }

    fn run_hosts(&mut self) {
        let partitions = self.hosts.iter().map(|(id, host)| (*id, host.partition)).collect();
        let mut reports = Vec::new();
        for (id, host) in self.hosts.iter_mut().filter(|(_, host)| host.has_director_link) {
            for message in self.replica.drain_messages(&mut host.connection) {
                reports.extend(host.handle_message(message).map(|report| (id.0, report)));
            }
            reports.extend(
                host.create_reports(self.now, &partitions).into_iter().map(|report| (id.0, report)),
            );
        }
        reports.into_iter().for_each(|(index, report)| self.send_report(index, report));
    }

    fn poll_plan_job(&mut self) -> Option<PlanJob> {
        self.leader.synchronize_state(self.now, &self.replica.state);
        self.leader.handle_timeout(self.now);
        self.leader.poll_plan_job(self.now)
    }

    fn run_leader(&mut self) {
        if let Some(job) = self.poll_plan_job() {
            self.planner_run_count += 1;
            self.leader.handle_plan_outcome(self.now, job.run()).unwrap();
        }
        while let Some(output) = self.leader.poll_output() {
            match output {
                LeaderOutput::Propose(_) if self.drops_proposals => {}
                LeaderOutput::Propose(action) => _ = self.replica.apply_action(action).unwrap(),
                LeaderOutput::Notify(notice) => {
                    self.hosts.values_mut().for_each(|host| host.connection.handle_notice(&notice));
                }
            }
        }
    }
}
