//! The state and the problems of encoders and outputs, for the log and the local API.

use std::fmt::Display;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_support::WarningThrottle;
use utoipa::ToSchema;

/// Enough for one output per host of the largest session.
const MAX_OPEN_CONNECTIONS: usize = 512;
const MAX_CLOSED_CONNECTIONS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionRole {
    Encoder,
    Output,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConnectionStatus {
    pub id: String,
    pub role: ConnectionRole,
    /// `http`, `whip`, `pipe`, `file`, or `udp` or `tcp` with the encoder's address.
    pub transport: String,
    pub open: bool,
    /// Why the host closed the connection.
    pub error: Option<String>,
    pub streams: Vec<StreamStatus>,
    /// `None` if the connection ends only with its transport.
    #[serde(skip)]
    close_request: Option<CancellationToken>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StreamStatus {
    pub kind: TrackKind,
    pub codec: Option<String>,
    /// `None` if the stream is not published.
    pub track: Option<String>,
    pub passed_frames: u64,
    pub withheld_frames: u64,
    pub newest_timestamp_us: Option<SessionTimestamp>,
    /// False if the host cannot tell how far the encoder is behind. After any `clear` on its track,
    /// the stream is then withheld until a confirmation.
    pub is_verified: bool,
    #[serde(skip)]
    pub(crate) has_new_confirmation: bool,
    /// The latest problem, such as why frames were withheld.
    pub warning: Option<String>,
    #[serde(skip)]
    throttle: WarningThrottle,
}

impl StreamStatus {
    pub(crate) fn new(kind: TrackKind, codec: Option<String>, track: Option<String>) -> Self {
        Self {
            kind,
            codec,
            track,
            passed_frames: 0,
            withheld_frames: 0,
            newest_timestamp_us: None,
            is_verified: true,
            has_new_confirmation: false,
            warning: None,
            throttle: WarningThrottle::default(),
        }
    }

    pub(crate) fn record_timestamp(&mut self, timestamp: SessionTimestamp) {
        self.newest_timestamp_us = self.newest_timestamp_us.max(Some(timestamp));
    }

    pub(crate) fn record_warning(&mut self, warning: impl Display) {
        let reason = self.warning.insert(warning.to_string());
        if self.throttle.admit_warning() {
            tracing::warn!(kind = ?self.kind, track = self.track, reason, "media stream degraded");
        }
    }
}

/// The open connections and the latest closed ones, in the order in which they were opened.
#[derive(Default)]
pub(crate) struct MediaRegistry(Mutex<Vec<Arc<Mutex<ConnectionStatus>>>>);

impl MediaRegistry {
    pub fn register_connection(
        &self,
        role: ConnectionRole,
        transport: String,
    ) -> Result<ConnectionRecord, Problem> {
        let mut connections = self.0.lock();
        let mut closed_count = connections.iter().filter(|status| !status.lock().open).count();
        if connections.len() - closed_count >= MAX_OPEN_CONNECTIONS {
            let detail = format!("encoders and outputs are limited to {MAX_OPEN_CONNECTIONS}");
            tracing::error!(?role, transport, reason = detail, "media connection refused");
            return Err(Problem::new(429, "too_many_connections", detail));
        }
        connections.retain(|status| {
            let is_removed = !status.lock().open && closed_count > MAX_CLOSED_CONNECTIONS;
            closed_count -= usize::from(is_removed);
            !is_removed
        });
        let id = format!("{:016x}", rand::random::<u64>());
        let status = ConnectionStatus {
            id,
            role,
            transport,
            open: true,
            error: None,
            streams: Vec::new(),
            close_request: None,
        };
        let status = Arc::new(Mutex::new(status));
        connections.push(status.clone());
        Ok(ConnectionRecord(status))
    }

    /// Returns `None` if no connection with `id` takes close requests.
    pub fn find_close_request(&self, id: &str) -> Option<CancellationToken> {
        self.list_connections().into_iter().find(|status| status.id == id)?.close_request
    }

    /// Confirms the streams of `target`, which is `TRACK` or `TRACK/RENDITION`. Returns whether it has any.
    pub fn confirm_input(&self, target: &str) -> bool {
        let mut has_encoder = false;
        for status in self.0.lock().iter() {
            let ConnectionStatus { role, open, streams, .. } = &mut *status.lock();
            for stream in streams.iter_mut().filter(|_| *open && *role == ConnectionRole::Encoder) {
                if stream.track.as_ref().is_some_and(|name| fold_name(name) == fold_name(target)) {
                    (stream.has_new_confirmation, has_encoder) = (true, true);
                }
            }
        }
        has_encoder
    }

    pub fn list_connections(&self) -> Vec<ConnectionStatus> {
        self.0.lock().iter().map(|status| status.lock().clone()).collect()
    }
}

/// Updates the status of one connection, and marks it closed when dropped.
pub(crate) struct ConnectionRecord(Arc<Mutex<ConnectionStatus>>);

impl ConnectionRecord {
    /// Returns the connection's ID, and the token that `find_close_request` returns for it.
    pub fn enable_close_request(&self) -> (String, CancellationToken) {
        let mut status = self.0.lock();
        (status.id.clone(), status.close_request.get_or_insert_default().clone())
    }

    pub fn set_streams(&self, streams: Vec<StreamStatus>) {
        let mut status = self.0.lock();
        for StreamStatus { kind, codec, track, .. } in &streams {
            let ConnectionStatus { role, transport, .. } = &*status;
            tracing::info!(?role, transport, ?kind, codec, track, "media stream opened");
        }
        status.streams = streams;
    }

    pub fn list_streams(&self) -> Vec<StreamStatus> {
        self.0.lock().streams.clone()
    }

    /// Records a warning about the whole connection on each of its streams.
    pub fn record_warning(&self, warning: impl Display) {
        self.0.lock().streams.iter_mut().for_each(|stream| stream.record_warning(&warning));
    }

    /// Returns the indexes of the streams that have been confirmed since the previous call.
    pub fn take_confirmations(&self) -> Vec<usize> {
        let streams = &mut self.0.lock().streams;
        (0..streams.len())
            .filter(|index| std::mem::take(&mut streams[*index].has_new_confirmation))
            .collect()
    }

    pub fn update_stream(&self, stream_index: usize, update: impl FnOnce(&mut StreamStatus)) {
        update(&mut self.0.lock().streams[stream_index]);
    }

    /// Marks the connection as closed while its transport continues, or as open again.
    pub fn set_open(&self, registry: &MediaRegistry, is_open: bool) {
        let mut connections = registry.0.lock();
        let mut status = self.0.lock();
        if !std::mem::replace(&mut status.open, is_open) && is_open {
            status.error = None;
            connections.retain(|other| !Arc::ptr_eq(other, &self.0));
            connections.push(self.0.clone());
        }
    }

    pub fn record_error(&self, problem: &Problem) {
        let ConnectionStatus { role, transport, error, .. } = &mut *self.0.lock();
        tracing::error!(?role, transport, reason = problem.detail, "media connection closed");
        *error = Some(problem.detail.clone());
    }
}

impl Drop for ConnectionRecord {
    fn drop(&mut self) {
        self.0.lock().open = false;
    }
}
