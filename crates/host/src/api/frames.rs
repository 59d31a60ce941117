//! The WebSocket that carries delivered frames to a local reader.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::{FutureExt, SinkExt};
use tokio::time::{Instant, timeout_at};
use trackmesh_host_core::DeliveredFrame;
use trackmesh_protocol::api::{Problem, ReaderMessage};
use trackmesh_protocol::frame::{FrameMetadata, encode_frame_message};
use trackmesh_protocol::manifest::{Bus, TrackKind};

use super::access::QueryPairs;
use super::publish::encode_reply;
use crate::frame_reader::{FrameOrigin, FrameReader};
use crate::handle::HostHandle;

/// A reader sends only control frames and keyframe requests.
const MAX_INCOMING_BYTES: usize = 1 << 10;
/// Frames beyond this size of one write stay in the reader's queue, where they can expire.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// Each write wakes several threads of a browser. See `journal/compositor-cpu.md`.
const MAX_BATCH_WAIT: Duration = Duration::from_millis(30);

#[derive(Clone, Copy)]
struct WriteOptions {
    merges_edits: bool,
    /// No frame waits for others beyond this time after its capture.
    batch_delay: Duration,
}

/// WebSocket: receives one binary message per delivered frame.
///
/// A message is a 4-byte big-endian metadata length, the JSON metadata, then the payload. The
/// reader may send `{"type": "keyframe_request", "track": "HOST/TRACK"}` as a text message.
#[utoipa::path(
    get,
    path = "/v1/frames",
    params(
        ("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`"),
        ("kind" = Option<TrackKind>, Query, description = "Only the tracks of this kind"),
        ("bus" = Option<Bus>, Query, description = "`monitor` adds the frames that no broadcast may play"),
        ("batch_delay_ms" = Option<u16>, Query, description = "Frames younger than this may wait for others"),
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

/// WebSocket: as `/v1/frames`, for only the audio frames that wait there behind a missing one.
///
/// A frame goes to the first of two lanes that has no later frame, so each lane ascends.
#[utoipa::path(
    get,
    path = "/v1/early-frames",
    params(
        ("lane" = Option<u8>, Query, description = "1, the default, or 2"),
        ("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`"),
    ),
    responses((status = 101, body = FrameMetadata), (status = "default", body = Problem)),
)]
pub async fn read_early_frames(
    State(host): State<HostHandle>,
    QueryPairs(mut parameters): QueryPairs,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let lane = take_choice(&mut parameters, "lane", [("1", 0), ("2", 1)])?.unwrap_or(0);
    accept_reader(&host, FrameOrigin::Early { lane }, parameters, upgrade).await
}

/// WebSocket: as `/v1/frames`, for the full-quality frames that this host publishes.
#[utoipa::path(
    get,
    path = "/v1/published-frames",
    params(
        ("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`"),
        ("kind" = Option<TrackKind>, Query, description = "Only the tracks of this kind"),
        ("bus" = Option<Bus>, Query, description = "`monitor` adds the frames that no broadcast may play"),
        ("batch_delay_ms" = Option<u16>, Query, description = "Frames younger than this may wait for others"),
        ("edits" = Option<String>, Query, description = "`merged` shortens long lists of edits"),
        ("preview" = Option<bool>, Query, description = "`true` states that no broadcast airs these frames"),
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
    let kinds = [("video", TrackKind::Video), ("audio", TrackKind::Audio)];
    let kind_filter = take_choice(&mut parameters, "kind", kinds)?;
    let buses = [("program", Bus::Program), ("monitor", Bus::Monitor)];
    let bus = take_choice(&mut parameters, "bus", buses)?;
    let is_program = matches!(origin, FrameOrigin::Published)
        && take_choice(&mut parameters, "preview", [("true", true), ("false", false)])?
            != Some(true)
        && bus != Some(Bus::Monitor);
    let program_reader = is_program.then(|| host.program_readers.subscribe());
    let mut options = WriteOptions { merges_edits, batch_delay: Duration::ZERO };
    for (name, value) in parameters.extract_if(.., |(name, _)| name == "batch_delay_ms") {
        let delay_ms: u16 = value.parse().map_err(|_| {
            let detail = format!("parameter {name}={value:?} must be an integer from 0 to 65535");
            Problem::new(400, "invalid_query", detail)
        })?;
        options.batch_delay = Duration::from_millis(delay_ms.into());
    }
    let mut reader =
        FrameReader::open_with_origin(host, origin, parse_track_filter(parameters)?).await?;
    reader.kind_filter = kind_filter;
    reader.bus = bus.unwrap_or_default();
    Ok(limit_incoming_messages(upgrade).on_upgrade(async move |socket| {
        if let Err(error) = forward_frames(socket, reader, options).await {
            tracing::debug!(%error, "frame reader disconnected");
        }
        drop(program_reader);
    }))
}

/// Removes the parameter `name`, which may be given once, and returns the choice that it names.
fn take_choice<T>(
    parameters: &mut Vec<(String, String)>,
    name: &str,
    [first, second]: [(&str, T); 2],
) -> Result<Option<T>, Problem> {
    let pairs = parameters.extract_if(.., |(other, _)| other == name);
    match &Vec::from_iter(pairs.map(|(_, value)| value))[..] {
        [] => Ok(None),
        [value] if value == first.0 => Ok(Some(first.1)),
        [value] if value == second.0 => Ok(Some(second.1)),
        values => {
            let detail =
                format!("parameter {name}={values:?} must be either {} or {}", first.0, second.0);
            Err(Problem::new(400, "invalid_query", detail))
        }
    }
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
    options: WriteOptions,
) -> Result<(), axum::Error> {
    loop {
        tokio::select! {
            frame = reader.read_frame() => match frame {
                Some(frame) => send_batch(&mut socket, &mut reader, frame, options).await?,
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

/// Sends `first` and the frames that follow it within its batch delay in one write.
async fn send_batch(
    socket: &mut WebSocket,
    reader: &mut FrameReader,
    first: DeliveredFrame,
    options: WriteOptions,
) -> Result<(), axum::Error> {
    let mut next = Some(first);
    let mut batch_bytes = 0;
    let mut deadline = Instant::now() + MAX_BATCH_WAIT;
    while let Some(mut frame) = next.take() {
        let delay = Duration::from_micros(frame.metadata.delay_us.into());
        deadline = deadline.min(Instant::now() + options.batch_delay.saturating_sub(delay));
        if options.merges_edits {
            frame.metadata.edits = frame.metadata.edits.merge_edits();
        }
        let message = encode_frame_message(&frame.metadata, &frame.payload);
        batch_bytes += message.len();
        socket.feed(Message::Binary(message)).await?;
        if batch_bytes < MAX_BATCH_BYTES {
            // A timer that has already expired would still wait for its next tick.
            let frame = match deadline <= Instant::now() {
                true => reader.read_frame().now_or_never(),
                false => timeout_at(deadline, reader.read_frame()).await.ok(),
            };
            next = frame.flatten();
        }
    }
    socket.flush().await
}
