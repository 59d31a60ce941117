mod epochs;
mod off_air;
mod proxy;
mod restores;

use serde_json::json;
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::DirectorMessage::*;
use trackmesh_protocol::control::{Hello, HostMessage, Rejection, SessionUpdate};
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::keys::Secret;

use super::*;
use crate::test_harness::*;
use crate::{Action, EditTarget, MemberChange, MemberStatus, MemberUpdate};

#[test]
fn join_fences_the_earlier_incarnation_and_a_duplicate_join_fences_none() {
    let mut replica = Replica::new(1);
    let mut first = replica.connect_host(&create_join(0, 1)).unwrap();
    assert!(matches!(replica.drain_messages(&mut first)[..], [Welcome { .. }, Snapshot(_)]));
    let resume = replica.create_resume(0);
    let fenced = Rejection::Fenced(Incarnation(2));
    for _ in 0..2 {
        assert_eq!(replica.connect_host(&create_join(0, 2)).unwrap().incarnation, Incarnation(2));
        assert_eq!(replica.connect_host(&create_join(0, 1)).err(), Some(fenced.clone()));
    }
    assert_eq!(replica.connect_host(&resume).err(), Some(fenced.clone()));
    assert_eq!(replica.drain_messages(&mut first), [Rejected(fenced)]);
}

#[test]
fn a_process_that_joins_again_does_not_replace_one_that_started_later() {
    let mut replica = Replica::new(1);
    let results = [(1, 10), (2, 20), (3, 10), (4, 20)].map(|(nonce, start_us)| {
        let started_at = Some(trackmesh_protocol::time::SessionTimestamp(start_us));
        let result = replica.connect_host(&Hello { started_at, ..create_join(0, nonce) });
        result.map(|connection| connection.incarnation.0)
    });
    assert_eq!(results, [Ok(1), Ok(2), Err(Rejection::Superseded(Incarnation(2))), Ok(3)]);
}

#[test]
fn a_first_join_does_not_replace_a_process_that_started_clearly_later() {
    // The joined process is 200 s old. A `Hello` may be delayed, as by a paused replica.
    for (age_s, delay_s, is_admitted) in
        [(205, 0, false), (5, 200, false), (200, 1, true), (199, 0, true), (1, 130, true)]
    {
        let mut replica = Replica::new(1);
        let mut join = |nonce, age_s: u64, delay_s| {
            replica.timestamp.0 += 200 * SECOND_US;
            let mut hello = Hello { process_age_us: age_s * SECOND_US, ..create_join(0, nonce) };
            let delay = std::time::Duration::from_secs(delay_s);
            hello.started_at =
                estimate_process_start(&replica.state, &hello, replica.timestamp, delay);
            replica.connect_host(&hello).err()
        };
        assert_eq!(join(1, 0, 0), None);
        let expected = (!is_admitted).then_some(Rejection::Superseded(Incarnation(1)));
        assert_eq!(join(2, age_s, delay_s), expected, "age_s={age_s} delay_s={delay_s}");
    }
}

#[test]
fn the_age_of_a_process_is_not_compared_across_a_start_of_the_group() {
    let mut replica = Replica::new(1);
    replica.timestamp.0 += 100 * SECOND_US;
    let started_at = Some(replica.timestamp);
    replica.connect_host(&Hello { started_at, ..create_join(0, 1) }).unwrap();
    // The group was stopped for 15 s, which its clock does not show.
    replica.apply_action(Action::StartGroup { start_id: 1, signer: Default::default() }).unwrap();
    let hello = Hello { process_age_us: 15 * SECOND_US, ..create_join(0, 2) };
    let start =
        estimate_process_start(&replica.state, &hello, replica.timestamp, Default::default());
    assert_eq!(start, None);
}

