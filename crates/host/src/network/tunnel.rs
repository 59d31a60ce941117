//! TLS connections that carry link datagrams between a host without UDP and a relay node.

mod connection;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use ring::hmac;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_protocol::ids::HostId;
use trackmesh_support::tls::TlsIdentity;
use trackmesh_support::{PermitPool, bind_tcp_listener, derive_source};

use self::connection::{accept_tunnel, connect_tunnel, exchange_datagrams};
use super::addresses::is_site_local;
use super::peer_keys::PeerKeys;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const EVENT_QUEUE_LENGTH: usize = 64;
/// Limits on the connections that have not yet authenticated.
const MAX_HANDSHAKES: usize = 256;
const MAX_HANDSHAKES_PER_SOURCE: usize = 16;

/// Datagrams and the times at which they were queued. Dropping it closes the tunnel.
type SendQueue = mpsc::Sender<(Instant, Bytes)>;

pub enum TunnelEvent {
    Opened(HostId, SendQueue),
    Datagrams(HostId, Vec<BytesMut>),
    Closed,
}

/// The hosts for which one listener accepts tunnels. The client's proof selects one of them.
#[derive(Clone, Default)]
pub struct TunnelRecipients(Arc<Mutex<Vec<Recipient>>>);

type Recipient = (Arc<PeerKeys>, mpsc::Sender<TunnelEvent>);

impl TunnelRecipients {
    fn add_recipient(&self, tunnels: &Tunnels) {
        let mut recipients = self.0.lock();
        recipients.retain(|(_, events)| !events.is_closed());
        recipients.push((tunnels.keys.clone(), tunnels.event_sender.clone()));
    }

    fn list_keys(&self, peer: HostId) -> Vec<(hmac::Key, mpsc::Sender<TunnelEvent>)> {
        let recipients = self.0.lock().clone().into_iter();
        let running = recipients.filter(|(_, events)| !events.is_closed());
        running.filter_map(|(keys, events)| Some((keys.get_key(peer)?, events))).collect()
    }
}

pub struct Tunnels {
    bound_address: SocketAddr,
    keys: Arc<PeerKeys>,
    events: mpsc::Receiver<TunnelEvent>,
    event_sender: mpsc::Sender<TunnelEvent>,
    queues: BTreeMap<HostId, SendQueue>,
    clients: BTreeMap<HostId, AbortOnDropHandle<()>>,
    server: Option<AbortOnDropHandle<()>>,
    has_shared_listener: bool,
}

impl Tunnels {
    pub fn new(bound_address: SocketAddr, keys: Arc<PeerKeys>) -> Self {
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let (queues, clients) = Default::default();
        Self {
            bound_address,
            keys,
            events,
            event_sender,
            queues,
            clients,
            server: None,
            has_shared_listener: false,
        }
    }

    /// Accepts tunnels from the listener of `recipients`, instead of listening itself.
    pub fn share_listener(&mut self, recipients: &TunnelRecipients) {
        recipients.add_recipient(self);
        self.has_shared_listener = true;
    }

    /// Cancel safe.
    pub async fn receive_event(&mut self) -> Option<TunnelEvent> {
        if self.server.is_none() && self.clients.is_empty() && !self.has_shared_listener {
            return None;
        }
        self.events.recv().await
    }

    /// Sets whether the media socket's port accepts tunnels over TCP. Loopback needs none.
    pub fn set_listening(&mut self, enabled: bool) {
        let address = self.bound_address;
        if !enabled || address.ip().is_loopback() || self.has_shared_listener {
            self.server = None;
        } else if self.server.is_none() {
            let recipients = TunnelRecipients::default();
            recipients.add_recipient(self);
            let server =
                async move { serve_tunnels(bind_tcp_listener(address)?, recipients).await };
            self.server = Some(AbortOnDropHandle::new(tokio::spawn(async {
                if let Err(error) = server.await {
                    tracing::warn!("hosts without UDP cannot reach this relay node: {error:#}");
                }
            })));
        }
    }

    /// Keeps a tunnel from `host` to `relay` open until [`Self::close_tunnel`].
    pub fn maintain_tunnel(&mut self, host: HostId, relay: HostId, addresses: &[SocketAddr]) {
        if !self.clients.contains_key(&relay)
            && let Some(key) = self.keys.get_key(relay)
        {
            let client = run_client(host, relay, addresses.into(), key, self.event_sender.clone());
            self.clients.insert(relay, AbortOnDropHandle::new(tokio::spawn(client)));
        }
    }

    pub fn insert_tunnel(&mut self, peer: HostId, queue: SendQueue) {
        self.queues.insert(peer, queue);
    }

    pub fn close_tunnel(&mut self, peer: HostId) {
        self.clients.remove(&peer);
        self.queues.remove(&peer);
    }

    pub fn is_open(&self, peer: HostId) -> bool {
        self.queues.get(&peer).is_some_and(|queue| !queue.is_closed())
    }

    /// Sends `contents` as datagrams of `segment_size` bytes. A closed or full tunnel drops them.
    pub fn send_datagrams(&self, peer: HostId, contents: &[u8], segment_size: usize) {
        let Some(queue) = self.queues.get(&peer) else { return };
        let (now, contents) = (Instant::now(), Bytes::copy_from_slice(contents));
        for datagram in contents.chunks(segment_size) {
            queue.try_send((now, contents.slice_ref(datagram))).ok();
        }
    }
}

async fn run_client(
    host: HostId,
    relay: HostId,
    mut addresses: Vec<SocketAddr>,
    key: hmac::Key,
    events: mpsc::Sender<TunnelEvent>,
) {
    addresses.sort_by_key(|address| is_site_local(*address));
    for address in addresses.into_iter().cycle() {
        let attempt = async {
            let tunnel = timeout(HANDSHAKE_TIMEOUT, connect_tunnel(address, host, &key)).await??;
            tracing::info!(%relay, "UDP does not reach the relay node; connected over TLS");
            exchange_datagrams(tunnel, relay, &events).await
        };
        if let Err(error) = attempt.await {
            tracing::debug!(%relay, "a tunnel ended: {error:#}");
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub async fn serve_tunnels(
    mut listener: TcpListener,
    recipients: TunnelRecipients,
) -> anyhow::Result<()> {
    let identity = TlsIdentity::generate_self_signed(Vec::new())?;
    let acceptor = TlsAcceptor::from(identity.create_server_config()?);
    let (permits, mut connections) = (PermitPool::new(MAX_HANDSHAKES), JoinSet::new());
    loop {
        let (stream, source) = Listener::accept(&mut listener).await;
        while let Some(result) = connections.try_join_next() {
            tracing::debug!(?result, "a tunnel ended");
        }
        if let Some(permit) = permits.try_acquire(derive_source(source), MAX_HANDSHAKES_PER_SOURCE)
        {
            let (acceptor, recipients) = (acceptor.clone(), recipients.clone());
            connections.spawn(async move {
                let handshake = accept_tunnel(stream, &acceptor, |peer| recipients.list_keys(peer));
                let (tunnel, peer, events) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
                drop(permit);
                exchange_datagrams(tunnel, peer, &events).await
            });
        }
    }
}

#[cfg(test)]
mod tests;
