//! Arbitrary datagrams, and arbitrary plaintexts from an authenticated peer, on a live link.

#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_fuzz::{decode_steps, encode_steps, write_seeds};
use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::*;

const UPLINK_LIMIT_BPS: u64 = 8_000_000;
/// The burst that P6 permits.
const MAX_BURST_US: u64 = 100_000;

#[derive(Serialize, Deserialize)]
enum Step {
    Datagram(Vec<u8>),
    Plaintext {
        number: u8,
        number_shift: u8,
        plaintext: Vec<u8>,
    },
    /// Repeats a datagram of the second endpoint, or its plaintext under a new packet number, with
    /// each mask of `patches` applied by XOR at its offset.
    Replay {
        age: u8,
        is_encrypted_again: bool,
        number: u8,
        patches: Vec<(u8, u8)>,
    },
    Send {
        from_second: bool,
        class: u8,
        length: u16,
    },
    Advance {
        milliseconds: u8,
        drops_datagrams: bool,
    },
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
        uplink_limit_bps: Some(UPLINK_LIMIT_BPS),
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

/// Returns the datagrams that the second endpoint sent.
fn exchange_datagrams(
    endpoints: &mut [Endpoint; 2],
    now: MonotonicTime,
    drops_datagrams: bool,
) -> Vec<Vec<u8>> {
    let mut captured = Vec::new();
    for index in 0..2 {
        endpoints[index].handle_timeout(now);
        let mut buffer = Vec::new();
        while let Some(transmit) = endpoints[index].poll_transmit(now, &mut buffer) {
            assert!(transmit.segment_size <= MAX_DATAGRAM_BYTES);
            let datagrams = buffer[transmit.range].chunks(transmit.segment_size);
            captured.extend(datagrams.clone().filter(|_| index == 1).map(<[u8]>::to_vec));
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
    captured
}

fn apply_patches(mut bytes: Vec<u8>, patches: &[(u8, u8)]) -> Vec<u8> {
    let length = bytes.len();
    patches.iter().for_each(|&(offset, mask)| bytes[usize::from(offset) % length] ^= mask);
    bytes
}

fn run_steps(steps: Vec<Step>) {
    let mut endpoints = [0, 1].map(create_endpoint);
    let mut now = MonotonicTime(0);
    while endpoints[1].get_link_status(HostId(0)).is_none() {
        now += Duration::from_millis(1);
        exchange_datagrams(&mut endpoints, now, false);
    }
    let mut captured: Vec<Vec<u8>> = Vec::new();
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
            Step::Replay { age, is_encrypted_again, number, patches } => {
                let Some(original) = captured.iter().nth_back(age.into()) else { continue };
                let datagram = match endpoints[0]
                    .decrypt_for_first_link(original)
                    .filter(|_| is_encrypted_again)
                {
                    Some(plaintext) => endpoints[1]
                        .encrypt_for_first_link(number.into(), &apply_patches(plaintext, &patches)),
                    None => apply_patches(original.clone(), &patches),
                };
                let result = endpoints[0].handle_datagram(now, get_address(1), &datagram);
                // The fuzzer would learn `original` from a comparison, and submit it as a forgery.
                let masks = apply_patches(vec![0; original.len()], &patches);
                assert!(
                    is_encrypted_again || masks.iter().all(|mask| *mask == 0) || result.is_err()
                );
            }
            Step::Send { from_second, class, length } => {
                use MessageClass::*;
                let message = OutboundMessage {
                    class: [Control, Audio, Video, BestEffort, Advisory][usize::from(class % 5)],
                    origin_time: now,
                    expires_at: now + Duration::from_millis(400),
                    send_by: now,
                    retransmitted: false,
                    reports_sending: false,
                    body: vec![0; length.into()].into(),
                };
                let peer = HostId((!from_second).into());
                endpoints[usize::from(from_second)].send_message(now, peer, message);
            }
            Step::Advance { milliseconds, drops_datagrams } => {
                now += Duration::from_millis(milliseconds.into());
                captured.extend(exchange_datagrams(&mut endpoints, now, drops_datagrams));
            }
        }
    }
}

/// Returns inputs that replay a datagram of an exchange with fragments, loss and feedback.
fn build_seeds() -> Vec<Vec<u8>> {
    let send = |from_second, class, length| Step::Send { from_second, class, length };
    let advance = |milliseconds, drops_datagrams| Step::Advance { milliseconds, drops_datagrams };
    let mut seeds = Vec::new();
    for (class, length) in [(0, 20), (0, 3000), (1, 160), (2, 1000), (3, 20)] {
        let exchange = encode_steps(&[
            send(true, class, length),
            send(false, class, length),
            advance(10, true),
            send(true, class, length),
            send(false, class, length),
            advance(30, false),
            advance(30, false),
        ]);
        for age in 0..6 {
            let replay = Step::Replay {
                age,
                is_encrypted_again: age % 2 == 0,
                number: 100,
                patches: vec![(4, 0); 2],
            };
            seeds.push([&exchange[..], &encode_steps(&[replay, advance(100, false)])].concat());
        }
    }
    seeds
}

libfuzzer_sys::fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    run_steps(decode_steps(input))
});
