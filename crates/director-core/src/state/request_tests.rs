//! Idempotency keys, names and size limits of crew requests.

use serde_json::{Value, json};
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::manifest::Bus;
use trackmesh_protocol::off_air::{Audience, ONGOING, OffAirRecord};

use super::*;
use crate::EditTarget;
use crate::test_harness::*;

fn create_session_action(session: &str) -> Action {
    Action::CreateSession { session: session.into() }
}

fn try_change(replica: &mut Replica, operations: Value) -> Result<Response, String> {
    replica.apply_action(create_change(None, None, operations)).map_err(|error| error.to_string())
}

#[test]
fn a_refusal_is_the_result_of_its_key_also_after_a_snapshot() {
    let mut replica = Replica::new(2);
    let invitation = Action::RevokeInvitation { session: SESSION_NAME.into(), host: "new".into() };
    let actions = [
        create_change(Some("invalid"), None, json!([{"op": "remove_host", "host": "new"}])),
        create_change(Some("conflict"), Some(3), create_subscribe_operations()),
        Action::ApplyOnce {
            idempotency_key: "invitation".into(),
            request_hash: SecretHash([0; 32]),
            nonce: [0; 2],
            action: Box::new(invitation),
        },
    ];
    let submit_requests = |replica: &mut Replica| {
        let errors = actions.clone().map(|action| replica.apply_action(action).unwrap_err());
        (errors, replica.submit_edit(Some("edit"), "new/voice", EditOperation::Mute).unwrap_err())
    };
    let expected = submit_requests(&mut replica);
    replica.change_manifest(json!([{"op": "add_host", "host": "new"},
        {"op": "add_track", "track": "new/voice", "kind": "audio", "bitrate_bps": 64_000}]));
    replica.state = decode(&encode_stored(&replica.state)).unwrap();

    assert_eq!(submit_requests(&mut replica), expected);
    let corrected = create_change(Some("conflict"), None, create_subscribe_operations());
    assert_eq!(
        replica.apply_action(corrected),
        Err(CommandError::IdempotencyConflict("conflict".into()))
    );
    assert_eq!(replica.get_session().manifest.version, 3);
}

#[test]
fn a_delayed_attempt_does_not_change_a_later_session_of_the_same_name() {
    let mut replica = Replica::new(0);
    let add_host =
        |key, host| create_change(Some(key), None, json!([{"op": "add_host", "host": host}]));
    let version = 1;
    assert_eq!(replica.apply_action(add_host("saved", "aoi")), Ok(Response::Changed { version }));
    replica.apply_action(Action::EndSession { session: SESSION_NAME.into() }).unwrap();
    let refused = replica.apply_action(add_host("refused", "ren"));
    assert_eq!(refused, Err(CommandError::not_found("session", SESSION_NAME)));
    replica.apply_action(create_session_action(SESSION_NAME)).unwrap();

    assert_eq!(
        replica.apply_action(add_host("saved", "aoi")),
        Ok(Response::ChangedEndedSession { version })
    );
    assert_eq!(replica.apply_action(add_host("refused", "ren")), refused);
    assert_eq!(replica.state.find_session(SESSION_NAME).unwrap().manifest.version, 0);
    assert_eq!(
        replica.apply_action(add_host("saved", "mio")),
        Ok(Response::Changed { version: 1 })
    );
}

