use serde_json::json;
use trackmesh_protocol::codec::decode;
use trackmesh_protocol::control::{DirectorMessage, HostMessage, HostReport};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::proxy::*;

use crate::test_harness::*;
use crate::{Action, ForwardedReport, HostConnection, MemberChange, MemberStatus, MemberUpdate};

/// Host 1 reaches the replica through the connection of host 0.
struct Fixture {
    replica: Replica,
    connection: HostConnection,
    keys: ProxyKeys,
    hello: Envelope,
    id: Option<ConnectionId>,
    next_sequence: u64,
    received_chunk_count: u64,
}

fn derive_keys(key_index: u32, host_index: u32, incarnation: u32) -> ProxyKeys {
    let secret = create_join(key_index, 0).key_proof.compute_hash();
    ProxyKeys::derive(secret, HostId(host_index), Incarnation(incarnation))
}

impl Fixture {
    fn new() -> Self {
        let mut replica = Replica::new(2);
        replica.connect_host(&create_join(1, 1)).unwrap();
        let mut connection = replica.connect_host(&create_join(0, 1)).unwrap();
        replica.drain_messages(&mut connection);
        let keys = derive_keys(1, 1, 1);
        let message = Some(HostMessage::Hello(Box::new(replica.create_resume(1))));
        let request = ProxyRequest { connection: None, received_chunk_count: 0, message };
        let hello = keys.requests.seal_envelope(0, &request);
        Self {
            replica,
            connection,
            keys,
            hello,
            id: None,
            next_sequence: 1,
            received_chunk_count: 0,
        }
    }

    fn open() -> Self {
        let mut fixture = Self::new();
        fixture.send_envelope(fixture.hello.clone());
        let messages =
            fixture.receive_chunks().into_iter().map(|chunk| decode(&chunk.bytes).unwrap());
        assert!(matches!(
            Vec::from_iter(messages)[..],
            [DirectorMessage::Welcome { host: HostId(1), .. }, DirectorMessage::ReportRequested]
        ));
        fixture
    }

    fn create_request(&self, message: Option<HostMessage>) -> ProxyRequest {
        ProxyRequest {
            connection: self.id,
            received_chunk_count: self.received_chunk_count,
            message,
        }
    }

    fn seal_request(&mut self, message: Option<HostMessage>) -> Envelope {
        self.next_sequence += 1;
        self.keys.requests.seal_envelope(self.next_sequence, &self.create_request(message))
    }

    fn send_envelope(&mut self, envelope: Envelope) -> Option<ForwardedReport> {
        let (session, timestamp) = (self.replica.get_session(), self.replica.timestamp);
        self.connection.handle_message(Some(session), HostMessage::Proxied(envelope), timestamp)
    }

    fn receive_envelopes(&mut self) -> Vec<Envelope> {
        let messages = self.replica.drain_messages(&mut self.connection).into_iter();
        Vec::from_iter(messages.filter_map(|message| match message {
            DirectorMessage::Proxied(envelope) => Some(envelope),
            _ => None,
        }))
    }

    fn receive_chunks(&mut self) -> Vec<ProxyChunk> {
        let envelopes = self.receive_envelopes();
        let chunks: Vec<ProxyChunk> = envelopes
            .iter()
            .map(|envelope| self.keys.chunks.open_envelope(envelope).unwrap())
            .collect();
        self.received_chunk_count += chunks.len() as u64;
        self.id = chunks.first().map(|chunk| chunk.connection).or(self.id);
        chunks
    }
}

const LEFT: Option<HostMessage> =
    Some(HostMessage::Report(HostReport::Left(trackmesh_protocol::control::FinalTimestamps {
        sent_through: None,
        received_through: None,
    })));

#[test]
fn a_proxied_report_counts_once_and_for_its_own_host() {
    let mut fixture = Fixture::open();
    let envelope = fixture.seal_request(LEFT);
    assert_eq!(fixture.send_envelope(envelope.clone()).unwrap().host, HostId(1));
    assert_eq!(fixture.send_envelope(envelope.clone()), None);
    let renumbered = Envelope { sequence: envelope.sequence + 1, ..envelope };
    assert_eq!(fixture.send_envelope(renumbered), None);
}

