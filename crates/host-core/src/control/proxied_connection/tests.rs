use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{Checkpoint, HelloIntent};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::keys::{PublicKey, Secret, SecretHash};
use trackmesh_protocol::time::SessionTimestamp;

use super::*;

const NOW: MonotonicTime = MonotonicTime(0);
const ID: ConnectionId = ConnectionId { hello_sequence: 7, opened_at: SessionTimestamp(100) };

fn derive_keys(secret: u8) -> ProxyKeys {
    ProxyKeys::derive(SecretHash([secret; 32]), HostId(1), Incarnation(1))
}

fn open_connection() -> ProxiedConnection {
    let hello = Hello {
        session: "show".into(),
        invitation: Secret("invitation".into()),
        public_key: PublicKey([0; 32]),
        key_proof: Secret("proof".into()),
        intent: HelloIntent::Resume(Checkpoint::default()),
        retained: None,
        started_at: None,
        process_age_us: 0,
        process_history: Default::default(),
    };
    ProxiedConnection::open(NOW, HostId(0), hello, ID.hello_sequence)
}

fn create_pong(number: u64) -> DirectorMessage {
    DirectorMessage::Pong { sent_at: NOW, timestamp: SessionTimestamp(number), signature: 0 }
}

fn seal_pong(secret: u8, connection: ConnectionId, sequence: u64) -> Envelope {
    let bytes = encode_wire(&create_pong(sequence));
    let chunk = ProxyChunk { connection, ends_message: true, bytes };
    derive_keys(secret).chunks.seal_envelope(sequence, &chunk)
}

fn receive_messages(
    connection: &mut ProxiedConnection,
    envelope: &Envelope,
) -> Vec<DirectorMessage> {
    connection.handle_envelope(NOW, &derive_keys(1), envelope);
    std::iter::from_fn(|| connection.poll_message()).collect()
}

#[test]
fn reordered_and_replayed_chunks_give_each_message_once_and_in_order() {
    let mut connection = open_connection();
    let messages = [2, 0, 0, 2, 1, 1, 0, 3]
        .map(|sequence| receive_messages(&mut connection, &seal_pong(1, ID, sequence)));
    assert_eq!(messages.concat(), [0, 1, 2, 3].map(create_pong));
}

#[test]
fn forged_chunks_and_those_of_other_connections_are_ignored() {
    let mut connection = open_connection();
    let earlier_id = ConnectionId { hello_sequence: 3, ..ID };
    assert_eq!(receive_messages(&mut connection, &seal_pong(1, earlier_id, 0)), []);
    assert_eq!(receive_messages(&mut connection, &seal_pong(1, ID, 0)), [create_pong(0)]);
    let mut altered = seal_pong(1, ID, 1);
    altered.ciphertext[3] ^= 1;
    let forgeries = [
        altered,
        seal_pong(2, ID, 1),
        seal_pong(1, ConnectionId { opened_at: SessionTimestamp(101), ..ID }, 1),
        Envelope { sequence: 1, ..seal_pong(1, ID, 0) },
    ];
    for envelope in forgeries {
        assert_eq!(receive_messages(&mut connection, &envelope), []);
    }
    assert_eq!(receive_messages(&mut connection, &seal_pong(1, ID, 1)), [create_pong(1)]);
}
