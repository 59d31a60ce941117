use super::*;

const FRAME: SyntheticFrame =
    SyntheticFrame { track: 7, sequence: 41, capture_time_us: -5, keyframe: true, rendition: 2 };

#[test]
fn payload_has_the_requested_length_and_decodes() {
    for length in (0..64).chain([50_001]) {
        let payload = FRAME.encode_payload(length);
        assert_eq!(payload.len(), length.max(MIN_PAYLOAD_BYTES));
        assert_eq!(SyntheticFrame::decode_payload(&payload), Ok(FRAME));
    }
}

#[test]
fn every_changed_byte_and_truncation_is_detected() {
    let payload = FRAME.encode_payload(100);
    for index in 0..payload.len() {
        let mut corrupted = payload.clone();
        corrupted[index] ^= 1;
        assert!(SyntheticFrame::decode_payload(&corrupted).is_err(), "index={index}");
        assert!(SyntheticFrame::decode_payload(&payload[..index]).is_err(), "length={index}");
    }
}

#[test]
fn fragment_of_another_frame_is_detected() {
    let mut payload = FRAME.encode_payload(3_000);
    let other = SyntheticFrame { sequence: 42, ..FRAME }.encode_payload(3_000);
    payload[1_200..2_400].copy_from_slice(&other[1_200..2_400]);
    assert!(matches!(SyntheticFrame::decode_payload(&payload), Err(PayloadError::Checksum { .. })));
}
