//! The part of the trackmesh host API that the lab's clients use, so that every system's process
//! pays for the same WebSocket input and output.

use std::sync::Arc;

use axum::Router;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Json, Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use bytes::{Buf, Bytes};
use futures_util::SinkExt;
use tokio::sync::{Mutex, mpsc};
use trackmesh_checker::TrackIndex;
use trackmesh_protocol::frame::{
    FrameMetadata, PublishMetadata, decode_frame_message, encode_frame_message,
};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::time::SessionTimestamp;

use super::{Frame, Peer, QUEUE_LENGTH};
use crate::config::get_unix_time_us;

const READ_BUFFER_BYTES: usize = 16 << 10;

struct ApiState {
    peer: Arc<Peer>,
    publications: mpsc::Sender<Frame>,
    deliveries: Mutex<mpsc::Receiver<Frame>>,
}

pub async fn serve_api(
    peer: Arc<Peer>,
    publications: mpsc::Sender<Frame>,
    deliveries: mpsc::Receiver<Frame>,
) -> anyhow::Result<()> {
    let listener = trackmesh_support::bind_tcp_listener(peer.config.api_address)?;
    let get_clock = async || Json(serde_json::json!({ "timestamp_us": get_unix_time_us() }));
    let router = Router::new()
        .route("/v1/clock", get(get_clock))
        .route("/v1/events", get(std::future::pending::<()>))
        .route("/v1/publish/{track}", get(accept_publisher))
        .route("/v1/frames", get(accept_reader))
        .with_state(Arc::new(ApiState { peer, publications, deliveries: deliveries.into() }));
    Ok(axum::serve(listener, router).await?)
}

async fn accept_publisher(
    State(state): State<Arc<ApiState>>,
    Path(name): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, StatusCode> {
    let tracks = &state.peer.config.tracks;
    let track = (state.peer.iter_published_tracks())
        .find(|&track| tracks[track as usize].local_name == name)
        .ok_or(StatusCode::NOT_FOUND)?;
    Ok(upgrade.read_buffer_size(READ_BUFFER_BYTES).on_upgrade(async move |socket| {
        if let Err(error) = receive_frames(&state, track, socket).await {
            eprintln!("the publisher of track={track} failed: {error:#}");
        }
    }))
}

async fn accept_reader(State(state): State<Arc<ApiState>>, upgrade: WebSocketUpgrade) -> Response {
    upgrade.on_upgrade(async move |socket| {
        if let Err(error) = send_frames(&state, socket).await {
            eprintln!("the reader failed: {error:#}");
        }
    })
}

/// Prefixes each payload with 4 bytes: the sequence number and the keyframe flag.
async fn receive_frames(
    state: &ApiState,
    track: TrackIndex,
    mut socket: WebSocket,
) -> anyhow::Result<()> {
    let mut sequence = 0_u32;
    while let Some(Message::Binary(bytes)) = socket.recv().await.transpose()? {
        let (metadata, payload) = decode_frame_message::<PublishMetadata>(&bytes)?;
        let prefix = sequence << 1 | u32::from(metadata.keyframe);
        let message = [&prefix.to_be_bytes()[..], &payload].concat().into();
        state.publications.send(Frame { track, message }).await?;
        sequence += 1;
    }
    Ok(())
}

async fn send_frames(state: &ApiState, mut socket: WebSocket) -> anyhow::Result<()> {
    let mut deliveries = state.deliveries.lock().await;
    let mut batch = Vec::new();
    while deliveries.recv_many(&mut batch, QUEUE_LENGTH).await > 0 {
        for frame in batch.drain(..) {
            socket.feed(Message::Binary(encode_delivery(&state.peer, frame)?)).await?;
        }
        socket.flush().await?;
    }
    Ok(())
}

/// The checker identifies a frame by its payload, so the timestamp is not transported.
fn encode_delivery(peer: &Peer, mut frame: Frame) -> anyhow::Result<Bytes> {
    let prefix = frame.message.try_get_u32()?;
    let metadata = FrameMetadata {
        track: peer.config.tracks[frame.track as usize].name.clone(),
        incarnation: Incarnation(1),
        sequence: (prefix >> 1).into(),
        timestamp_us: SessionTimestamp(0),
        keyframe: prefix & 1 == 1,
        edits: Default::default(),
        rendition: 0,
        gap: false,
        silent: false,
        delay_us: 0,
    };
    Ok(encode_frame_message(&metadata, &frame.message))
}
