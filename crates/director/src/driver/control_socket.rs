//! The control WebSocket: one task per host, which waits for no other host.

use std::time::Duration;

use anyhow::{Context, bail};
use axum::Router;
use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use axum::routing::get;
use futures_util::SinkExt;
use tokio::time::{Instant, interval_at, timeout};
use trackmesh_director_core::{CommandError, DirectorState, HostConnection, prepare_hello};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::{CONTROL_PATH, DirectorMessage, Hello, HostMessage, Rejection};

use super::session_hub::SessionSubscription;
use super::{Driver, SubmitError};

/// The library's default of 128 KiB would take 3 GiB for 25,000 hosts.
const SOCKET_BUFFER_BYTES: usize = 2048;
/// A measurement of 249 links takes about 3 KiB.
const MAX_HOST_MESSAGE_BYTES: usize = 16 << 10;
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to a host that neither sends nor reads.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica that has no leader at two consecutive checks may be partitioned from the others, so
/// it sends its hosts to them.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Driver {
    /// Returns the route of [`CONTROL_PATH`]. Hosts authenticate with their `Hello`.
    pub fn create_control_router(&self) -> Router {
        Router::new().route(CONTROL_PATH, get(upgrade_connection)).with_state(self.clone())
    }

    async fn accept_hello(&self, hello: &Hello) -> Result<HostConnection, Rejection> {
        let consensus = &self.inner.consensus;
        if !consensus.get_leadership().is_ready {
            return Err(Rejection::Unavailable("it is catching up after a restart".to_owned()));
        }
        let state = match prepare_hello(&self.read_state(), hello, self.get_timestamp()) {
            Ok(_) => self.read_state(),
            Err(_) => {
                consensus.read_linearizable(DirectorState::clone).await.map_err(convert_error)?
            }
        };
        if let Some(join) = prepare_hello(&state, hello, self.get_timestamp())? {
            self.submit_action(join).await.map_err(convert_error)?;
        }
        HostConnection::open(&self.read_state(), hello, self.get_timestamp())
    }
}

fn convert_error(error: impl Into<SubmitError>) -> Rejection {
    match error.into() {
        SubmitError::Command(CommandError::JoinRejected(rejection)) => rejection,
        error => Rejection::Unavailable(error.to_string()),
    }
}

async fn upgrade_connection(State(driver): State<Driver>, upgrade: WebSocketUpgrade) -> Response {
    upgrade
        .read_buffer_size(SOCKET_BUFFER_BYTES)
        .write_buffer_size(SOCKET_BUFFER_BYTES)
        .max_frame_size(MAX_HOST_MESSAGE_BYTES)
        .max_message_size(MAX_HOST_MESSAGE_BYTES)
        .on_upgrade(async move |mut socket| {
            if let Err(error) = serve_socket(&driver, &mut socket).await {
                tracing::debug!("a control connection ended: {error:#}");
            }
        })
}

async fn serve_socket(driver: &Driver, socket: &mut WebSocket) -> anyhow::Result<()> {
    let HostMessage::Hello(hello) = timeout(HELLO_TIMEOUT, receive_message(socket)).await?? else {
        bail!("the first message must be Hello");
    };
    // Boxed, so that the task does not keep the memory of this large future.
    let rejection = match Box::pin(driver.accept_hello(&hello)).await {
        Ok(connection) => serve_host(driver, socket, connection).await?,
        Err(rejection) => rejection,
    };
    tracing::debug!(%rejection, "rejected a host");
    timeout(HELLO_TIMEOUT, send_rejection(socket, rejection)).await?
}

async fn serve_host(
    driver: &Driver,
    socket: &mut WebSocket,
    mut connection: HostConnection,
) -> anyhow::Result<Rejection> {
    let mut subscription = driver.inner.hub.subscribe(connection.session);
    let mut received_at = Instant::now();
    let mut health_check = interval_at(received_at + HEALTH_CHECK_INTERVAL, HEALTH_CHECK_INTERVAL);
    let mut had_leader = true;
    loop {
        let flush = send_messages(socket, &mut connection, &mut subscription);
        if let Some(rejection) = timeout(IDLE_TIMEOUT, flush).await?? {
            return Ok(rejection);
        }
        tokio::select! {
            message = receive_message(socket) => {
                received_at = Instant::now();
                if let Some(report) = connection.handle_message(message?, driver.get_timestamp()) {
                    driver.inner.reports.send(report).await?;
                }
            }
            _ = subscription.state.changed() => {}
            notice = subscription.notices.recv() => {
                notice.iter().for_each(|notice| connection.handle_notice(notice));
            }
            _ = health_check.tick() => {
                let has_leader = driver.inner.consensus.get_leadership().leader.is_some();
                if !std::mem::replace(&mut had_leader, has_leader) && !has_leader {
                    return Ok(Rejection::Unavailable("it has no contact with a leader".to_owned()));
                }
                if received_at.elapsed() > IDLE_TIMEOUT {
                    bail!("the host sent no message within {IDLE_TIMEOUT:?}");
                }
            }
        }
    }
}

/// Sends the connection's messages up to a rejection, which it returns.
async fn send_messages(
    socket: &mut WebSocket,
    connection: &mut HostConnection,
    subscription: &mut SessionSubscription,
) -> anyhow::Result<Option<Rejection>> {
    let session = subscription.state.borrow_and_update().clone();
    while let Some(message) = connection.poll_message(session.as_deref()) {
        if let DirectorMessage::Rejected(rejection) = message {
            return Ok(Some(rejection));
        }
        socket.feed(Message::binary(encode_wire(&message))).await?;
    }
    socket.flush().await?;
    Ok(None)
}

/// Reads until the host closes, because closing with unread data resets the TCP connection, and
/// the host could lose the rejection.
async fn send_rejection(socket: &mut WebSocket, rejection: Rejection) -> anyhow::Result<()> {
    socket.feed(Message::binary(encode_wire(&DirectorMessage::Rejected(rejection)))).await?;
    socket.send(Message::Close(None)).await?;
    while let Some(Ok(_)) = socket.recv().await {}
    Ok(())
}

/// Safe to cancel.
async fn receive_message(socket: &mut WebSocket) -> anyhow::Result<HostMessage> {
    loop {
        match socket.recv().await.context("the host closed the connection")?? {
            Message::Binary(bytes) => return Ok(decode(&bytes)?),
            Message::Text(_) => bail!("control messages must be binary"),
            Message::Ping(_) | Message::Pong(_) | Message::Close(_) => {}
        }
    }
}
