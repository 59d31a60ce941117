use serde_json::json;
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::{
    ClockReading, DirectorMessage, Hello, HelloIntent, HostMessage, HostReport, InstanceId,
    Rejection, RetainedEdits, RetainedState, SessionUpdate,
};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;

use crate::test_harness::*;
use crate::{Action, CheckpointSigner, CrewToken, DirectorState, Role, find_proven_timestamp};

/// The greatest manifest version, edit ID and incarnation of host 1 that a client has seen.
type Counters = (u64, EditId, Incarnation);

/// Makes each counter advance once, during one second.
fn advance_counters(replica: &mut Replica) -> Counters {
    replica.timestamp.0 += SECOND_US;
    let incarnation =
        replica.connect_host(&create_join(1, replica.timestamp.0)).unwrap().incarnation;
    replica.change_manifest(create_subscribe_operations());
    let edit = replica.submit_edit(None, "h1/video", EditOperation::Blank).unwrap();
    (replica.get_session().manifest.version, edit.id, incarnation)
}

fn assert_all_exceed(new: Counters, lost: Counters) {
    assert!(new.0 > lost.0 && new.1 > lost.1 && new.2 > lost.2, "new={new:?} lost={lost:?}");
}

/// Returns a replica whose host 0 has joined, and an older copy of its state.
fn create_replica_with_backup() -> (Replica, DirectorState, Counters) {
    let mut replica = Replica::new(2);
    start_group(&mut replica, 100);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let backup = replica.state.clone();
    let lost = (0..5).map(|_| advance_counters(&mut replica)).last().unwrap();
    (replica, backup, lost)
}

pub(super) fn start_group(replica: &mut Replica, start_id: u32) {
    replica.state = decode(&encode_stored(&replica.state)).unwrap();
    let signer = CheckpointSigner::new(&Secret("TLS key".into()));
    replica.apply_action(Action::StartGroup { start_id, signer }).unwrap();
}

pub(super) fn restore_backup(replica: &mut Replica, backup: &DirectorState, start_id: u32) {
    restore_without_confirmation(replica, backup, start_id);
    replica.apply_action(Action::ConfirmRestore).unwrap();
}

/// Connects again after the confirmation, which must be due.
pub(super) fn reveal_loss(
    replica: &mut Replica,
    hello: &Hello,
) -> Result<crate::HostConnection, Rejection> {
    assert_is_suspended(replica, hello);
    replica.apply_action(Action::ConfirmRestore).unwrap();
    replica.connect_host(hello)
}

fn assert_is_suspended(replica: &mut Replica, hello: &Hello) {
    let rejection = replica.connect_host(hello).err();
    assert!(
        matches!(&rejection, Some(Rejection::Unavailable(reason)) if reason.contains("confirm-restore")),
        "rejection={rejection:?}"
    );
}

pub(super) fn restore_without_confirmation(
    replica: &mut Replica,
    backup: &DirectorState,
    start_id: u32,
) {
    replica.state = backup.clone();
    replica.state.mark_restored();
    start_group(replica, start_id);
}

/// Returns the join of host 0 from its current checkpoint, with `retained` on the track `video`.
fn create_rejoin(replica: &Replica, retained: RetainedEdits) -> Hello {
    let (checkpoint, tracks) = (replica.create_checkpoint(0), [("video".into(), retained)].into());
    Hello {
        retained: Some(RetainedState {
            checkpoint,
            tracks,
            is_private: false,
            unedited_tracks: vec![],
            has_running_predecessor: false,
            off_air: Default::default(),
            final_timestamps: Default::default(),
        }),
        ..create_join(0, 1000)
    }
}

