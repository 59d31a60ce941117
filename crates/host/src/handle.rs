//! The interface through which the local API, ingest and output use a running host.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{mpsc, oneshot, watch};
use trackmesh_host_core::{HostStatus, PublishError};
use trackmesh_protocol::edit::EditSet;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::clock::Clock;
use crate::driver::{Call, HostState};
use crate::ingest::TimelineStore;
use crate::media_status::MediaRegistry;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    #[error("the host has stopped")]
    Stopped,
    #[error("the host has not joined its session yet, or is verifying its clock after a pause")]
    NotJoined,
    #[error("a newer connection publishes track={track:?}")]
    PublisherReplaced { track: String },
    #[error(transparent)]
    Publish(#[from] PublishError),
}

/// By `HOST/TRACK`. A track without edits has no entry.
pub type EditsInForce = BTreeMap<Arc<str>, EditSet>;

#[derive(Clone)]
pub struct HostHandle {
    pub(crate) calls: mpsc::Sender<Call>,
    edits: watch::Receiver<EditsInForce>,
    pub(crate) clock: Clock,
    /// Frames that local readers lost by reading too slowly.
    pub(crate) reader_dropped_frames: Arc<AtomicU64>,
    /// Has a receiver for each socket that reads this host's own tracks for a broadcast.
    pub(crate) program_readers: watch::Sender<()>,
    pub(crate) media: Arc<MediaRegistry>,
    pub(crate) whip_state_directory: Option<Arc<PathBuf>>,
    pub(crate) timelines: Arc<TimelineStore>,
}

impl HostHandle {
    pub(crate) fn new(
        calls: mpsc::Sender<Call>,
        edits: watch::Receiver<EditsInForce>,
        clock: Clock,
    ) -> Self {
        Self {
            calls,
            edits,
            clock,
            reader_dropped_frames: Arc::default(),
            program_readers: watch::Sender::default(),
            media: Arc::default(),
            whip_state_directory: None,
            timelines: Arc::default(),
        }
    }

    /// Runs `function` on the driver's task.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut HostState, MonotonicTime) -> T + Send + 'static,
    ) -> Result<T, HostError> {
        let (sender, reply) = oneshot::channel();
        let call: Call = Box::new(move |state, now| drop(sender.send(function(state, now))));
        self.calls.send(call).await.map_err(|_| HostError::Stopped)?;
        reply.await.map_err(|_| HostError::Stopped)
    }

    /// Drops the report if the driver's queue is full.
    pub(crate) fn report_refused_input(&self, reason: String) {
        self.calls.try_send(Box::new(|state, _| state.core.report_refused_input(reason))).ok();
    }

    pub async fn get_status(&self) -> Result<HostStatus, HostError> {
        self.call(|state, now| {
            let mut status = state.core.get_status(now);
            if let Some((manifest, name)) = state.manifest.as_ref().zip(status.name.as_ref()) {
                status.tracks_with_source = state.publishers.list_tracks(now, manifest, name);
            }
            status
        })
        .await
    }

    pub async fn get_session_timestamp(&self) -> Result<SessionTimestamp, HostError> {
        self.call(|state, now| state.core.get_session_timestamp(now))
            .await?
            .ok_or(HostError::NotJoined)
    }

    pub async fn get_manifest(&self) -> Result<Arc<Manifest>, HostError> {
        self.call(|state, _| state.manifest.clone()).await?.ok_or(HostError::NotJoined)
    }

    /// Returns this host's ID, and the manifest in which it has that ID.
    pub(crate) async fn get_membership(&self) -> Result<(HostId, Arc<Manifest>), HostError> {
        let (name, manifest) = (self.get_status().await?.name, self.get_manifest().await?);
        let host_id = name.and_then(|name| manifest.find_host(&name));
        Ok((host_id.ok_or(HostError::NotJoined)?, manifest))
    }

    /// Follows the edits in force on the tracks that this host publishes or subscribes to, whether
    /// or not they send frames.
    pub fn watch_edits(&self) -> watch::Receiver<EditsInForce> {
        self.edits.clone()
    }

    /// Yields the current manifest once the host has joined, then each one that it applies. A
    /// consumer that falls far behind skips versions. The stream ends when the host stops.
    pub async fn watch_manifests(
        &self,
    ) -> Result<impl Stream<Item = Arc<Manifest>> + use<>, HostError> {
        let (current, receiver) =
            self.call(|state, _| (state.manifest.clone(), state.manifests.subscribe())).await?;
        let updates = stream::unfold(receiver, |mut receiver| async {
            loop {
                match receiver.recv().await {
                    Ok(manifest) => return Some((manifest, receiver)),
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return None,
                }
            }
        });
        Ok(stream::iter(current).chain(updates))
    }
}
