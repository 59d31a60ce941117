//! The WebSocket that carries delivered frames to a local reader.

use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use futures_util::{FutureExt, SinkExt};
use trackmesh_host_core::DeliveredFrame;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::frame::{FrameMetadata, encode_frame_message};
use trackmesh_protocol::http::ApiQuery;

use crate::frame_reader::FrameReader;
use crate::handle::HostHandle;

/// A reader sends only control frames.
const MAX_INCOMING_BYTES: usize = 1 << 10;
/// Frames beyond this size of one write stay in the reader's queue, where they can expire.
const MAX_BATCH_BYTES: usize = 16 << 10;

/// WebSocket: receives one binary message per delivered frame.
///
/// A message is a 4-byte big-endian metadata length, the JSON metadata, then the payload.
#[utoipa::path(
    get,
    path = "/v1/frames",
    params(("track" = Option<Vec<String>>, Query, description = "Only this `HOST/TRACK`")),
    responses((status = 101, body = FrameMetadata), (status = "default", body = Problem)),
)]
pub async fn read_frames(
    State(host): State<HostHandle>,
    ApiQuery(parameters): ApiQuery<Vec<(String, String)>>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let filters = parameters.into_iter().filter(|(name, _)| name != "token");
    let tracks = filters.map(|(name, value)| {
        if name == "track" && value.contains('/') {
            return Ok(value);
        }
        let detail = format!("parameter {name}={value:?} must have the form track=HOST/TRACK");
        Err(Problem::new(400, "invalid_query", detail))
    });
    let reader = FrameReader::open(&host, tracks.collect::<Result<_, _>>()?).await?;
    Ok(upgrade
        .read_buffer_size(MAX_INCOMING_BYTES)
        .max_frame_size(MAX_INCOMING_BYTES)
        .max_message_size(MAX_INCOMING_BYTES)
        .on_upgrade(|socket| async {
            if let Err(error) = forward_frames(socket, reader).await {
                tracing::debug!(%error, "frame reader disconnected");
            }
        }))
}

async fn forward_frames(mut socket: WebSocket, mut reader: FrameReader) -> Result<(), axum::Error> {
    loop {
        tokio::select! {
            frame = reader.read_frame() => match frame {
                Some(frame) => send_batch(&mut socket, &mut reader, frame).await?,
                None => return socket.close().await,
            },
            message = socket.recv() => {
                if message.transpose()?.is_none() {
                    return Ok(());
                }
            }
        }
    }
}

/// Sends `first` and the frames that are already queued behind it in one write.
async fn send_batch(
    socket: &mut WebSocket,
    reader: &mut FrameReader,
    first: DeliveredFrame,
) -> Result<(), axum::Error> {
    let mut next = Some(first);
    let mut batch_bytes = 0;
    while let Some(frame) = next.take() {
        let message = encode_frame_message(&frame.metadata, &frame.payload);
        batch_bytes += message.len();
        socket.feed(Message::Binary(message)).await?;
        if batch_bytes < MAX_BATCH_BYTES {
            next = reader.read_frame().now_or_never().flatten();
        }
    }
    socket.flush().await
}
