//! The committed state of one session, its manifest changes and its plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId, TrackId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::name::ExpandedNames;
use trackmesh_protocol::off_air::OffAirRecord;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::plan::{Plan, PlanDelta};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

use super::changes::NameCache;
use super::earlier_processes::EarlierProcesses;
use super::ended_sessions::EndObservers;
use super::epoch::RecoveryState;
use super::fences::Fences;
use super::idempotency::{IdempotencyTable, Receipt};
use super::membership::StoredInvitation;
use super::pool::{PoolLoadCache, PoolRelay};
use super::{
    BoundedLog, EditStore, IncidentLog, Member, MemberStatus, PackedOperations, Quirk, Uplink,
};
use crate::command::{CommandError, CommandResult, Response};
use crate::rate_limit::RequestLimit;
use crate::{CheckpointSigner, DownHostCache, RulesVersion};

/// Changes plus their operations that the history retains.
const MAX_HISTORY_WEIGHT: usize = 4096;
/// Updates plus their operations and routes that a replica retains for hosts that lag or resume.
const MAX_UPDATE_WEIGHT: usize = 4096;
const UPDATE_RETENTION_US: u64 = 20_000_000;

/// Identifies a session. Unlike its name, the value is never reused.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
#[serde(transparent)]
pub struct SessionId(pub u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    pub id: SessionId,
    pub name: Arc<str>,
    pub created_at: SessionTimestamp,
    /// The time of the latest command, which is the current time while one is applied.
    pub updated_at: SessionTimestamp,
    /// The rules of the command that is being applied. Not stored: every command sets it.
    #[serde(skip)]
    pub rules_version: RulesVersion,
    pub manifest: Arc<Manifest>,
    /// May refer to hosts and tracks that `manifest` no longer has, until the next planner run.
    pub plan: Arc<Plan>,
    /// The hosts of `manifest` that have joined at least once.
    pub members: Arc<BTreeMap<HostId, Member>>,
    /// The greatest incarnation of any removed host. A new host continues after it, because it may
    /// have the same name, and readers order frames by track name and incarnation.
    #[serde(default)]
    pub(super) removed_incarnation: Incarnation,
    /// Incarnations up to this one may have been assigned in an earlier epoch.
    #[serde(default)]
    pub(super) epoch_incarnation: Incarnation,
    /// The first revision of the current epoch.
    #[serde(default)]
    pub epoch_revision: u64,
    #[serde(default)]
    pub(super) recovery: RecoveryState,
    /// That of the group.
    #[serde(default)]
    pub(crate) signer: CheckpointSigner,
    /// That of the group.
    #[serde(default)]
    pub is_restore_unconfirmed: bool,
    /// `None` until the first command without `Quirk::LegacyFences`.
    #[serde(default)]
    pub(super) fences: Option<Fences>,
    /// Those of deleted sessions with the same name, and of lost commands.
    #[serde(default)]
    pub(super) earlier_processes: EarlierProcesses,
    pub edits: EditStore,
    #[serde(default)]
    pub(crate) off_air: Arc<OffAirRecord>,
    /// Indexed by manifest version.
    pub history: BoundedLog<ChangeRecord, MAX_HISTORY_WEIGHT>,
    /// No host receives it, and a change has no revision.
    #[serde(default)]
    pub incidents: Arc<IncidentLog>,
    /// The index of the latest update.
    pub revision: u64,
    /// Indexed by revision. Not stored: a host that needs a missing update receives a snapshot.
    #[serde(skip)]
    pub updates: BoundedLog<LoggedUpdate, MAX_UPDATE_WEIGHT>,
    pub(super) invitations: Arc<BTreeMap<HostId, StoredInvitation>>,
    /// The hosts of `manifest` that are pool relays.
    #[serde(default)]
    pub pool_relays: OrdMap<HostId, PoolRelay>,
    #[serde(skip)]
    pub(super) pool_load_cache: PoolLoadCache,
    #[serde(skip)]
    pub(crate) down_host_cache: DownHostCache,
    pub(super) idempotency: IdempotencyTable,
    /// Not stored: only admission reads it, never a command.
    #[serde(skip)]
    pub(crate) saved_requests: RequestLimit,
    #[serde(skip)]
    pub(super) name_cache: NameCache,
    /// Stored, so that the first change after a snapshot is loaded does not fold them again.
    #[serde(default)]
    pub(super) expanded_names: Arc<ExpandedNames>,
    #[serde(skip)]
    pub(super) end_observers: EndObservers,
}

