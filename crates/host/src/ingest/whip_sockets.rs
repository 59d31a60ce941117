//! The UDP sockets of one WHIP connection, one per ICE candidate.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::task::Poll;

use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use trackmesh_support::bind_udp_socket;

const MAX_INTERFACE_CANDIDATES: usize = 8;

pub struct ReceivedDatagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub length: usize,
}

pub struct CandidateSockets {
    sockets: Vec<(SocketAddr, UdpSocket)>,
    is_encoder_local: bool,
}

impl CandidateSockets {
    /// Binds a free port of `request_ip`, the local address of the encoder's HTTP request.
    ///
    /// Some ICE agents, such as GStreamer's, cannot send to loopback. If `request_ip` is a loopback
    /// address, the IPv4 addresses of the other interfaces are therefore bound too.
    pub fn bind(request_ip: IpAddr) -> io::Result<Self> {
        let mut sockets = vec![bind_free_port(request_ip)?];
        let is_encoder_local = request_ip.is_loopback();
        if is_encoder_local {
            let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
            let ips = interfaces.iter().map(|interface| interface.ip());
            let ips = ips.filter(|ip| ip.is_ipv4() && !ip.is_loopback());
            // The address of a disconnected interface may fail to bind.
            sockets.extend(ips.flat_map(bind_free_port).take(MAX_INTERFACE_CANDIDATES));
        }
        Ok(Self { sockets, is_encoder_local })
    }

    /// Lists the port of `request_ip` first, because ffmpeg tries only the first candidate.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.sockets.iter().map(|(address, _)| *address).collect()
    }

    /// Returns `None` for an earlier datagram's ICMP error, which Windows reports here, and for a
    /// datagram from another machine if the encoder is local.
    pub async fn receive_datagram(&self, buffer: &mut [u8]) -> Option<ReceivedDatagram> {
        let mut buffer = ReadBuf::new(buffer);
        let (destination, result) = poll_fn(|context| {
            let mut polls = self.sockets.iter().map(|(address, socket)| {
                socket.poll_recv_from(context, &mut buffer).map(|result| (*address, result))
            });
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        let source = result.ok().filter(|source| self.accepts_source(*source, destination))?;
        Some(ReceivedDatagram { source, destination, length: buffer.filled().len() })
    }

    fn accepts_source(&self, source: SocketAddr, destination: SocketAddr) -> bool {
        !self.is_encoder_local
            || destination.ip().is_loopback()
            || self.sockets.iter().any(|(address, _)| address.ip() == source.ip())
    }

    pub async fn send_datagram(
        &self,
        source: SocketAddr,
        destination: SocketAddr,
        datagram: &[u8],
    ) -> io::Result<()> {
        let entry = self.sockets.iter().find(|(address, _)| *address == source);
        let (_, socket) = entry.ok_or(io::ErrorKind::AddrNotAvailable)?;
        socket.send_to(datagram, destination).await.map(drop)
    }
}

fn bind_free_port(ip: IpAddr) -> io::Result<(SocketAddr, UdpSocket)> {
    let socket = UdpSocket::from_std(bind_udp_socket((ip, 0).into())?)?;
    Ok((socket.local_addr()?, socket))
}
