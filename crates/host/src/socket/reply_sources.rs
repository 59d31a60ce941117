//! Remembers the local address to which each peer sends. Its firewall drops replies from any other.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::time::Instant;

/// After this much silence the local address may be gone, so the system selects one again.
const ENTRY_LIFETIME: Duration = Duration::from_secs(2);
const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct ReplySources {
    entries: BTreeMap<SocketAddr, (IpAddr, Instant)>,
}

impl ReplySources {
    pub fn record_datagram(&mut self, now: Instant, source: SocketAddr, local_ip: IpAddr) {
        if self.entries.len() >= MAX_ENTRY_COUNT {
            // Each peer's next datagram restores its entry.
            self.entries.clear();
        }
        self.entries.insert(source, (local_ip, now));
    }

    pub fn get_source_ip(&self, now: Instant, destination: SocketAddr) -> Option<IpAddr> {
        let (local_ip, received_at) = *self.entries.get(&destination)?;
        (now - received_at < ENTRY_LIFETIME).then_some(local_ip)
    }
}

/// Only Linux has several loopback addresses by default.
#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::socket::MediaSocket;

    #[tokio::test]
    async fn reply_leaves_from_the_address_of_the_request() {
        let mut socket = MediaSocket::bind(([0, 0, 0, 0], 0).into()).unwrap();
        socket.enable_reply_sources();
        socket.set_notifications(true).unwrap();
        let secondary_address = SocketAddr::from(([127, 0, 0, 2], socket.local_address.port()));
        let peer = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        peer.send_to(&[1], secondary_address).await.unwrap();
        socket.wait_readable().await;
        socket.receive_datagrams(1, |_, source, bytes| socket.send_datagrams(source, bytes, 1));
        assert_eq!(peer.recv_from(&mut [0]).await.unwrap().1, secondary_address);
    }
}
