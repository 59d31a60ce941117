//! Validates and numbers the timed changes, edits and faults of a scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use trackmesh_checker::{Change, SessionIndex, Subscription};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::units::HumanDuration;
use trackmesh_protocol::validation::validate_range;

use super::expansion::{convert_bitrate, convert_duration, validate_share};
use super::layouts::list_slot_sizes;
use super::{Overrides, Scenario, SessionSettings, TimedEdit, TimedFault};
use crate::fault::{Fault, FaultKind, Phase, StallSchedule, Victim};
use crate::random::derive_random;
use crate::workload::{
    Action, EditAction, EditTarget, ManifestChange, ScheduledEdit, Session, TimedAction, Workload,
};

/// Of one entry of `edits`.
const MAX_EDIT_COUNT: u32 = 1_000_000;

/// Converts the times of a scenario file to workload time.
#[derive(Clone, Copy)]
pub(super) struct TimeScale {
    pub warm_up_us: i64,
    pub end_us: i64,
    pub declared_duration: HumanDuration,
}

impl TimeScale {
    pub fn new(scenario: &Scenario, overrides: &Overrides) -> Result<Self> {
        let duration = overrides.duration.map_or(scenario.duration, HumanDuration);
        let shortest = duration.min(scenario.duration);
        ensure!(shortest.0.as_secs() >= 1, "duration={shortest} must be at least 1s");
        let warm_up_us = convert_duration("warm_up", scenario.warm_up)?;
        let end_us = warm_up_us + convert_duration("duration", duration)?;
        Ok(Self { warm_up_us, end_us, declared_duration: scenario.duration })
    }

    fn scale_duration(self, parameter: &str, value: HumanDuration) -> Result<i64> {
        let limit = self.declared_duration;
        ensure!(value <= limit, "{parameter}={value} exceeds the scenario's duration={limit}");
        Ok((value.0.div_duration_f64(limit.0) * (self.end_us - self.warm_up_us) as f64).round()
            as i64)
    }

    pub fn convert_time(self, at: HumanDuration) -> Result<i64> {
        Ok(self.warm_up_us + self.scale_duration("at", at)?)
    }
}

/// What the crew of one session does, in workload time and in any order.
#[derive(Default)]
pub(super) struct Activity {
    /// Follows the declarations and the first subscriptions.
    pub setup: Vec<Operation>,
    pub changes: Vec<(i64, Vec<Operation>)>,
    pub edits: Vec<PlannedEdit>,
}

pub(super) struct PlannedEdit {
    pub time_us: i64,
    pub track: String,
    pub operation: EditOperation,
    pub target: EditTarget,
    pub clear_after_us: Option<i64>,
}

pub(super) struct Timeline {
    pub scale: TimeScale,
    actions: Vec<TimedAction>,
    change_count: u32,
    edit_count: u32,
    fault_count: u32,
}

impl Timeline {
    pub fn new(scale: TimeScale) -> Self {
        Self { scale, actions: Vec::new(), change_count: 0, edit_count: 0, fault_count: 0 }
    }

    pub fn into_actions(mut self) -> Vec<TimedAction> {
        self.actions.retain(|action| action.time_us <= self.scale.end_us);
        self.actions.sort_by_key(|action| action.time_us);
        self.actions
    }

    fn push_action(&mut self, time_us: i64, action: Action) {
        self.actions.push(TimedAction { time_us, action });
    }

    /// Returns the explicit changes and edits of `settings`.
    pub fn convert_activity(&self, settings: &SessionSettings) -> Result<Activity> {
        let mut activity = Activity::default();
        for change in &settings.changes {
            let time_us = self.scale.convert_time(change.at).context("changes")?;
            activity.changes.push((time_us, change.operations.clone()));
        }
        for edit in &settings.edits {
            activity.edits.extend(self.convert_edits(edit).context("edits")?);
        }
        Ok(activity)
    }

