//! The cases in which hidden content still airs.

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
