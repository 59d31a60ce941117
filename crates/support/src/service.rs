//! Start-up and shutdown of a long-running process.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream, ToSocketAddrs, lookup_host};

/// Large enough for all hosts of a failed replica to reconnect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// Holds more than one delivery deadline of traffic. The system may grant less.
const UDP_BUFFER_BYTES: usize = 4 << 20;
/// The value that RFC 8305, section 5, recommends.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Creates a socket that will listen on, or connect to, `address`.
///
/// Beyond loopback, its packets fit the MTU of 1,280 bytes that media needs, so that it does not
/// depend on ICMP. The peer learns the limit in the handshake, so one end suffices for both
/// directions. Windows has no such option and relies on the other end.
fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    #[cfg(unix)]
    if !address.ip().is_loopback() {
        /// The MTU less the IPv6 and TCP headers.
        const MAX_SEGMENT_BYTES: u32 = 1280 - 40 - 20;
        if let Err(error) = SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES) {
            tracing::debug!(%error, "cannot set TCP_MAXSEG");
        }
    }
    Ok(socket)
}

/// Races the addresses of `destination` (RFC 8305), and returns the last error if none connects.
pub async fn connect_tcp_stream(destination: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let mut addresses = Vec::from_iter(lookup_host(destination).await?);
    let mut attempts = FuturesUnordered::new();
    let (mut result, mut was_ipv4) = (Err(io::ErrorKind::AddrNotAvailable.into()), None);
    while result.is_err() && !(addresses.is_empty() && attempts.is_empty()) {
        if !addresses.is_empty() {
            let other_family =
                addresses.iter().position(|address| Some(address.is_ipv4()) != was_ipv4);
            let address = addresses.remove(other_family.unwrap_or(0));
            was_ipv4 = Some(address.is_ipv4());
            attempts.push(async move { create_tcp_socket(address)?.connect(address).await });
        }
        if let Ok(Some(outcome)) =
            tokio::time::timeout(CONNECTION_ATTEMPT_DELAY, attempts.next()).await
        {
            result = outcome;
        }
    }
    result
}

/// Binds `address`. The error names it, for example when the port is in use.
pub fn bind_tcp_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = create_tcp_socket(address)?;
        if address.is_ipv6() {
            SockRef::from(&socket).set_only_v6(false)?;
        }
        // On Windows, SO_REUSEADDR would allow binding a port that is in use.
        socket.set_reuseaddr(cfg!(unix))?;
        // Accepted connections inherit SO_KEEPALIVE, TCP_NODELAY and TCP_MAXSEG.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on TCP address {address}"))
}

/// Binds a non-blocking socket with large buffers. An IPv6 socket also carries IPv4.
pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = create_udp_socket(address)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// As [`bind_udp_socket`], but the caller binds it.
pub fn create_udp_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(UDP_BUFFER_BYTES)?;
    socket.set_send_buffer_size(UDP_BUFFER_BYTES)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Installs the handlers at once, and returns a future that completes on SIGINT or SIGTERM, or
/// on Windows on Ctrl-C or when the console closes.
pub fn wait_for_shutdown_signal() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    #[cfg(unix)]
    let (mut interrupt, mut terminate) = {
        use tokio::signal::unix::{SignalKind, signal};
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    #[cfg(windows)]
    let (mut interrupt, mut terminate) =
        (tokio::signal::windows::ctrl_c()?, tokio::signal::windows::ctrl_close()?);
    Ok(async move {
        log_exit_signal(tokio::select! {
            _ = interrupt.recv() => if cfg!(unix) { "SIGINT" } else { "CTRL_C_EVENT" },
            _ = terminate.recv() => if cfg!(unix) { "SIGTERM" } else { "CTRL_CLOSE_EVENT" },
        });
    })
}

/// Installs the handler at once, and returns a future that completes on SIGHUP. It never completes
/// if the process ignores that signal, as under `nohup`, or on other systems than Linux.
pub fn wait_for_hangup() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    #[cfg(target_os = "linux")]
    let hangup = {
        use tokio::signal::unix::{SignalKind, signal};
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored_signals = (status.lines().find_map(|line| line.strip_prefix("SigIgn:")))
            .and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok());
        let is_fatal = ignored_signals.is_some_and(|mask| mask & 1 == 0);
        is_fatal.then(|| signal(SignalKind::hangup())).transpose()?
    };
    Ok(async move {
        #[cfg(target_os = "linux")]
        if let Some(mut hangup) = hangup {
            hangup.recv().await;
            return log_exit_signal("SIGHUP");
        }
        std::future::pending().await
    })
}

fn log_exit_signal(signal: &str) {
    tracing::info!(signal, "exiting on a signal");
}

/// Raises the soft limit on open files, often 1,024, to the hard limit.
pub fn raise_open_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise RLIMIT_NOFILE");
    }
}
