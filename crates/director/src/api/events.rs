//! The event feed.
//!
//! A feed holds no queue. When its reader is ready, it compares the session that it reported
//! last with the current one, so a slow reader costs constant memory and delays nobody.

use std::iter;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{StreamExt, stream};
use tokio::sync::watch;
use trackmesh_director_core::{DirectorState, EndedSession, Role, Session};
use trackmesh_protocol::api::{FEED_KEEPALIVE_INTERVAL, Problem, SessionEvent};
use trackmesh_protocol::keys::SecretHash;
use trackmesh_support::Permit;

use super::ApiState;
use super::access::{Caller, SessionAccess, SessionPath};
use super::edits::describe_edit;
use super::manifest::describe_change;
use super::plan::describe_degradations;
use super::status::get_host_state;

/// How often an idle feed confirms its token, and that its replica still reaches a leader.
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) const MAX_FEEDS: usize = 8192;
/// Does not apply to administrators, who may follow every session.
const MAX_FEEDS_PER_TOKEN: usize = 128;

type Events = Box<dyn Iterator<Item = SessionEvent> + Send>;

struct EventFeed {
    _permit: Permit<[u8; 32]>,
    api: ApiState,
    caller: Caller,
    updates: watch::Receiver<Option<Arc<Session>>>,
    /// `None` once the end of the session has been reported.
    reported: Option<Arc<Session>>,
    ended: Arc<OnceLock<EndedSession>>,
}

/// Streams server-sent events until the session ends or the token is revoked.
#[utoipa::path(get, path = "/v1/sessions/{session}/events", tag = "monitoring", params(SessionPath),
    responses((status = 200, content_type = "text/event-stream", body = SessionEvent)))]
