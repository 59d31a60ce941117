//! A TCP proxy that delays or silently blocks the connections to one address.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::network::tcp;

const CHUNK_BYTES: usize = 16 << 10;
/// Chunks in flight in one direction. A full queue stops reading, as a full TCP window would.
const QUEUE_CAPACITY: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkCondition {
    pub delay_to_server: Duration,
    pub delay_to_client: Duration,
    /// Holds all bytes without closing the connection, and delivers them when unblocked.
    pub blocked: bool,
}

/// Dropping the proxy closes its connections.
pub struct TcpProxy {
    pub address: SocketAddr,
    _task: AbortOnDropHandle<()>,
}

impl TcpProxy {
    /// `watch_condition` receives the client address of each new connection, and
    /// `count_client_bytes` the IP bytes that clients send, acknowledgements included.
    pub fn start(
        listen_address: SocketAddr,
        server_address: SocketAddr,
        watch_condition: impl Fn(SocketAddr) -> watch::Receiver<LinkCondition> + Send + 'static,
        count_client_bytes: impl Fn(u64) + Clone + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let listener = trackmesh_support::bind_tcp_listener(listen_address)?;
        let address = listener.local_addr()?;
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (client, client_address) = match listener.accept().await {
                    Ok(connection) => connection,
                    Err(error) => return tracing::error!(%address, %error, "TCP proxy stopped"),
                };
                let condition = watch_condition(client_address);
                connections.spawn(forward_connection(
                    client,
                    server_address,
                    condition,
                    count_client_bytes.clone(),
                ));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { address, _task: AbortOnDropHandle::new(task) })
    }
}

async fn forward_connection(
    mut client: TcpStream,
    server_address: SocketAddr,
    condition: watch::Receiver<LinkCondition>,
    count_client_bytes: impl Fn(u64),
) -> io::Result<()> {
    let mut server = TcpStream::connect(server_address).await?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    let to_server = forward_bytes(
        client_reader,
        server_writer,
        condition.clone(),
        |link| link.delay_to_server,
        |length| count_client_bytes(tcp::compute_segment_bytes(length)),
        false,
    );
    let to_client = forward_bytes(
        server_reader,
        client_writer,
        condition,
        |link| link.delay_to_client,
        |length| count_client_bytes(tcp::compute_acknowledgement_bytes(length)),
        true,
    );
    tokio::try_join!(to_server, to_client).map(drop)
}

/// Fails if `reader` ends on a blocked link before `is_established`, which the first forwarded byte
/// sets. Otherwise the abandoned attempts of 4,000 hosts would exhaust the file descriptors.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut condition: watch::Receiver<LinkCondition>,
    get_delay: fn(&LinkCondition) -> Duration,
    on_read: impl Fn(usize),
    is_established: bool,
) -> io::Result<()> {
    let is_established = &AtomicBool::new(is_established);
    let (sender, mut receiver) = mpsc::channel(QUEUE_CAPACITY);
    let read_condition = condition.clone();
    let read_chunks = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        // A reset ends the stream after the bytes that preceded it.
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            on_read(length);
            let due_at = Instant::now() + get_delay(&read_condition.borrow());
            sender.send((due_at, buffer[..length].to_vec())).await.map_err(io::Error::other)?;
        }
        match read_condition.borrow().blocked && !is_established.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(()),
        }
    };
    let write_chunks = async move {
        loop {
            let chunk = receiver.recv().await;
            condition.wait_for(|link| !link.blocked).await.map_err(io::Error::other)?;
            let Some((due_at, bytes)) = chunk else { return writer.shutdown().await };
            // A timer rounds up to the next millisecond, even if it is already due.
            if due_at > Instant::now() {
                sleep_until(due_at).await;
            }
            is_established.store(true, Ordering::Relaxed);
            writer.write_all(&bytes).await?;
        }
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

#[cfg(test)]
mod tests;
