//! A UDP proxy that applies a network model to all datagrams between hosts.
//!
//! Host `h` advertises the proxy socket `E(h)`. A datagram from host `a` to `E(b)` leaves `E(a)`
//! for the real address of `b`, at the time that the model returns.
//!
//! Each worker thread reads a subset of the sockets on a fixed tick, so a sender never pays for a
//! wake-up. Send times are the kernel's receive timestamps, so a late tick neither lengthens the
//! modelled delay nor looks like a burst from the host.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use hdrhistogram::Histogram;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use quinn_udp::{RecvMeta, UdpSocketState};
use serde::Serialize;
use smallvec::SmallVec;

use crate::cluster::operating_system::count_socket_drops;
use crate::recorder::HarnessClock;

const TICK: Duration = Duration::from_micros(500);
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const RECEIVE_BATCH_SIZE: usize = quinn_udp::BATCH_SIZE;
/// One receive buffer holds the datagrams that the kernel coalesced.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;
/// Datagrams that one worker holds until they are due.
const QUEUE_CAPACITY: usize = 1 << 18;

/// A datagram between the hosts with the indices `source` and `destination`.
#[derive(Clone, Copy, Debug)]
pub struct SentDatagram {
    pub sent_at_us: i64,
    pub source: usize,
    pub destination: usize,
    pub payload_bytes: usize,
}

pub trait DatagramModel: Send + Sync + 'static {
    /// Returns when each copy of `datagram` arrives at its destination's downlink. Calls are not
    /// sorted by time.
    fn schedule_arrivals(&self, datagram: SentDatagram) -> SmallVec<[i64; 2]>;

    /// Returns when an arrived datagram leaves the downlink, or `None` if it is dropped.
    fn schedule_delivery(
        &self,
        destination: usize,
        arrival_us: i64,
        payload_bytes: usize,
    ) -> Option<i64>;
}

/// How closely the proxy followed the model.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct EmulatorReport {
    pub forwarded_datagrams: u64,
    /// Time from the modelled arrival to the end of the send call.
    pub lateness_p50_ms: f64,
    pub lateness_p99_ms: f64,
    pub lateness_max_ms: f64,
    /// Datagrams lost to a full queue or a send error.
    pub queue_drops: u64,
    /// Datagrams lost to full receive buffers of the proxy; `None` if not measured.
    pub socket_drops: Option<u64>,
    /// The same for the hosts that exist at the end, stopped ones included.
    pub host_socket_drops: Option<u64>,
}

struct Endpoint {
    socket: UdpSocket,
    socket_state: UdpSocketState,
    /// The host to which the socket is or was assigned.
    host: AtomicUsize,
}

struct Host {
    address: SocketAddr,
    /// The index of the endpoint that is its current public address.
    endpoint: AtomicUsize,
}

struct SharedState {
    clock: HarnessClock,
    endpoints: Vec<Endpoint>,
    hosts: Vec<Host>,
    indices_by_host_address: HashMap<SocketAddr, usize>,
    stop_requested: AtomicBool,
}

pub struct UdpProxy {
    /// The address that each host advertises, followed by the spare addresses.
    pub addresses: Vec<SocketAddr>,
    next_spare_endpoint: usize,
    shared: Arc<SharedState>,
    threads: Vec<JoinHandle<io::Result<WorkerStatistics>>>,
}

