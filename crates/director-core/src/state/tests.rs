use serde_json::json;
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::edit::{Edit, EditOperation, Refusal, Verdict};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::limits::MAX_EDITS_PER_TRACK;
use trackmesh_protocol::plan::PlanDelta;
use trackmesh_protocol::time::MonotonicTime;

use super::*;
use crate::test_harness::*;
use crate::{EditTarget, RateLimiter, SessionClock, prepare_hello};

fn create_replica_with_publisher() -> Replica {
    let mut replica = Replica::new(2);
    replica.connect_host(&create_join(0, 1)).unwrap();
    replica
}

fn accept_edit(replica: &mut Replica, key: Option<&str>, operation: EditOperation) -> Edit {
    let edit = replica.submit_edit(key, "h0/video", operation).unwrap();
    let verdict = Verdict::Accepted { target: edit.target.unwrap() };
    replica
        .apply_action(Action::SettleEdit {
            session: SESSION_ID,
            edit: edit.id,
            verdict,
            witnesses: vec![],
        })
        .unwrap();
    Edit { verdict, ..edit }
}

#[test]
fn repeated_key_returns_first_result_also_after_a_snapshot() {
    let mut replica = create_replica_with_publisher();
    let change = create_change(Some("change"), Some(2), create_subscribe_operations());
    let mask = EditOperation::Mask(Region::default());
    assert_eq!(replica.apply_action(change.clone()), Ok(Response::Changed { version: 3 }));
    let edit = accept_edit(&mut replica, Some("edit"), mask);

    replica.state = decode(&encode_stored(&replica.state)).unwrap();

    assert_eq!(replica.apply_action(change), Ok(Response::Changed { version: 3 }));
    assert_eq!(replica.submit_edit(Some("edit"), "h0/video", mask), Ok(edit));
    assert_eq!(
        replica.apply_action(create_change(Some("change"), None, create_subscribe_operations())),
        Err(CommandError::IdempotencyConflict("change".into()))
    );
    assert_eq!(replica.get_session().manifest.version, 3);
}

#[test]
fn refused_commands_change_nothing() {
    let mut replica = Replica::new(2);
    let expected = encode_stored(&replica.state);
    let remove_host = json!({"op": "remove_host", "host": "h0"});
    let delta = PlanDelta { base_version: 7, ..PlanDelta::default() };
    let cases = [
        (create_change(None, Some(1), json!([remove_host])), "expected_version=1"),
        (create_change(None, None, json!([remove_host, remove_host])), "operations[1]"),
        (Action::CreateSession { session: SESSION_NAME.into() }, "already exists"),
        (Action::CommitPlan { session: SESSION_ID, delta, uplinks: [].into() }, "base_version=7"),
    ];
    for (action, expected_message) in cases {
        let message = replica.apply_action(action).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
        assert_eq!(encode_stored(&replica.state), expected);
    }
}

#[test]
fn state_size_is_bounded_under_continuous_changes_and_edits() {
    let mut replica = create_replica_with_publisher();
    let sizes = [0..3000, 3000..6000].map(|indices| {
        for index in indices {
            replica.timestamp.0 += SECOND_US;
            let key = index.to_string();
            replica
                .apply_action(create_change(Some(&key), None, create_subscribe_operations()))
                .unwrap();
            let edit_id = accept_edit(&mut replica, None, EditOperation::Blank).id;
            accept_edit(&mut replica, None, EditOperation::Clear { edit_id });
        }
        encode_stored(&replica.state).len()
    });
    assert!(sizes[1] < sizes[0] * 11 / 10, "sizes={sizes:?}");
    assert_eq!(replica.get_session().history.list_after(0).last().unwrap().version, 6002);
}

