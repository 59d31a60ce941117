//! One UDP port for the hosts of many sessions. See `journal/relay-pool.md`.
//!
//! No datagram names its session. As in a NAT, it goes to the hosts that have recently sent to its
//! source. One from another source goes to all hosts, of which at most one can authenticate it, and
//! that host's reply creates the entry. So does an ICE check, because its source may have moved to
//! another session. Each host sends on its own thread and has its own queue.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use quinn_udp::RecvMeta;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use trackmesh_support::create_udp_socket;

use super::MediaSocket;

/// Further datagrams for a host are lost, as in the buffer of a socket.
const MAX_QUEUE_BYTES: usize = 4 << 20;
/// A queue releases the memory of a greater backlog.
const RETAINED_QUEUE_BYTES: usize = 256 << 10;
const MAX_MESSAGES_PER_READ: usize = 256;
/// A destination is forgotten after one to two such intervals without a datagram. A link sends one
/// at least every second.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the CPU time that unknown sources cost. Beyond it, their datagrams go only to the hosts
/// that send to their IP address.
const BROADCAST_COPY_INTERVAL: Duration = Duration::from_micros(50);
const BROADCAST_BURST: Duration = Duration::from_secs(1);
/// The message type of an ICE check (RFC 8489, section 5). Only a link without a path sends any.
const STUN_BINDING_REQUEST: [u8; 2] = [0x00, 0x01];

#[derive(Default)]
struct Queue {
    messages: Vec<RecvMeta>,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Inbox {
    queue: Mutex<Queue>,
    readable: Notify,
}

impl Inbox {
    fn push_message(&self, message: &RecvMeta, bytes: &[u8]) {
        let mut queue = self.queue.lock();
        if queue.bytes.len() + size_of_val(&*queue.messages) < MAX_QUEUE_BYTES {
            queue.messages.push(*message);
            queue.bytes.extend_from_slice(bytes);
            drop(queue);
            self.readable.notify_one();
        }
    }
}

/// Selects the hosts that receive the datagrams of a source.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum SourceFilter {
    Address(SocketAddr),
    Ip(std::net::IpAddr),
    Any,
}

struct Dispatcher {
    inboxes: RwLock<HashMap<SourceFilter, Vec<Arc<Inbox>>>>,
    /// When the budget for broadcasts is full again.
    broadcast_refilled_at: Mutex<Instant>,
}

impl Dispatcher {
    fn dispatch_message(&self, now: Instant, message: &RecvMeta, bytes: &[u8]) {
        let inboxes = self.inboxes.read();
        let select_all = |burst| {
            inboxes
                .get(&SourceFilter::Any)
                .filter(|all| self.admit_broadcast(now, all.len(), burst))
        };
        let recipients = match inboxes.get(&SourceFilter::Address(message.addr)) {
            // Half of the budget stays for the sources that have no other way in.
            known @ Some(_) if bytes.starts_with(&STUN_BINDING_REQUEST) => {
                select_all(BROADCAST_BURST / 2).or(known)
            }
            known @ Some(_) => known,
            None => select_all(BROADCAST_BURST)
                .or_else(|| inboxes.get(&SourceFilter::Ip(message.addr.ip()))),
        };
        recipients.into_iter().flatten().for_each(|inbox| inbox.push_message(message, bytes));
    }

    fn admit_broadcast(&self, now: Instant, copy_count: usize, burst: Duration) -> bool {
        let mut refilled_at = self.broadcast_refilled_at.lock();
        let is_admitted = *refilled_at < now + burst;
        if is_admitted {
            *refilled_at = now.max(*refilled_at) + BROADCAST_COPY_INTERVAL * copy_count as u32;
        }
        is_admitted
    }

    fn update_filters(&self, inbox: &Arc<Inbox>, removed: &[SourceFilter], added: &[SourceFilter]) {
        let mut inboxes = self.inboxes.write();
        for filter in removed {
            let Some(recipients) = inboxes.get_mut(filter) else { continue };
            recipients.retain(|other| !Arc::ptr_eq(other, inbox));
            if recipients.is_empty() {
                inboxes.remove(filter);
            }
        }
        for filter in added {
            let recipients = inboxes.entry(*filter).or_default();
            if !recipients.iter().any(|other| Arc::ptr_eq(other, inbox)) {
                recipients.push(inbox.clone());
            }
        }
    }
}

pub struct SharedPort {
    sockets: Vec<UdpSocket>,
    dispatcher: Arc<Dispatcher>,
    _readers: JoinSet<()>,
}

