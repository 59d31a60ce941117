//! The control connection, which moves to the next replica whenever it ends, and to a nearer one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use futures_util::stream::FuturesUnordered;
use futures_util::{SinkExt, StreamExt};
use rand::seq::IteratorRandom;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::error::ProtocolError::ResetWithoutClosingHandshake;
use tokio_tungstenite::tungstenite::handshake::client::Response;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream, client_async_tls_with_config};
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_host_core::ReconnectPolicy;
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::{
    CONTROL_PATH, CONTROL_VERSION, DirectorMessage, HostMessage, RELEASE, Rejection,
    SEVERAL_SITES_HEADER, describe_release,
};
use trackmesh_support::tls::create_client_config;
use trackmesh_support::{DirectorUrls, WarningThrottle, connect_tcp_stream, race_probes};
use url::{Position, Url};

use crate::KnownReplicas;
use crate::clock::Clock;

const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(250);
const EVENT_QUEUE_LENGTH: usize = 64;
const OUTGOING_QUEUE_LENGTH: usize = 4096;
const READ_BUFFER_BYTES: usize = 8 << 10;
/// A snapshot at the limits on the manifest and on edits takes about a tenth of this.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// Shorter than the silence after which the host tries the next replica.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// The mean time until the host looks for a nearer replica, which doubles after each search.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(4);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(300);
const CLOSED_MESSAGE: &str = "the connection closed; the replica stopped or is unreachable";
const NO_RESPONSE_MESSAGE: &str =
    "the replica accepted the connection but sent no message; run `trackmesh host check`";

pub(crate) type Connection<S = TcpStream> = WebSocketStream<MaybeTlsStream<S>>;
type ControlConnection = Connection<InspectReader<TcpStream, Box<dyn FnMut(&[u8]) + Send>>>;

struct OpenConnection {
    url: Url,
    socket: ControlConnection,
    /// Each received byte sets it.
    has_new_bytes: Arc<AtomicBool>,
    connect_duration: Duration,
    /// See [`SEVERAL_SITES_HEADER`].
    has_several_sites: bool,
}

pub enum LinkEvent {
    /// With the time that the attempt took.
    Connected(Duration),
    Message(DirectorMessage),
    /// A further part of a large message has arrived.
    Progress,
    Disconnected,
}

#[expect(clippy::large_enum_variant, reason = "nearly every value is the large variant")]
enum TaskCommand {
    Send(HostMessage),
    Close,
}

enum TaskEvent {
    Connected(mpsc::Sender<TaskCommand>, Duration),
    Message(DirectorMessage),
    Progress,
    Disconnected,
}

pub struct DirectorLink {
    events: mpsc::Receiver<TaskEvent>,
    /// Dropping it ends the connection without waiting for the replica.
    outgoing: Option<mpsc::Sender<TaskCommand>>,
    _task: AbortOnDropHandle<()>,
}

/// Converts the replicas' base URLs to the URLs of their control WebSockets.
pub fn parse_control_urls(base_urls: &[String]) -> anyhow::Result<DirectorUrls> {
    parse_websocket_urls(base_urls, CONTROL_PATH)
}

pub(crate) fn parse_websocket_urls(
    base_urls: &[String],
    path: &str,
) -> anyhow::Result<DirectorUrls> {
    let mut directors = DirectorUrls::parse_list(base_urls)?;
    for url in &mut directors.urls {
        let scheme = if url.scheme() == "https" { "wss" } else { "ws" };
        url.set_scheme(scheme).expect("an HTTP URL can take a WebSocket scheme");
        url.set_path(&format!("{}{path}", url.path().trim_end_matches('/')));
    }
    Ok(directors)
}

