//! Reads datagrams, and reports those that the kernel dropped because the socket was full.
//!
//! On loopback no other loss is possible. The continuity counter of MPEG-TS misses 16 packets.

use std::io;
use std::net::SocketAddr;

use tokio::net::UdpSocket;

pub struct ReceivedDatagram {
    pub length: usize,
    pub source: SocketAddr,
    /// The datagrams of any source that the socket has dropped before this one. 0 outside Linux.
    pub drop_count: u32,
}

pub struct UdpReceiver(pub UdpSocket);

#[cfg(target_os = "linux")]
impl UdpReceiver {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::RxqOvfl, &1)?;
        Ok(Self(socket))
    }

    /// Cancel safe.
    pub async fn receive_datagram(&self, buffer: &mut [u8]) -> io::Result<ReceivedDatagram> {
        use std::os::fd::AsRawFd;

        use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg};

        let read_message = || {
            let (mut slices, mut control) = ([io::IoSliceMut::new(buffer)], nix::cmsg_space!(u32));
            let (descriptor, flags) = (self.0.as_raw_fd(), MsgFlags::empty());
            let message =
                recvmsg::<SockaddrStorage>(descriptor, &mut slices, Some(&mut control), flags)?;
            let drop_count = match message.cmsgs()?.next() {
                Some(ControlMessageOwned::RxqOvfl(count)) => count,
                _ => 0,
            };
            let source = message.address.and_then(|address| {
                let ipv4 = address.as_sockaddr_in().map(|it| SocketAddr::from(*it));
                ipv4.or_else(|| address.as_sockaddr_in6().map(|it| SocketAddr::from(*it)))
            });
            let source = source.ok_or(io::ErrorKind::InvalidData)?;
            Ok(ReceivedDatagram { length: message.bytes, source, drop_count })
        };
        self.0.async_io(tokio::io::Interest::READABLE, read_message).await
    }
}

#[cfg(not(target_os = "linux"))]
impl UdpReceiver {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        Ok(Self(socket))
    }

    /// Cancel safe.
    pub async fn receive_datagram(&self, buffer: &mut [u8]) -> io::Result<ReceivedDatagram> {
        let (length, source) = self.0.recv_from(buffer).await?;
        Ok(ReceivedDatagram { length, source, drop_count: 0 })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_datagram_after_an_overflow_has_the_number_of_drops() {
        let receiver = UdpReceiver::new(UdpSocket::bind("127.0.0.1:0").await.unwrap()).unwrap();
        socket2::SockRef::from(&receiver.0).set_recv_buffer_size(16 << 10).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        sender.connect(receiver.0.local_addr().unwrap()).await.unwrap();
        for index in 0..100 {
            sender.send(&[index; 1316]).await.unwrap();
        }
        let mut buffer = [0; 1316];
        for (received_count, next_index) in (0..50).zip(100..) {
            let datagram = receiver.receive_datagram(&mut buffer).await.unwrap();
            assert_eq!(datagram.source, sender.local_addr().unwrap());
            assert_eq!(received_count + datagram.drop_count, u32::from(buffer[0]));
            sender.send(&[next_index; 1316]).await.unwrap();
        }
        assert!(buffer[0] >= 100, "the socket has not overflowed");
    }
}
