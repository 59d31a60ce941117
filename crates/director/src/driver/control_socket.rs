//! The control WebSocket: one task per host, which waits for no other host.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail};
use axum::Router;
use axum::extract::State;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::HeaderValue;
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use futures_util::SinkExt;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trackmesh_director_core::{
    CommandError, DirectorState, HostConnection, RateLimit, estimate_process_start,
    find_proven_timestamp, prepare_hello,
};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::{
    CONTROL_PATH, DirectorMessage, Hello, HostMessage, Rejection, SEVERAL_SITES_HEADER,
};
use trackmesh_protocol::http::{ApiPath, ApiQuery};

use super::link_filter::LinkFilter;
use super::other_releases::{ReleaseQuery, identify_host};
use super::session_hub::SessionSubscription;
use super::{Driver, SubmitError};

/// The library's default of 128 KiB would take 3 GiB for 25,000 hosts.
const SOCKET_BUFFER_BYTES: usize = 2048;
/// A `Hello` with the greatest number of retained edits, tracks, breaks and subscriptions takes about 53 KiB.
const MAX_HOST_MESSAGE_BYTES: usize = 64 << 10;
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// The time in which a rejected host can report its exit, which shows that it sends no more frames.
const EXIT_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than the silence after which a host tries the next replica.
const JOIN_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Applies to a host that neither sends nor reads.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Extends that timeout for a host that receives a large snapshot or change.
const MIN_READ_BYTES_PER_SECOND: u64 = 32 << 10;
/// A replica that has no leader for this long may be partitioned from the others, so it sends its
/// hosts to them. Slightly less than the interval of the pings at which it is checked.
const LEADERLESS_TIMEOUT: Duration = Duration::from_millis(900);
/// Above this rate the replica stops reading a host's socket, so no message is lost.
const MESSAGES_PER_SECOND: u32 = 500;
const BURST_MESSAGES: u32 = 5000;
/// A message counts as one more for each such number of bytes.
const BYTES_PER_MESSAGE: usize = 256;

impl Driver {
    /// Returns the route of [`CONTROL_PATH`]. Hosts authenticate with their `Hello`.
    pub fn create_control_router(&self) -> Router {
        Router::new()
            .route(CONTROL_PATH, get(upgrade_connection))
            .route("/v{version}/control", get(reject_other_release))
            .with_state(self.clone())
    }

    async fn accept_hello(
        &self,
        socket: &mut WebSocket,
        hello: &mut Hello,
        opened_at: Instant,
    ) -> Result<HostConnection, Rejection> {
        let consensus = &self.inner.consensus;
        if !consensus.get_leadership().is_ready {
            return Err(Rejection::Unavailable("it is catching up after a restart".to_owned()));
        }
        self.wait_for_clock().await.map_err(convert_error)?;
        if let Some(timestamp) = find_proven_timestamp(&self.read_state(), hello) {
            self.observe_lower_bound(timestamp);
        }
        let state = match prepare_hello(&self.read_state(), hello, self.get_timestamp()) {
            Ok(_) => self.read_state(),
            Err(_) => self.read_for_unknown_credential().await.map_err(convert_error)?,
        };
        hello.started_at =
            estimate_process_start(&state, hello, self.get_timestamp(), opened_at.elapsed());
        if let Some(action) = prepare_hello(&state, hello, self.get_timestamp())? {
            let _permit = self.wait_for_join_permit(socket).await?;
            self.submit_action(action).await.map_err(convert_error)?;
            let get_epoch = |state: &DirectorState| {
                let session = state.find_session(&hello.session);
                (session.map(|session| session.epoch_revision), state.is_restore_unconfirmed())
            };
            if consensus.read_local(get_epoch) > get_epoch(&state) {
                tracing::warn!(
                    session = hello.session,
                    "the session lost committed changes, because all data directories were rolled back; \
                     see `trackmesh director confirm-restore`"
                );
            }
        }
        let timestamp = self.wait_for_clock().await.map_err(convert_error)?;
        HostConnection::open(&self.read_state(), hello, timestamp)
    }