impl DirectorLink {
    pub fn start(replicas: KnownReplicas) -> Self {
        let (sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let task = tokio::spawn(maintain_connection(replicas, sender));
        Self { events, outgoing: None, _task: AbortOnDropHandle::new(task) }
    }

    /// Skips the messages of a connection that [`Self::disconnect`] ended. Cancel safe.
    pub async fn receive_event(&mut self) -> LinkEvent {
        loop {
            match self.events.recv().await {
                Some(TaskEvent::Connected(outgoing, connect_duration)) => {
                    self.outgoing = Some(outgoing);
                    return LinkEvent::Connected(connect_duration);
                }
                Some(TaskEvent::Message(_)) if self.outgoing.is_none() => {}
                Some(TaskEvent::Message(message)) => return LinkEvent::Message(message),
                Some(TaskEvent::Progress) => return LinkEvent::Progress,
                Some(TaskEvent::Disconnected) | None => {
                    self.disconnect();
                    return LinkEvent::Disconnected;
                }
            }
        }
    }

    /// Queues `message`. Disconnects if the queue is full, so no message is lost unnoticed.
    pub fn send_message(&mut self, message: HostMessage) {
        self.outgoing.take_if(|outgoing| outgoing.try_send(TaskCommand::Send(message)).is_err());
    }

    /// Closes the current connection and connects to the next replica.
    pub fn disconnect(&mut self) {
        self.outgoing = None;
    }

    /// Sends the queued messages and stops reconnecting.
    pub async fn close(mut self) {
        if self
            .outgoing
            .take()
            .is_some_and(|outgoing| outgoing.try_send(TaskCommand::Close).is_ok())
        {
            self.receive_event().await;
        }
    }
}

async fn maintain_connection(replicas: KnownReplicas, events: mpsc::Sender<TaskEvent>) {
    let DirectorUrls { mut urls, mut pin } = replicas.list_control_urls();
    let mut connector = Connector::Rustls(create_client_config(pin).into());
    let clock = Clock::start(None);
    let mut policy = ReconnectPolicy::new(urls.len(), rand::random(), clock.now());
    let mut throttle = WarningThrottle::default();
    let mut attempts = FuturesUnordered::new();
    let mut has_several_sites = false;
    loop {
        if let Some(index) = policy.poll_attempt(clock.now()) {
            let (url, connector) = (urls[index].clone(), connector.clone());
            attempts.push(async move { (open_control_connection(&url, connector).await, url) });
        }
        let (outcome, mut url) = tokio::select! {
            Some(completed) = attempts.next() => completed,
            () = sleep_until(clock.to_instant(policy.poll_timeout())) => continue,
        };
        if outcome.is_ok() {
            replicas.record_answer(replicas.is_retired(&url));
        }
        let result = match outcome {
            // The list stops a replica that has returned to an image from before its retirement.
            Ok(mut connection) if !replicas.is_eligible(&url) => {
                send_replica_list(&mut connection.socket, &replicas).await.ok();
                Err(anyhow!("the replica is retired, and the current ones may still answer"))
            }
            Ok(mut connection) => {
                attempts.clear();
                policy.handle_connected(clock.now());
                has_several_sites |= connection.has_several_sites;
                let mut search_interval = MIN_SEARCH_INTERVAL;
                let result = loop {
                    let search =
                        find_nearer_replica(&url, &replicas, &connector, &mut search_interval);
                    connection = tokio::select! {
                        result = exchange_messages(connection, &replicas, &events) => break result,
                        nearer = Box::pin(search), if has_several_sites => nearer,
                    };
                    url = connection.url.clone();
                    tracing::info!(%url, "moving to a nearer replica");
                    if events.send(TaskEvent::Disconnected).await.is_err() {
                        return;
                    }
                };
                let current = replicas.list_control_urls();
                if current.urls != urls {
                    DirectorUrls { urls, pin } = current;
                    connector = Connector::Rustls(create_client_config(pin).into());
                    policy = ReconnectPolicy::new(urls.len(), rand::random(), clock.now());
                }
                if events.send(TaskEvent::Disconnected).await.is_err() {
                    return;
                }
                result
            }
            Err(error) => Err(error),
        };
        if let Some(rejection) = result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            policy.handle_rejection(rejection);
        }
        if let Err(error) = result
            && throttle.admit_warning()
        {
            tracing::warn!(%url, %error, "director connection failed; trying the next replica");
        }
        policy.handle_failure(clock.now());
    }
}

/// Returns a connection to a replica that serves hosts and is nearer than the one at `current_url`.
async fn find_nearer_replica(
    current_url: &Url,
    replicas: &KnownReplicas,
    connector: &Connector,
    search_interval: &mut Duration,
) -> OpenConnection {
    loop {
        sleep(search_interval.mul_f64(rand::random_range(0.5..1.5))).await;
        *search_interval = MAX_SEARCH_INTERVAL.min(2 * *search_interval);
        let urls = replicas.list_control_urls().urls;
        let probes = urls.iter().filter(|url| !replicas.is_retired(url)).map(async |url| {
            let connection = open_control_connection(url, connector.clone()).await.ok()?;
            connection.has_several_sites.then_some(connection)
        });
        let near = race_probes(Vec::from_iter(probes)).await;
        if near.iter().all(|(_, connection)| connection.url != *current_url)
            && let Some((_, connection)) = near.into_iter().choose(&mut rand::rng())
        {
            return connection;
        }
    }
}

pub(crate) async fn open_connection(
    url: &Url,
    connector: Connector,
    connect_timeout: Duration,
) -> anyhow::Result<Connection> {
    let config = WebSocketConfig::default();
    Ok(open_websocket(url, connector, connect_timeout, config, |stream| stream).await?.0)
}

