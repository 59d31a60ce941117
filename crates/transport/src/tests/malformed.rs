use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::network::Network;
use crate::MessageClass;
use crate::packet::WIRE_VERSION;

/// Generates a frame type followed by arbitrary fields of the length that the type requires.
fn generate_frame() -> impl Strategy<Value = Vec<u8>> {
    let layouts = vec![
        (vec![0x10, 1], 3),
        (vec![0x28, 1], 11),
        (vec![0x30], 8),
        (vec![0x40], 5),
        (vec![0x50], 3),
        (vec![], 2),
    ];
    let byte = prop_oneof![4 => Just(0_u8), 2 => 0..16_u8, 1 => Just(255), 1 => any::<u8>()];
    (proptest::sample::select(layouts), vec(byte, 11))
        .prop_map(|((prefix, length), fields)| [&prefix, &fields[..length]].concat())
}

proptest! {
    // `PROPTEST_RNG_SEED` selects other inputs.
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]
    #[test]
    fn arbitrary_datagrams_are_rejected(datagrams in vec((WIRE_VERSION << 4..WIRE_VERSION << 4 | 5, vec(any::<u8>(), 0..1400)), 8)) {
        let mut network = Network::create_connected(2);
        let (now, source) = (network.get_local_time(0), network.nodes[1].address);
        for (first, rest) in datagrams {
            for datagram in [[&[first], &rest[..]].concat(), rest] {
                prop_assert!(network.nodes[0].endpoint.handle_datagram(now, source, &datagram).is_err());
            }
        }
        network.assert_pair_communicates();
    }

    #[test]
    fn corrupted_copy_does_not_block_the_original(position: Index, mask in 1..=255_u8, truncates: bool) {
        let mut network = Network::new(2);
        for _ in 0..70 {
            network.capture = Some(Vec::new());
            network.advance_ms(1);
            let now = network.get_local_time(0);
            for mut datagram in network.capture.take().unwrap() {
                let index = position.index(datagram.payload.len());
                datagram.payload[index] ^= mask;
                datagram.payload.truncate(if truncates { index } else { usize::MAX });
                let result = network.nodes[0].endpoint.handle_datagram(now, datagram.source, &datagram.payload);
                prop_assert!(result.is_err());
            }
        }
        network.assert_pair_communicates();
    }

    #[test]
    fn arbitrary_frames_from_one_peer_do_not_affect_another(
        packets in vec((0..5000_i64, any::<[u8; 4]>(), vec(generate_frame(), 0..6)), 1..30),
    ) {
        let mut network = Network::create_connected(3);
        for (number, preamble, frames) in packets {
            network.send_message(0, 2, MessageClass::Control, vec![0; 2000]);
            network.advance_ms(5);
            let plaintext = [preamble.to_vec(), frames.concat()].concat();
            let datagram = network.nodes[2].endpoint.encrypt_for_first_link(number, &plaintext);
            let (now, source) = (network.get_local_time(0), network.nodes[2].address);
            let result = network.nodes[0].endpoint.handle_datagram(now, source, &datagram);
            prop_assert!(result.is_err() || crate::frame::decode_plaintext(&plaintext).is_ok());
        }
        network.advance_ms(500);
        network.nodes[2].paused = true;
        network.advance_ms(50);
        network.assert_pair_communicates();
    }
}
