//! What the talent's pages on all devices must agree on: which of them may publish each track, and
//! whether the talent has hidden it. See `journal/page-state.md`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::{ApiJson, ApiPath};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::validate_name;
use trackmesh_support::{read_text_file, read_unix_time_us, write_secret_file};
use utoipa::ToSchema;

use crate::handle::HostHandle;

/// Beyond it, the record that changed first is dropped.
const MAX_RECORD_COUNT: usize = 1024;
const SAVE_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Exists while a page's socket is open.
pub(super) struct SocketGuard;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TrackRecord {
    /// Rises with each change. It is 0 for a track without a record.
    version: u64,
    /// The page that last put the track on air.
    owner: Option<String>,
    is_hidden: bool,
    /// When a page last claimed or showed the track.
    #[serde(skip)]
    shown_at: Option<SessionTimestamp>,
    /// The owner's latest socket. `None` until its first one since its claim.
    #[serde(skip)]
    socket: Option<Weak<SocketGuard>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TrackRecordChange {
    /// The version that the page knew at the talent's click. If the record has another one, only
    /// `is_hidden: true` applies.
    expected_version: u64,
    owner: Option<String>,
    is_hidden: Option<bool>,
    /// The time of a click on Mute or Hide, which does not undo a later claim or Show.
    hidden_at_us: Option<SessionTimestamp>,
}

#[derive(Serialize, ToSchema)]
pub struct PageState {
    /// Differs between invitations, also to sessions of the same name.
    invitation_id: String,
    timestamp_us: SessionTimestamp,
    /// Whether `/v1/published-frames` has a reader of the program that is no preview.
    has_program_reader: bool,
    /// By track name, without the host prefix.
    tracks: BTreeMap<String, TrackRecord>,
}

/// The default keeps its records only in memory.
#[derive(Default)]
pub struct PageStore {
    invitation_id: String,
    records: Mutex<BTreeMap<String, TrackRecord>>,
    /// Locked during a write, so that the last write has the latest records.
    path: Mutex<Option<PathBuf>>,
}

impl PageStore {
    /// Loads the records from `path`, if it exists, and saves each change there.
    pub fn open(path: PathBuf, invitation: &Invitation) -> Self {
        let read_records = || anyhow::Ok(serde_json::from_str(&read_text_file(&path)?)?);
        let records = (path.exists().then(read_records)).and_then(|result| {
            result.inspect_err(|error| tracing::warn!("ignoring {path:?}: {error:#}")).ok()
        });
        let mut records: BTreeMap<String, TrackRecord> = records.unwrap_or_default();
        // The restart has disconnected each page, which an encoder may have replaced before.
        records.values_mut().for_each(|record| record.socket = Some(Weak::new()));
        let hash = Secret(format!("page\n{}", invitation.secret.0)).compute_hash();
        Self {
            invitation_id: hex::encode(&hash.0[..8]),
            records: Mutex::new(records),
            path: Mutex::new(Some(path)),
        }
    }

    fn apply_change(
        &self,
        track: String,
        change: TrackRecordChange,
        now: Option<SessionTimestamp>,
    ) -> TrackRecord {
        let mut records = self.records.lock();
        let mut record = records.get(&track).cloned().unwrap_or_default();
        let is_outdated = change.hidden_at_us.is_some() && change.hidden_at_us < record.shown_at;
        if change.expected_version == record.version {
            if change.owner.is_some() || change.is_hidden == Some(false) {
                record.shown_at = now;
            }
            record.is_hidden = change.is_hidden.unwrap_or(record.is_hidden);
            if change.owner.is_some() {
                (record.owner, record.socket) = (change.owner, None);
            }
        } else if change.is_hidden == Some(true) && !is_outdated {
            record.is_hidden = true;
        } else {
            return record;
        }
        // The time keeps versions rising if the file is lost.
        record.version = record.version.saturating_add(1).max(read_unix_time_us().cast_unsigned());
        records.insert(track, record.clone());
        if records.len() > MAX_RECORD_COUNT
            && let Some(oldest) = records.values().map(|it| it.version).min()
        {
            records.retain(|_, it| it.version != oldest);
        }
        record
    }