impl UdpProxy {
    /// Each call of [`Self::change_address`] takes one of `spare_address_count`.
    pub fn start<M: DatagramModel>(
        clock: HarnessClock,
        host_addresses: &[SocketAddr],
        spare_address_count: usize,
        model: Arc<M>,
        thread_count: usize,
    ) -> anyhow::Result<Self> {
        let polls = (0..thread_count).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
        let (mut endpoints, mut addresses) = (Vec::new(), Vec::new());
        for index in 0..host_addresses.len() + spare_address_count {
            let mut socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into())
                .context("cannot bind an emulator socket")?;
            let socket_state = UdpSocketState::new((&socket).into())?;
            socket_state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
            let registry = polls[index % thread_count].registry();
            registry.register(&mut socket, Token(index), Interest::READABLE)?;
            addresses.push(socket.local_addr()?);
            endpoints.push(Endpoint { socket, socket_state, host: index.into() });
        }
        let hosts = host_addresses.iter().enumerate();
        let shared = Arc::new(SharedState {
            clock,
            endpoints,
            hosts: hosts
                .map(|(index, &address)| Host { address, endpoint: index.into() })
                .collect(),
            indices_by_host_address: host_addresses.iter().copied().zip(0..).collect(),
            stop_requested: AtomicBool::new(false),
        });
        let mut proxy = Self {
            addresses,
            next_spare_endpoint: host_addresses.len(),
            shared,
            threads: Vec::new(),
        };
        for poll in polls {
            let worker = Worker::new(proxy.shared.clone(), model.clone());
            let builder = std::thread::Builder::new().name("emulator".into());
            proxy.threads.push(builder.spawn(move || worker.forward_datagrams(poll))?);
        }
        Ok(proxy)
    }

    /// Gives `host` a new public address, as a NAT rebinding does. The old one drops all datagrams.
    pub fn change_address(&mut self, host: usize) {
        self.shared.endpoints[self.next_spare_endpoint].host.store(host, Ordering::Relaxed);
        self.shared.hosts[host].endpoint.store(self.next_spare_endpoint, Ordering::Relaxed);
        self.next_spare_endpoint += 1;
    }

    pub fn stop_forwarding(mut self) -> anyhow::Result<EmulatorReport> {
        self.shared.stop_requested.store(true, Ordering::Relaxed);
        let host_addresses: Vec<_> = self.shared.indices_by_host_address.keys().copied().collect();
        let socket_drops = count_socket_drops(&self.addresses);
        let mut total = WorkerStatistics::default();
        for thread in self.threads.drain(..) {
            let statistics = thread.join().expect("emulator threads do not panic");
            let statistics = statistics.context("an emulator thread failed")?;
            total.lateness_us += statistics.lateness_us;
            total.drop_count += statistics.drop_count;
        }
        let get_lateness_ms = |quantile| total.lateness_us.value_at_quantile(quantile) as f64 / 1e3;
        Ok(EmulatorReport {
            forwarded_datagrams: total.lateness_us.len(),
            lateness_p50_ms: get_lateness_ms(0.5),
            lateness_p99_ms: get_lateness_ms(0.99),
            lateness_max_ms: get_lateness_ms(1.0),
            queue_drops: total.drop_count,
            socket_drops,
            host_socket_drops: count_socket_drops(&host_addresses),
        })
    }
}

impl Drop for UdpProxy {
    fn drop(&mut self) {
        self.shared.stop_requested.store(true, Ordering::Relaxed);
    }
}

struct WorkerStatistics {
    lateness_us: Histogram<u64>,
    drop_count: u64,
}

impl Default for WorkerStatistics {
    fn default() -> Self {
        Self { lateness_us: Histogram::new(2).expect("2 digits are supported"), drop_count: 0 }
    }
}

/// Ordered by arrival time, then by order of receipt.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueuedDatagram {
    due_at_us: i64,
    sequence: u64,
    source_endpoint: usize,
    destination: usize,
    passed_downlink: bool,
    payload: Box<[u8]>,
}

struct Worker<M> {
    shared: Arc<SharedState>,
    model: Arc<M>,
    queue: BinaryHeap<Reverse<QueuedDatagram>>,
    next_sequence: u64,
    statistics: WorkerStatistics,
}

impl<M: DatagramModel> Worker<M> {
    fn new(shared: Arc<SharedState>, model: Arc<M>) -> Self {
        let statistics = WorkerStatistics::default();
        Self { shared, model, queue: BinaryHeap::new(), next_sequence: 0, statistics }
    }