#[test]
fn invalid_edit_names_its_parameter() {
    let mut replica = create_replica_with_publisher();
    let edit_id = accept_edit(&mut replica, None, EditOperation::Blank).id;
    let clear_id = accept_edit(&mut replica, None, EditOperation::Clear { edit_id }).id;
    let cases = [
        ("h0/none", EditOperation::Blank, r#"track="h0/none""#),
        ("h0/video", EditOperation::Mute, r#"operation.type="mute" does not apply to the video"#),
        ("h0/audio", EditOperation::Gain { gain_db: f64::NAN }, "operation.gain_db=NaN"),
        ("h0/video", EditOperation::Crop(Region { x: 0.5, ..Region::default() }), "width=1.0"),
        ("h0/audio", EditOperation::Clear { edit_id }, "edit_id=1 is not an edit of the track"),
        ("h0/video", EditOperation::Clear { edit_id }, "edit_id=1 already has a clear"),
        ("h0/video", EditOperation::Clear { edit_id: clear_id }, "edit_id=2 is itself a clear"),
    ];
    for (track, operation, expected) in cases {
        let message = replica.submit_edit(None, track, operation).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let edit = replica.submit_edit(None, "h1/video", EditOperation::Blank).unwrap();
    assert_eq!(edit.verdict, Verdict::Refused(Refusal::PublisherUnavailable));
}

#[test]
fn the_last_old_clear_of_hidden_content_stays_active() {
    let mut replica = create_replica_with_publisher();
    for operation in [EditOperation::Blank, EditOperation::Mask(Region::default())] {
        let edit_id = accept_edit(&mut replica, None, operation).id;
        replica.timestamp.0 += SECOND_US;
        accept_edit(&mut replica, None, EditOperation::Clear { edit_id });
    }
    // This edit is canceled at its start, and so hides nothing.
    let edit_id = accept_edit(&mut replica, None, EditOperation::Blank).id;
    accept_edit(&mut replica, None, EditOperation::Clear { edit_id });
    replica.timestamp.0 += 60 * SECOND_US;
    let track = accept_edit(&mut replica, None, EditOperation::Blank).track;
    let ids = replica.get_session().edits.list_active(track).map(|edit| edit.id.0);
    assert_eq!(Vec::from_iter(ids), [3, 4, 7]);
}

#[test]
fn track_at_edit_limit_accepts_a_mute_and_a_clear() {
    let mut replica = create_replica_with_publisher();
    let gain = EditOperation::Gain { gain_db: -1.0 };
    for _ in 0..MAX_EDITS_PER_TRACK {
        replica.submit_edit(None, "h0/audio", gain).unwrap();
    }
    let error = replica.submit_edit(None, "h0/audio", gain).unwrap_err();
    let expected = r#"track="h0/audio" has reached the limit of 32768 uncleared edits"#;
    assert_eq!(error.to_string(), expected);
    let mute = replica.submit_edit(None, "h0/audio", EditOperation::Mute).unwrap();
    for edit_id in [EditId(1), mute.id] {
        let clear =
            replica.submit_edit(None, "h0/audio", EditOperation::Clear { edit_id }).unwrap();
        let verdict = Verdict::Accepted { target: clear.target.unwrap() };
        let action =
            Action::SettleEdit { session: SESSION_ID, edit: clear.id, verdict, witnesses: vec![] };
        replica.apply_action(action).unwrap();
    }
    replica.state = decode(&encode_stored(&replica.state)).unwrap();
    assert!(replica.submit_edit(None, "h0/audio", gain).is_err());
    replica.timestamp.0 += SECOND_US;
    assert!(replica.submit_edit(None, "h0/audio", gain).is_ok());
}

#[test]
fn blanks_take_no_more_memory_at_twice_the_edit_limit() {
    let mut replica = create_replica_with_publisher();
    let mut submit_blank = |offset_s: i64| {
        let target = EditTarget::Offset(offset_s * SECOND_US as i64);
        replica.submit_edit_at(None, "h0/video", EditOperation::Blank, target).map(|edit| edit.id)
    };
    let last_id = (0..2 * MAX_EDITS_PER_TRACK).map(|_| submit_blank(3600).unwrap()).max().unwrap();
    assert_eq!(submit_blank(3601), Ok(last_id));
    assert!(submit_blank(60).unwrap_err().to_string().contains("limit of 65536"));
    let next_id = EditId(last_id.0 + 1);
    assert_eq!([0, 0, 60].map(submit_blank), [Ok(next_id), Ok(next_id), Ok(next_id)]);
}

#[test]
fn the_rate_limit_admits_every_valid_blank_and_clear_and_recovers_from_them() {
    let mut replica = create_replica_with_publisher();
    let mut limiter = RateLimiter::default();
    let edit_id = (0..5000).map(|_| accept_edit(&mut replica, None, EditOperation::Blank).id).max();
    let mut is_admitted = |replica: &Replica, operation| {
        let action = create_edit(None, "h0/video", operation, EditTarget::NextFrame);
        limiter.admit_action(replica.timestamp, &replica.state, &action).is_ok()
    };
    let mask = EditOperation::Mask(Region::default());
    for (operation, expected) in [
        (mask, false),
        (EditOperation::Mute, false),
        (EditOperation::Blank, true),
        (EditOperation::Clear { edit_id: edit_id.unwrap() }, true),
        (EditOperation::Clear { edit_id: EditId(9999) }, false),
    ] {
        assert_eq!(is_admitted(&replica, operation), expected, "operation={operation:?}");
    }
    replica.timestamp.0 += SECOND_US / 10;
    assert!(is_admitted(&replica, mask));
}

#[test]
fn a_long_edit_list_reports_exactly_its_changes() {
    let mut replica = create_replica_with_publisher();
    for index in 1..3000 {
        let previous = replica.get_session().edits.clone();
        replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        let mut expected = vec![EditId(index)];
        if index % 3 == 0 {
            let (edit, verdict) =
                (EditId(index / 3), Verdict::Refused(Refusal::PublisherUnavailable));
            replica
                .apply_action(Action::SettleEdit {
                    session: SESSION_ID,
                    edit,
                    verdict,
                    witnesses: vec![],
                })
                .unwrap();
            expected.insert(0, edit);
        }
        let edits = &replica.get_session().edits;
        let changed = edits.list_changed_records(&previous).map(|record| record.edit.id);
        assert_eq!(Vec::from_iter(changed), expected);
        assert_eq!(Vec::from_iter(edits.list_pending_changes(&previous)), expected);
    }
}

#[test]
fn an_edit_for_a_down_publisher_is_sent_unless_the_first_rules_apply() {
    let refused = Verdict::Refused(Refusal::PublisherUnavailable);
    for (rules_version, expected) in
        [(RulesVersion::V1, refused), (RulesVersion::V2, Verdict::Pending)]
    {
        let replica = create_replica_with_publisher();
        let mut session = replica.get_session().clone();
        Arc::make_mut(&mut session.members)
            .values_mut()
            .for_each(|member| member.status = MemberStatus::Down);
        session.rules_version = rules_version;
        let (id, revision) = (session.edits.get_next_id(), session.revision);
        session
            .submit_edit(
                "crew",
                "h0/video",
                (EditTarget::NextFrame, Default::default()),
                EditOperation::Blank,
            )
            .unwrap();
        assert_eq!(session.edits.get(id).unwrap().edit.verdict, expected);
        assert_eq!(session.revision > revision, expected == Verdict::Pending);
    }
}

#[test]
fn token_of_ended_session_is_invalid_for_a_new_session_of_that_name() {
    let mut replica = Replica::new(0);
    let (hash, session) = (SecretHash([1; 32]), SESSION_NAME.to_owned());
    let token = CrewToken { name: "crew".into(), role: Role::Crew { session: session.clone() } };
    replica.apply_action(Action::CreateToken { hash, token: token.clone() }).unwrap();
    assert_eq!(replica.state.find_token(&hash), Some(&token));
    replica.apply_action(Action::EndSession { session: session.clone() }).unwrap();
    replica.apply_action(Action::CreateSession { session }).unwrap();
    assert_eq!(replica.state.find_token(&hash), None);
    assert_ne!(replica.state.find_session(SESSION_NAME).unwrap().id, SESSION_ID);
}

#[test]
fn clock_slews_toward_the_unix_time_and_steps_only_if_it_is_far_behind() {
    for (unix_time_s, expected_us) in [(0, 11_000_000), (12, 11_010_000), (3600, 3_601_000_000)] {
        let mut clock = SessionClock::new(MonotonicTime(0), SessionTimestamp(10 * SECOND_US));
        for now_us in (0..=1_000_000).step_by(50) {
            let unix_time = SessionTimestamp(unix_time_s * SECOND_US + now_us as u64);
            clock.follow_unix_time(MonotonicTime(now_us), unix_time);
        }
        assert_eq!(clock.get_timestamp(MonotonicTime(1_000_000)), SessionTimestamp(expected_us));
    }
}

#[test]
fn clock_of_a_lagging_replica_continues_from_the_floor() {
    let mut replica = Replica::new(2);
    replica.timestamp = SessionTimestamp(5);
    replica.change_manifest(create_subscribe_operations());
    let mut clock = SessionClock::new(MonotonicTime(0), replica.timestamp);
    clock.observe_lower_bound(MonotonicTime(0), replica.state.get_clock_floor());
    clock.observe_lower_bound(MonotonicTime(10), SessionTimestamp(15));
    assert_eq!(clock.get_timestamp(MonotonicTime(10)), SessionTimestamp(SECOND_US + 10));
}

#[test]
fn rate_limiter_admits_a_burst_and_then_the_sustained_rate() {
    let (replica, mut limiter) = (Replica::new(2), RateLimiter::default());
    let change = create_change(None, None, create_subscribe_operations());
    let admitted_counts = [0, 1].map(|seconds| {
        let now = SessionTimestamp(replica.timestamp.0 + seconds * SECOND_US);
        (0..5000).filter(|_| limiter.admit_action(now, &replica.state, &change).is_ok()).count()
    });
    assert_eq!(admitted_counts, [2000, 200]);
}

#[test]
fn replicas_share_the_rate_limit_of_a_session() {
    let mut replica = create_replica_with_publisher();
    replica.timestamp.0 += SECOND_US;
    let mut limiters: [RateLimiter; 5] = Default::default();
    let change = create_change(None, None, create_subscribe_operations());
    let saved = (0..5000).filter(|index| {
        limiters[index % 5].admit_action(replica.timestamp, &replica.state, &change).is_ok()
            && replica.apply_action(change.clone()).is_ok()
    });
    assert_eq!(saved.count(), 2000);
}

#[test]
fn rate_limiter_counts_a_scene_by_its_entries() {
    let (mut replica, mut limiter) = (Replica::new(49), RateLimiter::default());
    let hosts: serde_json::Map<_, _> =
        (0..49).map(|index| (format!("h{index}"), json!({}))).collect();
    replica.change_manifest(json!([{"op": "set_scene", "name": "all", "scene": {"hosts": hosts}}]));
    let create_takes = |count| {
        create_change(None, None, vec![json!({"op": "take_scene", "name": "all"}); count].into())
    };
    let change = create_takes(1);
    let results =
        (0..5000).map(|_| limiter.admit_action(replica.timestamp, &replica.state, &change));
    assert_eq!(results.flatten().count(), 2000_usize.div_ceil(3));

    let result = replica.apply_action(create_takes(6000));
    assert!(result.unwrap_err().to_string().contains("exceeds 250000"));
}

#[test]
fn a_command_fails_if_its_token_was_revoked_earlier_in_the_log() {
    let mut replica = Replica::new(1);
    let hash = SecretHash([9; 32]);
    let token = CrewToken { name: "mika".into(), role: Role::Administrator };
    replica.apply_action(Action::CreateToken { hash, token }).unwrap();
    let timestamp = replica.timestamp;
    let create_command = |session: &str| Command {
        token_hash: Some(hash),
        ..Command::new(timestamp, Action::CreateSession { session: session.into() })
    };
    replica.state.apply_command(&create_command("first")).0.unwrap();

    replica.apply_action(Action::RevokeToken { name: "mika".into() }).unwrap();
    assert_eq!(
        replica.state.apply_command(&create_command("second")).0,
        Err(CommandError::UnknownToken)
    );
    assert!(replica.state.find_session("second").is_none());
}

#[test]
fn rate_limiter_rejects_only_the_session_or_host_that_floods() {
    let (mut replica, mut limiter) = (Replica::new(2), RateLimiter::default());
    replica.apply_action(Action::CreateSession { session: "other".into() }).unwrap();
    let change = create_change(None, None, create_subscribe_operations());
    let mut other_change = change.clone();
    let Action::ChangeManifest { request, .. } = &mut other_change else { unreachable!() };
    request.session = "other".into();
    let [join, other_join] = [0, 1].map(|index| {
        prepare_hello(&replica.state, &create_join(index, 1), replica.timestamp).unwrap().unwrap()
    });
    let admitted_counts = [change, other_change, join, other_join].map(|action| {
        let results =
            (0..5000).map(|_| limiter.admit_action(replica.timestamp, &replica.state, &action));
        results.flatten().count()
    });
    assert_eq!(admitted_counts, [2000, 2000, 20, 20]);
}

#[test]
fn a_host_that_is_removed_and_added_again_gets_a_greater_incarnation() {
    let mut replica = create_replica_with_publisher();
    replica.change_manifest(json!([{"op": "remove_host", "host": "h0"}]));
    replica.change_manifest(json!([{"op": "add_host", "host": "h0"}]));
    replica.invite_host(0);
    assert_eq!(replica.connect_host(&create_join(0, 2)).unwrap().incarnation.0, 2);
}

#[test]
fn updates_expire_while_the_history_is_retained() {
    let mut replica = Replica::new(2);
    replica.timestamp.0 += 21 * SECOND_US;
    replica.change_manifest(json!([{"op": "add_host", "host": "guest"}]));
    let session = replica.state.list_sessions().next().unwrap();
    assert_eq!(session.updates.list_after(0).count(), 1);
    assert_eq!(session.history.list_after(0).count() as u64, session.manifest.version);
    assert!(session.revision > 1);
}
