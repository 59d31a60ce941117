//! Serves a router with the TLS, timeouts and connection limits that `axum::serve` lacks.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::serve::Listener;
use futures_util::FutureExt;
use hyper::service::{Service, service_fn};
use hyper::upgrade::{Parts, Upgraded};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use trackmesh_protocol::api::Problem;

use crate::{Permit, PermitPool, WarningThrottle};

const MAX_CONNECTIONS: u64 = 65_536;
/// File descriptors left for storage and outbound connections.
const RESERVED_DESCRIPTORS: u64 = 128;
pub(crate) const HEADER_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_HEADER_BYTES: usize = 64 << 10;
/// Further connections wait in the kernel's backlog, where they take no CPU time. So a surge delays
/// established connections little, and no handshake starts long after its client has timed out.
const MAX_PENDING_HANDSHAKES: usize = 64;
/// A connection whose client is silent for this long no longer counts as a pending handshake.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_millis(5);
/// The first byte of a TLS connection. No HTTP request starts with it.
const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;

type Stream = Either<Box<TlsStream<TcpStream>>, TcpStream>;

/// The address at which the client reached this server, available as `ConnectInfo<LocalIp>`.
#[derive(Clone, Copy)]
pub struct LocalIp(pub IpAddr);

pub struct HttpServer {
    /// With TLS, plain HTTP is served only to loopback peers.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    /// Limits the TLS handshake, the headers of each request, and the idle time before them.
    pub header_timeout: Duration,
    /// On Linux, closes a connection whose peer has accepted no data for this long.
    pub write_timeout: Option<Duration>,
    pub max_connections: usize,
    /// Per IPv4 address or IPv6 /64 prefix. Loopback is exempt, for a local reverse proxy.
    pub max_connections_per_source: usize,
    /// Separate from `IpAddr::is_loopback` so that tests can play a remote peer.
    pub(crate) is_local_peer: fn(&IpAddr) -> bool,
}

impl HttpServer {
    /// Raises the process's limit on open files, which also bounds `max_connections`.
    pub fn new(tls: Option<Arc<rustls::ServerConfig>>) -> std::io::Result<Self> {
        let descriptor_limit =
            rlimit::increase_nofile_limit(MAX_CONNECTIONS + RESERVED_DESCRIPTORS)?;
        let max_connections =
            descriptor_limit.saturating_sub(RESERVED_DESCRIPTORS).min(MAX_CONNECTIONS);
        Ok(Self {
            tls,
            header_timeout: HEADER_TIMEOUT,
            write_timeout: None,
            max_connections: max_connections as usize,
            max_connections_per_source: 4096,
            is_local_peer: IpAddr::is_loopback,
        })
    }