impl SharedPort {
    /// On Linux, the system divides the sources among `reader_count` sockets. Another process of
    /// this user could join those, so the caller must first bind the same TCP port.
    pub fn bind(mut address: SocketAddr, reader_count: usize) -> io::Result<Self> {
        let dispatcher = Arc::new(Dispatcher {
            inboxes: RwLock::default(),
            broadcast_refilled_at: Mutex::new(Instant::now()),
        });
        let (mut sockets, mut readers) = (Vec::new(), JoinSet::new());
        for _ in 0..if cfg!(target_os = "linux") { reader_count } else { 1 } {
            let socket = create_udp_socket(address)?;
            #[cfg(target_os = "linux")]
            socket.set_reuse_port(true)?;
            socket.bind(&address.into())?;
            let mut reader = MediaSocket::new(socket.try_clone()?.into())?;
            reader.set_notifications(true)?;
            address = reader.local_address;
            readers.spawn(read_socket(reader, dispatcher.clone()));
            sockets.push(socket.into());
        }
        Ok(Self { sockets, dispatcher, _readers: readers })
    }

    /// Returns the socket of one more host.
    pub fn open_socket(&self) -> io::Result<MediaSocket> {
        let socket = &self.sockets[rand::random_range(0..self.sockets.len())];
        let (inbox, dispatcher) = (Arc::<Inbox>::default(), self.dispatcher.clone());
        dispatcher.update_filters(&inbox, &[], &[SourceFilter::Any]);
        let share = PortShare {
            inbox,
            dispatcher,
            destinations: Mutex::new((BTreeMap::new(), Instant::now())),
            spare_queue: Mutex::default(),
            has_notifications: false,
        };
        Ok(MediaSocket { share: Some(share), ..MediaSocket::new(socket.try_clone()?)? })
    }
}

async fn read_socket(socket: MediaSocket, dispatcher: Arc<Dispatcher>) {
    loop {
        socket.wait_readable().await;
        socket.receive_messages(MAX_MESSAGES_PER_READ, |now, message, bytes| {
            dispatcher.dispatch_message(now, message, bytes)
        });
        tokio::task::yield_now().await;
    }
}

/// One host's part of a [`SharedPort`].
pub(super) struct PortShare {
    inbox: Arc<Inbox>,
    dispatcher: Arc<Dispatcher>,
    /// For each destination, whether it was used since the last expiry; and the time of the next.
    destinations: Mutex<(BTreeMap<SocketAddr, bool>, Instant)>,
    spare_queue: Mutex<Queue>,
    pub has_notifications: bool,
}

fn list_filters(addresses: impl IntoIterator<Item = SocketAddr>) -> Vec<SourceFilter> {
    let list_pair = |it: SocketAddr| [SourceFilter::Address(it), SourceFilter::Ip(it.ip())];
    addresses.into_iter().flat_map(list_pair).collect()
}

impl PortShare {
    pub async fn wait_readable(&self) {
        while !self.has_notifications || self.inbox.queue.lock().messages.is_empty() {
            if self.has_notifications {
                self.inbox.readable.notified().await;
            } else {
                std::future::pending().await
            }
        }
    }

    pub fn receive_messages(&self, mut handle_message: impl FnMut(Instant, &RecvMeta, &[u8])) {
        let mut queue = self.spare_queue.lock();
        std::mem::swap(&mut *queue, &mut *self.inbox.queue.lock());
        let (now, Queue { messages, bytes }) = (Instant::now(), &mut *queue);
        let mut offset = 0;
        for message in messages.drain(..) {
            handle_message(now, &message, &bytes[offset..offset + message.len]);
            offset += message.len;
        }
        bytes.clear();
        bytes.shrink_to(RETAINED_QUEUE_BYTES);
        messages.shrink_to(RETAINED_QUEUE_BYTES / size_of::<RecvMeta>());
        self.expire_destinations(now);
    }

    /// Call it before each send, so that the reply finds this host.
    pub fn record_destination(&self, address: SocketAddr) {
        if self.destinations.lock().0.insert(address, true).is_none() {
            self.dispatcher.update_filters(&self.inbox, &[], &list_filters([address]));
        }
    }

    fn expire_destinations(&self, now: Instant) {
        let (destinations, expires_at) = &mut *self.destinations.lock();
        if now < *expires_at {
            return;
        }
        *expires_at = now + EXPIRY_INTERVAL;
        let unused = destinations.extract_if(.., |_, is_used| !std::mem::take(is_used));
        let removed = list_filters(unused.map(|(address, _)| address));
        if !removed.is_empty() {
            // A remaining destination may have the IP address of a removed one.
            let remaining = list_filters(destinations.keys().copied());
            self.dispatcher.update_filters(&self.inbox, &removed, &remaining);
        }
    }
}

impl Drop for PortShare {
    fn drop(&mut self) {
        let mut filters = list_filters(self.destinations.get_mut().0.keys().copied());
        filters.push(SourceFilter::Any);
        self.dispatcher.update_filters(&self.inbox, &filters, &[]);
    }
}

#[cfg(test)]
mod tests;
