//! Opens connections to other replicas on demand and matches replies to requests.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use hyper::StatusCode;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use trackmesh_protocol::control::RELEASE;
use trackmesh_support::UpgradeClient;
use trackmesh_support::tls::KeyPin;

use super::handshake::{GroupKey, HANDSHAKE_TIMEOUT, Role};
use super::resolver::CachingResolver;
use super::{
    QUEUE_CAPACITY, RELEASE_HEADER, REPLICA_PATH, RESTORE_TIME_HEADER, ReplyFrame, RequestFrame,
    UPGRADE_PROTOCOL, encode_frame, read_frame, split_stream, write_frames,
};
use crate::consensus::ConsensusError;
use crate::consensus::byte_stream::ByteStream;
use crate::consensus::rpc::{
    RefusalTimes, Reply, Request, TrafficClass, Transport, record_connection_attempt,
};

/// A connection is replaced when a caller has timed out and no reply has arrived for this long.
/// Otherwise TCP's retransmission backoff would prolong a partition after it has ended.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// For the call that tests an idle connection, whose next request may have a timeout of minutes.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(2);

type Upgraded = TokioIo<hyper::upgrade::Upgraded>;

struct QueuedRequest {
    request: Request,
    /// See [`Transport::send_snapshot`].
    state: Option<ByteStream>,
    reply_sender: Option<oneshot::Sender<Reply>>,
}

#[derive(Clone)]
struct Connector {
    http_client: UpgradeClient,
    resolver: Arc<CachingResolver>,
    key: GroupKey,
    /// The latest [`RESTORE_TIME_HEADER`] from each address.
    restore_times: Arc<Mutex<HashMap<String, Option<i64>>>>,
    refusals: watch::Sender<RefusalTimes>,
}

/// One connection per address and [`TrafficClass`].
pub(crate) struct ConnectionPool {
    connector: Connector,
    runtime: Handle,
    queues: Mutex<HashMap<(String, TrafficClass), mpsc::Sender<QueuedRequest>>>,
}

impl ConnectionPool {
    /// The connections run on the current runtime, whichever thread sends a request.
    pub fn new(key: GroupKey, pin: KeyPin) -> Self {
        let resolver = Arc::new(CachingResolver::default());
        let http_client = UpgradeClient::new(pin);
        Self {
            connector: Connector {
                http_client,
                resolver,
                key,
                restore_times: Arc::default(),
                refusals: watch::Sender::default(),
            },
            runtime: Handle::current(),
            queues: Mutex::default(),
        }
    }

    /// Returns when the group that last answered at `address` was restored, if it has formed.
    pub fn get_restore_time(&self, address: &str) -> Option<i64> {
        *self.connector.restore_times.lock().get(address)?
    }

    /// Replaces the restore time of `address` by that of the group that answers there now.
    pub async fn refresh_restore_time(&self, address: &str) {
        self.connector.restore_times.lock().remove(address);
        self.connector.open_connection(address).await.ok();
    }

    fn queue_request(&self, address: &str, queued: QueuedRequest) -> Result<(), ConsensusError> {
        let mut queues = self.queues.lock();
        let queue_key = (address.to_owned(), queued.request.get_traffic_class());
        let queue = queues.entry(queue_key).or_insert_with(|| {
            let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
            self.runtime.spawn(self.connector.clone().serve_queue(address.to_owned(), receiver));
            sender
        });
        queue.try_send(queued).map_err(|error| {
            ConsensusError::Unavailable(format!("cannot send to replica={address}: {error}"))
        })
    }

    fn queue_call(
        &self,
        address: &str,
        request: Request,
        state: Option<ByteStream>,
    ) -> BoxFuture<'static, Reply> {
        let (sender, reply) = oneshot::channel();
        let queued = QueuedRequest { request, state, reply_sender: Some(sender) };
        let queued = self.queue_request(address, queued);
        let address = address.to_owned();
        Box::pin(async move {
            queued?;
            reply.await.map_err(|_| {
                ConsensusError::Indeterminate(format!("the connection to replica={address} closed"))
            })?
        })
    }
}

