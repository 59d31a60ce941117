//! The faults that both engines inject.

mod selection;
mod stall;

use std::collections::BTreeSet;

use serde::Deserialize;
use trackmesh_checker::{Event, FaultScope, HostIndex, SessionIndex};
use trackmesh_protocol::units::{Bitrate, HumanDuration};

pub use self::selection::{ClusterView, VictimSelector};
pub(crate) use self::stall::StallSchedule;
use crate::workload::Workload;

/// Each variant says what starts the fault, and what ends it unless that is the plain reverse.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum FaultKind {
    /// The host process is killed. It restarts at the end.
    Crash,
    /// The host process stops without closing a socket. It is killed and restarted at the end.
    Hang,
    /// The host process stops. It resumes at the end, with stale socket buffers.
    Pause,
    /// The host leaves gracefully. It restarts at the end.
    Leave,
    /// The local client stops reading delivered frames.
    StalledReader,
    /// Messages from the director reach the host this much later.
    #[display("director_delay={_0}")]
    DirectorDelay(HumanDuration),
    /// The host's director connections hold all data in both directions. Its datagrams pass.
    DirectorCut,
    /// A second process with the host's key starts on another machine, which no earlier fault
    /// affects. The first process is killed at the end, unless it has exited.
    ReplaceProcess,
    /// The victims, hosts and replicas, reach only each other.
    Partition,
    /// The host's monotonic clock jumps forward by this many milliseconds. Has no end.
    #[display("clock_step_ms={_0}")]
    ClockStepMs(u32),
    /// The host's public UDP address changes without notice, and the old one drops all. Has no end.
    AddressChange,
    /// The host process stops repeatedly for 25 to 160 ms, in total for this share of the time.
    #[display("process_stalls={_0}")]
    ProcessStalls(f64),
    /// `ProcessStalls` and `UplinkStalls` at the same times, as when a hypervisor stops a machine.
    /// In the simulator, its media stages stop too.
    #[display("machine_stalls={_0}")]
    MachineStalls(f64),
    /// The host's media stages stop.
    StagePause,
    /// Each job of the host's media stages takes this many times as long.
    #[display("stage_slowdown={_0}")]
    StageSlowdown(f64),
    /// The host's forwarding thread measures this much more of its time as busy, but keeps up.
    #[display("busy_share={_0}")]
    BusyShare(f64),
    /// The machine's interface counts other traffic at this rate, which stays in the LAN.
    #[display("lan_traffic_bps={}", _0.0)]
    LanTraffic(Bitrate),

    // `crate::network::Uplink` implements this group.
    /// Datagrams between the victim and the peer, or all hosts, are dropped in both directions.
    Cut,
    /// As `Cut`, for datagrams from the victim only.
    CutOutbound,
    /// As `Cut`, for datagrams to the victim only.
    CutInbound,
    /// The victim's media-sized datagrams are dropped, and its heartbeats pass.
    DropMedia,
    /// The victim's uplink cap is multiplied by this factor, unannounced.
    #[display("uplink_factor={_0}")]
    UplinkFactor(f64),
    /// The victim's uplink holds its datagrams during stalls like those of `ProcessStalls`.
    #[display("uplink_stalls={_0}")]
    UplinkStalls(f64),
    /// The victim's downlink is capped at this rate, unannounced.
    #[display("downlink_bps={}", _0.0)]
    Downlink(Bitrate),
    /// This share of the victim's datagrams is lost, on top of the usual loss.
    #[display("loss={_0}")]
    Loss(f64),
    #[display("duplication={_0}")]
    Duplication(f64),
    #[display("reordering={_0}")]
    Reordering(f64),

    /// The replica is killed. It restarts at the end.
    DirectorCrash,
    DirectorPause,
    /// The replica cannot reach the other replicas. Hosts still reach it.
    DirectorPartition,
    /// As `DirectorCrash`, but connections stay open and unsynced writes are lost.
    DirectorPowerLoss,
    /// The replica's writes fail.
    DirectorDiskFull,
    /// As `DirectorCrash`, and the replica restarts with an empty data directory.
    DirectorDiskLoss,
    /// As `DirectorCrash`, and the replica restarts with its data directory of time 0.
    DirectorDiskRollback,
    /// All replicas are killed. At the end, a new group starts from a backup of time 0.
    DirectorRestore,
    /// The replica's wall clock steps by this many milliseconds. Has no end.
    #[display("director_clock_step_ms={_0}")]
    DirectorClockStepMs(i32),
}

