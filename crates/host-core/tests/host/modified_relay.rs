//! Replaces a host by one that has its key and its links, and passes on what a test decides.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_host_core::message::{PeerMessage, Signal, decode_message};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_transport::{
    Endpoint, EndpointConfig, MessageClass, OutboundMessage, TransportEvent,
};

use crate::network::{Network, PAYLOAD_BYTES, get_address, get_key};

/// Returns the messages that the child gets for a fragment, segment or edit page of host 0.
pub type Alteration = Box<dyn FnMut(PeerMessage, Bytes) -> Vec<Bytes>>;

pub struct ModifiedRelay {
    index: usize,
    child: usize,
    endpoint: Endpoint,
    pub alteration: Alteration,
    /// What host 0 has sent, without the encryption of the link and with each segment decompressed.
    pub received: Vec<Bytes>,
}

impl ModifiedRelay {
    pub fn start(network: &mut Network, index: usize, child: usize) -> Self {
        network.hosts[index].is_paused = true;
        let config = EndpointConfig {
            host: network.get_host_id(index),
            incarnation: Incarnation(2),
            private_key: get_key(index),
            session: "test".into(),
            uplink_limit_bps: Some(25_000_000),
            seed: [0xee; 32],
        };
        let mut endpoint = Endpoint::new(config, network.now);
        for (host, peer) in network.list_peers() {
            if host != network.get_host_id(index) {
                endpoint.upsert_peer(network.now, host, &peer);
            }
        }
        let alteration = Box::new(|_, body| vec![body]);
        let mut relay = Self { index, child, endpoint, alteration, received: Vec::new() };
        relay.advance_time(network, 1000);
        relay
    }

    /// As `Network::publish_frames`.
    pub fn publish_frames(&mut self, network: &mut Network, count: u64) {
        for _ in 0..count {
            let payload = [network.published_count as u8; PAYLOAD_BYTES];
            network.publish_frame(None, network.published_count == 0, &payload).unwrap();
            network.published_count += 1;
            self.advance_time(network, 33);
        }
    }

    pub fn advance_time(&mut self, network: &mut Network, milliseconds: u64) {
        for _ in 0..milliseconds {
            let now = network.now + Duration::from_millis(1);
            network.in_flight.retain(|(arrival, source, destination, datagram)| {
                let is_due = *destination == self.index && *arrival <= now;
                if is_due {
                    // Datagrams for the replaced host are refused.
                    let _ = self.endpoint.handle_datagram(now, get_address(*source), datagram);
                }
                !is_due
            });
            network.advance_time(1);
            self.endpoint.handle_timeout(now);
            self.forward_messages(network);
            let mut buffer = Vec::new();
            while let Some(transmit) = self.endpoint.poll_transmit(now, &mut buffer) {
                let destination = usize::from(transmit.destination.port() - 1000);
                for datagram in buffer[transmit.range].chunks(transmit.segment_size) {
                    let arrival = now + network.link_delay;
                    network.in_flight.push_back((
                        arrival,
                        self.index,
                        destination,
                        datagram.into(),
                    ));
                }
            }
        }
    }

    pub fn find_segment(&self, number: u32) -> &Bytes {
        let is_match = |body: &&Bytes| matches!(decode_message(body), Some(PeerMessage::Segment(it)) if it.number == number);
        self.received.iter().find(is_match).unwrap()
    }

    fn forward_messages(&mut self, network: &Network) {
        while let Some(event) = self.endpoint.poll_event() {
            let TransportEvent::Message(mut message) = event else { continue };
            if let Some(PeerMessage::Signal(_, Signal::SegmentDelta(delta))) =
                decode_message(&message.body)
            {
                let base = self.find_segment(delta.number - 1);
                message.body = delta.decompress_message(base).unwrap();
            }
            let decoded = decode_message(&message.body).unwrap();
            let class = match decoded {
                _ if message.peer != network.get_host_id(0) => continue,
                PeerMessage::Fragment(_) => MessageClass::Video,
                PeerMessage::Segment(_) | PeerMessage::EditPage(_) => MessageClass::Control,
                _ => continue,
            };
            self.received.push(message.body.clone());
            for body in (self.alteration)(decoded, message.body) {
                let outbound = OutboundMessage {
                    class,
                    origin_time: message.origin_time,
                    expires_at: message.origin_time + Duration::from_millis(390),
                    send_by: message.origin_time,
                    retransmitted: false,
                    reports_sending: false,
                    body,
                };
                self.endpoint.send_message(network.now, network.get_host_id(self.child), outbound);
            }
        }
    }
}
