//! Answers the binding requests of [`trackmesh_support::stun`] on the replica's port.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::ConnectInfo;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use axum::routing::get;
use tokio::net::UdpSocket;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_support::bind_udp_socket;
use trackmesh_support::stun::{MAX_MESSAGE_BYTES, STUN_PATH, answer_request};

/// The client is not authenticated, so its connection ends after this time.
const WEBSOCKET_LIFETIME: Duration = Duration::from_secs(15);
const WEBSOCKET_BUFFER_BYTES: usize = 8 << 10;

/// Serves until the returned handle is dropped.
pub fn start_udp_server(address: SocketAddr) -> anyhow::Result<AbortOnDropHandle<()>> {
    let socket = (bind_udp_socket(address).and_then(UdpSocket::from_std))
        .with_context(|| format!("cannot listen on UDP address {address}"))?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            if let Err(error) = answer_datagram(&socket).await {
                tracing::debug!(%error, "a STUN exchange failed");
            }
        }
    })))
}

async fn answer_datagram(socket: &UdpSocket) -> std::io::Result<()> {
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    let (length, source) = socket.recv_from(&mut buffer).await?;
    if let Some(response) = answer_request(&buffer[..length], source) {
        socket.send_to(&response, source).await?;
    }
    Ok(())
}

pub fn create_router() -> Router {
    Router::new().route(STUN_PATH, get(upgrade_connection))
}

async fn upgrade_connection(
    ConnectInfo(source): ConnectInfo<SocketAddr>,
    upgrade: WebSocketUpgrade,
) -> Response {
    upgrade
        .read_buffer_size(WEBSOCKET_BUFFER_BYTES)
        .max_frame_size(MAX_MESSAGE_BYTES)
        .max_message_size(MAX_MESSAGE_BYTES)
        .on_upgrade(async move |socket| {
            tokio::time::timeout(WEBSOCKET_LIFETIME, answer_messages(socket, source)).await.ok();
        })
}

async fn answer_messages(mut socket: WebSocket, source: SocketAddr) {
    let answer_message = |message| match message {
        Message::Binary(request) => answer_request(&request, source).map(Message::binary),
        Message::Text(_) => Some(message),
        _ => None,
    };
    while let Some(Ok(message)) = socket.recv().await
        && let Some(response) = answer_message(message)
        && socket.send(response).await.is_ok()
    {}
}