    /// Keeps the host connected while it waits. A rejection would only make it repeat its TLS
    /// handshake, and in a surge those would take the CPU time that the joins need.
    async fn wait_for_join_permit(
        &self,
        socket: &mut WebSocket,
    ) -> Result<SemaphorePermit<'_>, Rejection> {
        let mut acquisition = pin!(self.inner.join_permits.acquire());
        loop {
            tokio::select! {
                biased;
                Ok(permit) = &mut acquisition => return Ok(permit),
                // A host sends nothing before its `Welcome`, except to close the connection.
                _ = socket.recv() => break,
                () = sleep(JOIN_KEEPALIVE_INTERVAL) => {}
            }
            if self.inner.consensus.get_leadership().leader.is_none() {
                return Err(create_leaderless_rejection());
            }
            // A host that has not joined only restarts its timeout on this message.
            let keepalive = Message::binary(encode_wire(&DirectorMessage::ReportRequested));
            if socket.send(keepalive).await.is_err() {
                break;
            }
        }
        Err(Rejection::Unavailable("the host did not wait for its Welcome".to_owned()))
    }
}

fn create_leaderless_rejection() -> Rejection {
    Rejection::Unavailable("it has no contact with a leader".to_owned())
}

fn convert_error(error: impl Into<SubmitError>) -> Rejection {
    match error.into() {
        SubmitError::Command(CommandError::JoinRejected(rejection)) => rejection,
        error => Rejection::Unavailable(error.to_string()),
    }
}

fn limit_buffers(upgrade: WebSocketUpgrade) -> WebSocketUpgrade {
    upgrade
        .read_buffer_size(SOCKET_BUFFER_BYTES)
        .write_buffer_size(SOCKET_BUFFER_BYTES)
        .max_frame_size(MAX_HOST_MESSAGE_BYTES)
        .max_message_size(MAX_HOST_MESSAGE_BYTES)
}

async fn upgrade_connection(State(driver): State<Driver>, upgrade: WebSocketUpgrade) -> Response {
    let has_several_sites = driver.inner.consensus.invites_near_hosts();
    let opened_at = Instant::now();
    let mut response = limit_buffers(upgrade).on_upgrade(async move |mut socket| {
        if let Err(error) = serve_socket(&driver, &mut socket, opened_at).await {
            tracing::debug!("a control connection ended: {error:#}");
        }
    });
    if has_several_sites {
        response.headers_mut().insert(SEVERAL_SITES_HEADER, HeaderValue::from_static("true"));
    }
    response
}

async fn reject_other_release(
    State(driver): State<Driver>,
    ApiPath(version): ApiPath<u32>,
    ApiQuery(query): ApiQuery<ReleaseQuery>,
    upgrade: WebSocketUpgrade,
) -> Response {
    limit_buffers(upgrade).on_upgrade(async move |mut socket| {
        let exchange = async {
            let rejection = identify_host(&driver, &mut socket, version, query).await?;
            send_rejection(&driver, &mut socket, rejection, None).await
        };
        timeout(HELLO_TIMEOUT, exchange).await.ok();
    })
}

async fn serve_socket(
    driver: &Driver,
    socket: &mut WebSocket,
    opened_at: Instant,
) -> anyhow::Result<()> {
    let mut message = decode(&timeout(HELLO_TIMEOUT, receive_message(socket)).await??)?;
    if let HostMessage::Replicas(list) = message {
        if let Err(rejection) = driver.check_replica_list(&list) {
            return timeout(HELLO_TIMEOUT, send_rejection(driver, socket, rejection, None)).await?;
        }
        message = decode(&timeout(HELLO_TIMEOUT, receive_message(socket)).await??)?;
    }
    let HostMessage::Hello(mut hello) = message else {
        bail!("the first message must be Hello");
    };
    // Boxed, so that the task does not keep the memory of this large future.
    let acceptance = Box::pin(driver.accept_hello(socket, &mut hello, opened_at)).await;
    let (rejection, connection) = match acceptance {
        Ok(mut connection) => {
            (serve_host(driver, socket, &mut connection).await?, Some(connection))
        }
        Err(rejection @ Rejection::Fenced(_)) => {
            let timestamp = driver.get_timestamp();
            (
                rejection,
                HostConnection::open_for_exit_report(&driver.read_state(), &hello, timestamp),
            )
        }
        Err(rejection) => (rejection, None),
    };
    tracing::debug!(%rejection, "rejected a host");
    timeout(HELLO_TIMEOUT, send_rejection(driver, socket, rejection, connection)).await?
}