async fn open_control_connection(
    url: &Url,
    connector: Connector,
) -> anyhow::Result<OpenConnection> {
    let started_at = tokio::time::Instant::now();
    let has_new_bytes = Arc::new(AtomicBool::new(false));
    let flag = has_new_bytes.clone();
    let record_bytes = Box::new(move |_: &[u8]| flag.store(true, Ordering::Relaxed));
    let wrap_stream = |stream| InspectReader::new(stream, record_bytes as _);
    let limit = Some(MAX_MESSAGE_BYTES);
    let config = WebSocketConfig::default().max_frame_size(limit).max_message_size(limit);
    let mut request_url = url.clone();
    request_url.query_pairs_mut().append_pair("release", RELEASE);
    let attempt = open_websocket(
        &request_url,
        connector,
        ReconnectPolicy::CONNECT_TIMEOUT,
        config,
        wrap_stream,
    );
    let connection = attempt.await.map_err(|error| match error.downcast_ref() {
        // Later releases name their own in a rejection.
        Some(Error::Http(response)) if response.status() == 404 => anyhow!(
            "this host runs release {}, and the server is a director before 0.3.0, or no director; \
             upgrade the directors first",
            describe_release(Some(RELEASE), CONTROL_VERSION)
        ),
        _ => error,
    });
    let (socket, response) = connection?;
    Ok(OpenConnection {
        url: url.clone(),
        socket,
        has_new_bytes,
        connect_duration: started_at.elapsed(),
        has_several_sites: response.headers().contains_key(SEVERAL_SITES_HEADER),
    })
}

async fn open_websocket<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    url: &Url,
    connector: Connector,
    connect_timeout: Duration,
    config: WebSocketConfig,
    wrap_stream: impl FnOnce(TcpStream) -> S,
) -> anyhow::Result<(Connection<S>, Response)> {
    let config = config.read_buffer_size(READ_BUFFER_BYTES);
    let host = &url[Position::BeforeHost..Position::AfterHost];
    let port = url.port_or_known_default().context("the URL has no port")?;
    let attempt = async {
        let stream = wrap_stream(connect_tcp_stream(format!("{host}:{port}")).await?);
        client_async_tls_with_config(url.as_str(), stream, Some(config), Some(connector)).await
    };
    Ok(timeout(connect_timeout, attempt).await??)
}

async fn send_replica_list(
    socket: &mut ControlConnection,
    replicas: &KnownReplicas,
) -> anyhow::Result<()> {
    if let Some(list) = replicas.get_list() {
        let message = Message::binary(encode_wire(&HostMessage::Replicas(list)));
        timeout(SEND_TIMEOUT, socket.send(message)).await??;
    }
    Ok(())
}

/// Returns `Ok` if the driver ended a connection on which the replica had responded.
async fn exchange_messages(
    OpenConnection { socket: mut connection, has_new_bytes, connect_duration, .. }: OpenConnection,
    replicas: &KnownReplicas,
    events: &mpsc::Sender<TaskEvent>,
) -> anyhow::Result<()> {
    send_replica_list(&mut connection, replicas).await?;
    let (sender, mut outgoing) = mpsc::channel(OUTGOING_QUEUE_LENGTH);
    events.send(TaskEvent::Connected(sender, connect_duration)).await?;
    let mut has_response = false;
    let mut progress_timer = interval(PROGRESS_INTERVAL);
    progress_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            command = outgoing.recv() => match command {
                Some(TaskCommand::Send(message)) => {
                    let message = Message::binary(encode_wire(&message));
                    timeout(SEND_TIMEOUT, connection.send(message)).await??;
                }
                Some(TaskCommand::Close) => return close_connection(connection).await,
                None if has_response => return Ok(()),
                None => bail!(NO_RESPONSE_MESSAGE),
            },
            message = receive_message(&mut connection) => {
                match message? {
                    DirectorMessage::Replicas(list) => replicas.set_list(list),
                    message => forward_message(message, events).await?,
                }
                has_response = true;
                has_new_bytes.store(false, Ordering::Relaxed);
            }
            _ = progress_timer.tick() => {
                if has_new_bytes.swap(false, Ordering::Relaxed) {
                    events.send(TaskEvent::Progress).await?;
                }
            }
        }
    }
}

/// Cancel safe.
async fn receive_message(connection: &mut ControlConnection) -> anyhow::Result<DirectorMessage> {
    loop {
        match connection.next().await {
            Some(Ok(Message::Binary(bytes))) => return Ok(decode(&bytes)?),
            Some(Ok(_)) => {}
            None | Some(Err(Error::Io(_) | Error::Protocol(ResetWithoutClosingHandshake))) => {
                bail!(CLOSED_MESSAGE)
            }
            Some(Err(error)) => return Err(error.into()),
        }
    }
}

/// Reads until the replica closes, because closing with unread data would reset the connection
/// and could discard the last message.
async fn close_connection(mut connection: ControlConnection) -> anyhow::Result<()> {
    let closing_handshake = async {
        connection.close(None).await?;
        while let Some(Ok(_)) = connection.next().await {}
        Ok(())
    };
    timeout(CLOSE_TIMEOUT, closing_handshake).await.context("the replica does not respond")?
}

/// Passes `message` to the driver, then fails if it ends the connection. After a rejection on which
/// the host may exit, the driver ends it, so that the host can still report that.
async fn forward_message(
    message: DirectorMessage,
    events: &mpsc::Sender<TaskEvent>,
) -> anyhow::Result<()> {
    let rejection = match &message {
        DirectorMessage::Rejected(Rejection::Removed | Rejection::Fenced(_)) => None,
        DirectorMessage::Rejected(rejection) => Some(rejection.clone()),
        _ => None,
    };
    events.send(TaskEvent::Message(message)).await?;
    rejection.map_or(Ok(()), |rejection| bail!(rejection))
}
