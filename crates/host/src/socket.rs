//! The media socket, and every socket option that depends on the platform.

mod reply_sources;
mod segmentation;
mod shared_port;

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Mutex, MutexGuard};

use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::time::Instant;
use trackmesh_support::bind_udp_socket;

use self::reply_sources::ReplySources;
use self::segmentation::Segmentation;
use self::shared_port::PortShare;
pub use self::shared_port::SharedPort;

/// The most that the kernel coalesces into one received message.
const RECEIVE_SLOT_BYTES: usize = 64 << 10;
/// Keeps one segmented send below the 64 KiB limit of an IP packet.
const MAX_SEND_BYTES: usize = 60_000;

thread_local! {
    /// Shared by all hosts on a thread, because it is used only within one call.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES]);
}

/// A UDP socket that batches datagrams where the platform can.
pub struct MediaSocket {
    socket: UdpSocket,
    /// A duplicate of `socket` that is registered with the runtime. While it exists, each
    /// datagram wakes the thread, even if no task waits for one.
    notifier: Option<tokio::net::UdpSocket>,
    state: UdpSocketState,
    segmentation: Segmentation,
    /// `None` if the system selects every source address.
    reply_sources: Option<Mutex<ReplySources>>,
    /// If present, datagrams arrive through it, and `socket` only sends.
    share: Option<PortShare>,
    pub local_address: SocketAddr,
}

impl MediaSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::new(bind_udp_socket(address)?)
    }

    fn new(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        let (local_address, segmentation) = (socket.local_addr()?, Segmentation::default());
        Ok(Self {
            local_address,
            socket,
            notifier: None,
            state,
            segmentation,
            reply_sources: None,
            share: None,
        })
    }

    pub fn is_shared(&self) -> bool {
        self.share.is_some()
    }

    /// Sends to each peer from the local address at which its datagrams arrive.
    pub fn enable_reply_sources(&mut self) {
        self.reply_sources = self.local_address.ip().is_unspecified().then(Mutex::default);
    }

    fn lock_reply_sources(&self) -> Option<MutexGuard<'_, ReplySources>> {
        self.reply_sources.as_ref()?.lock().ok()
    }

    fn map_address(&self, address: SocketAddr) -> SocketAddr {
        match address.ip() {
            IpAddr::V4(ip) if self.local_address.is_ipv6() => {
                (ip.to_ipv6_mapped(), address.port()).into()
            }
            _ => address,
        }
    }

    /// Sets whether an arriving datagram wakes the thread and completes [`Self::wait_readable`].
    pub fn set_notifications(&mut self, enabled: bool) -> io::Result<()> {
        if let Some(share) = &mut self.share {
            share.has_notifications = enabled;
        } else if !enabled {
            self.notifier = None;
        } else if self.notifier.is_none() {
            self.notifier = Some(tokio::net::UdpSocket::from_std(self.socket.try_clone()?)?);
        }
        Ok(())
    }

    /// Stays pending while notifications are disabled or the runtime is shutting down.
    pub async fn wait_readable(&self) {
        if let Some(share) = &self.share {
            return share.wait_readable().await;
        }
        if let Some(notifier) = &self.notifier
            && std::future::poll_fn(|context| notifier.poll_recv_ready(context)).await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    /// Handles up to about `max_count` queued messages. Ignores the runtime's readiness, which is
    /// outdated after a stall.
    pub fn receive_datagrams(
        &self,
        max_count: usize,
        mut handle_datagram: impl FnMut(Instant, SocketAddr, &[u8]),
    ) {
        self.receive_messages(max_count, |received_at, message, bytes| {
            if let Some((mut sources, local_ip)) = self.lock_reply_sources().zip(message.dst_ip) {
                sources.record_datagram(received_at, message.addr, local_ip);
            }
            for datagram in bytes.chunks(message.stride.max(1)) {
                handle_datagram(received_at, message.addr, datagram);
            }
        })
    }

    /// A message has one or more datagrams of one source.
    fn receive_messages(
        &self,
        max_count: usize,
        mut handle_message: impl FnMut(Instant, &RecvMeta, &[u8]),
    ) {
        if let Some(share) = &self.share {
            return share.receive_messages(handle_message);
        }
        let mut was_ready = false;
        if let Some(notifier) = &self.notifier {
            // `WouldBlock` clears the readiness, and is the only possible error.
            let _ = notifier.try_io(Interest::READABLE, || {
                was_ready = true;
                let is_drained = self.drain_socket(max_count, &mut handle_message);
                if is_drained { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
        }
        if !was_ready {
            self.drain_socket(max_count, handle_message);
        }
    }

    /// Returns true if no message is left.
    fn drain_socket(
        &self,
        max_count: usize,
        mut handle_message: impl FnMut(Instant, &RecvMeta, &[u8]),
    ) -> bool {
        for _ in 0..max_count.div_ceil(BATCH_SIZE) {
            match RECEIVE_BUFFER
                .with_borrow_mut(|buffer| self.receive_batch(buffer, &mut handle_message))
            {
                Ok(BATCH_SIZE) => {}
                Ok(_) => return true,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return true,
                // Windows reports an ICMP error for an earlier send here.
                Err(error) => tracing::debug!(%error, "UDP receive failed"),
            }
        }
        false
    }

    fn receive_batch(
        &self,
        buffer: &mut [u8],
        handle_message: &mut impl FnMut(Instant, &RecvMeta, &[u8]),
    ) -> io::Result<usize> {
        let mut chunks = buffer.chunks_mut(RECEIVE_SLOT_BYTES);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut messages = [RecvMeta::default(); BATCH_SIZE];
        let count = self.state.recv((&self.socket).into(), &mut slots, &mut messages)?;
        // A time read before the system call precedes the arrival if the thread is preempted in
        // between. That would lower the link's minimum delay, which rises by only 1 ms/s.
        let received_at = Instant::now();
        for (message, slot) in messages[..count].iter_mut().zip(&slots) {
            message.addr.set_ip(message.addr.ip().to_canonical());
            handle_message(received_at, message, &slot[..message.len]);
        }
        Ok(count)
    }

    /// Sends `contents` as datagrams of `segment_size` bytes. What the system refuses is lost,
    /// as on the network, so that no queue forms below the scheduler.
    pub fn send_datagrams(&self, destination: SocketAddr, contents: &[u8], segment_size: usize) {
        self.share.iter().for_each(|share| share.record_destination(destination));
        let segment_count = self.state.max_gso_segments().min(MAX_SEND_BYTES / segment_size);
        let src_ip = self
            .lock_reply_sources()
            .and_then(|sources| sources.get_source_ip(Instant::now(), destination));
        let try_send = |contents: &[u8]| {
            let transmit = Transmit {
                destination: self.map_address(destination),
                ecn: None,
                contents,
                segment_size: Some(segment_size),
                src_ip,
            };
            (self.state.try_send((&self.socket).into(), &transmit))
                .inspect_err(|error| tracing::debug!(%destination, %error, "UDP send failed"))
        };
        for contents in contents.chunks(segment_count * segment_size) {
            self.segmentation.send_datagrams(contents, segment_size, try_send);
        }
    }
}

/// Limits the unsent bytes that the kernel holds for a TCP connection, or for each connection of
/// a listener, so that media for a slow reader waits where it can expire.
pub fn limit_unsent_bytes<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let socket = socket.into();
    // On Linux, a send buffer of few loopback segments would wait for delayed acknowledgements.
    #[cfg(target_os = "linux")]
    return socket.set_tcp_notsent_lowat(16 << 10);
    #[cfg(not(target_os = "linux"))]
    return socket.set_send_buffer_size(64 << 10);
}