impl FaultKind {
    /// Returns whether the victims are director replicas.
    pub fn targets_director(self) -> bool {
        matches!(
            self,
            Self::DirectorCrash
                | Self::DirectorPause
                | Self::DirectorPartition
                | Self::DirectorPowerLoss
                | Self::DirectorDiskFull
                | Self::DirectorDiskLoss
                | Self::DirectorDiskRollback
                | Self::DirectorRestore
                | Self::DirectorClockStepMs(_)
        )
    }

    /// Returns whether a replica must run as `trackmesh lab run-node` to be the victim.
    pub fn needs_emulated_replica(self) -> bool {
        matches!(
            self,
            Self::DirectorClockStepMs(_) | Self::DirectorDiskFull | Self::DirectorPowerLoss
        )
    }

    pub fn replaces_data_directory(self) -> bool {
        matches!(self, Self::DirectorDiskLoss | Self::DirectorDiskRollback)
    }

    pub fn affects_disk(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            DirectorPowerLoss | DirectorDiskFull | DirectorDiskLoss | DirectorDiskRollback
        )
    }

    /// Returns whether the fault can be limited to the datagrams of one peer.
    pub fn accepts_peer(self) -> bool {
        matches!(
            self,
            Self::Cut
                | Self::CutOutbound
                | Self::CutInbound
                | Self::DropMedia
                | Self::Loss(_)
                | Self::Duplication(_)
                | Self::Reordering(_)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Start,
    End,
}

/// A host or replica, by name or by its role when the fault starts. A role never selects a host
/// that is down.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Victim {
    Host(String),
    /// `MostDependents` with an odd seed, `MostBytesSent` with an even one.
    BusiestRelay,
    /// The host through which most subscriptions to other hosts' tracks pass.
    MostDependents,
    MostBytesSent,
    MostRelayedTracks,
    Random,
    /// With `host_share`, that share of the hosts, in descending order of their uplinks.
    LargestUplink,
    /// The victim of the latest earlier host fault.
    Previous,
    /// The host that was the backup of most children of `Previous`.
    BackupOfPrevious,
    Replica(usize),
    Leader,
    /// Every replica at the site of the leader.
    LeaderSite,
    Follower,
    AllReplicas,
    /// The child of `Previous` with the most hosts below it.
    ChildOfPrevious,
    /// The `victims` of a partition, which are selected in this order.
    #[serde(skip)]
    Group(Vec<Victim>),
}

impl Victim {
    pub fn is_replica(&self) -> bool {
        matches!(
            self,
            Self::Replica(_) | Self::Leader | Self::LeaderSite | Self::Follower | Self::AllReplicas
        )
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub index: u32,
    pub kind: FaultKind,
    /// The session in which hosts are selected.
    pub session: SessionIndex,
    pub victim: Victim,
    /// Limits a network fault to the datagrams exchanged with this host.
    pub peer: Option<Victim>,
}

impl Fault {
    /// Returns whether the victim is a control host, which applies and records the fault itself.
    pub fn targets_control_host(&self, workload: &Workload) -> bool {
        !self.kind.targets_director() && self.session as usize >= workload.count_daemon_sessions()
    }
}

/// A fault whose victims are selected.
#[derive(Clone, Debug, PartialEq)]
pub struct ActiveFault {
    pub index: u32,
    pub kind: FaultKind,
    pub target: FaultTarget,
    pub description: String,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultTarget {
    Host { host: HostIndex, peer: Option<HostIndex> },
    Replicas(Vec<usize>),
    Partition(IsolatedNodes),
}

/// The side of a partition that does not hold a majority of the replicas.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IsolatedNodes {
    pub hosts: BTreeSet<HostIndex>,
    pub replicas: BTreeSet<usize>,
}

impl IsolatedNodes {
    pub fn separates_hosts(&self, host: HostIndex, peer: HostIndex) -> bool {
        self.hosts.contains(&host) != self.hosts.contains(&peer)
    }

