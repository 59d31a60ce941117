//! One encoder connection that sends MPEG-TS.

use std::fmt::Display;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use trackmesh_media::ingest::{IngestError, SourceEvent, TrackMapping};
use trackmesh_media::mpegts::{Demuxer, Framing};
use trackmesh_protocol::api::Problem;

use super::session::{IngestSession, convert_ingest_error};
use crate::handle::{HostError, HostHandle};

pub struct MpegTsIngest {
    pub demuxer: Demuxer,
    pub session: IngestSession,
}

impl MpegTsIngest {
    pub fn new(session: IngestSession, framing: Framing) -> Self {
        Self { demuxer: Demuxer::new(framing), session }
    }

    /// An error ends the connection, and is recorded in its status.
    pub async fn handle_input(&mut self, bytes: &[u8]) -> Result<(), Problem> {
        let events = self.demux_input(bytes);
        self.publish_events(events).await
    }

    fn demux_input(&mut self, bytes: &[u8]) -> Result<Vec<SourceEvent>, IngestError> {
        self.demuxer.record_arrival(self.session.get_monotonic_time());
        self.demuxer.handle_input(bytes)
    }

    /// Discards `chunks` until the host has joined, except their streams and decoder configuration.
    async fn discard_until_joined(
        &mut self,
        host: &HostHandle,
        chunks: &mut (impl Stream<Item = Result<Bytes, Problem>> + Unpin),
    ) -> Result<(), Problem> {
        let mut streams = None;
        while host.get_manifest().await.is_err_and(|error| error == HostError::NotJoined) {
            let chunk = chunks.next().await.ok_or(HostError::NotJoined)??;
            for event in self.demux_input(&chunk).map_err(convert_ingest_error)? {
                self.session.discard_event(&event);
                if matches!(event, SourceEvent::Streams(_)) {
                    streams = Some(event);
                }
            }
        }
        let Some(streams) = streams else { return Ok(()) };
        self.session.handle_event(streams).await
    }

    async fn publish_events(
        &mut self,
        events: Result<Vec<SourceEvent>, IngestError>,
    ) -> Result<(), Problem> {
        let publish_frames = async {
            for event in events.map_err(convert_ingest_error)? {
                self.session.handle_event(event).await?;
            }
            Ok(())
        };
        publish_frames.await.inspect_err(|problem| self.session.record_error(problem))
    }
}

/// Publishes the transport stream in `chunks` until it ends.
pub async fn receive_byte_stream(
    host: &HostHandle,
    transport: String,
    mapping: TrackMapping,
    framing: Framing,
    chunks: impl Stream<Item = Result<Bytes, impl Display>> + Unpin,
) -> Result<(), Problem> {
    let session = IngestSession::open(host, transport, mapping)?;
    let mut ingest = MpegTsIngest::new(session, framing);
    let mut chunks = chunks.map_err(|error| Problem::new(400, "invalid_body", error));
    // An encoder on a pipe starts together with the host and cannot reconnect.
    let result = ingest.discard_until_joined(host, &mut chunks).await;
    result.inspect_err(|problem| ingest.session.record_error(problem))?;
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.inspect_err(|problem| ingest.session.record_error(problem))?;
        ingest.handle_input(&chunk).await?;
    }
    ingest.demuxer.record_arrival(host.clock.now());
    let events = ingest.demuxer.finish_input();
    ingest.publish_events(Ok(events)).await
}
