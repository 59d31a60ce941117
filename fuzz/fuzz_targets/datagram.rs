//! Arbitrary datagrams, and arbitrary plaintexts from an authenticated peer, on a live link.

#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::Arbitrary;
use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::*;

const UPLINK_LIMIT_BPS: u64 = 8_000_000;
/// The burst that P6 permits.
const MAX_BURST_US: u64 = 100_000;

#[derive(Arbitrary, Debug)]
enum Step {
    Datagram(Vec<u8>),
    Plaintext { number: u8, number_shift: u8, plaintext: Vec<u8> },
    Send { from_second: bool, class: u8, length: u16 },
    Advance { milliseconds: u8, drops_datagrams: bool },
}

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1000 + index as u16).into()
}

fn create_endpoint(index: usize) -> Endpoint {
    let get_key = |index: usize| PrivateKey([index as u8 + 1; 32]);
    let config = EndpointConfig {
        host: HostId(index as u32),
        incarnation: Incarnation(1),
        private_key: get_key(index),
        session: "fuzz".into(),
        uplink_limit_bps: UPLINK_LIMIT_BPS,
        seed: [index as u8; 32],
    };
    let peer = Peer {
        incarnation: Incarnation(1),
        public_key: get_key(1 - index).derive_public_key(),
        addresses: Vec::from_iter((index == 0).then(|| get_address(1))),
    };
    let mut endpoint = Endpoint::new(config, MonotonicTime(0));
    endpoint.upsert_peer(MonotonicTime(0), HostId(1 - index as u32), &peer);
    endpoint
}

fn exchange_datagrams(endpoints: &mut [Endpoint; 2], now: MonotonicTime, drops_datagrams: bool) {
    for index in 0..2 {
        endpoints[index].handle_timeout(now);
        let mut buffer = Vec::new();
        while let Some(transmit) = endpoints[index].poll_transmit(now, &mut buffer) {
            assert!(transmit.segment_size <= MAX_DATAGRAM_BYTES);
            let datagrams = buffer[transmit.range].chunks(transmit.segment_size);
            for datagram in datagrams.filter(|_| !drops_datagrams) {
                _ = endpoints[1 - index].handle_datagram(now, get_address(index), datagram);
            }
        }
        let endpoint = &mut endpoints[index];
        while endpoint.poll_event().is_some() {}
        assert!(endpoint.poll_timeout() > now, "poll_timeout does not advance past now={now:?}");
        let max_bytes = (now.0 as u64 + MAX_BURST_US) * UPLINK_LIMIT_BPS / 8_000_000;
        assert!(endpoint.counters().sent_ip_bytes <= max_bytes);
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut endpoints = [0, 1].map(create_endpoint);
    let mut now = MonotonicTime(0);
    while endpoints[1].get_link_status(HostId(0)).is_none() {
        now += Duration::from_millis(1);
        exchange_datagrams(&mut endpoints, now, false);
    }
    for step in steps {
        match step {
            Step::Datagram(datagram) => {
                assert!(endpoints[0].handle_datagram(now, get_address(1), &datagram).is_err());
            }
            Step::Plaintext { number, number_shift, plaintext } => {
                let number = i64::from(number) << (number_shift % 20);
                let datagram = endpoints[1].encrypt_for_first_link(number, &plaintext);
                _ = endpoints[0].handle_datagram(now, get_address(1), &datagram);
            }
            Step::Send { from_second, class, length } => {
                use MessageClass::*;
                let message = OutboundMessage {
                    class: [Control, Audio, Video, Advisory][usize::from(class % 4)],
                    origin_time: now,
                    expires_at: now + Duration::from_millis(400),
                    send_by: now,
                    retransmitted: false,
                    body: vec![0; length.into()].into(),
                };
                let peer = HostId((!from_second).into());
                endpoints[usize::from(from_second)].send_message(now, peer, message);
            }
            Step::Advance { milliseconds, drops_datagrams } => {
                now += Duration::from_millis(milliseconds.into());
                exchange_datagrams(&mut endpoints, now, drops_datagrams);
            }
        }
    }
});