impl Transport for ConnectionPool {
    fn send_request(&self, address: &str, request: Request) -> BoxFuture<'static, Reply> {
        self.queue_call(address, request, None)
    }

    fn send_snapshot(
        &self,
        address: &str,
        request: Request,
        state: ByteStream,
    ) -> BoxFuture<'static, Reply> {
        self.queue_call(address, request, Some(state))
    }

    fn send_notification(&self, address: &str, request: Request) {
        self.queue_request(address, QueuedRequest { request, state: None, reply_sender: None })
            .ok();
    }

    fn watch_refusals(&self) -> watch::Receiver<RefusalTimes> {
        self.connector.refusals.subscribe()
    }
}

impl Connector {
    /// Finds out at once whether a connection ended because its replica's process did.
    async fn check_for_exit(self, address: String) {
        // A process that exits may close its listener last, which resets the first attempt.
        for _ in 0..2 {
            let result = self.open_connection(&address).await;
            if find_error_kind(&result) != Some(ErrorKind::ConnectionReset) {
                return;
            }
        }
    }

    async fn open_connection(&self, address: &str) -> anyhow::Result<Upgraded> {
        let result = self.connect_and_authenticate(address).await;
        record_result(&self.refusals, address, &result);
        result
    }

    /// The only place where a connection to a replica is opened.
    async fn connect_and_authenticate(&self, address: &str) -> anyhow::Result<Upgraded> {
        let addresses = self.resolver.resolve_address(address).await.map_err(anyhow::Error::msg)?;
        let request =
            self.http_client.request_upgrade(&addresses, address, REPLICA_PATH, UPGRADE_PROTOCOL);
        let response = limit_handshake_step(request).await?;
        let restore_time = (response.headers().get(RESTORE_TIME_HEADER))
            .and_then(|value| value.to_str().ok()?.parse().ok());
        self.restore_times.lock().insert(address.to_owned(), restore_time);
        let status = response.status();
        let get_header = |name| response.headers().get(name)?.to_str().ok();
        ensure!(
            status != StatusCode::UPGRADE_REQUIRED,
            "needs upgrade: it runs release {} ({}), and this program {RELEASE} ({UPGRADE_PROTOCOL})",
            get_header(RELEASE_HEADER).unwrap_or("before 0.3.0"),
            get_header("upgrade").unwrap_or_default()
        );
        ensure!(
            status == StatusCode::SWITCHING_PROTOCOLS,
            "the server refused protocol={UPGRADE_PROTOCOL} with status={status}"
        );
        let mut stream = TokioIo::new(limit_handshake_step(hyper::upgrade::on(response)).await?);
        limit_handshake_step(self.key.authenticate_peer(&mut stream, Role::Initiator)).await?;
        Ok(stream)
    }

    async fn serve_queue(self, address: String, mut queue: mpsc::Receiver<QueuedRequest>) {
        let mut last_failure = None;
        while let Some(first) = queue.recv().await {
            match self.open_connection(&address).await {
                Ok(stream) => {
                    last_failure = None;
                    let traffic_class = first.request.get_traffic_class();
                    if let Err(error) = exchange_frames(stream, first, &mut queue).await {
                        tracing::debug!(replica = address, %error, "the connection ended");
                        if traffic_class == TrafficClass::Consensus {
                            tokio::spawn(self.clone().check_for_exit(address.clone()));
                        }
                    }
                }
                Err(error) => {
                    let cause =
                        format!("cannot connect to replica={address}: {}", error.root_cause());
                    // Callers report a replica that is down, but a polling one ignores a wrong key.
                    let io_error = error.root_cause().downcast_ref::<std::io::Error>();
                    if io_error.and_then(std::io::Error::raw_os_error).is_none()
                        && last_failure.replace(cause.clone()).as_ref() != Some(&cause)
                    {
                        tracing::warn!("{cause}");
                    }
                    let unsent =
                        [first].into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok()));
                    for reply_sender in unsent.filter_map(|queued| queued.reply_sender) {
                        reply_sender.send(Err(ConsensusError::from_rejection(&cause))).ok();
                    }
                }
            }
        }
    }
}

