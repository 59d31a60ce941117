//! The director's client: submits changes and edits, and records what the director reports.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use trackmesh_checker::{
    ChangeOutcome, EditVerdict, Event, HostIndex, ManifestRead, PlanObservation, SessionIndex,
};
use trackmesh_director_core::{
    Action, Command, CommandError, CommandResult, CrewRequest, EditRecord, Response, Session,
    SessionId,
};
use trackmesh_protocol::api::PlanView;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;

use super::group::{DirectorGroup, Proposal, Proposer, read_unix_time};
use super::world::World;
use crate::fault::ClusterView;
use crate::playback::{
    describe_active_publishers, describe_dormant_shortfalls, describe_plan, list_backups,
};
use crate::workload::{EditTracker, ManifestChange, ScheduledEdit, convert_verdict};

const INVITATION_VALIDITY_US: i64 = 365 * 86_400_000_000;

#[derive(Clone, Copy)]
pub(super) enum RequestId {
    /// The first queued change of this session.
    Change(SessionIndex),
    Edit(u32),
}

#[expect(clippy::large_enum_variant, reason = "few values exist at a time")]
pub(super) enum CrewInput {
    /// `result` is `None` if the outcome of `action` is unknown.
    Reply {
        request: RequestId,
        action: Action,
        result: Option<CommandResult>,
    },
    SessionChanged(Arc<Session>),
    ClearDue(ScheduledEdit),
}

#[derive(Default)]
struct SessionClient<'a> {
    /// The first is in flight.
    changes: VecDeque<&'a ManifestChange>,
    manifest_version: u64,
    plan: Option<PlanView>,
}

#[derive(Default)]
pub(super) struct Crew<'a> {
    sessions: Vec<SessionClient<'a>>,
    session_indices: BTreeMap<&'a str, SessionIndex>,
    edit_tracker: EditTracker,
    pending_edits: BTreeMap<(SessionId, EditId), u32>,
}

pub(super) fn derive_invitation(host: HostIndex) -> Secret {
    Secret(format!("simulated-invitation-{host}"))
}

fn create_request(world: &World, session: SessionIndex, idempotency_key: String) -> CrewRequest {
    let session = world.workload.sessions[session as usize].name.clone();
    CrewRequest {
        session,
        author: "simulator".to_owned(),
        idempotency_key: Some(idempotency_key),
        end_edits: true,
        ..CrewRequest::default()
    }
}

/// Records the submission of `change`, and returns the action to propose.
fn begin_change(world: &mut World, change: &ManifestChange) -> Action {
    let effect = &change.effect;
    world.record_event(Event::ChangeSubmitted(Box::new(effect.clone())));
    for &host in &change.removed_hosts {
        world.removed_hosts.insert(host);
        world.record_event(Event::HostRemoved { change: effect.change, host });
    }
    Action::ChangeManifest {
        request: create_request(world, effect.session, format!("change-{}", effect.change)),
        operations: change.operations.as_slice().into(),
        expected_version: None,
    }
}

fn record_change_result(world: &mut World, change: &ManifestChange, result: Option<CommandResult>) {
    let outcome = match result {
        Some(Ok(Response::Changed { version })) => ChangeOutcome::Saved { version },
        Some(Err(error)) => ChangeOutcome::Rejected { reason: error.to_string() },
        _ => ChangeOutcome::Unknown,
    };
    world.record_event(Event::ChangeAnswered { change: change.effect.change, outcome });
}

impl<'a> Crew<'a> {
    pub fn set_up_sessions(world: &mut World<'a>, group: &mut DirectorGroup) -> Result<Self> {
        let mut crew = Self { edit_tracker: EditTracker::new(world.workload), ..Self::default() };
        let timestamp = read_unix_time(world.now_us);
        let mut commit = |world: &mut World, action| {
            group.commit_command(world, Command::new(timestamp, action))
        };
        for (session, index) in world.workload.sessions.iter().zip(0..) {
            crew.sessions.push(SessionClient::default());
            crew.session_indices.insert(&session.name, index);
            commit(world, Action::CreateSession { session: session.name.clone() })?;
            let action = begin_change(world, &session.setup);
            let response = commit(world, action)?;
            record_change_result(world, &session.setup, Some(Ok(response)));
            for (name, &host) in &session.hosts {
                let action = Action::CreateInvitation {
                    session: session.name.clone(),
                    host: name.clone(),
                    hash: derive_invitation(host).compute_hash(),
                    expires_at: read_unix_time(INVITATION_VALIDITY_US),
                };
                commit(world, action)?;
            }
        }
        Ok(crew)
    }

    pub fn enqueue_change(&mut self, world: &mut World, change: &'a ManifestChange) {
        let changes = &mut self.sessions[change.effect.session as usize].changes;
        changes.push_back(change);
        if changes.len() == 1 {
            self.submit_first_change(world, change.effect.session);
        }
    }

    fn submit_first_change(&self, world: &mut World, session: SessionIndex) {
        if let Some(change) = self.sessions[session as usize].changes.front() {
            let action = begin_change(world, change);
            Proposal::submit(world, action, Proposer::Crew(RequestId::Change(session)));
        }
    }