fn accept_blank(replica: &mut Replica) -> Edit {
    let edit = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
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

fn list_video_edits(replica: &Replica) -> Vec<Edit> {
    let session = replica.get_session();
    session.edits.list_active(session.manifest.find_track("h0/video").unwrap()).copied().collect()
}

#[test]
fn each_restore_of_one_backup_continues_above_all_earlier_counters() {
    let (mut replica, backup, mut lost) = create_replica_with_backup();
    for nonce in 2..5 {
        let resume = replica.create_resume(0);
        replica.timestamp.0 += SECOND_US;
        restore_backup(&mut replica, &backup, nonce as u32);
        assert!(replica.get_session().manifest.version > lost.0);
        assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
        replica.connect_host(&create_join(0, nonce)).unwrap();
        assert!(matches!(replica.connect_host(&resume), Err(Rejection::Fenced(_))));
        let new = advance_counters(&mut replica);
        assert_all_exceed(new, lost);
        lost = new;
    }
}

#[test]
fn a_running_host_reveals_a_rollback_however_far_the_new_history_has_advanced() {
    for new_step_count in [0, 2, 5, 30] {
        let (mut replica, backup, lost) = create_replica_with_backup();
        let resume = replica.create_resume(0);
        replica.state = backup;
        (0..new_step_count).for_each(|_| _ = advance_counters(&mut replica));
        let version = replica.get_session().manifest.version;
        assert_eq!(reveal_loss(&mut replica, &resume).err(), Some(Rejection::Expired));
        assert!(replica.get_session().manifest.version > version.max(lost.0));
        assert_all_exceed(advance_counters(&mut replica), lost);
    }
}

#[test]
fn the_proposal_of_a_lagging_replica_starts_no_epoch() {
    let (mut replica, lagging_state, lost) = create_replica_with_backup();
    let resume = replica.create_resume(0);
    let action = crate::prepare_hello(&lagging_state, &resume, replica.timestamp).unwrap();
    replica.apply_action(action.unwrap()).unwrap();
    assert_eq!(replica.get_session().manifest.version, lost.0);
    assert!(replica.connect_host(&resume).is_ok());
}

#[test]
fn a_removed_host_starts_no_epoch_through_a_lagging_replica() {
    let (mut replica, lagging_state, lost) = create_replica_with_backup();
    let resume = replica.create_resume(0);
    replica.change_manifest(serde_json::json!([{ "op": "remove_host", "host": "h0" }]));
    let action = crate::prepare_hello(&lagging_state, &resume, replica.timestamp).unwrap();
    replica.apply_action(action.unwrap()).unwrap();
    assert_eq!(replica.get_session().manifest.version, lost.0 + 1);
}

#[test]
fn a_replica_that_started_from_a_snapshot_starts_the_same_epoch() {
    let mut replica = Replica::new(1);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let backup = replica.state.clone();
    replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    let resume = replica.create_resume(0);
    replica.state = backup;
    replica.timestamp.0 += SECOND_US;
    replica.submit_edit(None, "h0/audio", EditOperation::Mute).unwrap();

    let mut restarted = replica.clone();
    restarted.state = decode(&encode_stored(&replica.state)).unwrap();
    let action = crate::prepare_hello(&replica.state, &resume, replica.timestamp).unwrap().unwrap();
    replica.apply_action(action.clone()).unwrap();
    restarted.apply_action(action).unwrap();
    assert!(replica.get_session().epoch_revision > 0);
    assert_eq!(encode_stored(&restarted.state), encode_stored(&replica.state));
}

#[test]
fn the_timestamp_of_a_checkpoint_cannot_exhaust_a_counter() {
    for lead_us in [u64::from(u32::MAX) * 100_000, u64::MAX] {
        let (mut replica, ..) = create_replica_with_backup();
        let mut resume = replica.create_resume(0);
        let HelloIntent::Resume(checkpoint) = &mut resume.intent else { unreachable!() };
        checkpoint.revision += 1;
        checkpoint.timestamp.0 = replica.get_session().created_at.0.saturating_add(lead_us);
        assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
        let (version, _, incarnation) = advance_counters(&mut replica);
        assert!(version < 1 << 32 && incarnation.0 < 1 << 24, "lead_us={lead_us}");
    }
}

#[test]
fn counters_continue_after_a_rollback_that_no_host_reveals() {
    let (mut replica, backup, mut lost) = create_replica_with_backup();
    for start_id in 1..4 {
        replica.timestamp.0 += SECOND_US;
        replica.state = backup.clone();
        start_group(&mut replica, start_id);
        let new = advance_counters(&mut replica);
        assert_all_exceed(new, lost);
        lost = new;
    }
}

#[test]
fn a_host_resumes_after_a_restart_of_the_group_and_receives_the_next_change() {
    let (mut replica, _, (last_version, ..)) = create_replica_with_backup();
    let resume = replica.create_resume(0);
    for start_id in 0..3 {
        start_group(&mut replica, start_id);
    }
    assert_eq!(replica.get_session().manifest.version, last_version);
    let mut connection = replica.connect_host(&resume).unwrap();
    replica.drain_messages(&mut connection);
    let change = create_change(None, Some(last_version), create_subscribe_operations());
    replica.apply_action(change).unwrap();
    let messages = replica.drain_messages(&mut connection);
    let [DirectorMessage::Update { update, proof, .. }] = &messages[..] else {
        panic!("{messages:?}")
    };
    assert!(matches!(*update, SessionUpdate::ManifestChangedAfterGap { previous_version, .. }
        if previous_version == last_version));
    assert_eq!(*proof, replica.create_checkpoint(0).proof);
}

#[test]
fn a_running_host_moves_all_counters_and_the_clock_of_a_group_that_started_with_a_slow_clock() {
    for (is_restore, is_resume) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut replica, backup, lost) = create_replica_with_backup();
        let (resume, lost_timestamp) = (replica.create_resume(0), replica.timestamp);
        let rejoin = create_rejoin(&replica, RetainedEdits::default());
        (replica.state, replica.timestamp.0) = (backup, 0);
        if is_restore {
            replica.state.mark_restored();
        }
        start_group(&mut replica, 1);
        if is_resume {
            assert_is_suspended(&mut replica, &resume);
        }
        // A restore refuses a join before it reads the evidence, which then suspends it again.
        if is_restore && !is_resume {
            replica.apply_action(Action::ConfirmRestore).unwrap();
        }
        reveal_loss(&mut replica, &rejoin).unwrap();
        assert!(replica.get_session().manifest.version > lost.0);
        assert!(replica.state.get_clock_floor() >= lost_timestamp);
        assert_all_exceed(advance_counters(&mut replica), lost);
    }
}

#[test]
fn a_host_reveals_a_rollback_whose_new_history_has_earlier_timestamps() {
    let (mut replica, backup, _) = create_replica_with_backup();
    let resume = replica.create_resume(0);
    (replica.state, replica.timestamp.0) = (backup, 0);
    start_group(&mut replica, 1);
    (0..100).for_each(|_| replica.change_manifest(create_subscribe_operations()));
    assert_eq!(reveal_loss(&mut replica, &resume).err(), Some(Rejection::Expired));
}