    fn convert_edits(&self, edit: &TimedEdit) -> Result<impl Iterator<Item = PlannedEdit>> {
        let count = edit.count.unwrap_or(1);
        validate_range("count", count, 1..=MAX_EDIT_COUNT)?;
        if let (Some(lead_ms), Some(offset_ms)) = (edit.lead_ms, edit.offset_ms) {
            bail!("lead_ms={lead_ms} excludes offset_ms={offset_ms}");
        }
        let step_ms = i64::from(edit.target_step_ms);
        ensure!(
            step_ms == 0 || edit.lead_ms.or(edit.offset_ms).is_some(),
            "target_step_ms={step_ms} needs lead_ms or offset_ms"
        );
        let start_us = self.scale.convert_time(edit.at)?;
        let interval_us = self.scale.scale_duration("interval", edit.interval)?;
        let scale_delay = |delay| self.scale.scale_duration("clear_after", delay);
        let clear_after_us = edit.clear_after.map(scale_delay).transpose()?;
        Ok((0..i64::from(count)).map(move |index| {
            let add_steps = |first_ms| (i64::from(first_ms) + index * step_ms) * 1000;
            let lead = edit.lead_ms.map(add_steps).map(EditTarget::LeadUs);
            let offset = edit.offset_ms.map(add_steps).map(EditTarget::OffsetUs);
            PlannedEdit {
                time_us: start_us + index * interval_us,
                track: edit.track.clone(),
                operation: edit.operation,
                target: lead.or(offset).unwrap_or(EditTarget::NextFrame),
                clear_after_us,
            }
        }))
    }

    /// Schedules `changes` and returns the change for `setup`. Each is applied to a manifest
    /// here, so that an invalid operation is reported before the run.
    pub fn add_changes(
        &mut self,
        index: SessionIndex,
        session: &Session,
        setup: Vec<Operation>,
        mut changes: Vec<(i64, Vec<Operation>)>,
    ) -> Result<ManifestChange> {
        let mut manifest = Manifest::default();
        let mut previous = BTreeSet::new();
        let mut previous_sizes = BTreeMap::new();
        let mut build_change = |operations: Vec<Operation>| -> Result<ManifestChange> {
            manifest = manifest.apply_operations(&operations)?;
            let removed_names = operations.iter().filter_map(|operation| match operation {
                Operation::RemoveHost { host } => Some(host),
                _ => None,
            });
            let removed_hosts =
                removed_names.filter_map(|name| session.hosts.get(name)).copied().collect();
            let current = list_subscriptions(session, &manifest)?;
            let effect = Change {
                change: self.change_count,
                session: index,
                cleared_hosts: Vec::new(),
                unsubscribed: previous.difference(&current).copied().collect(),
                subscribed: current.difference(&previous).copied().collect(),
            };
            self.change_count += 1;
            previous = current;
            let sizes = list_slot_sizes(session, &manifest);
            let slot_sizes = (sizes.keys().chain(previous_sizes.keys()))
                .filter(|subscription| sizes.get(subscription) != previous_sizes.get(subscription))
                .map(|subscription| (*subscription, sizes.get(subscription).copied()))
                .collect();
            previous_sizes = sizes;
            Ok(ManifestChange { operations, effect, removed_hosts, slot_sizes })
        };
        let setup = build_change(setup)?;
        changes.sort_by_key(|(time_us, _)| *time_us);
        for (time_us, operations) in changes {
            let at_ms = (time_us - self.scale.warm_up_us) / 1000;
            let change =
                build_change(operations).with_context(|| format!("change at={at_ms}ms"))?;
            self.actions.push(TimedAction { time_us, action: Action::Change(change) });
        }
        Ok(setup)
    }

    /// Returns whether `setup`, or a later change of its session, fills a slot.
    pub fn has_slots(&self, setup: &ManifestChange) -> bool {
        !setup.slot_sizes.is_empty()
            || self.actions.iter().any(|timed_action| {
                matches!(&timed_action.action, Action::Change(change)
                    if change.effect.session == setup.effect.session && !change.slot_sizes.is_empty())
            })
    }

