//! The one source that may publish each rendition of a track.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use trackmesh_host_core::{FrameAnnotations, PublishReceipt};
use trackmesh_media::output::describe_format;
use trackmesh_protocol::frame::PublishMetadata;

use crate::backlog::SocketBacklog;
use crate::handle::{HostError, HostHandle};

#[derive(PartialEq, Eq, Hash)]
struct StreamName {
    track: String,
    rendition: Option<String>,
}

/// Sends keyframe requests to the current [`Publisher`] of each stream.
#[derive(Default)]
pub struct PublisherRegistry {
    keyframe_requests: HashMap<Arc<StreamName>, watch::Sender<()>>,
}

impl PublisherRegistry {
    /// Closes the channel of the stream's previous publisher.
    fn register_publisher(&mut self, stream: Arc<StreamName>) -> watch::Receiver<()> {
        let (sender, receiver) = watch::channel(());
        self.keyframe_requests.retain(|_, sender| !sender.is_closed());
        self.keyframe_requests.insert(stream, sender);
        receiver
    }

    pub fn request_keyframe(&self, track: String, rendition: Option<String>) {
        if let Some(sender) = self.keyframe_requests.get(&StreamName { track, rendition }) {
            sender.send_replace(());
        }
    }
}

pub struct Publisher {
    host: HostHandle,
    stream: Arc<StreamName>,
    keyframe_requests: watch::Receiver<()>,
    /// Those of the next frame.
    annotations: Mutex<FrameAnnotations>,
    backlog: Option<SocketBacklog>,
}

impl Publisher {
    /// Becomes the source of `track`, named without the host prefix, in place of any earlier
    /// one. The track need not be in the manifest yet.
    pub async fn open(
        host: &HostHandle,
        track: String,
        rendition: Option<String>,
    ) -> Result<Self, HostError> {
        let stream = Arc::new(StreamName { track, rendition });
        let key = stream.clone();
        let keyframe_requests =
            host.call(|state, _| state.publishers.register_publisher(key)).await?;
        Ok(Self {
            host: host.clone(),
            stream,
            keyframe_requests,
            annotations: Mutex::default(),
            backlog: None,
        })
    }

    /// Declares that the frames come from a socket, in which they wait while the host is stalled.
    pub(crate) async fn register_socket(&mut self) -> Result<SocketBacklog, HostError> {
        let backlog = self.host.call(|state, _| state.stalls.register_socket()).await?;
        Ok(self.backlog.insert(backlog).clone())
    }

    /// Makes the next frame carry `gap`.
    pub(crate) fn record_loss(&mut self) {
        self.annotations.get_mut().follows_loss = true;
    }

    fn annotate_frame(&self, payload: &[u8], keyframe: bool) -> FrameAnnotations {
        let mut next = self.annotations.lock();
        if let Some(format) = describe_format(payload, keyframe) {
            next.format = format;
        }
        let follows_loss = std::mem::take(&mut next.follows_loss);
        FrameAnnotations { follows_loss, ..next.clone() }
    }

    /// An error loses only this frame, unless the publisher was replaced or the host has stopped.
    pub async fn publish_frame(
        &self,
        metadata: PublishMetadata,
        payload: Bytes,
    ) -> Result<PublishReceipt, HostError> {
        self.keyframe_requests.has_changed().map_err(|_| self.get_close_reason())?;
        let stream = self.stream.clone();
        let mut annotations = self.annotate_frame(&payload, metadata.keyframe);
        let backlog = self.backlog.clone();
        let result = self.host.call(move |state, now| {
            annotations.max_wait =
                backlog.map(|backlog| backlog.get_max_wait(now)).unwrap_or_default();
            let StreamName { track, rendition } = &*stream;
            state.core.set_local_readers(state.published_frames.has_receivers());
            let receipt = state.core.publish_annotated_frame(
                now,
                track,
                rendition.as_deref(),
                metadata,
                &payload,
                &annotations,
            )?;
            Ok(receipt)
        });
        result.await?
    }

    /// Waits until a subscriber needs a keyframe. Fails when the publisher is replaced or the
    /// host stops. Cancel safe.
    pub async fn wait_for_keyframe_request(&mut self) -> Result<(), HostError> {
        self.keyframe_requests.changed().await.map_err(|_| self.get_close_reason())
    }

    /// Returns whether a subscriber has needed a keyframe since the previous call.
    pub(crate) fn take_keyframe_request(&mut self) -> bool {
        self.keyframe_requests.borrow_and_update().has_changed()
    }

    fn get_close_reason(&self) -> HostError {
        if self.host.calls.is_closed() {
            HostError::Stopped
        } else {
            HostError::PublisherReplaced { track: self.stream.track.clone() }
        }
    }
}
