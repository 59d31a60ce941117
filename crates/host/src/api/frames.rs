//! The WebSocket that carries delivered frames to a local reader.

use std::collections::BTreeSet;

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::{FutureExt, SinkExt};
use trackmesh_host_core::DeliveredFrame;
use trackmesh_protocol::api::{Problem, ReaderMessage};
use trackmesh_protocol::frame::{FrameMetadata, encode_frame_message};

use super::access::QueryPairs;
use super::publish::encode_reply;
use crate::frame_reader::{FrameOrigin, FrameReader};
use crate::handle::HostHandle;

/// A reader sends only control frames and keyframe requests.
const MAX_INCOMING_BYTES: usize = 1 << 10;
/// Frames beyond this size of one write stay in the reader's queue, where they can expire.
const MAX_BATCH_BYTES: usize = 16 << 10;

/// WebSocket: receives one binary message per delivered frame.
///
/// A message is a 4-byte big-endian metadata length, the JSON metadata, then the payload. The
/// reader may send `{"type": "keyframe_request", "track": "HOST/TRACK"}` as a text message.
#[utoipa::path(
    get,
    path = "/v1/frames",
    params(
        ("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`"),
        ("edits" = Option<String>, Query, description = "`merged` shortens long lists of edits"),
    ),
    responses((status = 101, body = FrameMetadata), (status = "default", body = Problem)),
)]
pub async fn read_frames(
    State(host): State<HostHandle>,
    QueryPairs(parameters): QueryPairs,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    accept_reader(&host, FrameOrigin::Subscribed, parameters, upgrade).await
}

/// WebSocket: as `/v1/frames`, for the full-quality frames that this host publishes.
#[utoipa::path(
    get,
    path = "/v1/published-frames",
    params(
        ("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`"),
        ("edits" = Option<String>, Query, description = "`merged` shortens long lists of edits"),
    ),
    responses((status = 101, body = FrameMetadata), (status = "default", body = Problem)),
)]
pub async fn read_published_frames(
    State(host): State<HostHandle>,
    QueryPairs(parameters): QueryPairs,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    accept_reader(&host, FrameOrigin::Published, parameters, upgrade).await
}

async fn accept_reader(
    host: &HostHandle,
    origin: FrameOrigin,
    mut parameters: Vec<(String, String)>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let options = parameters.extract_if(.., |(name, value)| name == "edits" && value == "merged");
    let merges_edits = options.count() > 0;
    let reader =
        FrameReader::open_with_origin(host, origin, parse_track_filter(parameters)?).await?;
    Ok(limit_incoming_messages(upgrade).on_upgrade(async move |socket| {
        if let Err(error) = forward_frames(socket, reader, merges_edits).await {
            tracing::debug!(%error, "frame reader disconnected");
        }
    }))
}

pub(super) fn parse_track_filter(
    parameters: Vec<(String, String)>,
) -> Result<BTreeSet<String>, Problem> {
    let tracks = parameters.into_iter().map(|(name, value)| {
        if name == "track" && value.contains('/') {
            return Ok(value);
        }
        let detail = format!("parameter {name}={value:?} must have the form track=HOST/TRACK");
        Err(Problem::new(400, "invalid_query", detail))
    });
    tracks.collect()
}

pub(super) fn limit_incoming_messages(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    upgrade
        .read_buffer_size(MAX_INCOMING_BYTES)
        .max_frame_size(MAX_INCOMING_BYTES)
        .max_message_size(MAX_INCOMING_BYTES)
}

async fn forward_frames(
    mut socket: WebSocket,
    mut reader: FrameReader,
    merges_edits: bool,
) -> Result<(), axum::Error> {
    loop {
        tokio::select! {
            frame = reader.read_frame() => match frame {
                Some(frame) => send_batch(&mut socket, &mut reader, frame, merges_edits).await?,
                None => return socket.close().await,
            },
            message = socket.recv() => match message.transpose()? {
                Some(Message::Text(text)) => handle_message(&mut socket, &reader, &text).await?,
                Some(_) => {}
                None => return Ok(()),
            },
        }
    }
}

async fn handle_message(
    socket: &mut WebSocket,
    reader: &FrameReader,
    text: &str,
) -> Result<(), axum::Error> {
    match serde_json::from_str(text) {
        Ok(ReaderMessage::KeyframeRequest { track }) => reader.request_keyframe(track.into()),
        Err(error) => {
            let problem =
                Problem::new(400, "invalid_message", format!("message={text:?}: {error}"));
            socket.send(encode_reply(&problem.into())).await?;
        }
    }
    Ok(())
}

/// Sends `first` and the frames that are already queued behind it in one write.
async fn send_batch(
    socket: &mut WebSocket,
    reader: &mut FrameReader,
    first: DeliveredFrame,
    merges_edits: bool,
) -> Result<(), axum::Error> {
    let mut next = Some(first);
    let mut batch_bytes = 0;
    while let Some(mut frame) = next.take() {
        if merges_edits {
            frame.metadata.edits = frame.metadata.edits.merge_edits();
        }
        let message = encode_frame_message(&frame.metadata, &frame.payload);
        batch_bytes += message.len();
        socket.feed(Message::Binary(message)).await?;
        if batch_bytes < MAX_BATCH_BYTES {
            next = reader.read_frame().now_or_never().flatten();
        }
    }
    socket.flush().await
}