/// One saved change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeRecord {
    pub version: u64,
    pub timestamp: SessionTimestamp,
    pub author: String,
    pub operations: PackedOperations,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LoggedUpdate {
    pub audience: Audience,
    pub update: SessionUpdate,
    pub(crate) logged_at: SessionTimestamp,
}

/// The hosts that receive an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    All,
    Host(HostId),
    /// Only the crew can observe the change.
    None,
}

impl Session {
    pub fn find_publisher(&self, track: TrackId) -> Option<HostId> {
        self.manifest.tracks.get(&track).map(|track| track.publisher)
    }

    /// Returns the manifest that a change would save.
    pub fn derive_manifest(
        &self,
        operations: &[Operation],
        expected_version: Option<u64>,
    ) -> Result<Manifest, CommandError> {
        let current = self.manifest.version;
        match expected_version {
            Some(expected) if expected != current => {
                Err(CommandError::VersionConflict { expected, current })
            }
            _ => Ok(self.manifest.apply_with_rules(
                operations,
                self.recovery.min_version,
                self.has_quirk(Quirk::NoOffAirRecord),
            )?),
        }
    }

    /// Lists the hosts whose connections have a message since the earlier state `previous`.
    /// Returns `None` if that may be any host.
    pub fn list_concerned_hosts(&self, previous: &Self) -> Option<Vec<HostId>> {
        if !Arc::ptr_eq(&self.members, &previous.members) || !self.has_same_fences(previous) {
            return None;
        }
        // The peers of a publisher that is down keep its edits and routes for it.
        let is_down = |host| {
            self.members.get(&host).is_some_and(|member| member.status == MemberStatus::Down)
        };
        let mut hosts = Vec::new();
        for revision in previous.revision + 1..=self.revision {
            match self.updates.get(revision)?.audience {
                Audience::Host(host) if !is_down(host) => hosts.push(host),
                Audience::Host(_) | Audience::All => return None,
                Audience::None => {}
            }
        }
        Some(hosts)
    }

    pub(crate) fn may_link(&self, first: HostId, second: HostId) -> bool {
        let hosts = &self.manifest.hosts;
        let pair = hosts.get(&first).zip(hosts.get(&second));
        first != second && pair.is_some_and(|(first, second)| first.may_link_to(second))
    }

    /// Records a change that no host needs to know.
    pub(super) fn advance_revision(&mut self) {
        if !self.has_quirk(Quirk::SparseRevisions) {
            self.log_update(Audience::None, SessionUpdate::EditsChanged(Vec::new()));
        }
    }

    pub(super) fn log_update(&mut self, audience: Audience, update: SessionUpdate) {
        let element_count = match &update {
            SessionUpdate::ManifestChanged { operations, .. }
            | SessionUpdate::ManifestChangedAfterGap { operations, .. } => operations.len(),
            SessionUpdate::RoutesChanged { routes, .. } => routes.len(),
            SessionUpdate::EditsChanged(edits) => edits.len(),
            SessionUpdate::HiddenTracksRemoved(removals) => removals.len(),
            SessionUpdate::PeerChanged { .. }
            | SessionUpdate::HiddenPeerChanged { .. }
            | SessionUpdate::PoolRelayChanged { .. }
            | SessionUpdate::EditChanged(_) => 0,
        };
        self.revision += 1;
        let logged_at = self.updated_at;
        self.updates.evict_entries(|old| logged_at.0 - old.logged_at.0 > UPDATE_RETENTION_US);
        self.updates.push(
            self.revision,
            LoggedUpdate { audience, update, logged_at },
            1 + element_count,
        );
    }