#[test]
fn a_retry_changes_no_later_session_of_the_same_name_at_any_age() {
    let mut replica = Replica::new(0);
    let add_host =
        |key, host| create_change(Some(key), None, json!([{"op": "add_host", "host": host}]));
    let recreate_session = |replica: &mut Replica| {
        replica.apply_action(Action::EndSession { session: SESSION_NAME.into() }).unwrap();
        replica.apply_action(create_session_action(SESSION_NAME)).unwrap();
    };
    replica.apply_action(add_host("retried", "aoi")).unwrap();
    replica.apply_action(add_host("reused", "ren")).unwrap();
    recreate_session(&mut replica);
    let first_result = replica.apply_action(add_host("reused", "mio"));
    replica.timestamp.0 += 3600 * SECOND_US;
    assert_eq!(replica.apply_action(add_host("reused", "mio")), first_result);
    for _ in 0..3 {
        replica.state = decode(&encode_stored(&replica.state)).unwrap();
        let result = replica.apply_action(add_host("retried", "aoi"));
        assert_eq!(result, Err(CommandError::IdempotencyKeyExpired("retried".into())));
        assert_eq!(replica.get_session().manifest.find_host("aoi"), None);
        recreate_session(&mut replica);
        replica.timestamp.0 += 7 * 24 * 3600 * SECOND_US;
    }
    assert_eq!(replica.apply_action(add_host("new", "aoi")), Ok(Response::Changed { version: 1 }));
}

