use snow::{Builder, HandshakeState};

use super::TransportCipher;

/// Returns the initiator and the responder.
fn complete_handshake() -> [HandshakeState; 2] {
    let create_builder = || Builder::new("Noise_NN_25519_AESGCM_SHA256".parse().unwrap());
    let mut ends =
        [create_builder().build_initiator().unwrap(), create_builder().build_responder().unwrap()];
    let mut message = [0; 64];
    for _ in 0..2 {
        let length = ends[0].write_message(&[], &mut message).unwrap();
        ends[1].read_message(&message[..length], &mut []).unwrap();
        ends.reverse();
    }
    ends
}

#[test]
fn both_roles_exchange_messages_with_snow() {
    const COUNTER: u64 = 0x0102_0304_0506;
    for role_index in 0..2 {
        let mut ends = complete_handshake();
        ends.swap(0, role_index);
        let [local, remote] = ends;
        let (cipher, remote) =
            (TransportCipher::new(local), remote.into_stateless_transport_mode().unwrap());

        let (mut sent, mut buffer) = (Vec::new(), [0; 21]);
        cipher.encrypt_message(COUNTER, b"frame", &mut sent);
        let length = remote.read_message(COUNTER, &sent, &mut buffer).unwrap();
        assert_eq!(&buffer[..length], b"frame");

        remote.write_message(COUNTER, b"reply", &mut buffer).unwrap();
        assert_eq!(cipher.decrypt_in_place(COUNTER + 1, &mut buffer.clone()), None);
        let length = cipher.decrypt_in_place(COUNTER, &mut buffer).unwrap();
        assert_eq!(&buffer[..length], b"reply");
    }
}