    fn forward_datagrams(mut self, mut poll: Poll) -> io::Result<WorkerStatistics> {
        let mut events = Events::with_capacity(self.shared.endpoints.len() + 1);
        let mut storage = vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES];
        let mut buffers: Vec<_> =
            storage.chunks_mut(RECEIVE_BUFFER_BYTES).map(IoSliceMut::new).collect();
        while !self.shared.stop_requested.load(Ordering::Relaxed) {
            let tick_started_at = std::time::Instant::now();
            match poll.poll(&mut events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            let unix_offset_us = self.shared.clock.measure_unix_offset_us();
            for event in &events {
                self.drain_socket(event.token().0, &mut buffers, unix_offset_us)?;
            }
            self.send_due_datagrams();
            std::thread::sleep(TICK.saturating_sub(tick_started_at.elapsed()));
        }
        Ok(self.statistics)
    }

    fn drain_socket(
        &mut self,
        endpoint: usize,
        buffers: &mut [IoSliceMut],
        unix_offset_us: i64,
    ) -> io::Result<()> {
        let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_SIZE];
        loop {
            let Endpoint { socket, socket_state, host } = &self.shared.endpoints[endpoint];
            let receive_batch = || socket_state.recv(socket.into(), buffers, &mut metadata);
            let count = match socket.try_io(receive_batch) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                // Windows reports here that an earlier datagram went to a closed port.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                result => result?,
            };
            let destination = host.load(Ordering::Relaxed);
            let host = self.shared.hosts.get(destination);
            if host.is_none_or(|host| host.endpoint.load(Ordering::Relaxed) != endpoint) {
                continue;
            }
            let now_us = self.shared.clock.now_us();
            for (buffer, meta) in buffers.iter().zip(&metadata[..count]) {
                let Some(&source) = self.shared.indices_by_host_address.get(&meta.addr) else {
                    continue;
                };
                let sent_at_us = (meta.timestamp)
                    .map_or(now_us, |time| now_us.min(time.as_micros() as i64 - unix_offset_us));
                for payload in buffer[..meta.len].chunks(meta.stride.max(1)) {
                    let payload_bytes = payload.len();
                    let datagram = SentDatagram { sent_at_us, source, destination, payload_bytes };
                    self.enqueue_datagram(datagram, payload);
                }
            }
            // A partial batch emptied the socket, and the next datagram raises a new event.
            if count < RECEIVE_BATCH_SIZE {
                return Ok(());
            }
        }
    }

    fn enqueue_datagram(&mut self, datagram: SentDatagram, payload: &[u8]) {
        for due_at_us in self.model.schedule_arrivals(datagram) {
            if self.queue.len() == QUEUE_CAPACITY {
                self.statistics.drop_count += 1;
                continue;
            }
            self.next_sequence += 1;
            self.queue.push(Reverse(QueuedDatagram {
                due_at_us,
                sequence: self.next_sequence,
                source_endpoint: self.shared.hosts[datagram.source]
                    .endpoint
                    .load(Ordering::Relaxed),
                destination: datagram.destination,
                passed_downlink: false,
                payload: payload.into(),
            }));
        }
    }

    fn send_due_datagrams(&mut self) {
        let SharedState { clock, endpoints, hosts, .. } = &*self.shared;
        // A fixed cutoff keeps a backlog from starving the receive path.
        let cutoff_us = clock.now_us();
        while self.queue.peek().is_some_and(|next| next.0.due_at_us <= cutoff_us) {
            let Reverse(datagram) = self.queue.pop().expect("the queue is not empty");
            let QueuedDatagram { due_at_us, destination, ref payload, .. } = datagram;
            if !datagram.passed_downlink {
                if let Some(due_at_us) =
                    self.model.schedule_delivery(destination, due_at_us, payload.len())
                {
                    self.queue.push(Reverse(QueuedDatagram {
                        due_at_us,
                        passed_downlink: true,
                        ..datagram
                    }));
                }
                continue;
            }
            let socket = &endpoints[datagram.source_endpoint].socket;
            let result = socket.send_to(payload, hosts[destination].address);
            match result {
                Ok(_) => self.statistics.lateness_us += (clock.now_us() - due_at_us) as u64,
                Err(_) => self.statistics.drop_count += 1,
            }
        }
    }
}

#[cfg(test)]
mod tests;
