//! Hiding ends when its command is saved, which can be seconds after the command's timestamp.

use super::*;

#[test]
fn an_encoder_that_stalls_after_a_late_clear_airs_no_blanked_picture() {
    let show = &mut create_blanked_show(Input { delay_ms: 2_000, ..BOUNDED });
    commit_clears_late(show, CAMERA);
    show.run_for(300);
    show.encoders[CAMERA].input = Input { delay_ms: 4_500, lateness_ms: 2_500, ..BOUNDED };
    show.run_for(6_000);
    assert_eq!(show.count_aired_frames(CAMERA), [10; _]);
}

#[test]
fn a_late_clear_that_becomes_indeterminate_airs_no_blanked_picture() {
    let show = &mut create_blanked_show(LATE);
    show.cluster.hosts[0].fault = Some(Fault::Isolation);
    commit_clears_late(show, CAMERA);
    show.run_for(4_000);
    end_faults(show);
    show.run_for(9_000);
    assert_eq!(show.count_aired_frames(CAMERA), [10; _]);
}

#[test]
fn a_host_that_misses_a_whole_break_whose_end_is_saved_late_airs_nothing_of_it() {
    let show = &mut Show::new(BOUNDED, STATED);
    show.cluster.stop_director();
    assert!(show.change_manifest([json!({"op": "start_break"})]));
    commit_end_break_late(show);
    // A loaded state has no updates, so each host gets a snapshot.
    show.cluster.state = decode(&encode_stored(&show.cluster.state)).unwrap();
    show.cluster.start_director();
    show.run_for(3_500);
    assert_eq!(show.count_aired_frames(VOICE), [10; _]);
}

#[test]
fn a_restarted_host_airs_no_frame_whose_stated_capture_precedes_a_late_commit() {
    let show = &mut Show::new(Input { delay_ms: 300, ..STATED }, STATED);
    assert!(show.change_manifest([json!({"op": "start_break"})]));
    show.run_for(1_000);
    commit_end_break_late(show);
    show.cluster.start_director();
    show.cluster.restart_host(0);
    show.run_for(1_500);
    assert_eq!(show.count_aired_frames(VOICE), [10; _]);
}