    /// Serves until `shutdown` is cancelled and the requests in progress have completed.
    pub async fn serve(
        self,
        mut listener: TcpListener,
        router: Router,
        shutdown: CancellationToken,
    ) {
        let permits = PermitPool::new(self.max_connections);
        let (server, connections) = (Arc::new(self), TaskTracker::new());
        // This converts the handlers to services once, instead of for each request.
        let router: Router = router.with_state(());
        let handshake_permits = Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES));
        let mut throttle = WarningThrottle::default();
        while let Ok(handshake_permit) = handshake_permits.clone().acquire_owned().await
            && let Some((stream, peer)) =
                shutdown.run_until_cancelled(Listener::accept(&mut listener)).await
        {
            let source_limit =
                if server.is_local(peer) { usize::MAX } else { server.max_connections_per_source };
            let Some(permit) = permits.try_acquire(derive_source(peer), source_limit) else {
                if throttle.admit_warning() {
                    tracing::warn!(
                        server.max_connections,
                        server.max_connections_per_source,
                        "refused a connection above the limit"
                    );
                }
                continue;
            };
            let connection = server.clone().serve_connection(
                stream,
                peer,
                permit,
                handshake_permit,
                router.clone(),
                shutdown.child_token(),
            );
            connections.spawn(async {
                if let Err(error) = connection.await {
                    tracing::debug!("an HTTP connection failed: {error:#}");
                }
            });
        }
        drop(listener);
        connections.close();
        connections.wait().await;
    }

    fn is_local(&self, peer: SocketAddr) -> bool {
        (self.is_local_peer)(&peer.ip().to_canonical())
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        peer: SocketAddr,
        permit: Permit<IpAddr>,
        handshake_permit: OwnedSemaphorePermit,
        mut router: Router,
        shutdown: CancellationToken,
    ) -> anyhow::Result<()> {
        let local_ip = LocalIp(stream.local_addr()?.ip().to_canonical());
        #[cfg(target_os = "linux")]
        if self.write_timeout.is_some() {
            SockRef::from(&stream).set_tcp_user_timeout(self.write_timeout)?;
        }
        let stream =
            timeout(self.header_timeout, self.negotiate_tls(stream, handshake_permit)).await??;
        if self.tls.is_some() && matches!(stream, Either::Right(_)) && !self.is_local(peer) {
            let detail = "this server accepts plain HTTP only from loopback; use https://";
            router =
                Router::new().fallback(async move || Problem::new(403, "tls_required", detail));
        }
        let stream = attach_permit(stream, permit);
        let router = TowerToHyperService::new(router);
        let service = service_fn(move |mut request: Request<hyper::body::Incoming>| {
            request.extensions_mut().insert(ConnectInfo(peer));
            request.extensions_mut().insert(ConnectInfo(local_ip));
            router.call(request)
        });
        let connection = hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(self.header_timeout)
            .max_buf_size(MAX_HEADER_BYTES)
            .max_header_size(MAX_HEADER_BYTES)
            // Sends a body from its own buffer, instead of from a copy.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service);
        let mut connection = pin!(connection.with_upgrades());
        if let Some(result) = shutdown.run_until_cancelled(connection.as_mut()).await {
            return Ok(result?);
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    async fn negotiate_tls(
        &self,
        stream: TcpStream,
        permit: OwnedSemaphorePermit,
    ) -> anyhow::Result<Stream> {
        let Some(config) = &self.tls else { return Ok(Either::Right(stream)) };
        let mut first_byte = [0];
        let is_prompt = timeout(FIRST_BYTE_TIMEOUT, stream.peek(&mut first_byte)).await.is_ok();
        let permit = is_prompt.then_some(permit);
        stream.peek(&mut first_byte).await?;
        if first_byte != [TLS_HANDSHAKE_RECORD_TYPE] {
            return Ok(Either::Right(stream));
        }
        // A host that waited in the backlog may have connected to another replica meanwhile.
        // The runtime learns of that when it next polls its sockets.
        tokio::task::yield_now().await;
        let is_closed = stream.ready(Interest::READABLE).await?.is_read_closed();
        ensure!(!is_closed, "the client closed the connection before the TLS handshake");
        let mut handshake = TlsAcceptor::from(config.clone()).accept(stream);
        // The first poll computes the key exchange and the signature. The rest waits for the client.
        let result = (&mut handshake).now_or_never();
        drop(permit);
        let stream = match result {
            Some(result) => result?,
            None => handshake.await?,
        };
        Ok(Either::Left(Box::new(stream)))
    }
}

/// The stream owns `permit`, because after an upgrade the stream outlives the connection's task.
fn attach_permit(
    stream: Stream,
    permit: Permit<IpAddr>,
) -> InspectReader<Stream, impl FnMut(&[u8])> {
    InspectReader::new(stream, move |_: &[u8]| {
        let _permit = &permit;
    })
}

/// Infers `T` from its constructor, because the type of a closure cannot be named.
fn downcast_connection<T: AsyncRead + AsyncWrite + Unpin + 'static>(
    connection: Upgraded,
    _constructor: fn(Stream, Permit<IpAddr>) -> T,
) -> Option<Parts<TokioIo<T>>> {
    connection.downcast().ok()
}

/// Registers the socket of a connection of [`HttpServer`] with the current runtime, so that the
/// server's runtime has no part in its further I/O. The client must not have sent data before the
/// response to its upgrade request.
pub fn move_to_current_runtime(
    connection: Upgraded,
) -> anyhow::Result<impl AsyncRead + AsyncWrite + Unpin> {
    let parts = downcast_connection(connection, attach_permit);
    let parts = parts.context("the connection is not from an HttpServer")?;
    ensure!(parts.read_buf.is_empty(), "the client sent data before the upgrade");
    let mut stream = parts.io.into_inner();
    let socket = match stream.get_mut() {
        Either::Left(tls_stream) => tls_stream.get_mut().0,
        Either::Right(socket) => socket,
    };
    crate::upgrade_client::avoid_bbr(socket);
    let duplicate = SockRef::from(&*socket).try_clone()?;
    duplicate.set_nonblocking(true)?;
    *socket = TcpStream::from_std(duplicate.into())?;
    Ok(stream)
}

/// Returns the key for limits per client: an IPv4 address or an IPv6 /64 prefix.
pub fn derive_source(peer: SocketAddr) -> IpAddr {
    match peer.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests;