#[test]
fn a_proxy_cannot_forge_or_alter_a_request() {
    let mut fixture = Fixture::open();
    let request = fixture.create_request(LEFT);
    let mut altered = fixture.seal_request(LEFT);
    altered.ciphertext[0] ^= 1;
    let forgeries = [
        altered,
        derive_keys(0, 1, 1).requests.seal_envelope(9, &request),
        derive_keys(1, 1, 2).requests.seal_envelope(9, &request),
        fixture.keys.chunks.seal_envelope(9, &request),
        Envelope { host: HostId(1), ..derive_keys(0, 0, 1).requests.seal_envelope(9, &request) },
    ];
    for envelope in forgeries {
        assert_eq!(fixture.send_envelope(envelope), None);
    }
    let authentic = fixture.keys.requests.seal_envelope(9, &request);
    assert!(fixture.send_envelope(authentic).is_some());
}

#[test]
fn a_replayed_hello_neither_resets_a_connection_nor_revives_its_requests() {
    let mut fixture = Fixture::open();
    let envelope = fixture.seal_request(LEFT);
    fixture.send_envelope(fixture.hello.clone());
    assert_eq!(fixture.receive_envelopes(), []);

    fixture.replica.timestamp.0 += 1;
    fixture.connection = fixture.replica.connect_host(&fixture.replica.create_resume(0)).unwrap();
    fixture.send_envelope(fixture.hello.clone());
    assert_eq!(fixture.send_envelope(envelope), None);
}

#[test]
fn a_large_update_is_sent_within_the_window_and_is_unreadable_to_the_proxy() {
    let mut fixture = Fixture::open();
    let create_operation = |index| json!({"op": "add_host", "host": format!("guest-{index:0100}")});
    fixture.replica.change_manifest((0..200).map(create_operation).collect());
    let mut bytes = Vec::new();
    let mut round_count = 0;
    while let chunks @ [_, ..] = &fixture.receive_chunks()[..] {
        assert!(chunks.len() as u64 <= WINDOW_CHUNKS);
        bytes.extend(chunks.iter().flat_map(|chunk| &chunk.bytes));
        let acknowledgement = fixture.seal_request(None);
        fixture.send_envelope(acknowledgement);
        round_count += 1;
    }
    assert!(round_count >= 3, "round_count={round_count}");
    assert!(matches!(decode(&bytes).unwrap(), DirectorMessage::Update { .. }));

    fixture.replica.change_manifest(json!([create_operation(200)]));
    let [envelope] = &fixture.receive_envelopes()[..] else { panic!("expected one envelope") };
    assert!(!envelope.ciphertext.windows(5).any(|window| window == b"guest"));
    assert_eq!(derive_keys(0, 1, 1).chunks.open_envelope::<ProxyChunk>(envelope), None);
}

#[test]
fn a_revoked_or_silent_host_receives_nothing_but_its_rejection_through_a_proxy() {
    let mut revoked = Fixture::open();
    let action = Action::RevokeInvitation { session: SESSION_NAME.into(), host: "h1".into() };
    revoked.replica.apply_action(action).unwrap();
    let [envelope] = &revoked.receive_envelopes()[..] else { panic!("expected one envelope") };
    let rejection = derive_keys(1, 1, 1).rejections.open_envelope(envelope);
    assert_eq!(rejection, Some(trackmesh_protocol::control::Rejection::Removed));
    assert_eq!(envelope.sequence, Envelope::REJECTION_SEQUENCE);
    let mut silent = Fixture::open();
    silent.replica.timestamp.0 += 3 * SECOND_US;
    for mut fixture in [revoked, silent] {
        fixture.send_envelope(Envelope { ciphertext: Vec::new(), ..fixture.hello.clone() });
        fixture.replica.change_manifest(create_subscribe_operations());
        assert_eq!(fixture.receive_envelopes(), []);
        let envelope = fixture.seal_request(LEFT);
        assert_eq!(fixture.send_envelope(envelope), None);
    }
}