pub(super) async fn watch_events(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<impl IntoResponse, Problem> {
    let _permit = acquire_feed_permit(&api, &access.caller)?;
    let session = access.read_session(&api).await?;
    let first_event = create_synchronized_event(&session);
    let mut updates = api.driver.watch_session(session.id);
    updates.mark_changed();
    let feed = EventFeed {
        _permit,
        api,
        caller: access.caller,
        updates,
        ended: session.observe_end(),
        reported: Some(session),
    };
    let batches = stream::unfold(feed, |mut feed| async move {
        Some((stream::iter(feed.wait_for_events().await?), feed))
    });
    let events = stream::iter([first_event]).chain(batches.flatten());
    Ok(Sse::new(events.map(|event| Event::default().json_data(event)))
        .keep_alive(KeepAlive::new().interval(FEED_KEEPALIVE_INTERVAL)))
}

fn acquire_feed_permit(api: &ApiState, caller: &Caller) -> Result<Permit<[u8; 32]>, Problem> {
    let token_limit =
        if caller.token.role == Role::Administrator { MAX_FEEDS } else { MAX_FEEDS_PER_TOKEN };
    api.feed_permits.try_acquire(caller.secret.compute_hash().0, token_limit).ok_or_else(|| {
        let detail = format!(
            "a replica serves at most {token_limit} event feeds to token={:?}, and {MAX_FEEDS} in total",
            caller.token.name
        );
        Problem::new(429, "too_many_feeds", detail)
    })
}

impl EventFeed {
    /// Returns `None` at the end of the feed.
    async fn wait_for_events(&mut self) -> Option<Events> {
        let previous = self.reported.take()?;
        let is_interrupted = tokio::select! {
            result = self.updates.changed() => result.is_err(),
            () = wait_for_interruption(&self.api, &self.caller) => true,
        };
        let state = self.api.consensus.read_local(DirectorState::clone);
        self.reported = state.get_session(previous.id).cloned();
        let Some(current) = &self.reported else {
            return list_last_events(&previous, self.ended.get(), self.caller.stored_hash);
        };
        self.ended = current.observe_end();
        state.check_token(self.caller.stored_hash).ok()?;
        (!is_interrupted).then(|| list_events(&previous, current))
    }
}

/// Returns `None` if the token was revoked before the session ended.
fn list_last_events(
    previous: &Session,
    ended: Option<&EndedSession>,
    token_hash: Option<SecretHash>,
) -> Option<Events> {
    let events = match ended {
        Some(ended) if ended.has_token(token_hash) => list_events(previous, &ended.session),
        Some(_) => return None,
        None => Box::new(iter::once(create_synchronized_event(previous))),
    };
    Some(Box::new(events.chain([SessionEvent::SessionEnded])))
}

/// Completes when the token is revoked, or when the replica has no leader, so that the reader
/// reconnects instead of following a stale state.
async fn wait_for_interruption(api: &ApiState, caller: &Caller) {
    loop {
        tokio::time::sleep(ISOLATION_CHECK_INTERVAL).await;
        if caller.confirm_token(api).await.is_err() {
            return;
        }
    }
}

fn create_synchronized_event(session: &Session) -> SessionEvent {
    SessionEvent::Synchronized {
        manifest_version: session.manifest.version,
        plan_version: session.plan.version,
    }
}

fn list_events(previous: &Session, current: &Arc<Session>) -> Events {
    let previous_version = previous.manifest.version;
    let lacks_change = current.manifest.version > previous_version
        && current.history.get(previous_version).is_none()
        && current.history.get(previous_version + 1).is_none();
    if lacks_change || current.epoch_revision != previous.epoch_revision {
        return Box::new(iter::once(create_synchronized_event(current)));
    }
    // A change is unpacked only when the reader is ready for it.
    let (session, mut version) = (current.clone(), previous_version);
    let changes = iter::from_fn(move || {
        let record = session.history.list_after(version).next()?;
        version = record.version;
        Some(SessionEvent::ManifestChanged(describe_change(record)))
    });
    let hosts =
        current.manifest.hosts.iter().filter_map(|(id, host)| {
            let (state, incarnation) = get_host_state(current, *id);
            (get_host_state(previous, *id) != (state, incarnation))
                .then(|| SessionEvent::HostChanged { host: host.name.clone(), state, incarnation })
        });
    let plan = (current.plan.version != previous.plan.version).then(|| SessionEvent::PlanChanged {
        version: current.plan.version,
        manifest_version: current.plan.manifest_version,
        degradations: describe_degradations(&current.manifest, &current.plan),
    });
    let edits = current
        .list_changed_edits(previous)
        .map(|record| SessionEvent::EditChanged(describe_edit(current, record)));
    Box::new(changes.chain(Vec::from_iter(hosts.chain(plan).chain(edits))))
}

#[cfg(test)]
mod tests {
    use trackmesh_director_core::{Action, Command, CrewRequest, DirectorState};
    use trackmesh_protocol::manifest::HostRole;
    use trackmesh_protocol::operation::Operation;
    use trackmesh_protocol::time::SessionTimestamp;

    use super::*;

    fn apply_action(state: &mut DirectorState, seconds: u64, action: Action) -> Arc<Session> {
        let command = Command::new(SessionTimestamp(seconds * 1_000_000), action);
        state.apply_command(&command).0.unwrap();
        state.find_session("show").unwrap().clone()
    }

    fn create_change(host: &str) -> Action {
        Action::ChangeManifest {
            request: CrewRequest {
                session: "show".into(),
                author: "crew".into(),
                ..CrewRequest::default()
            },
            operations: Arc::new([Operation::AddHost {
                host: host.into(),
                role: HostRole::Performer,
                private: false,
            }]),
            expected_version: None,
        }
    }

    fn start_group(state: &mut DirectorState) -> Arc<Session> {
        apply_action(state, 1, Action::StartGroup { start_id: 1, signer: Default::default() })
    }

    #[test]
    fn unreported_changes_precede_the_end_of_the_session() {
        let mut state = DirectorState::default();
        let previous =
            apply_action(&mut state, 0, Action::CreateSession { session: "show".into() });
        apply_action(&mut state, 0, create_change("aoi"));
        let ended = previous.observe_end();
        let end = Command::new(SessionTimestamp(0), Action::EndSession { session: "show".into() });
        state.apply_command(&end).0.unwrap();
        let events = Vec::from_iter(list_last_events(&previous, ended.get(), None).unwrap());
        assert!(
            matches!(events[..], [SessionEvent::ManifestChanged(_), SessionEvent::SessionEnded]),
            "events={events:?}"
        );
        assert!(list_last_events(&previous, ended.get(), Some(SecretHash([0; 32]))).is_none());
    }

    #[test]
    fn a_change_and_a_new_epoch_since_the_last_event_synchronize_the_reader() {
        let mut state = DirectorState::default();
        let previous =
            apply_action(&mut state, 0, Action::CreateSession { session: "show".into() });
        apply_action(&mut state, 0, create_change("aoi"));
        state.mark_restored();
        let events = Vec::from_iter(list_events(&previous, &start_group(&mut state)));
        assert!(matches!(events[..], [SessionEvent::Synchronized { .. }]), "events={events:?}");
    }

    #[test]
    fn a_change_that_skips_versions_is_reported_as_a_change() {
        let mut state = DirectorState::default();
        apply_action(&mut state, 0, Action::CreateSession { session: "show".into() });
        apply_action(&mut state, 0, create_change("aoi"));
        let previous = start_group(&mut state);
        let current = apply_action(&mut state, 1, create_change("ren"));
        let events = Vec::from_iter(list_events(&previous, &current));
        assert!(
            matches!(&events[..], [SessionEvent::ManifestChanged(change)] if change.version > 2),
            "events={events:?}"
        );
    }
}