    /// Blocks until the records are on disk.
    fn save_records(&self) -> anyhow::Result<()> {
        let Some(path) = &*self.path.lock() else { return Ok(()) };
        let json = serde_json::to_vec(&*self.records.lock()).expect("records serialize to JSON");
        write_secret_file(path, &json)
    }

    /// Repeats a failed write, as on a full disk. Only the task of the latest `version` does so.
    async fn save_until_durable(self: Arc<Self>, version: u64) {
        for attempt in 0_u64.. {
            let store = self.clone();
            let Ok(Err(error)) = spawn_blocking(move || store.save_records()).await else { return };
            if attempt == 0 {
                tracing::warn!("a restart may forget the page's Mute and Hide: {error:#}");
            }
            tokio::time::sleep(SAVE_RETRY_INTERVAL).await;
            if self.records.lock().values().any(|record| record.version > version) {
                return;
            }
        }
    }

    /// Returns a guard to hold while the socket of `page` is open, or `None` if the page has lost
    /// `track`: to another page, or to an encoder that took it while the page was disconnected. A
    /// hidden track is taken back from an encoder, which may have reconnected by itself.
    pub(super) fn admit_socket(
        &self,
        track: &str,
        page: &str,
        is_vacant: bool,
    ) -> Option<Arc<SocketGuard>> {
        let guard = Arc::new(SocketGuard);
        if let Some(record) = self.records.lock().get_mut(track) {
            let was_disconnected = record.socket.as_ref().is_some_and(|it| it.strong_count() == 0);
            if record.owner.as_ref().is_some_and(|owner| owner != page)
                || was_disconnected && !is_vacant && !record.is_hidden
            {
                return None;
            }
            record.socket = Some(Arc::downgrade(&guard));
        }
        Some(guard)
    }
}

/// Returns the state that the host's page shares between the talent's devices.
#[utoipa::path(get, path = "/v1/page", responses(
    (status = 200, body = PageState),
    (status = "default", body = Problem),
))]
pub async fn get_page_state(
    State(host): State<HostHandle>,
    Extension(store): Extension<Arc<PageStore>>,
) -> Result<Json<PageState>, Problem> {
    let timestamp_us = host.get_session_timestamp().await?;
    let tracks = store.records.lock().clone();
    let (invitation_id, has_program_reader) =
        (store.invitation_id.clone(), !host.program_readers.is_closed());
    Ok(Json(PageState { invitation_id, timestamp_us, has_program_reader, tracks }))
}