#[test]
fn a_new_connection_also_sends_the_snapshot_for_an_added_track() {
    use crate::{MemberChange, MemberStatus, MemberUpdate};

    let mut replica = Replica::new(2);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let mut connection = replica.connect_host(&create_join(1, 1)).unwrap();
    let (host, incarnation) = (HostId(0), Incarnation(1));
    let change = MemberChange::Status(MemberStatus::Down);
    let updates = vec![MemberUpdate { host, incarnation, change }];
    replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
    replica.drain_messages(&mut connection);
    replica.change_manifest(
        json!([{"op": "add_track", "track": "h0/screen", "kind": "video", "bitrate_bps": 500_000}]),
    );
    let mut new_connection = replica.connect_host(&replica.create_resume(1)).unwrap();
    let key = derive_keys(0, 0, 1).renewals;
    let has_snapshot = |connection| {
        replica.drain_messages(connection).iter().any(|message| {
            let DirectorMessage::Renewal(envelope) = message else { return false };
            key.open_envelope::<Renewal>(envelope).is_some_and(|it| it.snapshot.is_some())
        })
    };
    assert!(has_snapshot(&mut connection));
    assert!(has_snapshot(&mut new_connection), "the new connection sends no snapshot");
}

#[test]
fn a_subscriber_that_is_down_gets_the_key_and_the_addresses_of_a_publisher_that_joins_meanwhile() {
    use crate::{MemberChange, MemberStatus, MemberUpdate};

    let mut replica = Replica::new(3);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let mut connection = replica.connect_host(&create_join(1, 1)).unwrap();
    replica.change_manifest(json!([
        {"op": "add_track", "track": "h2/screen", "kind": "video", "bitrate_bps": 500_000},
        {"op": "subscribe", "host": "h0", "track": "h2/screen"},
    ]));
    let (host, incarnation) = (HostId(0), Incarnation(1));
    let change = MemberChange::Status(MemberStatus::Down);
    let updates = vec![MemberUpdate { host, incarnation, change }];
    replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
    replica.drain_messages(&mut connection);
    replica.timestamp.0 += SECOND_US;
    let publisher = create_join(2, 1);
    replica.connect_host(&publisher).unwrap();
    let renewal = replica.drain_messages(&mut connection).iter().find_map(|message| {
        let DirectorMessage::Renewal(envelope) = message else { return None };
        derive_keys(0, 0, 1).renewals.open_envelope::<Renewal>(envelope)
    });
    let Renewal { public_keys, peers, .. } = renewal.unwrap();
    assert_eq!(public_keys.get(&HostId(2)), Some(&publisher.public_key));
    assert_eq!(peers.get(&HostId(2)), Some(&replica.get_session().members[&HostId(2)].peer));
}

#[test]
fn all_connections_share_one_scan_of_a_revision_and_one_seal_of_each_renewal() {
    let (host_count, down_count) = (40, 12);
    let mut replica = Replica::new(host_count);
    let mut connections = Vec::from_iter(
        (0..host_count).map(|index| replica.connect_host(&create_join(index, 1)).unwrap()),
    );
    // Each reads `h0/video`, and so may lack the key of a host that has just joined.
    let updates = Vec::from_iter(connections.drain(..down_count).map(|connection| MemberUpdate {
        host: connection.host,
        incarnation: connection.incarnation,
        change: MemberChange::Status(MemberStatus::Down),
    }));
    replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
    for expected_count in [down_count, 0] {
        let work_count = count_work(|| {
            for connection in &mut connections {
                let mut messages = replica.drain_messages(connection);
                messages.retain(|message| matches!(message, DirectorMessage::Renewal(_)));
                assert_eq!(messages.len(), expected_count);
            }
        });
        assert_eq!(work_count, 1 + expected_count);
        replica.change_manifest(json!([{"op": "subscribe", "host": "h20", "track": "h21/audio"}]));
    }
}