    pub fn add_edit(
        &mut self,
        workload: &Workload,
        session: &Session,
        edit: &PlannedEdit,
    ) -> Result<()> {
        let track = session.require_track(&edit.track)?;
        ensure!(
            !matches!(edit.operation, EditOperation::Clear { .. }),
            "operation=clear needs an edit ID; use clear_after"
        );
        edit.operation.validate_for_track(&edit.track, workload.tracks[track as usize].kind)?;
        let command = self.edit_count;
        let mut schedule_edit = |time_us, target, action| {
            let edit = ScheduledEdit { command: self.edit_count, track, target, action };
            self.edit_count += 1;
            self.push_action(time_us, Action::Edit(edit));
        };
        schedule_edit(edit.time_us, edit.target, EditAction::Apply(edit.operation));
        if let Some(delay_us) = edit.clear_after_us {
            // The next frame is never too late, but it could precede a distant target.
            let target = match edit.target {
                EditTarget::LeadUs(lead_us) | EditTarget::OffsetUs(lead_us)
                    if lead_us * 2 > delay_us =>
                {
                    edit.target
                }
                _ => EditTarget::NextFrame,
            };
            schedule_edit(edit.time_us + delay_us, target, EditAction::Clear { command });
        }
        Ok(())
    }

    /// Adds one fault, or with `victims`, `host_share` or `peers` one for each victim and peer.
    pub fn add_faults(&mut self, workload: &Workload, settings: &TimedFault) -> Result<()> {
        let TimedFault { kind, victims, peers, .. } = settings;
        if !peers.is_empty() {
            ensure!(settings.peer.is_none(), "peers={peers:?} excludes peer");
            return peers.iter().try_for_each(|peer| {
                let (peer, peers) = (Some(peer.clone()), Vec::new());
                self.add_faults(workload, &TimedFault { peer, peers, ..settings.clone() })
            });
        }
        if settings.every_session {
            ensure!(
                settings.session.is_none()
                    && settings.host_share.is_none()
                    && !kind.targets_director(),
                "every_session excludes session, host_share and the kinds that apply to replicas"
            );
            return workload.sessions.iter().try_for_each(|session| {
                let session = Some(session.name.clone());
                let fault = TimedFault { session, every_session: false, ..settings.clone() };
                self.add_faults(workload, &fault)
            });
        }
        if !victims.is_empty() {
            ensure!(
                settings.victim.is_none() && settings.host_share.is_none(),
                "victims={victims:?} excludes victim and host_share"
            );
            let group = [Victim::Group(victims.clone())];
            let victims = if *kind == FaultKind::Partition { &group[..] } else { victims };
            return victims.iter().try_for_each(|victim| {
                self.add_fault(
                    workload,
                    &TimedFault { victim: Some(victim.clone()), ..settings.clone() },
                )
            });
        }
        ensure!(*kind != FaultKind::Partition, "kind={kind} needs victims");
        let Some(share) = settings.host_share else { return self.add_fault(workload, settings) };
        ensure!(
            matches!(settings.victim, None | Some(Victim::LargestUplink)),
            "host_share={share} excludes each victim except largest_uplink"
        );
        let prefix = settings.session.as_deref().unwrap_or_default();
        let mut hosts: Vec<_> = (workload.hosts.iter().zip(&workload.network.access_links))
            .filter(|(host, _)| workload.sessions[host.session as usize].name.starts_with(prefix))
            .collect();
        ensure!(!hosts.is_empty(), "no session's name starts with session={prefix:?}");
        let count = (validate_share("host_share", share)? * hosts.len() as f64).ceil();
        let random = &mut derive_random(workload.seed, "fault victims", self.fault_count);
        if settings.victim.is_some() {
            hosts.sort_by_key(|(_, link)| std::cmp::Reverse(link.uplink_bps));
            hosts.truncate(count as usize);
        }
        hosts.sample(random, count as usize).try_for_each(|(host, _)| {
            let victim = Some(Victim::Host(host.name.clone()));
            let session = Some(workload.sessions[host.session as usize].name.clone());
            self.add_fault(workload, &TimedFault { victim, session, ..settings.clone() })
        })
    }

