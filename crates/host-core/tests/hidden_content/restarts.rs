//! A process that has just joined cannot tell how long ago hiding ended.

use super::*;

/// The default `max_input_delay`, and the time that a restarted host takes to join.
const HOLD_MS: u64 = 3_100;

fn assert_tracks_air(show: &mut Show) {
    assert_eq!([VOICE, CAMERA].map(|encoder| show.count_aired_frames(encoder)), [[10; _]; 2]);
}

fn restart_after_late_commit(restarted_hosts: &[usize]) {
    let show = &mut Show::new(BOUNDED, STATED);
    assert!(show.change_manifest([json!({"op": "start_break"})]));
    show.run_for(1_000);
    commit_end_break_late(show);
    show.cluster.start_director();
    show.run_for(200);
    restarted_hosts.iter().for_each(|index| show.cluster.restart_host(*index));
    show.run_for(HOLD_MS);
    assert_tracks_air(show);
}

#[test]
fn a_publisher_that_restarts_after_a_late_commit_airs_nothing_of_the_break() {
    restart_after_late_commit(&[0]);
}

#[test]
fn a_publisher_and_a_subscriber_that_restart_after_a_late_commit_air_nothing_of_the_break() {
    restart_after_late_commit(&[0, 1]);
}

fn restart_after_clock_step(show: &mut Show) {
    show.run_for(100);
    show.cluster.clock_step_us = 3_600_000_000;
    show.run_for(200);
    show.cluster.restart_host(0);
    show.run_for(HOLD_MS);
    assert_tracks_air(show);
}

#[test]
fn a_publisher_that_restarts_after_a_clock_step_airs_nothing_of_the_break() {
    let show = &mut Show::new(BOUNDED, BOUNDED);
    assert!(show.change_manifest([json!({"op": "start_break"})]));
    show.run_for(4_000);
    assert!(show.change_manifest([json!({"op": "end_break"})]));
    restart_after_clock_step(show);
}

#[test]
fn a_publisher_that_restarts_after_a_clock_step_airs_no_blanked_picture() {
    let show = &mut Show::new(BOUNDED, BOUNDED);
    submit_edit(show, CAMERA, EditOperation::Blank);
    show.run_for(4_000);
    clear_edits(show, CAMERA);
    restart_after_clock_step(show);
}

#[test]
fn a_restart_holds_no_track_that_was_never_hidden_or_that_states_its_capture_times() {
    let show = &mut Show::new(STATED, BOUNDED);
    for operation in ["start_break", "end_break"] {
        assert!(show.change_manifest([json!({"op": operation})]));
        show.run_for(1_000);
    }
    show.cluster.restart_host(0);
    show.run_for(800);
    assert_tracks_air(show);
}

#[test]
fn a_subscriber_that_restarts_holds_no_track() {
    let show = &mut Show::new(BOUNDED, BOUNDED);
    for operation in ["start_break", "end_break"] {
        assert!(show.change_manifest([json!({"op": operation})]));
        show.run_for(4_000);
    }
    show.cluster.restart_host(1);
    show.run_for(800);
    assert_tracks_air(show);
}