    /// `timestamp` is the publisher's session time, if it has one.
    pub fn submit_edit(
        &mut self,
        world: &mut World,
        edit: ScheduledEdit,
        timestamp: Option<SessionTimestamp>,
    ) {
        let timestamp = timestamp.unwrap_or(read_unix_time(world.now_us));
        let record_event = |event| world.record_event(event);
        let Some((operation, target)) =
            self.edit_tracker.prepare_edit(edit, timestamp, record_event)
        else {
            return;
        };
        let track = &world.workload.tracks[edit.track as usize];
        let session = world.workload.hosts[track.publisher as usize].session;
        let action = Action::SubmitEdit {
            request: create_request(world, session, format!("edit-{}", edit.command)),
            track: track.name.clone(),
            target,
            operation,
            publisher_clock_lead_us: 0,
        };
        Proposal::submit(world, action, Proposer::Crew(RequestId::Edit(edit.command)));
    }

    pub fn handle_input(&mut self, world: &mut World, input: CrewInput) -> Result<()> {
        match input {
            CrewInput::SessionChanged(session) => self.observe_session(world, &session)?,
            CrewInput::ClearDue(clear) => self.submit_edit(world, clear, None),
            CrewInput::Reply { request: RequestId::Change(session), result, .. } => {
                let changes = &mut self.sessions[session as usize].changes;
                let change = changes[0];
                changes.pop_front_if(|_| result.is_some());
                record_change_result(world, change, result);
                self.submit_first_change(world, session);
            }
            CrewInput::Reply { request: request @ RequestId::Edit(command), action, result } => {
                match result {
                    None => Proposal::submit(world, action, Proposer::Crew(request)),
                    Some(Ok(Response::Edit { session, record })) => {
                        self.record_verdict(world, session, command, &record)
                    }
                    // The publisher may not have reinstated the edit yet.
                    Some(Err(CommandError::InvalidValue(error)))
                        if error.parameter == "operation.edit_id"
                            && self.edit_tracker.is_discarded_clear(command) => {}
                    Some(result) => {
                        let message = format!("edit command={command} failed: {result:?}");
                        world.record_event(Event::HarnessError { message });
                    }
                }
            }
        }
        Ok(())
    }

    fn record_verdict(
        &mut self,
        world: &mut World,
        session: SessionId,
        command: u32,
        record: &EditRecord,
    ) {
        let edit = &record.edit;
        let verdict = convert_verdict(edit.verdict);
        if verdict != EditVerdict::Pending {
            self.pending_edits.remove(&(session, edit.id));
        } else if self.pending_edits.insert((session, edit.id), command).is_some() {
            return;
        }
        world.record_event(Event::EditAnswered { command, edit_id: edit.id.0, verdict });
        if let EditVerdict::Indeterminate { .. } = verdict {
            let hosts = world.workload.find_hosts(&record.exposed_hosts);
            world.record_event(Event::ExposedHostsListed { command, hosts });
        }
        if let Some((delay_us, clear)) = self.edit_tracker.record_verdict(command, edit.id, verdict)
        {
            world.schedule_after(delay_us, CrewInput::ClearDue(clear));
        }
    }

    fn observe_session(&mut self, world: &mut World, session: &Session) -> Result<()> {
        let index = self.session_indices[&*session.name];
        let client = &mut self.sessions[index as usize];
        if client.manifest_version != session.manifest.version {
            client.manifest_version = session.manifest.version;
            record_manifest(world, index, session);
        }
        if client.plan.as_ref().is_none_or(|plan| plan.version != session.plan.version) {
            let plan = trackmesh_director::api::describe_plan(&session.manifest, &session.plan);
            let observation = PlanObservation {
                routes: Vec::new(),
                ..describe_plan(world.workload, index, &plan)
            };
            world.record_event(Event::PlanObserved(Box::new(observation)));
            world.record_event(describe_dormant_shortfalls(world.workload, index, &plan));
            world.record_event(describe_active_publishers(world.workload, index, &plan));
            world.record_director_trace("plan", &plan)?;
            client.plan = Some(plan);
        }
        let pending =
            self.pending_edits.range((session.id, EditId(0))..=(session.id, EditId(u64::MAX)));
        let edits: Vec<_> = pending
            .filter_map(|(&(_, id), &command)| Some((command, session.edits.get(id)?)))
            .collect();
        for (command, record) in edits {
            self.record_verdict(world, session.id, command, record);
        }
        Ok(())
    }

    /// Forgets what the directors reported before their state was replaced by a backup.
    pub fn handle_restore(&mut self) {
        self.pending_edits.clear();
        self.edit_tracker.discard_edits();
        self.sessions.iter_mut().for_each(|client| client.manifest_version = 0);
    }

    /// Records the latest committed routes of `session`, and returns a view that holds only them.
    pub fn observe_routes(&self, world: &mut World, session: SessionIndex) -> ClusterView {
        let mut view = ClusterView::default();
        if let Some(plan) = &self.sessions[session as usize].plan {
            let observation = describe_plan(world.workload, session, plan);
            view.routes = observation.routes.clone();
            view.backups = list_backups(&world.workload.sessions[session as usize], plan);
            world.record_event(Event::PlanObserved(Box::new(observation)));
        }
        view
    }
}

fn record_manifest(world: &mut World, index: SessionIndex, session: &Session) {
    let names = &world.workload.sessions[index as usize];
    let manifest = &session.manifest;
    let mut subscriptions = Vec::new();
    for (&id, track) in &manifest.tracks {
        world
            .traces
            .track_indices
            .extend(names.tracks.get(&track.name).map(|&track| ((index, id), track)));
        let hosts = track.subscriptions.keys().map(|host| &manifest.hosts[host].name);
        subscriptions.extend(hosts.filter_map(|host| names.find_subscription(host, &track.name)));
    }
    let read =
        ManifestRead { session: index, latency_us: 0, version: manifest.version, subscriptions };
    world.record_event(Event::ManifestRead(Box::new(read)));
    world.record_manifest_digest(index, manifest);
}
