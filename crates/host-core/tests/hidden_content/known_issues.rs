//! The cases in which hidden content still airs.

use super::moved_encoders::{create_show_with_second_publisher, is_frame_withheld, remove_track};
use super::*;

#[test]
#[should_panic(expected = "the break airs at the hosts that missed it")]
fn known_issue_a_break_airs_if_publisher_and_reader_both_missed_it() {
    let mut show = Show::new(STATED, STATED);
    // The change is saved, and the director stops before it has told any host.
    assert!(show.change_manifest([json!({"op": "start_break"})]));
    show.cluster.stop_director();
    show.run_for(5_000);
    let aired_counts = show.count_aired_frames(VOICE);
    assert_eq!(aired_counts, [0; _], "the break airs at the hosts that missed it");
}

#[test]
#[should_panic(expected = "hidden content airs")]
fn known_issue_an_unverified_encoder_that_moves_airs_what_exceeds_the_input_delay() {
    move_to_existing_track(&mut create_blanked_show(UNVERIFIED), CAMERA);
}

#[test]
#[should_panic(expected = "the moved encoder is not withheld")]
fn known_issue_an_encoder_airs_if_it_connects_before_its_host_applies_the_removal() {
    let show = &mut create_show_with_second_publisher();
    remove_track(show, "h0/camera");
    let results = [0, 200].map(|wait_ms| is_frame_withheld(show, "camera", wait_ms));
    assert!(results[1], "the moved encoder is not withheld: results={results:?}");
}

#[test]
#[should_panic(expected = "hidden content airs")]
fn known_issue_an_encoder_airs_if_it_leaves_a_hidden_track_that_still_exists() {
    let show = &mut create_blanked_show(BOUNDED);
    show.encoders[CAMERA].track = "webcam";
    assert!(show.change_manifest(show.list_additions(CAMERA)));
    show.run_for(4_000);
}
