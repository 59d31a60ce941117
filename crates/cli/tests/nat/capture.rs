//! Captures the IPv4 packets that cross the internet bridge.

use std::io::Read;
use std::net::IpAddr;
use std::sync::mpsc;

use socket2::{Domain, Socket, Type};

const ALL_PROTOCOLS: u16 = 3;
const UDP_PROTOCOL: u8 = 17;
const STUN_MAGIC_COOKIE: [u8; 4] = [0x21, 0x12, 0xa4, 0x42];

#[derive(Debug)]
pub struct Packet {
    pub source: IpAddr,
    pub destination: IpAddr,
    pub is_udp: bool,
    pub is_stun: bool,
    pub bytes: Vec<u8>,
}

impl Packet {
    /// Returns the other end, if `ip` sent or received the packet.
    pub fn find_peer(&self, ip: IpAddr) -> Option<IpAddr> {
        (self.source == ip)
            .then_some(self.destination)
            .or((self.destination == ip).then_some(self.source))
    }
}

pub struct Capture(mpsc::Receiver<Packet>);

impl Capture {
    pub fn start() -> Self {
        let protocol = i32::from(ALL_PROTOCOLS.to_be()).into();
        let mut socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(protocol)).unwrap();
        socket.set_recv_buffer_size(16 << 20).unwrap();
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let mut bytes = [0; 1 << 16];
            loop {
                let length = socket.read(&mut bytes).unwrap();
                let parse_ip =
                    |offset: usize| (*bytes[offset..].first_chunk::<4>().unwrap()).into();
                let (source, destination) = (parse_ip(12), parse_ip(16));
                let is_udp = bytes[9] == UDP_PROTOCOL;
                let is_stun = is_udp && length >= 36 && bytes[32..36] == STUN_MAGIC_COOKIE;
                let packet =
                    Packet { source, destination, is_udp, is_stun, bytes: bytes[..length].into() };
                if bytes[0] == 0x45 && sender.send(packet).is_err() {
                    return;
                }
            }
        });
        Self(receiver)
    }

    /// Returns the packets since the last call.
    pub fn take_packets(&self) -> Vec<Packet> {
        self.0.try_iter().collect()
    }
}