/// Another failure changes nothing, because a machine that shuts down refuses first and is then silent.
fn record_result<T>(
    refusals: &watch::Sender<RefusalTimes>,
    address: &str,
    result: &anyhow::Result<T>,
) {
    let is_refused = find_error_kind(result) == Some(ErrorKind::ConnectionRefused);
    if is_refused || result.is_ok() {
        record_connection_attempt(refusals, address, is_refused);
    }
}

fn find_error_kind<T>(result: &anyhow::Result<T>) -> Option<ErrorKind> {
    Some(result.as_ref().err()?.root_cause().downcast_ref::<std::io::Error>()?.kind())
}

/// Each step takes up to three round trips.
async fn limit_handshake_step<T, E: Into<anyhow::Error>>(
    step: impl Future<Output = Result<T, E>>,
) -> anyhow::Result<T> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, step).await;
    result.context("the handshake timed out")?.map_err(Into::into)
}

/// Sends `first` and then the rest of `queue`, until the connection fails or the queue closes.
async fn exchange_frames(
    stream: Upgraded,
    first: QueuedRequest,
    queue: &mut mpsc::Receiver<QueuedRequest>,
) -> anyhow::Result<()> {
    let (mut reader, writer) = split_stream(stream);
    let pending = Mutex::new(HashMap::<u64, oneshot::Sender<Reply>>::new());
    let last_reply_time = Mutex::new(Instant::now());
    let mut last_request_id = 0;
    let create_frame = |QueuedRequest { request, state, reply_sender }| {
        let request_id = reply_sender.map(|reply_sender| {
            last_request_id += 1;
            pending.lock().insert(last_request_id, reply_sender);
            last_request_id
        });
        let frame = RequestFrame { request_id, request };
        match state {
            Some(state) => state.embed_in_message(&frame),
            None => encode_frame(&frame),
        }
    };
    let keepalive = Request::OpenConnection(first.request.get_traffic_class());
    let (keepalive_queue, mut keepalives) = mpsc::channel(1);
    let requests = stream::poll_fn(|context| match keepalives.poll_recv(context) {
        Poll::Pending => queue.poll_recv(context),
        ready => ready,
    });
    let requests = stream::iter([first]).chain(requests);
    // A request whose caller timed out while the connection was being opened is obsolete.
    let requests = requests.filter(|queued| {
        std::future::ready(!queued.reply_sender.as_ref().is_some_and(oneshot::Sender::is_closed))
    });
    let read_replies = async {
        loop {
            let ReplyFrame { request_id, reply } = read_frame(&mut reader, |_| ()).await?;
            *last_reply_time.lock() = Instant::now();
            if let Some(reply_sender) = pending.lock().remove(&request_id) {
                reply_sender.send(reply).ok();
            }
        }
    };
    let detect_silence = async {
        while last_reply_time.lock().elapsed() < SILENCE_TIMEOUT
            || !pending.lock().values().any(oneshot::Sender::is_closed)
        {
            tokio::time::sleep(SILENCE_TIMEOUT / 2).await;
            if pending.lock().is_empty() && last_reply_time.lock().elapsed() >= SILENCE_TIMEOUT {
                let (sender, reply) = oneshot::channel();
                let (request, reply_sender) = (keepalive.clone(), Some(sender));
                keepalive_queue.try_send(QueuedRequest { request, state: None, reply_sender }).ok();
                tokio::time::timeout(KEEPALIVE_TIMEOUT, reply).await.ok();
            }
        }
        bail!("no reply within {SILENCE_TIMEOUT:?}")
    };
    tokio::select! {
        // Reading first notices a closed connection before another request is written to it.
        biased;
        result = read_replies => result,
        result = write_frames(writer, requests.map(create_frame)) => result,
        result = detect_silence => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_connection_ends_a_refusal() {
        let refusals = watch::Sender::default();
        for (error_kind, is_refusing) in [
            (Some(ErrorKind::TimedOut), false),
            (Some(ErrorKind::ConnectionRefused), true),
            (Some(ErrorKind::TimedOut), true),
            (None, false),
        ] {
            let result = error_kind.map_or(Ok(()), |kind| Err(std::io::Error::from(kind).into()));
            record_result(&refusals, "replica", &result);
            assert_eq!(refusals.borrow().contains_key("replica"), is_refusing, "{error_kind:?}");
        }
    }
}