#[test]
fn a_host_cannot_start_an_epoch_with_an_altered_checkpoint_or_that_of_another_host() {
    let (mut replica, _, lost) = create_replica_with_backup();
    let mut checkpoints = [0, 0, 0, 0, 1].map(|index| replica.create_checkpoint(index));
    checkpoints[0].revision += 1;
    checkpoints[1].manifest_version += 1;
    checkpoints[2].timestamp.0 = 0;
    checkpoints[3].proof.start_id += 1;
    for checkpoint in checkpoints {
        let resume = Hello { intent: HelloIntent::Resume(checkpoint), ..create_join(0, 0) };
        assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
        let retained = Some(RetainedState {
            checkpoint,
            tracks: Default::default(),
            is_private: false,
            unedited_tracks: vec![],
            has_running_predecessor: false,
            off_air: Default::default(),
            final_timestamps: Default::default(),
        });
        let mut rejoined = replica.clone();
        rejoined.connect_host(&Hello { retained, ..create_join(0, 2) }).unwrap();
        assert_eq!(rejoined.get_session().manifest.version, lost.0);
    }
}

#[test]
fn only_the_timestamp_of_a_pong_proves_a_later_session_time() {
    let (mut replica, ..) = create_replica_with_backup();
    let mut checkpoint = replica.create_checkpoint(0);
    let mut connection = replica.connect_host(&replica.create_resume(0)).unwrap();
    replica.drain_messages(&mut connection);
    replica.timestamp.0 += 60 * SECOND_US;
    let ping = HostMessage::Ping { sent_at: Default::default() };
    connection.handle_message(None, ping, replica.timestamp);
    let messages = replica.drain_messages(&mut connection);
    let [DirectorMessage::Pong { timestamp, signature, .. }] = messages[..] else {
        panic!("{messages:?}")
    };
    checkpoint.clock_reading = ClockReading { timestamp, signature };
    for expected in [timestamp, checkpoint.timestamp] {
        let resume = Hello { intent: HelloIntent::Resume(checkpoint), ..create_join(0, 0) };
        assert_eq!(find_proven_timestamp(&replica.state, &resume), Some(expected));
        checkpoint.clock_reading.timestamp.0 += 1;
    }
}

#[test]
fn a_running_host_joins_again_with_an_invitation_that_it_first_used_after_the_backup() {
    let mut replica = Replica::new(1);
    let backup = replica.state.clone();
    start_group(&mut replica, 1);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let (resume, rejoin) = (replica.create_resume(0), create_rejoin(&replica, Default::default()));
    replica.timestamp.0 += 7200 * SECOND_US;
    restore_backup(&mut replica, &backup, 2);
    assert!(matches!(replica.connect_host(&create_join(0, 2)), Err(Rejection::Unauthorized(_))));
    assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
    replica.connect_host(&rejoin).unwrap();
}

#[test]
fn an_epoch_discards_the_pending_edits_of_the_lost_history_and_no_others() {
    for is_restore in [true, false] {
        let (mut replica, ..) = create_replica_with_backup();
        let blank = accept_blank(&mut replica);
        let clear = EditOperation::Clear { edit_id: blank.id };
        let lost_id = replica.submit_edit(None, "h0/video", clear).unwrap().id;
        let backup = replica.state.clone();
        advance_counters(&mut replica);
        let resume = replica.create_resume(0);
        replica.timestamp.0 += SECOND_US;
        replica.state = backup;
        if is_restore {
            replica.state.mark_restored();
        }
        start_group(&mut replica, 1);
        let new_id = replica.submit_edit(None, "h0/audio", EditOperation::Mute).unwrap().id;
        assert_eq!(reveal_loss(&mut replica, &resume).err(), Some(Rejection::Expired));
        let edits = &replica.get_session().edits;
        assert!(edits.get(lost_id).is_none() && edits.get(new_id).is_some());
        assert_eq!(list_video_edits(&replica), [blank]);
    }
}

#[test]
fn a_publisher_reinstates_the_blank_that_a_restore_lost_until_the_crew_clears_it() {
    let (mut replica, older_backup, _) = create_replica_with_backup();
    let blank = accept_blank(&mut replica);
    let rejoin = create_rejoin(&replica, RetainedEdits { edits: vec![blank], omitted: None });
    for backup in [replica.state.clone(), older_backup] {
        replica.timestamp.0 += SECOND_US;
        restore_backup(&mut replica, &backup, 1);
        let mut connection = replica.connect_host(&rejoin).unwrap();
        let messages = replica.drain_messages(&mut connection);
        assert!(
            matches!(&messages[1], DirectorMessage::Snapshot(snapshot) if snapshot.edits == [blank])
        );
        replica.submit_edit(None, "h0/video", EditOperation::Clear { edit_id: blank.id }).unwrap();
    }
}