/// Records the talent's Go on air, Mute or Hide for one track, and returns the resulting record.
#[utoipa::path(
    post,
    path = "/v1/page/{track}",
    params(("track" = String, Path, description = "Without the host prefix")),
    request_body = TrackRecordChange,
    responses((status = 200, body = TrackRecord), (status = "default", body = Problem)),
)]
pub async fn change_track_record(
    State(host): State<HostHandle>,
    Extension(store): Extension<Arc<PageStore>>,
    ApiPath(track): ApiPath<String>,
    ApiJson(change): ApiJson<TrackRecordChange>,
) -> Result<Json<TrackRecord>, Problem> {
    validate_name("track", &track)
        .and_then(|()| change.owner.iter().try_for_each(|name| validate_name("owner", name)))
        .map_err(|error| Problem::new(400, "invalid_name", error))?;
    let record = store.apply_change(track, change, host.get_session_timestamp().await.ok());
    tokio::spawn(store.save_until_durable(record.version));
    Ok(Json(record))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_store(directory: &tempfile::TempDir, secret: &str) -> PageStore {
        let (session, host, secret) = ("show".into(), "aoi".into(), Secret(secret.into()));
        let invitation = Invitation { director_urls: vec![], session, host, secret };
        PageStore::open(directory.path().join("page-state"), &invitation)
    }

    fn change_voice(
        store: &PageStore,
        expected_version: u64,
        owner: Option<&str>,
        is_hidden: Option<bool>,
    ) -> TrackRecord {
        let change = TrackRecordChange {
            expected_version,
            owner: owner.map(Into::into),
            is_hidden,
            hidden_at_us: None,
        };
        store.apply_change("voice".into(), change, Some(SessionTimestamp(10)))
    }

    #[test]
    fn a_late_request_can_hide_but_neither_show_nor_claim() {
        let store = PageStore::default();
        let seen = change_voice(&store, 0, Some("computer"), None).version;
        change_voice(&store, seen, Some("phone"), None);
        assert!(change_voice(&store, seen, Some("computer"), Some(true)).is_hidden);
        let record = change_voice(&store, seen, Some("computer"), Some(false));
        assert_eq!((record.owner.as_deref(), record.is_hidden), (Some("phone"), true));
        assert!(!change_voice(&store, record.version, None, Some(false)).is_hidden);
    }

    #[test]
    fn a_mute_that_precedes_the_claim_of_another_page_does_not_hide_the_track() {
        let store = PageStore::default();
        let expected_version = change_voice(&store, 0, Some("computer"), None).version;
        change_voice(&store, expected_version, Some("phone"), None);
        for (hidden_at_us, expected) in [(9, false), (11, true)] {
            let hidden_at_us = Some(SessionTimestamp(hidden_at_us));
            let change = TrackRecordChange {
                expected_version,
                owner: None,
                is_hidden: Some(true),
                hidden_at_us,
            };
            assert_eq!(
                store.apply_change("voice".into(), change, Some(SessionTimestamp(10))).is_hidden,
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_save_is_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(open_store(&directory, "show"));
        let path = directory.path().join("page-state");
        std::fs::create_dir(&path).unwrap();
        let version = change_voice(&store, 0, None, Some(true)).version;
        let task = tokio::spawn(store.save_until_durable(version));
        tokio::time::sleep(3 * SAVE_RETRY_INTERVAL).await;
        std::fs::remove_dir(&path).unwrap();
        task.await.unwrap();
        assert!(open_store(&directory, "show").records.lock()["voice"].is_hidden);
    }

    #[test]
    fn the_owner_and_its_mute_outlast_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory, "rehearsal");
        change_voice(&store, 0, Some("phone"), Some(true));
        store.save_records().unwrap();
        let restarted = open_store(&directory, "rehearsal");
        assert!(restarted.records.lock()["voice"].is_hidden);
        assert!(restarted.admit_socket("voice", "computer", true).is_none());
        assert!(restarted.admit_socket("voice", "phone", false).is_some());
        assert_eq!(restarted.invitation_id, store.invitation_id);
        assert_ne!(open_store(&directory, "show").invitation_id, store.invitation_id);
    }

    #[test]
    fn a_page_replaces_no_encoder_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory, "show");
        change_voice(&store, 0, Some("page"), None);
        store.save_records().unwrap();
        let restarted = open_store(&directory, "show");
        let admissions =
            [false, true].map(|it| restarted.admit_socket("voice", "page", it).is_some());
        assert_eq!(admissions, [false, true]);
    }

    #[test]
    fn a_page_replaces_an_encoder_only_after_a_claim_or_to_hide_the_track() {
        let store = PageStore::default();
        let is_admitted = |is_vacant| store.admit_socket("voice", "page", is_vacant).is_some();
        let version = change_voice(&store, 0, Some("page"), None).version;
        let stale_socket = store.admit_socket("voice", "page", false);
        assert!(stale_socket.is_some() && is_admitted(false));
        assert!(!is_admitted(false) && is_admitted(true));
        let version = change_voice(&store, version, Some("page"), None).version;
        assert!(is_admitted(false) && !is_admitted(false));
        change_voice(&store, version, None, Some(true));
        assert!(is_admitted(false));
    }
}