#[test]
fn an_unknown_invitation_is_refused_for_good_only_once_a_restore_is_confirmed() {
    let mut replica = Replica::new(1);
    replica.state.mark_restored();
    replica.apply_action(Action::StartGroup { start_id: 1, signer: Default::default() }).unwrap();
    assert!(matches!(replica.connect_host(&create_join(7, 0)), Err(Rejection::Unavailable(_))));
    replica.apply_action(Action::ConfirmRestore).unwrap();
    assert!(matches!(replica.connect_host(&create_join(7, 0)), Err(Rejection::Unauthorized(_))));
}

#[test]
fn distant_edits_wait_for_the_publishers_answer_and_a_near_one_does_not() {
    let mut replica = Replica::new(1);
    let mut connection = replica.connect_host(&create_join(0, 1)).unwrap();
    replica.drain_messages(&mut connection);
    let mut submit_edit = |connection: &mut HostConnection, offset_s: i64| {
        let target = EditTarget::Offset(offset_s * SECOND_US as i64);
        replica.submit_edit_at(None, "h0/video", EditOperation::Blank, target).unwrap();
        match &replica.drain_messages(connection)[..] {
            [] => 0,
            [Update { update: SessionUpdate::EditChanged(_), .. }] => 1,
            [Update { update: SessionUpdate::EditsChanged(edits), .. }] => edits.len(),
            messages => panic!("messages={messages:?}"),
        }
    };
    let sent_counts =
        [3600, 3600, 3600, 1, 3600].map(|offset_s| submit_edit(&mut connection, offset_s));
    assert_eq!(sent_counts, [1, 0, 0, 3, 0]);
    let report = HostMessage::Report(HostReport::EditsDecided(Vec::new()));
    connection.handle_message(None, report, Default::default());
    assert_eq!(submit_edit(&mut connection, 3600), 2);
}

#[test]
fn a_burst_of_near_edits_waits_for_the_publishers_answer_and_a_blank_does_not() {
    let mut replica = Replica::new(1);
    let mut connection = replica.connect_host(&create_join(0, 1)).unwrap();
    replica.drain_messages(&mut connection);
    let mut submit_edit = |operation| {
        replica.submit_edit(None, "h0/video", operation).unwrap();
        replica.drain_messages(&mut connection).len()
    };
    let mask = json!({"type": "mask", "x": 0.0, "y": 0.0, "width": 0.5, "height": 0.5});
    let mask: EditOperation = serde_json::from_value(mask).unwrap();
    let message_count: usize = (0..100).map(|_| submit_edit(mask)).sum();
    assert!((16..25).contains(&message_count), "message_count={message_count}");
    assert_eq!(submit_edit(EditOperation::Blank), 1);
}