    pub(super) fn change_manifest(
        &mut self,
        author: &str,
        operations: &Arc<[Operation]>,
        expected_version: Option<u64>,
    ) -> Result<Receipt, CommandError> {
        let mut manifest = self.derive_manifest(operations, expected_version)?;
        manifest.hosts_on_scene.take_if(|_| self.has_quirk(Quirk::NoDerivedNames));
        let manifest = Arc::new(manifest);
        let (previous_version, version) = (self.manifest.version, manifest.version);
        let cost = self.manifest.estimate_change_cost(operations);
        self.saved_requests.record_request(self.updated_at, cost);
        if operations.iter().any(|operation| matches!(operation, Operation::RemoveHost { .. })) {
            self.remove_members(|host| !manifest.hosts.contains_key(&host));
        }
        self.record_added_performers(&manifest);
        self.record_added_tracks(&manifest);
        if !self.has_quirk(Quirk::NoOffAirRecord) {
            let find_edit_end = |track| self.edits.list_hiding_ends(track).max();
            let manifests = [&*self.manifest, &manifest];
            let off_air = Arc::make_mut(&mut self.off_air);
            let removals = off_air.record_change(manifests, self.updated_at, find_edit_end);
            if !removals.is_empty() {
                self.log_update(Audience::All, SessionUpdate::HiddenTracksRemoved(removals));
            }
        }
        self.edits.prune_removed_tracks(&manifest);
        self.manifest = manifest;
        let record = ChangeRecord {
            version,
            timestamp: self.updated_at,
            author: author.to_owned(),
            operations: operations.into(),
        };
        let weight = 1 + operations.len() + record.operations.count_size_weight(self.rules_version);
        self.history.push(version, record, weight);
        let operations = operations.clone();
        let update = if version == previous_version + 1 {
            SessionUpdate::ManifestChanged { version, operations }
        } else {
            SessionUpdate::ManifestChangedAfterGap { previous_version, version, operations }
        };
        self.log_update(Audience::All, update);
        self.reinstate_edits();
        Ok(Receipt::Change { version })
    }

    /// Call it before the hosts for which `is_removed` holds leave the manifest.
    pub(super) fn remove_members(&mut self, is_removed: impl Fn(HostId) -> bool) {
        self.record_removals(&is_removed);
        let members = Arc::make_mut(&mut self.members);
        for (_, member) in members.extract_if(.., |id, _| is_removed(*id)) {
            self.removed_incarnation =
                self.removed_incarnation.max(member.get_publisher_incarnation());
        }
        Arc::make_mut(&mut self.invitations).retain(|id, _| !is_removed(*id));
    }

    /// Accepts a delta planned from an older manifest, because under continuous changes every
    /// delta is. The leader plans again for the newer version.
    pub(super) fn commit_plan(
        &mut self,
        delta: &PlanDelta,
        uplinks: &BTreeMap<HostId, Uplink>,
    ) -> CommandResult {
        let (base_version, current) = (delta.base_version, self.plan.version);
        if base_version != current {
            return Err(CommandError::StalePlan { base_version, current });
        }
        Arc::make_mut(&mut self.plan).apply_delta(delta);
        for (host, uplink) in uplinks {
            if let Some(member) = Arc::make_mut(&mut self.members).get_mut(host) {
                member.uplink = Some(uplink.clone());
            }
        }
        let mut by_publisher = BTreeMap::<HostId, (Vec<Arc<Route>>, Vec<StreamId>)>::new();
        // The last route of a removed track also retires its predecessor only once it is adopted.
        for route in &delta.routes {
            by_publisher.entry(route.publisher()).or_default().0.push(route.clone());
        }
        for stream in &delta.removed {
            if let Some(publisher) = self.find_publisher(stream.track) {
                by_publisher.entry(publisher).or_default().1.push(*stream);
            }
        }
        if by_publisher.is_empty() {
            self.advance_revision();
        }
        for (publisher, (routes, removed)) in by_publisher {
            let update = SessionUpdate::RoutesChanged { routes, removed };
            self.log_update(Audience::Host(publisher), update);
        }
        Ok(Response::Done)
    }
}