    fn list_scopes(&self, workload: &Workload) -> Vec<FaultScope> {
        let mut scopes =
            Vec::from_iter((!self.replicas.is_empty()).then_some(FaultScope::Director));
        for &host in &self.hosts {
            let peers = workload.get_host_session(host).hosts.values().copied();
            let peers = peers.filter(|&peer| self.separates_hosts(host, peer));
            scopes.push(FaultScope::ControlLink(host));
            scopes.extend(peers.map(|peer| FaultScope::Link(host, peer)));
        }
        scopes
    }
}

impl ActiveFault {
    pub fn blocks_director_link(&self, host: HostIndex, replica: usize) -> bool {
        match &self.target {
            FaultTarget::Partition(nodes) => {
                nodes.hosts.contains(&host) != nodes.replicas.contains(&replica)
            }
            _ => self.get_scope() == FaultScope::ControlLink(host),
        }
    }

    /// Returns what the checker excludes while the fault lasts. A partition has several scopes
    /// instead, which `list_events` records.
    pub fn get_scope(&self) -> FaultScope {
        use FaultKind::*;
        match (self.kind, &self.target) {
            (DirectorClockStepMs(_), _) => FaultScope::Network,
            (_, FaultTarget::Replicas(_)) => FaultScope::Director,
            (DirectorDelay(_), &FaultTarget::Host { host, .. }) => FaultScope::DirectorLink(host),
            (DirectorCut, &FaultTarget::Host { host, .. }) => FaultScope::ControlLink(host),
            (ReplaceProcess, &FaultTarget::Host { host, .. }) => FaultScope::Replacement(host),
            (UplinkFactor(..1.0), &FaultTarget::Host { host, .. }) => FaultScope::UplinkDip(host),
            (StalledReader, &FaultTarget::Host { host, .. }) => FaultScope::Reader(host),
            (
                Crash | Hang | Pause | Leave | Cut | CutOutbound | CutInbound | DropMedia,
                &FaultTarget::Host { host, peer: None },
            ) => FaultScope::Host(host),
            (
                Cut | CutOutbound | CutInbound | DropMedia,
                &FaultTarget::Host { host, peer: Some(peer) },
            ) => FaultScope::Link(host, peer),
            _ => FaultScope::Network,
        }
    }

    pub fn to_recorded_fault(&self) -> trackmesh_checker::Fault {
        let description = self.description.clone();
        trackmesh_checker::Fault { fault: self.index, description, scope: self.get_scope() }
    }

    /// Returns the events that record the start of the fault.
    pub fn list_events(&self, workload: &Workload) -> impl Iterator<Item = Event> {
        let scopes = match &self.target {
            FaultTarget::Partition(nodes) => nodes.list_scopes(workload),
            _ => vec![self.get_scope()],
        };
        let stops_group = (self.kind == FaultKind::DirectorCrash || self.kind.affects_disk())
            && matches!(&self.target, FaultTarget::Replicas(replicas) if replicas.len() == workload.replica_count);
        let starts = scopes.into_iter().map(|scope| {
            Event::FaultStarted(Box::new(trackmesh_checker::Fault {
                scope,
                ..self.to_recorded_fault()
            }))
        });
        starts.chain(stops_group.then_some(Event::GroupStopped))
    }
}
