use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use trackmesh_host_core::message::*;
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId, TrackId};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_transport::MAX_MEDIA_MESSAGE_BYTES;

proptest! {
    // `PROPTEST_RNG_SEED` selects other inputs.
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]
    #[test]
    fn fragments_round_trip(track: u32, rendition in 0..4_u8, segment: u32, frame in 0..1_u64 << 48, timestamp_offset_us: i64, excess: bool, payload in vec(any::<u8>(), 0..50_000)) {
        let stream = StreamId { track: TrackId(track), rendition };
        let header = FragmentHeader { stream, incarnation: Incarnation(3), segment, frame, index: 0, last: false, excess };
        let frame_header = FrameHeader { timestamp_offset_us, sequence_offset: 7, sequence_step: 2, frame_type: FrameType::Keyframe, edit_version: 9 };
        let fragments = encode_fragments(header, &frame_header, &payload);
        for (header, message) in &fragments {
            prop_assert_eq!(decode_message(message), Some(PeerMessage::Fragment(*header)));
            prop_assert!(message.len() == MAX_MEDIA_MESSAGE_BYTES || (header.last && message.len() < MAX_MEDIA_MESSAGE_BYTES));
        }
        prop_assert_eq!(assemble_frame(fragments.iter().map(|(_, message)| message)), Some((frame_header, payload)));
    }

    #[test]
    fn a_decoded_signal_encodes_to_an_equal_one(tag in 0..4_u8, rest in vec(prop_oneof![0..6_u8, any::<u8>()], 0..40)) {
        if let Some(PeerMessage::Signal(stream, signal)) = decode_message(&[&[tag], &rest[..]].concat()) {
            prop_assert_eq!(decode_message(&encode_signal(stream, &signal)), Some(PeerMessage::Signal(stream, signal)));
        }
    }
}

#[test]
fn observations_round_trip() {
    for observation in [
        Observation::Address("[::1]:4000".parse().unwrap()),
        Observation::Timestamp(Some(SessionTimestamp(u64::MAX))),
        Observation::Timestamp(None),
        Observation::Silence(HostId(u32::MAX)),
    ] {
        let decoded = decode_message(&encode_observation(observation));
        assert_eq!(decoded, Some(PeerMessage::Observation(observation)));
    }
}