#[test]
fn another_spelling_names_the_same_host_track_or_scene() {
    let mut replica = Replica::new(1);
    let [stored, other] = ["ガク", "カ\u{3099}ク"];
    let layout = json!({"slots": [{"name": "main", "source": format!("{other}/{other}")}]});
    replica.change_manifest(json!([
        {"op": "add_host", "host": stored},
        {"op": "add_track", "track": format!("{other}/{stored}"), "kind": "video", "bitrate_bps": 1},
        {"op": "set_scene", "name": stored, "scene": {"hosts": {"h0": {"layout": layout}}}},
        {"op": "take_scene", "name": other},
    ]));
    let edit = replica.submit_edit(None, &format!("{other}/{other}"), EditOperation::Blank);
    let manifest = replica.get_session().manifest.clone();
    assert_eq!(manifest.tracks[&edit.unwrap().track].name, "ガク/ガク");
    let slots = &manifest.hosts.values().next().unwrap().layout.slots;
    assert_eq!(slots[0].source.as_deref(), Some("ガク/ガク"));

    let slots = json!([{"name": stored}, {"name": other}]);
    for (operation, expected) in [
        (json!({"op": "add_host", "host": other}), "host=\"ガク\" already exists"),
        (json!({"op": "add_host", "host": "h0\u{200b}"}), "host=\"h0\" already exists"),
        (json!({"op": "add_host", "host": "\u{200b}"}), "visible character"),
        (
            json!({"op": "add_track", "track": "h0/\u{3164}", "kind": "audio", "bitrate_bps": 1}),
            "visible",
        ),
        (json!({"op": "set_scene", "name": "\u{feff}", "scene": {"hosts": {}}}), "visible"),
        (json!({"op": "set_layout", "host": "h0", "layout": {"slots": slots}}), "looks like"),
    ] {
        let message = try_change(&mut replica, json!([operation])).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
    for (session, expected) in [("ｓhow", "already exists"), ("\u{200b}", "visible character")] {
        let message = replica.apply_action(create_session_action(session)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn two_spellings_that_the_first_rules_stored_stay_two_hosts() {
    let mut replica = Replica::new(0);
    let names = ["é", "e\u{301}", "\u{200b}"];
    let action =
        create_change(None, None, json!(names.map(|host| json!({"op": "add_host", "host": host}))));
    let command =
        Command { rules_version: RulesVersion::V1, ..Command::new(replica.timestamp, action) };
    replica.state.apply_command(&command).0.unwrap();
    for host in names {
        let track = format!("{host}/voice");
        replica.change_manifest(
            json!([{"op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 1}]),
        );
        assert!(replica.get_session().manifest.find_track(&track).is_some());
    }
}

#[test]
fn a_session_has_at_most_100_000_subscriptions() {
    let mut replica = Replica::new(250);
    let subscribe_all = |track: String| {
        let hosts = (0..250).map(|index| format!("h{index}"));
        let subscribers = hosts.filter(|host| track.split('/').next() != Some(host));
        Vec::from_iter(
            subscribers.map(|host| json!({"op": "subscribe", "host": host, "track": track})),
        )
    };
    let mut subscribe_to_hosts = |range: std::ops::Range<u32>| {
        let tracks =
            range.flat_map(|index| ["video", "audio"].map(|kind| format!("h{index}/{kind}")));
        try_change(&mut replica, tracks.flat_map(subscribe_all).collect())
    };
    for start in (0..200).step_by(40) {
        subscribe_to_hosts(start..start + 40).unwrap();
    }
    assert_eq!(
        subscribe_to_hosts(200..201).unwrap_err(),
        "subscription_count=100098 exceeds the limit of 100000 per session"
    );
}

#[test]
fn the_history_and_the_scenes_are_bounded_in_bytes() {
    let mut replica = Replica::new(40);
    let create_slot = |index: u32| json!({"name": index.to_string(), "label": "x".repeat(512)});
    let host = json!({"layout": {"slots": Vec::from_iter((0..128).map(create_slot))}});
    let hosts: serde_json::Map<_, _> =
        (0..40).map(|index| (format!("h{index}"), host.clone())).collect();
    let error = (0..19).find_map(|index: u32| {
        let name = index.to_string();
        try_change(
            &mut replica,
            json!([{"op": "set_scene", "name": name, "scene": {"hosts": hosts}}]),
        )
        .err()
    });
    assert!(error.unwrap().contains("layout_and_scene_text_bytes"));
    assert!(replica.get_session().history.list_after(0).count() <= 7);
}

#[test]
fn a_blank_is_exempt_from_the_rate_limit_in_any_spelling_of_its_track() {
    let mut replica = Replica::new(1);
    let operations =
        json!([{"op": "add_track", "track": "h0/ガ", "kind": "video", "bitrate_bps": 1000}]);
    replica.change_manifest(operations);
    assert!(replica.get_session().is_exempt_edit("h0/カ\u{3099}", &EditOperation::Blank));
}

#[test]
fn requests_for_other_sessions_evict_no_key_of_an_ended_session() {
    let mut replica = Replica::new(0);
    let create_request = |session: &str, key: &str| {
        let mut action = create_change(Some(key), None, json!([{"op": "add_host", "host": "aoi"}]));
        let Action::ChangeManifest { request, .. } = &mut action else { unreachable!() };
        request.session = session.into();
        action
    };
    replica.apply_action(create_request(SESSION_NAME, "first")).unwrap();
    replica.apply_action(Action::EndSession { session: SESSION_NAME.into() }).unwrap();
    replica.apply_action(create_session_action(SESSION_NAME)).unwrap();
    for key in (0..1100).map(|index| index.to_string()) {
        replica.apply_action(create_request("missing", &key)).unwrap_err();
        replica.apply_action(create_session_action(&key)).unwrap();
        replica.apply_action(create_request(&key, &key)).unwrap();
        replica.apply_action(Action::EndSession { session: key }).unwrap();
    }
    replica.apply_action(create_request(SESSION_NAME, "first")).unwrap();
    assert_eq!(replica.state.find_session(SESSION_NAME).unwrap().manifest.version, 0);
    replica.apply_action(create_session_action("missing")).unwrap();
    replica.apply_action(create_request("missing", "0")).unwrap_err();
}

#[test]
fn keys_of_invitations_belong_to_their_session() {
    let mut replica = Replica::new(1);
    let add_key = |caller: u8, action| Action::ApplyOnce {
        idempotency_key: "key".into(),
        request_hash: SecretHash([caller; 32]),
        nonce: [0; 2],
        action: Box::new(action),
    };
    let revoke =
        |session: &str| Action::RevokeInvitation { session: session.into(), host: "h0".into() };
    replica.apply_action(add_key(0, revoke(SESSION_NAME))).unwrap();
    replica.apply_action(add_key(1, create_session_action("other"))).unwrap();
    assert_eq!(
        replica.apply_action(add_key(2, revoke("other"))),
        Err(CommandError::not_found("host", "h0"))
    );
    let add_host = json!([{"op": "add_host", "host": "aoi"}]);
    replica.apply_action(create_change(Some("key"), None, add_host)).unwrap();

    replica.invite_host(0);
    replica.apply_action(add_key(0, revoke(SESSION_NAME))).unwrap();
    assert_eq!(replica.get_session().invitations.len(), 1);
    assert_eq!(
        replica.apply_action(add_key(3, revoke(SESSION_NAME))),
        Err(CommandError::IdempotencyConflict("key".into()))
    );
}

#[test]
fn a_stored_refusal_is_small_whatever_the_request() {
    let mut replica = Replica::new(0);
    let initial_bytes = encode_stored(&replica.state).len();
    let hosts = json!({"\x7f".repeat(100_000): {"layout": {"slots": [{"name": "\u{200b}"}]}}});
    let operations = json!([{"op": "set_scene", "name": "a", "scene": {"hosts": hosts}}]);
    let action = create_change(Some("key"), None, operations);
    let error = replica.apply_action(action.clone()).unwrap_err();
    assert!(encode_stored(&replica.state).len() < initial_bytes + 1024);
    assert_eq!(replica.apply_action(action), Err(error));
}

#[test]
fn invitations_have_their_own_rate_limit() {
    let (replica, mut limiter) = (Replica::new(2), crate::RateLimiter::default());
    let mut admit_action = |action| limiter.admit_action(replica.timestamp, &replica.state, action);
    let revocation = Action::ApplyOnce {
        idempotency_key: "key".into(),
        request_hash: SecretHash([0; 32]),
        nonce: [0; 2],
        action: Box::new(Action::RevokeInvitation {
            session: SESSION_NAME.into(),
            host: "h0".into(),
        }),
    };
    let change = create_change(None, None, create_subscribe_operations());
    assert_eq!((0..3000).filter(|_| admit_action(&revocation).is_ok()).count(), 2000);
    assert_eq!(admit_action(&change), Ok(()));
}

/// Compares durations on one machine. Without the cache the ratio exceeds 50.
#[test]
#[expect(clippy::disallowed_methods, reason = "the test measures a duration")]
fn resolving_a_spelling_does_not_fold_the_names_of_the_session_again() {
    let (small, mut large) = (Replica::new(1), Replica::new(1));
    let add_host =
        |index| json!({"op": "add_host", "host": format!("{index}{}", "\u{fdfa}".repeat(40))});
    large.change_manifest((1..250).map(add_host).collect());
    let measure_duration = |replica: &Replica| {
        let started_at = std::time::Instant::now();
        for _ in 0..20 {
            assert!(replica.get_session().is_exempt_edit("h0/ｖideo", &EditOperation::Blank));
        }
        started_at.elapsed()
    };
    assert!((0..20).any(|_| measure_duration(&large) < 10 * measure_duration(&small)));
}

#[test]
fn a_name_that_folding_expands_is_not_folded_again_after_a_snapshot() {
    let mut replica = Replica::new(1);
    replica.change_manifest(json!([{"op": "add_host", "host": "㌖"}]));
    let load_session = || decode::<Session>(&encode_stored(replica.get_session())).unwrap();
    assert_eq!(load_session().expanded_names.len(), 1);
    assert_eq!(load_session().spell_host("キロメートル"), "㌖");
    let mut altered = load_session();
    Arc::make_mut(&mut altered.expanded_names).values_mut().for_each(|digest| *digest = None);
    assert_eq!(altered.spell_host("キロメートル"), "キロメートル");
}

#[test]
fn a_key_that_kept_priorities_is_refused_for_a_change_that_sets_them() {
    for (rules_version, is_refused) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let mut replica = Replica::with_rules(2, rules_version);
        let plain = create_change(Some("key"), None, create_subscribe_operations());
        let mut keeping = plain.clone();
        let Action::ChangeManifest { request, .. } = &mut keeping else { unreachable!() };
        request.keep_priorities = true;
        let expected = replica.apply_action(keeping.clone()).unwrap();

        replica.rules_version = RulesVersion::V4;
        assert_eq!(replica.apply_action(keeping), Ok(expected));
        assert_eq!(replica.apply_action(plain).is_err(), is_refused);
    }
}

#[test]
fn a_change_ends_an_uncleared_edit_only_with_end_edits() {
    let remove_track = json!({"op": "remove_track", "track": "h0/video"});
    let add_track =
        json!({"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 1});
    for operations in
        [json!([remove_track, add_track]), json!([{"op": "remove_host", "host": "h0"}])]
    {
        let mut replica = Replica::new(2);
        replica.connect_host(&create_join(0, 0)).unwrap();
        replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        let mut action = create_change(Some("key"), None, operations.clone());
        let expected = Err(CommandError::EditsInForce("h0/video".into()));
        assert_eq!(replica.apply_action(action.clone()), expected);

        let Action::ChangeManifest { request, .. } = &mut action else { unreachable!() };
        request.end_edits = true;
        assert_eq!(
            replica.apply_action(action),
            Err(CommandError::IdempotencyConflict("key".into()))
        );
        let mut earlier = Replica { rules_version: RulesVersion::V5, ..replica.clone() };
        try_change(&mut earlier, operations.clone()).unwrap();
        replica.change_manifest(operations);
    }
}

fn join_and_get_record(replica: &mut Replica, index: u32) -> OffAirRecord {
    replica.state = decode(&encode_stored(&replica.state)).unwrap();
    let mut connection = replica.connect_host(&create_join(index, 1)).unwrap();
    let messages = replica.drain_messages(&mut connection);
    let DirectorMessage::Snapshot(snapshot) = &messages[1] else { panic!("{messages:?}") };
    snapshot.off_air.clone()
}

#[test]
fn a_track_inherits_the_edit_of_its_namesake_and_of_the_other_removed_tracks_of_its_host() {
    for (name, interval_s, is_inherited) in [
        ("h0/ｖideo", 3000, true),
        ("h0/screen", 70, true),
        ("h0/screen", 3000, true),
        ("h1/video", 0, false),
    ] {
        let mut replica = Replica::new(2);
        replica.connect_host(&create_join(0, 0)).unwrap();
        replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        replica.change_manifest(json!([
            {"op": "remove_track", "track": "h0/video"},
            {"op": "remove_track", "track": "h1/video"},
        ]));
        let expected = Vec::from_iter(is_inherited.then_some(Some(replica.timestamp)));
        replica.timestamp.0 += interval_s * SECOND_US;
        replica.change_manifest(
            json!([{"op": "add_track", "track": name, "kind": "video", "bitrate_bps": 64000}]),
        );
        let tracks = join_and_get_record(&mut replica, 0).tracks;
        let ends = Vec::from_iter(tracks.values().map(|ends| ends.edit));
        assert_eq!(ends, expected, "name={name} interval_s={interval_s}");
    }
}

#[test]
fn a_publisher_that_joins_learns_when_its_break_ended() {
    let mut replica = Replica::new(2);
    for index in 0..2 {
        replica.connect_host(&create_join(index, 0)).unwrap();
    }
    replica.change_manifest(json!([{"op": "start_break"}]));
    replica.change_manifest(json!([{"op": "end_break", "host": "h0"}]));
    for (index, expected) in [(0, replica.timestamp), (1, ONGOING)] {
        let track = replica.get_session().manifest.find_track(&format!("h{index}/audio")).unwrap();
        let record = join_and_get_record(&mut replica, index);
        assert_eq!(record.find_end(track, Audience::Publisher), Some(expected));
    }
}

#[test]
fn a_break_that_earlier_rules_started_enters_the_record() {
    let mut replica = Replica::with_rules(1, RulesVersion::V6);
    replica.change_manifest(json!([{"op": "start_break"}]));
    replica.rules_version = RulesVersion::V7;
    let track = replica.get_session().manifest.find_track("h0/audio").unwrap();
    let record = join_and_get_record(&mut replica, 0);
    assert_eq!(record.find_end(track, Audience::Publisher), Some(ONGOING));
}

#[test]
fn a_standby_entry_of_a_scene_ends_talkback_only_under_earlier_rules() {
    for (rules_version, standby, expected) in [
        (RulesVersion::V6, true, (Bus::Program, true)),
        (RulesVersion::V7, true, (Bus::Monitor, false)),
        (RulesVersion::V7, false, (Bus::Program, false)),
    ] {
        let mut replica = Replica::with_rules(2, rules_version);
        let host = json!({"subscriptions": [{"track": "h0/audio", "standby": standby}]});
        replica.change_manifest(json!([
            {"op": "set_scene", "name": "next", "scene": {"hosts": {"h1": host}}},
            {"op": "subscribe", "host": "h1", "track": "h0/audio", "bus": "monitor"},
            {"op": "take_scene", "name": "next"},
        ]));
        let manifest = &replica.get_session().manifest;
        let track = &manifest.tracks[&manifest.find_track("h0/audio").unwrap()];
        let subscriptions = track.subscriptions.values().map(|it| (it.bus, it.standby));
        assert_eq!(Vec::from_iter(subscriptions), [expected], "{rules_version:?}");
    }
}

#[test]
fn a_retry_is_refused_once_its_result_has_expired() {
    let create_keyed_change =
        |key: &str| create_change(Some(key), None, create_subscribe_operations());
    let create_keyed_session = |key: &str| Action::ApplyOnce {
        idempotency_key: key.into(),
        request_hash: SecretHash([0; 32]),
        nonce: [0; 2],
        action: Box::new(create_session_action(key)),
    };
    let builders: [&dyn Fn(&str) -> Action; 2] = [&create_keyed_change, &create_keyed_session];
    for create_action in builders {
        let mut replica = Replica::new(2);
        for index in 0..1100 {
            replica.timestamp.0 += 3600 * SECOND_US;
            replica.apply_action(create_action(&index.to_string())).unwrap();
        }
        replica.state = decode(&encode_stored(&replica.state)).unwrap();
        let expected = encode_stored(&replica.state);
        let result = replica.apply_action(create_action("0"));
        assert_eq!(result, Err(CommandError::IdempotencyKeyExpired("0".into())));
        assert!(encode_stored(&replica.state) == expected);
    }
}

#[test]
fn a_clear_that_the_input_delay_has_postponed_can_be_brought_forward() {
    let early = EditTarget::Timestamp(SessionTimestamp(3 * SECOND_US));
    for (rules_version, delay_ms, target, is_accepted) in [
        (RulesVersion::V7, 30_000, early, true),
        (RulesVersion::V7, 500, EditTarget::NextFrame, true),
        (RulesVersion::V7, 30_000, EditTarget::NextFrame, false),
        (RulesVersion::V6, 500, early, false),
    ] {
        let mut replica = Replica::with_rules(1, rules_version);
        replica.connect_host(&create_join(0, 0)).unwrap();
        let mute = replica.submit_edit(None, "h0/audio", EditOperation::Mute).unwrap();
        let clear = EditOperation::Clear { edit_id: mute.id };
        let edit =
            replica.submit_edit_at(None, "h0/audio", clear, EditTarget::NextFrame).unwrap().id;
        let verdict = Verdict::Accepted { target: SessionTimestamp(31 * SECOND_US) };
        let settlement =
            Action::SettleEdit { session: SESSION_ID, edit, verdict, witnesses: vec![] };
        replica.apply_action(settlement).unwrap();
        replica.change_manifest(
            json!([{"op": "set_input_delay", "track": "h0/audio", "max_input_delay_ms": delay_ms}]),
        );
        let result = replica.submit_edit_at(None, "h0/audio", clear, target);
        assert_eq!(result.is_ok(), is_accepted, "{rules_version:?} {delay_ms} {target:?}");
    }
}