async fn serve_host(
    driver: &Driver,
    socket: &mut WebSocket,
    connection: &mut HostConnection,
) -> anyhow::Result<Rejection> {
    let mut subscription = driver.inner.hub.subscribe_host(connection.session, connection.host);
    let mut message_limit = RateLimit::<MESSAGES_PER_SECOND, BURST_MESSAGES>::default();
    let mut idle_timer = pin!(sleep(IDLE_TIMEOUT));
    let mut leaderless_since = None;
    let mut link_filter = LinkFilter::default();
    let mut replica_list = driver.inner.replica_lists.current.subscribe();
    replica_list.mark_changed();
    loop {
        let flush_started_at = Instant::now();
        if let Some(rejection) = send_messages(socket, connection, &mut subscription).await? {
            return Ok(rejection);
        }
        if replica_list.has_changed()?
            && let Some(list) = { replica_list.borrow_and_update().clone() }
        {
            let message = Message::binary(encode_wire(&DirectorMessage::Replicas(list)));
            timeout(IDLE_TIMEOUT, socket.send(message)).await??;
        }
        // The socket is not read during a flush.
        let idle_deadline = idle_timer.deadline() + flush_started_at.elapsed();
        idle_timer.as_mut().reset(idle_deadline);
        let read_delay = message_limit.get_available_time() - driver.get_monotonic_time();
        tokio::select! {
            bytes = receive_message(socket), if read_delay.is_zero() => {
                let (bytes, now) = (bytes?, driver.get_monotonic_time());
                idle_timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
                message_limit.consume_units(now, 1 + bytes.len() / BYTES_PER_MESSAGE);
                let message = match decode(&bytes) {
                    Ok(message) => message,
                    Err(error) => {
                        let reason = format!("it may run another release than this host: {error}");
                        return Ok(Rejection::Unavailable(reason));
                    }
                };
                // After a pause of this process, an unverified `Pong` would set the host's clock back.
                let timestamp = match driver.wait_for_clock().await {
                    Ok(timestamp) => timestamp,
                    Err(error) => return Ok(convert_error(error)),
                };
                let session = subscription.state.borrow().clone();
                if let Some(mut report) = connection.handle_message(session.as_deref(), message, timestamp) {
                    link_filter.remove_noise(&mut report.report);
                    driver.inner.reports.send(report).await?;
                }
                if driver.inner.consensus.get_leadership().leader.is_some() {
                    leaderless_since = None;
                } else if now - *leaderless_since.get_or_insert(now) >= LEADERLESS_TIMEOUT {
                    return Ok(create_leaderless_rejection());
                }
            }
            () = sleep(read_delay), if !read_delay.is_zero() => {}
            _ = subscription.wakeup.changed() => {}
            _ = subscription.state.changed(), if connection.needs_all_changes() => {}
            notice = subscription.notices.recv() => {
                notice.iter().for_each(|notice| connection.handle_notice(notice));
            }
            () = &mut idle_timer => bail!("the host sent no message within {IDLE_TIMEOUT:?}"),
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
    let mut deadline = Instant::now() + IDLE_TIMEOUT;
    while let Some(message) = connection.poll_message(session.as_deref()) {
        if let DirectorMessage::Rejected(rejection) = message {
            return Ok(Some(rejection));
        }
        let bytes = encode_wire(&message);
        deadline += Duration::from_secs(bytes.len() as u64 / MIN_READ_BYTES_PER_SECOND);
        timeout_at(deadline, socket.feed(Message::binary(bytes))).await??;
    }
    timeout_at(deadline, socket.flush()).await??;
    Ok(None)
}

/// Reads until the host closes, because closing with unread data resets the TCP connection, and
/// the host could lose the rejection.
async fn send_rejection(
    driver: &Driver,
    socket: &mut WebSocket,
    rejection: Rejection,
    connection: Option<HostConnection>,
) -> anyhow::Result<()> {
    let may_exit = matches!(rejection, Rejection::Removed | Rejection::Fenced(_));
    socket.send(Message::binary(encode_wire(&DirectorMessage::Rejected(rejection)))).await?;
    if let Some(mut connection) = connection.filter(|_| may_exit) {
        let deadline = Instant::now() + EXIT_REPORT_TIMEOUT;
        while let Ok(Ok(bytes)) = timeout_at(deadline, receive_message(socket)).await {
            if let Some(report) =
                connection.handle_message(None, decode(&bytes)?, driver.get_timestamp())
            {
                driver.inner.reports.send(report).await?;
                break;
            }
        }
    }
    socket.send(Message::Close(None)).await?;
    while let Some(Ok(_)) = socket.recv().await {}
    Ok(())
}

/// Safe to cancel.
pub(super) async fn receive_message(socket: &mut WebSocket) -> anyhow::Result<Bytes> {
    loop {
        match socket.recv().await.context("the host closed the connection")?? {
            Message::Binary(bytes) => return Ok(bytes),
            Message::Text(_) => bail!("control messages must be binary"),
            Message::Ping(_) | Message::Pong(_) | Message::Close(_) => {}
        }
    }
}
