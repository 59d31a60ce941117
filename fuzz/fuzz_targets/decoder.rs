//! Arbitrary bytes to each stateless decoder. The first byte selects it.

#![no_main]

#[expect(dead_code, reason = "the module is a part of trackmesh-support")]
#[path = "../../crates/support/src/stun.rs"]
mod stun;
#[expect(dead_code, reason = "the module also serves the tests of director-core")]
#[path = "../../crates/director-core/src/test_harness.rs"]
mod test_harness;

use serde::Serialize;
use serde::de::DeserializeOwned;
use test_harness::{Replica, create_join};
use trackmesh_director_core::*;
use trackmesh_fuzz::write_seeds;
use trackmesh_host_core::message::decode_message;
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::control::{DirectorMessage, HostMessage, HostReport};
use trackmesh_protocol::frame::{PublishMetadata, decode_frame_message, encode_frame_message};
use trackmesh_transport::{Header, decode_plaintext};

/// Replaces the clock that `stun` imports.
fn read_unix_time_us() -> i64 {
    0
}

/// A replica forwards what it decodes, so every decoded message must decode again.
fn check_round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let Ok(message) = decode::<T>(bytes) else { return };
    let encoded = encode_wire(&message);
    assert_eq!(encode_wire(&decode::<T>(&encoded).unwrap()), encoded);
}

fn decode_input(input: &[u8]) {
    match input {
        [0, bytes @ ..] => check_round_trip::<HostMessage>(bytes),
        [1, bytes @ ..] => check_round_trip::<DirectorMessage>(bytes),
        [2, bytes @ ..] => _ = decode_frame_message::<PublishMetadata>(&bytes.to_vec().into()),
        [3, bytes @ ..] => _ = stun::answer_request(bytes, ([127, 0, 0, 1], 1000).into()),
        [4, bytes @ ..] => _ = decode_message(bytes),
        [5, bytes @ ..] => _ = Header::decode(bytes),
        [6, bytes @ ..] => _ = decode_plaintext(bytes).map(|(_, frames)| frames.count()),
        _ => {}
    }
}

/// The last three formats are dense, so the fuzzer finds valid messages without seeds.
fn build_seeds() -> impl Iterator<Item = Vec<u8>> {
    let (mut replica, hello) = (Replica::new(2), create_join(0, 0));
    let mut connection = replica.connect_host(&hello).unwrap();
    let mut messages = replica.drain_messages(&mut connection);
    replica.connect_host(&create_join(1, 0)).unwrap();
    replica.submit_edit(None, "h0/video", trackmesh_protocol::edit::EditOperation::Blank).unwrap();
    messages.extend(replica.drain_messages(&mut connection));
    let others = [
        (0, encode_wire(&HostMessage::Hello(Box::new(hello)))),
        (0, encode_wire(&HostMessage::Report(HostReport::Measurement(Default::default())))),
        (
            2,
            encode_frame_message(
                &PublishMetadata { keyframe: true, timestamp_us: None },
                b"payload",
            )
            .into(),
        ),
        (3, stun::BindingClient::default().create_request(is::stun::TransId::new(), 0)),
    ];
    let seeds = messages.into_iter().map(|message| (1, encode_wire(&message))).chain(others);
    seeds.map(|(selector, bytes)| [vec![selector], bytes].concat())
}

libfuzzer_sys::fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| decode_input(input));