    fn add_fault(&mut self, workload: &Workload, settings: &TimedFault) -> Result<()> {
        let index = self.fault_count;
        self.fault_count += 1;
        let session = match &settings.session {
            Some(name) => (workload.sessions.iter().position(|session| session.name == *name))
                .with_context(|| format!("session={name:?} is not declared"))?,
            None => 0,
        };
        let kind = settings.kind;
        let default_victim = match kind {
            FaultKind::DirectorRestore => Victim::AllReplicas,
            _ if kind.targets_director() => Victim::Leader,
            _ => Victim::BusiestRelay,
        };
        let victim = settings.victim.clone().unwrap_or(default_victim);
        let fault =
            Fault { index, kind, session: session as u32, victim, peer: settings.peer.clone() };
        validate_fault(workload, &fault)?;

        let jitter_us = self.scale.scale_duration("jitter", settings.jitter)?;
        let earliest_us = self.scale.convert_time(settings.at)?;
        let latest_us = (earliest_us + jitter_us).min(self.scale.end_us);
        let time_us =
            derive_random(workload.seed, "fault time", index).random_range(earliest_us..=latest_us);
        self.push_action(time_us, Action::StartFault(fault));
        let scale_duration = |duration| self.scale.scale_duration("duration", duration);
        let duration_us = settings.duration.map(scale_duration).transpose()?;
        let end_us = duration_us.map_or(i64::MAX, |duration_us| time_us + duration_us);
        if let FaultKind::ProcessStalls(share) | FaultKind::MachineStalls(share) = kind {
            let schedule = StallSchedule::new(workload.seed, index, share);
            self.add_stalls(index, schedule, time_us..end_us.min(self.scale.end_us));
        }
        self.push_action(end_us, Action::EndFault(index));
        Ok(())
    }

    fn add_stalls(&mut self, index: u32, mut schedule: StallSchedule, period_us: Range<i64>) {
        let mut stall_us = schedule.find_next_stall(period_us.start);
        while stall_us.start < period_us.end {
            self.push_action(
                stall_us.start.max(period_us.start),
                Action::Stall(index, Phase::Start),
            );
            self.push_action(stall_us.end.min(period_us.end), Action::Stall(index, Phase::End));
            stall_us = schedule.find_next_stall(stall_us.end);
        }
    }
}

fn validate_fault(workload: &Workload, fault: &Fault) -> Result<()> {
    let kind = fault.kind;
    match kind {
        FaultKind::UplinkFactor(factor) => validate_range("uplink_factor", factor, 0.001..=1000.0)?,
        FaultKind::StageSlowdown(factor) => validate_range("stage_slowdown", factor, 1.0..=1000.0)?,
        FaultKind::LanTraffic(rate) => {
            convert_bitrate("lan_traffic", rate)?;
        }
        FaultKind::Loss(share)
        | FaultKind::Duplication(share)
        | FaultKind::Reordering(share)
        | FaultKind::BusyShare(share) => {
            validate_share("share", share).with_context(|| kind.to_string())?;
        }
        FaultKind::ProcessStalls(share)
        | FaultKind::MachineStalls(share)
        | FaultKind::UplinkStalls(share) => {
            validate_range("share", share, 0.001..=0.9).with_context(|| kind.to_string())?
        }
        FaultKind::Downlink(rate) => {
            convert_bitrate("downlink", rate)?;
        }
        FaultKind::DirectorDelay(delay) => {
            convert_duration("director_delay", delay)?;
        }
        _ => {}
    }
    ensure!(fault.peer.is_none() || kind.accepts_peer(), "kind={kind} takes no peer");
    let victims = match &fault.victim {
        Victim::Group(victims) => victims,
        victim => std::slice::from_ref(victim),
    };
    for victim in victims.iter().chain(&fault.peer) {
        match victim {
            Victim::Host(name) => {
                workload.sessions[fault.session as usize].require_host(name)?;
            }
            Victim::Replica(replica) => {
                validate_range("replica", *replica, 0..=workload.replica_count - 1)?
            }
            _ => {}
        }
        let is_applicable = match kind {
            FaultKind::Partition => true,
            FaultKind::DirectorRestore => *victim == Victim::AllReplicas,
            _ => victim.is_replica() == kind.targets_director(),
        };
        ensure!(is_applicable, "kind={kind} does not apply to victim={victim:?}");
    }
    Ok(())
}

fn list_subscriptions(session: &Session, manifest: &Manifest) -> Result<BTreeSet<Subscription>> {
    let mut subscriptions = BTreeSet::new();
    for track in manifest.tracks.values() {
        for host in track.subscriptions.keys() {
            let host = session.require_host(&manifest.hosts[host].name)?;
            subscriptions.insert(Subscription { host, track: session.require_track(&track.name)? });
        }
    }
    Ok(subscriptions)
}