#[test]
fn edit_queries_wait_for_the_hosts_answer_and_then_share_messages() {
    let mut replica = Replica::new(2);
    let mut connection = replica.connect_host(&create_join(1, 1)).unwrap();
    let mut messages = Vec::new();
    for _ in 0..100 {
        let edit = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        let (revision, hosts) = (replica.get_session().revision, vec![HostId(1)]);
        connection.handle_notice(&Notice::EditQuery { session: SESSION_ID, revision, edit, hosts });
        messages.extend(replica.drain_messages(&mut connection));
    }
    let report = HostMessage::Report(HostReport::EditsObserved(Vec::new()));
    connection.handle_message(None, report, Default::default());
    messages.extend(replica.drain_messages(&mut connection));
    let query_counts = messages.iter().filter_map(|message| match message {
        EditQueries(queries) => Some(queries.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(query_counts), [1, 64, 35]);
}

#[test]
fn invitation_expires_until_first_use_and_then_requires_the_host_key() {
    let mut replica = Replica::new(2);
    replica.connect_host(&create_join(0, 1)).unwrap();
    replica.timestamp.0 += 7200 * SECOND_US;
    let without_key = Hello { key_proof: Secret("other".into()), ..create_join(0, 2) };
    for hello in [create_join(1, 1), create_join(9, 1), without_key] {
        assert!(matches!(replica.connect_host(&hello), Err(Rejection::Unauthorized(_))));
    }
    assert!(replica.connect_host(&create_join(0, 2)).is_ok());
}

#[test]
fn revocation_disconnects_the_host_from_directors_and_peers() {
    let mut replica = Replica::new(2);
    let [mut revoked, mut other] =
        [0, 1].map(|index| replica.connect_host(&create_join(index, 1)).unwrap());
    replica.drain_messages(&mut other);
    replica
        .apply_action(Action::RevokeInvitation { session: SESSION_NAME.into(), host: "h0".into() })
        .unwrap();
    assert_eq!(replica.drain_messages(&mut revoked)[1..], [Rejected(Rejection::Removed)]);
    let update = SessionUpdate::PeerChanged {
        host: HostId(0),
        peer: None,
        ended_incarnation: Incarnation(1),
    };
    let messages = replica.drain_messages(&mut other);
    assert!(
        matches!(&messages[0], Update { revision: 5, update: actual, .. } if *actual == update)
    );
    let (timestamp, proof) = (replica.timestamp, replica.create_checkpoint(1).proof);
    let update = SessionUpdate::EditsChanged(Vec::new());
    assert_eq!(messages[1..], [Update { revision: 6, timestamp, update, proof }]);
    assert!(replica.connect_host(&create_join(0, 2)).is_err());
}

#[test]
fn resume_sends_updates_or_a_snapshot_but_never_older_state() {
    let mut replica = Replica::new(2);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let (lagging, resume) = (replica.clone(), replica.create_resume(0));
    replica.change_manifest(create_subscribe_operations());
    let result = HostConnection::open(&lagging.state, &replica.create_resume(0), lagging.timestamp);
    assert!(matches!(result, Err(Rejection::Unavailable(_))));

    let mut connection = replica.connect_host(&resume).unwrap();
    assert!(matches!(
        replica.drain_messages(&mut connection)[..],
        [_, Update { .. }, ReportRequested]
    ));

    replica.state = decode(&encode_stored(&replica.state)).unwrap();
    let mut connection = replica.connect_host(&resume).unwrap();
    assert!(matches!(
        replica.drain_messages(&mut connection)[..],
        [_, Snapshot(_), ReportRequested]
    ));
}

#[test]
fn address_of_a_private_host_reaches_only_relay_nodes() {
    let mut replica = Replica::new(2);
    replica.change_manifest(json!([
        {"op": "add_host", "host": "h2", "role": "relay"},
        {"op": "add_host", "host": "h3", "private": true},
    ]));
    // `h0` receives later joins as updates, and `h1` earlier ones in its snapshot.
    let connections = [0, 2, 3, 1].map(|index| {
        replica.invite_host(index);
        let mut connection = replica.connect_host(&create_join(index, 1)).unwrap();
        (replica.drain_messages(&mut connection), connection)
    });
    let has_address = connections.map(|(messages, mut connection)| {
        format!("{messages:?}{:?}", replica.drain_messages(&mut connection)).contains("127.0.0.1:4")
    });
    assert_eq!(has_address, [false, true, true, false]);
}

#[test]
fn edit_query_waits_for_its_revision() {
    let mut replica = Replica::new(2);
    let mut connection = replica.connect_host(&create_join(1, 1)).unwrap();
    let edit = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    replica.drain_messages(&mut connection);
    let revision = replica.get_session().revision + 1;
    connection.handle_notice(&Notice::EditQuery {
        session: SESSION_ID,
        revision,
        edit,
        hosts: vec![HostId(1)],
    });
    assert_eq!(replica.drain_messages(&mut connection), []);
    replica.connect_host(&create_join(0, 1)).unwrap();
    assert!(matches!(replica.drain_messages(&mut connection)[..], [Update { .. }, EditQueries(_)]));
}

#[test]
fn concerned_hosts_include_every_connection_that_has_a_message() {
    let mut replica = Replica::new(3);
    let mut connections =
        [0, 1, 2].map(|index| replica.connect_host(&create_join(index, 1)).unwrap());
    connections.iter_mut().for_each(|connection| drop(replica.drain_messages(connection)));
    let mut apply_step = |step: &dyn Fn(&mut Replica)| {
        let previous = replica.get_session().clone();
        step(&mut replica);
        let recipients = connections.iter_mut().filter_map(|connection| {
            (!replica.drain_messages(connection).is_empty()).then_some(connection.host.0)
        });
        (replica.get_session().list_concerned_hosts(&previous), recipients.collect::<Vec<_>>())
    };
    let submit_edit =
        |replica: &mut Replica| _ = replica.submit_edit(None, "h1/video", EditOperation::Blank);
    assert_eq!(apply_step(&submit_edit), (Some(vec![HostId(1)]), vec![1]));
    let change_manifest =
        |replica: &mut Replica| replica.change_manifest(create_subscribe_operations());
    assert_eq!(apply_step(&change_manifest), (None, vec![0, 1, 2]));
    assert_eq!(apply_step(&|replica| replica.invite_host(2)), (None, vec![0, 1, 2]));
}

#[test]
fn a_private_host_learns_that_an_incarnation_ended_but_no_address() {
    let mut replica = Replica::new(1);
    replica.change_manifest(json!([{"op": "add_host", "host": "h1", "private": true}]));
    replica.invite_host(1);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let mut connection = replica.connect_host(&create_join(1, 1)).unwrap();
    replica.drain_messages(&mut connection);
    replica.connect_host(&create_join(0, 2)).unwrap();
    let public_key = create_join(0, 2).public_key;
    let expected = SessionUpdate::HiddenPeerChanged {
        host: HostId(0),
        public_key,
        ended_incarnation: Incarnation(1),
    };
    let messages = replica.drain_messages(&mut connection);
    assert!(
        matches!(&messages[..], [Update { update, .. }] if *update == expected),
        "{messages:?}"
    );
}

#[test]
fn a_private_host_learns_which_other_hosts_have_joined() {
    let mut replica = Replica::new(2);
    replica.change_manifest(json!([{"op": "add_host", "host": "h2", "private": true}]));
    replica.invite_host(2);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let mut connection = replica.connect_host(&create_join(2, 1)).unwrap();
    let messages = replica.drain_messages(&mut connection);
    let Snapshot(snapshot) = &messages[1] else { panic!("{messages:?}") };
    assert_eq!(snapshot.hidden_peers, [(HostId(0), create_join(0, 1).public_key)].into());
    assert_eq!(snapshot.peers.len(), 1);
    let action = Action::RevokeInvitation { session: SESSION_NAME.into(), host: "h0".into() };
    replica.apply_action(action).unwrap();
    let messages = replica.drain_messages(&mut connection);
    assert!(
        matches!(messages[0], Update { update: SessionUpdate::PeerChanged { peer: None, .. }, .. }),
        "{messages:?}"
    );
}

#[test]
fn a_renewal_has_a_signed_snapshot_only_if_the_publisher_may_lack_a_track() {
    for (delay_us, expects_snapshot) in [(SECOND_US, true), (10 * SECOND_US, false)] {
        let mut replica = Replica::new(2);
        let publisher = replica.connect_host(&create_join(0, 1)).unwrap();
        let (host, incarnation) = (publisher.host, Incarnation(1));
        let mut connection = replica.connect_host(&create_join(1, 1)).unwrap();
        replica.drain_messages(&mut connection);
        replica.change_manifest(
            json!([{"op": "add_track", "track": "h0/screen", "kind": "video", "bitrate_bps": 500_000}]),
        );
        replica.drain_messages(&mut connection);
        replica.timestamp.0 += delay_us;
        let change = MemberChange::Status(MemberStatus::Down);
        let updates = vec![MemberUpdate { host, incarnation, change }];
        replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
        replica.change_manifest(json!([{"op": "subscribe", "host": "h1", "track": "h0/audio"}]));
        let key = replica.get_session().derive_proxy_keys(host).unwrap().renewals;
        let snapshot = replica.drain_messages(&mut connection).iter().find_map(|message| {
            let Renewal(envelope) = message else { return None };
            key.open_envelope::<trackmesh_protocol::proxy::Renewal>(envelope)?.snapshot
        });
        let expected_proof = expects_snapshot.then_some(replica.create_checkpoint(0).proof);
        assert_eq!(snapshot.map(|snapshot| snapshot.proof), expected_proof);
    }
}

#[test]
fn a_subscriber_gets_the_edits_in_force_that_follow_its_held_picture() {
    let mut replica = Replica::new(3);
    replica.change_manifest(json!([{"op": "unsubscribe", "host": "h2", "track": "h0/video"}]));
    let mut connections =
        [0, 1, 2].map(|index| replica.connect_host(&create_join(index, 1)).unwrap());
    let mask = EditOperation::Mask(trackmesh_protocol::layout::Region::default());
    let edit = replica.submit_edit(None, "h0/video", mask).unwrap();
    let target = edit.target.unwrap();
    let mut list_operations = |replica: &Replica, host_index: usize, age_us: u64| {
        let connection = &mut connections[host_index];
        let timestamp = trackmesh_protocol::time::SessionTimestamp(target.0 - age_us);
        let message = HostMessage::HeldPictures(vec![(edit.track, timestamp)]);
        connection.handle_message(Some(replica.get_session()), message, replica.timestamp);
        replica.drain_messages(connection).into_iter().find_map(|message| match message {
            HeldPictureEdits(edits) => {
                Some(Vec::from_iter(edits.iter().map(|it| it.edit.operation)))
            }
            _ => None,
        })
    };
    assert_eq!(list_operations(&replica, 1, 1), Some(vec![mask]), "the edit is pending");
    let verdict = Verdict::Accepted { target };
    let action =
        Action::SettleEdit { session: SESSION_ID, edit: edit.id, verdict, witnesses: vec![] };
    replica.apply_action(action).unwrap();
    assert_eq!(list_operations(&replica, 1, 1), Some(vec![mask]));
    assert_eq!(list_operations(&replica, 1, 0), Some(vec![]), "the picture has the edit");
    assert_eq!(
        list_operations(&replica, 2, 1),
        Some(vec![EditOperation::Blank]),
        "a host that does not subscribe learns no region"
    );
}

#[test]
fn scheduled_edits_do_not_displace_the_current_one_of_a_held_picture() {
    let mut replica = Replica::new(2);
    let mut connections = [0, 1].map(|index| replica.connect_host(&create_join(index, 1)).unwrap());
    let picture_timestamp = replica.timestamp;
    let edits = Vec::from_iter((0..20).map(|index| {
        let target = EditTarget::Offset(1 + index * 60 * SECOND_US as i64);
        let edit = replica.submit_edit_at(None, "h0/video", EditOperation::Blank, target).unwrap();
        let verdict = Verdict::Accepted { target: edit.target.unwrap() };
        let action =
            Action::SettleEdit { session: SESSION_ID, edit: edit.id, verdict, witnesses: vec![] };
        replica.apply_action(action).unwrap();
        edit
    }));
    replica.timestamp.0 += SECOND_US;
    let message = HostMessage::HeldPictures(vec![(edits[0].track, picture_timestamp)]);
    connections[1].handle_message(Some(replica.get_session()), message, replica.timestamp);
    let messages = replica.drain_messages(&mut connections[1]);
    assert!(
        messages
            .iter()
            .any(|it| matches!(it, HeldPictureEdits(held) if held[0].edit.id == edits[0].id))
    );
}

#[test]
fn a_held_picture_gets_every_edit_whose_target_has_passed() {
    let mut replica = Replica::new(2);
    let mut connections = [0, 1].map(|index| replica.connect_host(&create_join(index, 1)).unwrap());
    let picture_timestamp = replica.timestamp;
    let accept_edit = |replica: &mut Replica, operation, offset_us| {
        let target = EditTarget::Offset(offset_us);
        let edit = replica.submit_edit_at(None, "h0/video", operation, target).unwrap();
        let verdict = Verdict::Accepted { target: edit.target.unwrap() };
        let action =
            Action::SettleEdit { session: SESSION_ID, edit: edit.id, verdict, witnesses: vec![] };
        replica.apply_action(action).unwrap();
        edit
    };
    let edits = [1; 12].map(|offset_us| accept_edit(&mut replica, EditOperation::Blank, offset_us));
    accept_edit(&mut replica, EditOperation::Clear { edit_id: edits[0].id }, 100_000);
    for _ in 0..12 {
        accept_edit(&mut replica, EditOperation::Blank, 60 * SECOND_US as i64);
    }
    replica.timestamp.0 += SECOND_US;
    let message = HostMessage::HeldPictures(vec![(edits[0].track, picture_timestamp)]);
    connections[1].handle_message(Some(replica.get_session()), message, replica.timestamp);
    let messages = replica.drain_messages(&mut connections[1]);
    let Some(HeldPictureEdits(held)) = messages.last() else { panic!("messages={messages:?}") };
    assert!(edits.iter().all(|edit| held.iter().any(|held| held.edit.id == edit.id)));
    assert_eq!(held.len(), 12 + 8);
}

#[test]
fn a_host_of_another_release_is_recorded_until_it_joins() {
    let mut replica = Replica::new(2);
    let hello = create_join(0, 1);
    let report = |replica: &Replica, hash| {
        crate::Action::report_release(&replica.state, SESSION_NAME, hash, "before 0.3.0")
    };
    let hash = hello.invitation.compute_hash();
    let mut join =
        crate::prepare_hello(&replica.state, &hello, replica.timestamp).unwrap().unwrap();
    let crate::Action::Join { control_version, .. } = &mut join else { unreachable!() };
    *control_version = 0;
    replica.apply_action(join).unwrap();
    assert_eq!(report(&replica, hello.key_proof.compute_hash()), None);

    replica.apply_action(report(&replica, hash).unwrap()).unwrap();
    assert_eq!(replica.get_session().get_other_release(HostId(0)), Some("before 0.3.0"));
    assert_eq!(report(&replica, hash), None);
    let blank = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    assert!(matches!(blank.verdict, Verdict::Refused(_)), "blank={blank:?}");

    replica.connect_host(&create_join(0, 2)).unwrap();
    assert_eq!(replica.get_session().get_other_release(HostId(0)), None);
    assert_eq!(report(&replica, hash), None);
}

#[test]
fn only_relay_nodes_learn_the_address_of_a_private_host_whatever_its_role() {
    let mut replica = Replica::new(1);
    replica.change_manifest(serde_json::json!([
        {"op": "add_host", "host": "h1", "private": true},
        {"op": "add_host", "host": "h2", "role": "relay"},
        {"op": "add_host", "host": "h3", "role": "relay", "private": true},
    ]));
    (1..4).for_each(|index| replica.invite_host(index));
    (0..4).for_each(|index| _ = replica.connect_host(&create_join(index, 0)).unwrap());
    let peers = [0, 1, 2, 3].map(|index| {
        let snapshot = super::visibility::build_snapshot(replica.get_session(), HostId(index));
        Vec::from_iter(snapshot.peers.keys().map(|id| id.0).filter(|id| *id != index))
    });
    assert_eq!(peers, [vec![2], vec![2], vec![0, 1, 3], vec![2]]);
}