#[test]
fn a_retained_blank_applies_when_its_lost_track_is_added_again() {
    let (mut replica, ..) = create_replica_with_backup();
    replica.change_manifest(json!([{"op": "remove_track", "track": "h0/video"}]));
    let backup = replica.state.clone();
    let addition =
        json!([{"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 500_000}]);
    replica.change_manifest(addition.clone());
    let blank = accept_blank(&mut replica);
    let rejoin = create_rejoin(&replica, RetainedEdits { edits: vec![blank], omitted: None });
    restore_backup(&mut replica, &backup, 1);
    replica.connect_host(&rejoin).unwrap();
    replica.change_manifest(addition);
    assert_eq!(list_video_edits(&replica), [blank]);
}

#[test]
fn a_track_is_blanked_if_a_lost_edit_did_not_fit_into_the_join() {
    let (mut replica, older_backup, _) = create_replica_with_backup();
    let blank = accept_blank(&mut replica);
    let omitted = Some((blank.id, blank.target.unwrap()));
    let rejoin = create_rejoin(&replica, RetainedEdits { edits: Vec::new(), omitted });
    for backup in [replica.state.clone(), older_backup] {
        restore_backup(&mut replica, &backup, 1);
        replica.connect_host(&rejoin).unwrap();
        let edits = list_video_edits(&replica);
        let effects = edits.iter().map(|edit| (edit.operation, edit.verdict.effective_target()));
        assert_eq!(Vec::from_iter(effects), [(EditOperation::Blank, blank.target)]);
    }
}

#[test]
fn a_restore_keeps_the_revocations_and_the_new_credentials_of_a_later_state() {
    let mut replica = Replica::new(3);
    let create_token = |name: &str| Action::CreateToken {
        hash: Secret(name.into()).compute_hash(),
        token: CrewToken { name: name.into(), role: Role::Crew { session: SESSION_NAME.into() } },
    };
    let revoke_invitation =
        |host: &str| Action::RevokeInvitation { session: SESSION_NAME.into(), host: host.into() };
    replica.apply_action(create_token("revoked")).unwrap();
    replica.apply_action(revoke_invitation("h2")).unwrap();
    let mut backup = replica.state.clone();
    replica.timestamp.0 += SECOND_US;
    replica.apply_action(Action::RevokeToken { name: "revoked".into() }).unwrap();
    replica.apply_action(create_token("new")).unwrap();
    replica.apply_action(revoke_invitation("h0")).unwrap();
    replica.invite_host(2);

    assert!(replica.state.clone().merge_latest_backup(&backup).is_err());
    backup.merge_latest_backup(&replica.state).unwrap();
    restore_backup(&mut replica, &backup, 1);
    assert_eq!(Vec::from_iter(replica.state.list_tokens().map(|token| &*token.name)), ["new"]);
    let may_join = [0, 1, 2].map(|index| replica.connect_host(&create_join(index, 1)).is_ok());
    assert_eq!(may_join, [false, true, true]);
}

#[test]
fn an_edit_is_refused_if_its_target_passed_while_its_publisher_was_on_the_lost_history() {
    let (mut replica, backup, _) = create_replica_with_backup();
    let rejoin = create_rejoin(&replica, RetainedEdits::default());
    replica.timestamp.0 += SECOND_US;
    replica.state = backup;
    start_group(&mut replica, 1);
    let ids = [2, 0].map(|wait_s| {
        let edit = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        replica.timestamp.0 += wait_s * SECOND_US;
        edit.id
    });
    reveal_loss(&mut replica, &rejoin).unwrap();
    let verdicts = ids.map(|id| replica.get_session().edits.get(id).unwrap().edit.verdict);
    assert!(matches!(verdicts, [Verdict::Refused(_), Verdict::Pending]), "{verdicts:?}");
}

#[test]
fn a_running_host_stays_private_after_the_restore_of_a_backup_in_which_it_is_public() {
    let (mut replica, backup, _) = create_replica_with_backup();
    let mut rejoin = create_rejoin(&replica, RetainedEdits::default());
    rejoin.retained.as_mut().unwrap().is_private = true;
    restore_backup(&mut replica, &backup, 1);
    let mut performer = replica.connect_host(&create_join(1, 1)).unwrap();
    replica.drain_messages(&mut performer);
    replica.connect_host(&rejoin).unwrap();
    let messages = format!("{:?}", replica.drain_messages(&mut performer));
    assert!(messages.contains("PeerChanged") && !messages.contains("127.0.0.1:1"), "{messages}");
}

#[test]
fn a_second_epoch_keeps_the_retained_blank_of_a_lost_track() {
    let (mut replica, ..) = create_replica_with_backup();
    let blank = accept_blank(&mut replica.clone());
    replica.change_manifest(json!([{"op": "remove_track", "track": "h0/video"}]));
    let tracks = [("video".into(), RetainedEdits { edits: vec![blank], omitted: None })].into();
    for (start_id, tracks) in [(2, tracks), (3, Default::default())] {
        let (checkpoint, backup) = (replica.create_checkpoint(0), replica.state.clone());
        restore_backup(&mut replica, &backup, start_id);
        let retained = Some(RetainedState {
            checkpoint,
            tracks,
            is_private: false,
            unedited_tracks: vec![],
            has_running_predecessor: false,
            off_air: Default::default(),
            final_timestamps: Default::default(),
        });
        replica.connect_host(&Hello { retained, ..create_join(0, start_id.into()) }).unwrap();
    }
    replica.change_manifest(
        json!([{"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 500_000}]),
    );
    let operations = list_video_edits(&replica).into_iter().map(|edit| edit.operation);
    assert_eq!(Vec::from_iter(operations), [EditOperation::Blank]);
}

#[test]
fn a_reinstated_indeterminate_edit_names_the_hosts_that_may_lack_it() {
    let (mut replica, ..) = create_replica_with_backup();
    let backup = replica.state.clone();
    let mut blank = accept_blank(&mut replica);
    blank.verdict = Verdict::Indeterminate { target: blank.target.unwrap() };
    let rejoin = create_rejoin(&replica, RetainedEdits { edits: vec![blank], omitted: None });
    restore_backup(&mut replica, &backup, 1);
    replica.connect_host(&rejoin).unwrap();
    assert_eq!(replica.get_session().edits.get(blank.id).unwrap().exposed_hosts, ["h0", "h1"]);
}

/// Returns whether host 1 may, a minute later, deliver frames of an ended process of host 0.
fn is_subscriber_exposed(replica: &Replica) -> bool {
    let session = replica.get_session();
    let (publisher, mut target) = (session.manifest.find_host("h0").unwrap(), replica.timestamp);
    target.0 += 60 * SECOND_US;
    let exposures = session.list_exposures(publisher, Incarnation(u32::MAX), target);
    exposures.iter().any(|exposure| &*exposure.name == "h1")
}

#[test]
fn a_replaced_process_counts_as_stopped_only_once_it_has_received_its_rejection() {
    let (mut replica, ..) = create_replica_with_backup();
    let resume = replica.create_resume(0);
    let started_at = Some(replica.timestamp);
    let rejoin = Hello { started_at, ..create_rejoin(&replica, RetainedEdits::default()) };
    replica.timestamp.0 += SECOND_US;
    let mut replacement = Hello { started_at: Some(replica.timestamp), ..create_join(0, 2) };
    let HelloIntent::Join { instance, .. } = &mut replacement.intent else { unreachable!() };
    instance.0 += 1;
    replica.connect_host(&replacement).unwrap();
    assert!(matches!(replica.connect_host(&resume), Err(Rejection::Fenced(_))));
    assert!(is_subscriber_exposed(&replica));
    let mut connection =
        crate::HostConnection::open_for_exit_report(&replica.state, &resume, replica.timestamp)
            .unwrap();
    let report = HostMessage::Report(HostReport::Left(Default::default()));
    let forwarded = connection.handle_message(None, report, replica.timestamp).unwrap();
    assert!(replica.get_session().awaits_exit(forwarded.host, forwarded.incarnation));
    assert!(matches!(replica.connect_host(&rejoin), Err(Rejection::Unavailable(_))));
    assert!(!is_subscriber_exposed(&replica));
    assert!(matches!(replica.connect_host(&rejoin), Err(Rejection::Superseded(_))));
}

#[test]
fn a_superseded_join_bounds_the_exposure_by_the_timestamp_that_its_process_sent() {
    let (mut replica, ..) = create_replica_with_backup();
    let sent_through = replica.timestamp;
    let mut rejoin = create_rejoin(&replica, RetainedEdits::default());
    rejoin.started_at = Some(sent_through);
    rejoin.retained.as_mut().unwrap().final_timestamps.sent_through = Some(sent_through);
    replica.timestamp.0 += SECOND_US;
    let mut replacement = Hello { started_at: Some(replica.timestamp), ..create_join(0, 2) };
    let HelloIntent::Join { instance, .. } = &mut replacement.intent else { unreachable!() };
    instance.0 += 1;
    replica.connect_host(&replacement).unwrap();
    assert!(replica.connect_host(&rejoin).is_err());
    let session = replica.get_session();
    let publisher = session.manifest.find_host("h0").unwrap();
    let is_exposed =
        |target| !session.list_exposures(publisher, Incarnation(u32::MAX), target).is_empty();
    assert!(is_exposed(sent_through));
    assert!(!is_exposed(SessionTimestamp(sent_through.0 + 1)));
}

#[test]
fn a_rejoin_bounds_the_exposure_by_the_timestamp_that_its_process_sent() {
    let (mut replica, ..) = create_replica_with_backup();
    let sent_through = replica.timestamp;
    let mut rejoin = create_rejoin(&replica, RetainedEdits::default());
    rejoin.retained.as_mut().unwrap().final_timestamps.sent_through = Some(sent_through);
    let replaced = rejoin.retained.as_ref().unwrap().checkpoint.incarnation;
    let mut replacement = create_join(0, 2);
    let HelloIntent::Join { instance, .. } = &mut replacement.intent else { unreachable!() };
    instance.0 += 1;
    replica.connect_host(&replacement).unwrap();
    replica.connect_host(&rejoin).unwrap();
    let session = replica.get_session();
    let publisher = session.manifest.find_host("h0").unwrap();
    let is_exposed =
        |target| !session.list_exposures(publisher, Incarnation(replaced.0 + 1), target).is_empty();
    assert!(is_exposed(sent_through));
    assert!(
        !is_exposed(SessionTimestamp(sent_through.0 + 1)),
        "the rejoin assumes the greatest lead"
    );
    // The timestamps say nothing about the replacement, which may still run.
    assert!(is_subscriber_exposed(&replica));
}

#[test]
fn a_rejoin_after_a_restore_does_not_bound_the_frames_of_the_lost_history() {
    let (mut replica, backup, _) = create_replica_with_backup();
    let rejoin = create_rejoin(&replica, RetainedEdits::default());
    restore_backup(&mut replica, &backup, 1);
    let publisher = replica.connect_host(&rejoin).unwrap();
    let target = SessionTimestamp(replica.timestamp.0 + SECOND_US);
    let session = replica.get_session();
    assert!(!session.list_exposures(publisher.host, publisher.incarnation, target).is_empty());
}

/// Returns the `clear`, which the leader has settled before the publisher revealed the rollback.
fn roll_back_to_pending_clear() -> (Replica, Edit) {
    let (mut replica, ..) = create_replica_with_backup();
    let blank = accept_blank(&mut replica);
    let operation = EditOperation::Clear { edit_id: blank.id };
    let clear = replica.submit_edit(None, "h0/video", operation).unwrap();
    let backup = replica.state.clone();
    advance_counters(&mut replica);
    let rejoin = create_rejoin(&replica, RetainedEdits { edits: vec![blank], omitted: None });
    replica.state = backup;
    start_group(&mut replica, 1);
    let verdict = Verdict::Indeterminate { target: clear.target.unwrap() };
    let settlement =
        Action::SettleEdit { session: SESSION_ID, edit: clear.id, verdict, witnesses: vec![] };
    replica.apply_action(settlement).unwrap();
    replica.timestamp.0 += 5 * SECOND_US;
    reveal_loss(&mut replica, &rejoin).unwrap();
    (replica, clear)
}

#[test]
fn a_rollback_does_not_list_a_refused_clear_as_indeterminate() {
    let (replica, clear) = roll_back_to_pending_clear();
    let verdict = replica.get_session().edits.get(clear.id).map(|record| record.edit.verdict);
    assert!(
        !matches!(verdict, Some(Verdict::Indeterminate { .. })),
        "the refused clear has a second verdict"
    );
}

#[test]
fn a_clear_that_was_pending_at_a_rollback_does_not_end_a_blank_that_its_publisher_retains() {
    let (replica, clear) = roll_back_to_pending_clear();
    let edits = list_video_edits(&replica);
    let [blank] = edits[..] else { panic!("expected only the blank, got edits={edits:?}") };
    assert_eq!(clear.operation, EditOperation::Clear { edit_id: blank.id });
    assert!(matches!(blank.verdict, Verdict::Accepted { .. }), "blank={blank:?}");
}

#[test]
fn a_clear_that_was_settled_before_the_lost_commands_survives_a_late_rejoin() {
    for (is_settled_first, is_restore) in [(true, true), (true, false), (false, true)] {
        let (mut replica, ..) = create_replica_with_backup();
        let blank = accept_blank(&mut replica);
        let operation = EditOperation::Clear { edit_id: blank.id };
        let clear = replica.submit_edit(None, "h0/video", operation).unwrap();
        let verdict = Verdict::Indeterminate { target: clear.target.unwrap() };
        let settlement =
            Action::SettleEdit { session: SESSION_ID, edit: clear.id, verdict, witnesses: vec![] };
        if is_settled_first {
            replica.apply_action(settlement.clone()).unwrap();
        }
        let backup = replica.state.clone();
        advance_counters(&mut replica);
        let rejoin = create_rejoin(&replica, RetainedEdits { edits: vec![blank], omitted: None });
        replica.state = backup;
        if !is_settled_first {
            // The backup is of a group that was rolled back, and that no host has reached since.
            start_group(&mut replica, 1);
            replica.apply_action(settlement).unwrap();
        }
        if is_restore {
            replica.state.mark_restored();
        }
        start_group(&mut replica, 2);
        replica.timestamp.0 += 5 * SECOND_US;
        reveal_loss(&mut replica, &rejoin).unwrap();
        let expected = [blank, Edit { verdict, ..clear }];
        assert_eq!(
            list_video_edits(&replica),
            expected[..if is_settled_first { 2 } else { 1 }],
            "is_restore={is_restore}"
        );
    }
}

#[test]
fn a_clear_that_was_settled_after_a_rollback_without_a_start_is_dropped_after_the_next_start() {
    for rules_version in [crate::RulesVersion::V4, crate::RulesVersion::CURRENT] {
        let (mut replica, ..) = create_replica_with_backup();
        let blank = accept_blank(&mut replica);
        let operation = EditOperation::Clear { edit_id: blank.id };
        let clear = replica.submit_edit(None, "h0/video", operation).unwrap();
        let backup = replica.state.clone();
        advance_counters(&mut replica);
        let rejoin = create_rejoin(&replica, RetainedEdits { edits: vec![blank], omitted: None });
        (replica.state, replica.rules_version) = (backup, rules_version);
        replica.timestamp.0 += 5 * SECOND_US;
        let verdict = Verdict::Indeterminate { target: clear.target.unwrap() };
        let settlement =
            Action::SettleEdit { session: SESSION_ID, edit: clear.id, verdict, witnesses: vec![] };
        replica.apply_action(settlement).unwrap();
        replica.rules_version = crate::RulesVersion::CURRENT;
        start_group(&mut replica, 1);
        reveal_loss(&mut replica, &rejoin).unwrap();
        assert_eq!(list_video_edits(&replica), [blank], "rules_version={rules_version:?}");
    }
}

/// Restores a backup while host 0 has a blank on `track`. Its other tracks are `unedited_tracks`.
fn restore_with_blank(track: &str, unedited_tracks: &[&str]) -> Replica {
    let (mut replica, backup, _) = create_replica_with_backup();
    let edits = RetainedEdits { edits: vec![accept_blank(&mut replica)], omitted: None };
    let mut rejoin = create_rejoin(&replica, RetainedEdits::default());
    let retained = rejoin.retained.as_mut().unwrap();
    retained.tracks = [(track.into(), edits)].into();
    retained.unedited_tracks = unedited_tracks.iter().map(ToString::to_string).collect();
    replica.timestamp.0 += SECOND_US;
    restore_backup(&mut replica, &backup, 1);
    replica.connect_host(&rejoin).unwrap();
    replica
}

#[test]
fn a_restore_that_undoes_a_rename_keeps_the_blank_on_the_earlier_name() {
    for (unedited_tracks, expected_count) in [(&["audio"][..], 1), (&["audio", "video"], 0)] {
        let edits = list_video_edits(&restore_with_blank("face", unedited_tracks));
        assert_eq!(edits.len(), expected_count, "unedited_tracks={unedited_tracks:?}");
        assert!(edits.iter().all(|edit| edit.operation == EditOperation::Blank));
    }
}

#[test]
fn a_retained_blank_waits_while_its_track_has_another_kind() {
    let mut replica = restore_with_blank("audio", &["video"]);
    replica.change_manifest(json!([
        {"op": "remove_track", "track": "h0/audio"},
        {"op": "add_track", "track": "h0/audio", "kind": "video", "bitrate_bps": 100_000},
    ]));
    let session = replica.get_session();
    let edits = session.edits.list_active(session.manifest.find_track("h0/audio").unwrap());
    assert_eq!(Vec::from_iter(edits.map(|edit| edit.operation)), [EditOperation::Blank]);
}

#[test]
fn a_retained_blank_returns_with_its_track_in_another_spelling() {
    let mut replica = restore_with_blank("\u{30b2}", &["audio", "video"]);
    let track = "h0/\u{30b1}\u{3099}";
    replica.change_manifest(
        json!([{"op": "add_track", "track": track, "kind": "video", "bitrate_bps": 100_000}]),
    );
    let session = replica.get_session();
    assert_eq!(session.edits.list_active(session.manifest.find_track(track).unwrap()).count(), 1);
}

#[test]
fn a_join_with_a_new_invitation_does_not_end_a_process_of_an_earlier_release() {
    for has_new_invitation in [false, true] {
        let mut replica = Replica::with_rules(2, crate::RulesVersion::V2);
        (0..2).for_each(|index| _ = replica.connect_host(&create_join(index, 1)).unwrap());
        replica.rules_version = crate::RulesVersion::CURRENT;
        if has_new_invitation {
            replica.invite_host(0);
        }
        replica.connect_host(&create_join(0, 2)).unwrap();
        assert_eq!(is_subscriber_exposed(&replica), has_new_invitation);
    }
}

/// Adds `h0` with a track and `h1`, and joins both from `instance`.
fn add_joined_hosts(replica: &mut Replica, instance: u64) {
    replica.change_manifest(json!([
        {"op": "add_host", "host": "h0"},
        {"op": "add_host", "host": "h1"},
        {"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 100_000},
    ]));
    for index in 0..2 {
        replica.invite_host(index);
        replica.connect_host(&set_instance(create_join(index, 1), instance)).unwrap();
    }
}

fn set_instance(mut join: Hello, id: u64) -> Hello {
    let HelloIntent::Join { instance, .. } = &mut join.intent else { unreachable!() };
    *instance = InstanceId(id);
    join
}

fn is_publisher_exposed(replica: &Replica) -> bool {
    let session = replica.get_session();
    let target = SessionTimestamp(replica.timestamp.0 + 60 * SECOND_US);
    !session
        .list_exposures(session.manifest.find_host("h0").unwrap(), Incarnation(u32::MAX), target)
        .is_empty()
}

#[test]
fn no_edit_is_accepted_until_a_restore_is_confirmed_whatever_it_has_lost() {
    for (has_session, restore_count) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let mut replica = Replica::new(0);
        let backup = if has_session { replica.state.clone() } else { DirectorState::default() };
        for instance in 0..restore_count {
            replica.apply_action(Action::CreateSession { session: SESSION_NAME.into() }).ok();
            add_joined_hosts(&mut replica, instance);
            replica.apply_action(Action::ConfirmRestore).unwrap();
            restore_without_confirmation(&mut replica, &backup, 1);
        }
        replica.apply_action(Action::CreateSession { session: SESSION_NAME.into() }).ok();
        add_joined_hosts(&mut replica, restore_count);
        let action = Action::ConfirmStopped {
            session: SESSION_NAME.into(),
            host: "h0".into(),
            revision: None,
        };
        replica.apply_action(action).unwrap();
        start_group(&mut replica, 2);
        assert!(is_publisher_exposed(&replica), "has_session={has_session}");
        replica.apply_action(Action::ConfirmRestore).unwrap();
        assert!(!is_publisher_exposed(&replica), "has_session={has_session}");
    }
}

#[test]
fn a_restore_or_a_revealed_rollback_suspends_exactly_the_earlier_credentials() {
    for is_restore in [true, false] {
        let create_token = |replica: &mut Replica, name: &str| {
            let hash = Secret(name.into()).compute_hash();
            let token = CrewToken { name: name.into(), role: Role::Administrator };
            replica.apply_action(Action::CreateToken { hash, token }).unwrap();
            Some(hash)
        };
        let (mut replica, ..) = create_replica_with_backup();
        let (earlier_hash, backup) = (create_token(&mut replica, "earlier"), replica.state.clone());
        let mut connection = replica.connect_host(&replica.create_resume(1)).unwrap();
        replica.drain_messages(&mut connection);
        replica.change_manifest(create_subscribe_operations());
        let resume = replica.create_resume(0);
        replica.state = backup.clone();
        if is_restore {
            restore_without_confirmation(&mut replica, &backup, 1);
        }
        for hello in [&resume, &create_join(0, 2), &create_join(1, 2)] {
            assert_is_suspended(&mut replica, hello);
        }
        let messages = replica.drain_messages(&mut connection);
        assert!(matches!(messages[..], [DirectorMessage::Rejected(Rejection::Unavailable(_))]));
        let later_hash = create_token(&mut replica, "later");
        let results = [earlier_hash, later_hash].map(|hash| replica.state.check_token(hash));
        assert_eq!(results, [Err(crate::CommandError::RestoreUnconfirmed), Ok(())]);
        assert_eq!(replica.state.list_suspended_hosts(replica.get_session()), ["h0", "h1"]);

        replica.apply_action(Action::ConfirmRestore).unwrap();
        assert_eq!(replica.state.check_token(earlier_hash), Ok(()));
        assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
    }
}

#[test]
fn a_rollback_that_another_session_reveals_closes_the_connections_of_this_one() {
    let (mut replica, ..) = create_replica_with_backup();
    let mut connection = replica.connect_host(&replica.create_resume(0)).unwrap();
    replica.drain_messages(&mut connection);
    replica.state.suspend_credentials();
    let messages = replica.drain_messages(&mut connection);
    assert!(matches!(messages[..], [DirectorMessage::Rejected(Rejection::Unavailable(_))]));

    replica.apply_action(Action::ConfirmRestore).unwrap();
    replica.connect_host(&replica.create_resume(0)).unwrap();
}

#[test]
fn a_host_reveals_a_rollback_that_has_lost_its_invitation() {
    for is_rollback in [true, false] {
        let mut replica = Replica::new(2);
        start_group(&mut replica, 100);
        let revocation =
            Action::RevokeInvitation { session: SESSION_NAME.into(), host: "h0".into() };
        replica.apply_action(revocation.clone()).unwrap();
        let image = replica.state.clone();
        replica.timestamp.0 += SECOND_US;
        replica.invite_host(0);
        replica.connect_host(&create_join(0, 1)).unwrap();
        let resume = replica.create_resume(0);
        replica.apply_action(revocation).unwrap();
        if is_rollback {
            replica.state = image;
        }
        for start_id in [101, 102] {
            replica.timestamp.0 += SECOND_US;
            start_group(&mut replica, start_id);
        }
        let result = match is_rollback {
            true => reveal_loss(&mut replica, &resume),
            false => replica.connect_host(&resume),
        };
        assert!(matches!(result.err(), Some(Rejection::Unauthorized(_))));
        assert!(!replica.state.is_restore_unconfirmed());
    }
}

#[test]
fn one_confirmation_covers_a_loss_that_a_later_host_reveals() {
    let (mut replica, backup, _) = create_replica_with_backup();
    let resume = replica.create_resume(0);
    replica.timestamp.0 += SECOND_US;
    // Another session has revealed the rollback.
    replica.state = backup;
    replica.state.suspend_credentials();
    replica.apply_action(Action::ConfirmRestore).unwrap();
    assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
    assert!(!replica.state.is_restore_unconfirmed());
}

#[test]
fn a_rollback_to_an_unconfirmed_state_suspends_its_later_tokens_too() {
    let (mut replica, backup, _) = create_replica_with_backup();
    let earlier_resume = replica.create_resume(0);
    replica.timestamp.0 += SECOND_US;
    restore_without_confirmation(&mut replica, &backup, 1);
    let hash = Secret("later".into()).compute_hash();
    let token = CrewToken { name: "later".into(), role: Role::Administrator };
    replica.apply_action(Action::CreateToken { hash, token }).unwrap();
    assert_is_suspended(&mut replica, &earlier_resume);
    assert_eq!(replica.state.check_token(Some(hash)), Ok(()));

    let image = replica.state.clone();
    replica.timestamp.0 += SECOND_US;
    reveal_loss(&mut replica, &create_join(0, 2)).unwrap();
    replica.apply_action(Action::RevokeToken { name: "later".into() }).unwrap();
    let resume = replica.create_resume(0);
    replica.state = image;
    assert_is_suspended(&mut replica, &resume);
    assert_eq!(replica.state.check_token(Some(hash)), Err(crate::CommandError::RestoreUnconfirmed));
}

#[test]
fn a_host_reveals_a_rollback_that_loses_only_a_revocation() {
    let hash = Secret("revoked".into()).compute_hash();
    let invite_guest = |hash| Action::CreateInvitation {
        session: SESSION_NAME.into(),
        host: "guest".into(),
        hash,
        expires_at: SessionTimestamp(u64::MAX),
    };
    let create_token =
        |role| Action::CreateToken { hash, token: CrewToken { name: "revoked".into(), role } };
    let create_crew_token = || create_token(Role::Crew { session: "other".into() });
    let revoke_token = || Action::RevokeToken { name: "revoked".into() };
    let revoke_invitation =
        Action::RevokeInvitation { session: SESSION_NAME.into(), host: "guest".into() };
    for (creation, revocation) in [
        (create_token(Role::Administrator), revoke_token()),
        (create_crew_token(), revoke_token()),
        (create_crew_token(), Action::EndSession { session: "other".into() }),
        (invite_guest(hash), revoke_invitation),
        (invite_guest(hash), invite_guest(Secret("later".into()).compute_hash())),
    ] {
        let (mut replica, ..) = create_replica_with_backup();
        replica.apply_action(Action::CreateSession { session: "other".into() }).unwrap();
        replica.change_manifest(json!([{"op": "add_host", "host": "guest"}]));
        replica.apply_action(creation).unwrap();
        let mut connection = replica.connect_host(&replica.create_resume(0)).unwrap();
        replica.drain_messages(&mut connection);
        let image = replica.state.clone();
        replica.apply_action(revocation.clone()).unwrap();
        let messages = replica.drain_messages(&mut connection);
        assert!(
            matches!(messages[..], [DirectorMessage::Update { revision, .. }]
                if revision == replica.get_session().revision),
            "revocation={revocation:?} messages={messages:?}"
        );
        let resume = replica.create_resume(0);
        replica.state = image;
        start_group(&mut replica, 1);
        assert_is_suspended(&mut replica, &resume);
        assert!(replica.state.is_suspended(&hash), "revocation={revocation:?}");
    }
}

#[test]
fn a_blank_of_a_suspended_publisher_is_in_force_when_that_joins() {
    let (mut replica, backup, _) = create_replica_with_backup();
    restore_without_confirmation(&mut replica, &backup, 1);
    let blank = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    assert_eq!(blank.verdict, Verdict::Indeterminate { target: blank.target.unwrap() });
    assert_eq!(replica.get_session().edits.get(blank.id).unwrap().exposed_hosts, ["h0", "h1"]);
    let mut connection = reveal_loss(&mut replica, &create_join(0, 2)).unwrap();
    let messages = replica.drain_messages(&mut connection);
    assert!(
        matches!(&messages[1], DirectorMessage::Snapshot(snapshot) if snapshot.edits == [blank])
    );
}
