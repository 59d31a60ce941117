//! Reinstates the breaks and monitor subscriptions that the log has lost and that a running host
//! still applies. See `journal/breaks.md`.

use std::collections::BTreeSet;

use trackmesh_protocol::control::{Checkpoint, RetainedState};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::limits::MAX_OPERATIONS_PER_CHANGE;
use trackmesh_protocol::manifest::{Bus, HostRole, Subscription, TrackKind};
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::operation::Operation;

use super::epoch::EPOCH_AUTHOR;
use super::{ChangeRecord, Quirk, Session};
use crate::CommandError;

/// What the crew has explicitly put on air in the changes that a host has not applied.
#[derive(Default)]
struct ReturnsToAir {
    /// `None` stands for the session.
    ended_breaks: BTreeSet<Option<String>>,
    /// By track and subscriber.
    program_subscriptions: BTreeSet<(String, String)>,
}

impl Session {
    /// Call it before `host` of an earlier epoch joins, so that its first snapshot has the result.
    pub(super) fn reinstate_off_air_state(
        &mut self,
        host: HostId,
        retained: &RetainedState,
    ) -> Result<(), CommandError> {
        let version = retained.checkpoint.manifest_version;
        let is_latest_report = version > self.recovery.reported_version;
        self.recovery.reported_version = version.max(self.recovery.reported_version);
        if retained.off_air.is_empty() {
            return Ok(());
        }
        let returns = self.collect_returns_to_air(&retained.checkpoint);
        let mut operations = self.list_lost_breaks(host, retained, &returns, is_latest_report);
        operations.extend(self.list_lost_monitor_subscriptions(host, retained, &returns));
        for operations in operations.chunks(MAX_OPERATIONS_PER_CHANGE) {
            self.change_manifest(EPOCH_AUTHOR, &operations.into(), None)?;
        }
        Ok(())
    }

    /// A token may have the author's name. A reinstatement returns nothing to air, except for the
    /// exceptions to the break of the session with which it starts.
    fn is_reinstatement(&self, change: &ChangeRecord) -> bool {
        change.author == EPOCH_AUTHOR
            && (self.has_quirk(Quirk::AmbiguousEpochAuthor)
                || Vec::from(change.operations.clone()).first()
                    == Some(&Operation::StartBreak { host: None }))
    }

    /// Omits a change that the history has evicted, so the crew must repeat that one.
    fn collect_returns_to_air(&self, checkpoint: &Checkpoint) -> ReturnsToAir {
        let changes = (self.history.list_after(checkpoint.manifest_version))
            .filter(|it| it.timestamp > checkpoint.timestamp && !self.is_reinstatement(it));
        let mut returns = ReturnsToAir::default();
        for operation in changes.flat_map(|change| Vec::from(change.operations.clone())) {
            match operation {
                Operation::EndBreak { host } => {
                    returns.ended_breaks.insert(host);
                }
                Operation::Subscribe { host, track, bus: Some(Bus::Program), .. } => {
                    returns.program_subscriptions.insert((track, host));
                }
                _ => {}
            }
        }
        returns
    }

    /// The break of `reporter` always counts, because its audio is still off air. Those of others,
    /// which may have restarted, count only if no host has reported as late a manifest.
    fn list_lost_breaks(
        &self,
        reporter: HostId,
        RetainedState { off_air, .. }: &RetainedState,
        ReturnsToAir { ended_breaks, .. }: &ReturnsToAir,
        is_latest_report: bool,
    ) -> Vec<Operation> {
        if ended_breaks.contains(&None) {
            return Vec::new();
        }
        let breaks = &self.manifest.breaks;
        let starts_session_break =
            is_latest_report && off_air.is_session_in_break && !breaks.is_session_wide();
        let mut operations =
            Vec::from_iter(starts_session_break.then_some(Operation::StartBreak { host: None }));
        let performers =
            self.manifest.hosts.iter().filter(|(_, host)| host.role == HostRole::Performer);
        for (id, performer) in performers {
            let host = Some(performer.name.clone());
            let is_reported = (is_latest_report || *id == reporter)
                && off_air.is_in_break(&performer.name)
                && !ended_breaks.contains(&host);
            match (breaks.contains(*id), is_reported, starts_session_break) {
                (false, true, false) => operations.push(Operation::StartBreak { host }),
                (false, false, true) => operations.push(Operation::EndBreak { host }),
                _ => {}
            }
        }
        operations
    }

    /// Moves only existing subscriptions, because a lost one airs nothing.
    fn list_lost_monitor_subscriptions(
        &self,
        reporter: HostId,
        retained: &RetainedState,
        returns: &ReturnsToAir,
    ) -> Vec<Operation> {
        let own_names = retained.tracks.keys().chain(&retained.unedited_tracks);
        let own_names = BTreeSet::from_iter(own_names.map(|name| fold_name(name)));
        let mut operations = Vec::new();
        for track in self.manifest.tracks.values() {
            let is_publisher = track.publisher == reporter;
            // The lost commands may have renamed it, and its encoder then returns to it.
            let may_be_renamed = is_publisher
                && track.kind == TrackKind::Audio
                && !own_names.contains(&fold_name(track.local_name()));
            let source =
                if may_be_renamed { &self.manifest.hosts[&reporter].name } else { &track.name };
            for (id, &Subscription { priority, standby, quality, bus, .. }) in &track.subscriptions
            {
                if bus == Bus::Program
                    && (is_publisher || *id == reporter)
                    && let host = &self.manifest.hosts[id].name
                    && retained.off_air.has_monitor_subscription(source, host)
                    && !returns.program_subscriptions.contains(&(track.name.clone(), host.clone()))
                {
                    let (host, track, bus) = (host.clone(), track.name.clone(), Some(Bus::Monitor));
                    operations.push(Operation::Subscribe {
                        host,
                        track,
                        priority,
                        standby,
                        quality,
                        bus,
                    });
                }
            }
        }
        operations
    }
}
