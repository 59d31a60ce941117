//! The file that describes the control hosts of a run, so that no shard expands the scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use trackmesh_checker::{Fault, HostIndex};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::validation::validate_range;

use crate::fault::{ClusterView, FaultKind, Victim, VictimSelector};
use crate::workload::{Action, DRAIN_US, Workload};

pub const ROSTER_FILE_NAME: &str = "control-hosts.roster";
/// Ends with the format version.
const MAGIC: &[u8] = b"trackmesh-roster 3\n";

/// Times are workload times.
#[derive(Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Unless empty, replaces the URLs in the invitations.
    pub director_urls: Vec<String>,
    /// Unless empty, replaces `director_urls` for the hosts of each site.
    pub site_director_urls: Vec<Vec<String>>,
    pub(super) end_us: i64,
    pub(super) site_delays_us: Vec<Vec<i64>>,
    /// The lower index first.
    pub(super) unreachable_pairs: BTreeSet<(HostIndex, HostIndex)>,
    pub(super) sessions: Vec<RosterSession>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RosterSession {
    pub start_us: Option<i64>,
    /// By host name.
    pub hosts: BTreeMap<String, RosterHost>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RosterHost {
    pub index: HostIndex,
    pub invitation: Secret,
    pub site: usize,
    pub uplink_limit_bps: u64,
    pub loss: f64,
    /// In order of time.
    pub outages: Vec<Outage>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Outage {
    pub fault: Fault,
    pub start_us: i64,
    /// When the host restarts, if it does.
    pub end_us: Option<i64>,
    /// True for a hang, false for a crash.
    pub keeps_connection_open: bool,
}

/// One of `count` parts of a run. Of the control hosts, it has those with `index` modulo `count`.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Shard {
    pub fn new(index: u32, count: u32) -> Result<Self> {
        validate_range("shard_count", count, 1..=u32::MAX)?;
        validate_range("shard_index", index, 0..=count - 1)?;
        Ok(Self { index, count })
    }

    pub(super) fn contains_host(self, host: HostIndex) -> bool {
        host % self.count == self.index
    }
}

impl Roster {
    /// `invitations` is indexed by host.
    pub fn new(workload: &Workload, invitations: &[Secret]) -> Result<Self> {
        let mut outages = collect_outages(workload)?;
        let mut describe_host = |index: HostIndex| {
            let access_link = &workload.network.access_links[index as usize];
            RosterHost {
                index,
                invitation: invitations[index as usize].clone(),
                site: access_link.site,
                uplink_limit_bps: workload.hosts[index as usize].uplink_limit_bps,
                loss: access_link.loss,
                outages: outages.remove(&index).unwrap_or_default(),
            }
        };
        let mut sessions = Vec::new();
        for session in &workload.sessions[workload.count_daemon_sessions()..] {
            let hosts = session.hosts.iter();
            let hosts = hosts.map(|(name, index)| (name.clone(), describe_host(*index))).collect();
            sessions.push(RosterSession { start_us: session.start_us, hosts });
        }
        Ok(Self {
            director_urls: Vec::new(),
            site_director_urls: Vec::new(),
            end_us: workload.end_us + DRAIN_US,
            site_delays_us: workload.network.site_delays_us.clone(),
            unreachable_pairs: workload.network.unreachable_pairs.iter().copied().collect(),
            sessions,
        })
    }

    /// The file contains the invitations, so only its owner may read it.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        trackmesh_support::write_secret_file(path, &[MAGIC, &encode_wire(self)].concat())
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let describe_failure = || format!("cannot read roster_file={path:?}");
        let bytes = std::fs::read(path).with_context(describe_failure)?;
        ensure!(
            bytes.starts_with(MAGIC),
            "roster_file={path:?} was not written by `trackmesh lab prepare` of this release"
        );
        decode(&bytes[MAGIC.len()..]).with_context(describe_failure)
    }
}

fn collect_outages(workload: &Workload) -> Result<BTreeMap<HostIndex, Vec<Outage>>> {
    let mut outages = BTreeMap::<_, Vec<_>>::new();
    for timed_action in &workload.timeline {
        let Action::StartFault(fault) = &timed_action.action else { continue };
        if !fault.targets_control_host(workload) {
            continue;
        }
        let session = &workload.sessions[fault.session as usize];
        let (FaultKind::Crash | FaultKind::Hang, Victim::Host(name)) = (fault.kind, &fault.victim)
        else {
            bail!(
                "kind={} with victim={:?} does not apply to the control hosts of session={:?}; \
                 expected a crash or hang of a named host or of a share",
                fault.kind,
                fault.victim,
                session.name
            );
        };
        let end = workload.timeline.iter().find(|end| end.action == Action::EndFault(fault.index));
        let active_fault =
            VictimSelector::default().resolve_fault(workload, fault, &ClusterView::default())?;
        outages.entry(session.hosts[name]).or_default().push(Outage {
            fault: active_fault.to_recorded_fault(),
            start_us: timed_action.time_us,
            end_us: end.map(|end| end.time_us),
            keeps_connection_open: fault.kind == FaultKind::Hang,
        });
    }
    Ok(outages)
}
