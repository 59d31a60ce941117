use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::{HelloIntent, Rejection};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::ids::{EditId, Incarnation};

use crate::test_harness::*;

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
fn create_replica_with_backup() -> (Replica, crate::DirectorState, Counters) {
    let mut replica = Replica::new(2);
    replica.connect_host(&create_join(0, 1)).unwrap();
    let backup = replica.state.clone();
    let lost = (0..5).map(|_| advance_counters(&mut replica)).last().unwrap();
    (replica, backup, lost)
}

#[test]
fn each_restore_of_one_backup_continues_above_all_earlier_counters() {
    let (mut replica, backup, mut lost) = create_replica_with_backup();
    for nonce in 2..5 {
        let resume = replica.create_resume(0);
        replica.timestamp.0 += SECOND_US;
        replica.state = backup.clone();
        replica.state.start_epochs(replica.timestamp);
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
        assert_eq!(replica.connect_host(&resume).err(), Some(Rejection::Expired));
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
