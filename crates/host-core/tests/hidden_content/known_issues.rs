//! The cases in which hidden content still airs.

use super::*;

/// Returns a show whose camera has been blanked for 4 s.
fn create_blanked_show(camera: Input) -> Show {
    let mut show = Show::new(STATED, camera);
    submit_edit(&mut show, CAMERA, EditOperation::Blank);
    show.run_for(4_000);
    show
}

fn remove_camera(show: &mut Show) {
    assert!(show.change_manifest([json!({"op": "remove_track", "track": "h0/camera"})]));
}

#[test]
#[should_panic(expected = "a blanked picture airs under the host's new name")]
fn known_issue_a_host_that_returns_under_another_name_airs_blanked_pictures() {
    let mut show = create_blanked_show(BOUNDED);
    show.cluster.host_names[0] = "guest";
    let replacement =
        [json!({"op": "remove_host", "host": "h0"}), json!({"op": "add_host", "host": "guest"})];
    assert!(show.change_manifest([&replacement[..], &show.list_additions(CAMERA)].concat()));
    show.cluster.invite_host(0);
    show.cluster.restart_host(0);
    show.leak_message = "a blanked picture airs under the host's new name";
    show.run_for(4_000);
}

#[test]
#[should_panic(expected = "a blanked picture airs on the existing track")]
fn known_issue_an_encoder_that_moves_to_an_existing_track_airs_blanked_pictures() {
    let mut show = create_blanked_show(BOUNDED);
    show.encoders[CAMERA].track = "webcam";
    let additions = show.list_additions(CAMERA);
    show.encoders[CAMERA].track = "camera";
    assert!(show.change_manifest(additions));
    show.run_for(4_000);
    remove_camera(&mut show);
    show.encoders[CAMERA].track = "webcam";
    show.leak_message = "a blanked picture airs on the existing track";
    show.run_for(4_000);
}

#[test]
#[should_panic(expected = "a blanked picture airs after a rename that took 71 s")]
fn known_issue_a_rename_that_takes_over_70_s_airs_blanked_pictures() {
    let mut show = create_blanked_show(Input { delay_ms: 75_000, ..UNVERIFIED });
    remove_camera(&mut show);
    show.run_for(71_000);
    show.encoders[CAMERA].track = "webcam";
    assert!(show.change_manifest(show.list_additions(CAMERA)));
    show.leak_message = "a blanked picture airs after a rename that took 71 s";
    show.run_for(5_000);
}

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
#[should_panic(expected = "a blanked picture airs after a late clear")]
fn known_issue_an_encoder_that_stalls_after_a_late_clear_airs_blanked_pictures() {
    for (commit_delay_ms, leak_message) in
        [(0, "the commit was on time"), (6_000, "a blanked picture airs after a late clear")]
    {
        let mut show = create_blanked_show(Input { delay_ms: 2_000, ..BOUNDED });
        let operation = EditOperation::Clear { edit_id: show.list_uncleared_edits(CAMERA)[0].id };
        let (request, track) = (show.cluster.create_request(), show.get_track_name(CAMERA));
        let target = EditTarget::NextFrame;
        let action =
            Action::SubmitEdit { request, track, target, operation, publisher_clock_lead_us: 0 };
        let command = Command::new(show.cluster.get_timestamp(), action);
        show.cluster.stop_director();
        show.run_for(commit_delay_ms);
        show.cluster.state.apply_command(&command).0.unwrap();
        show.cluster.start_director();
        show.run_for(300);
        show.encoders[CAMERA].input = Input { delay_ms: 4_500, lateness_ms: 2_500, ..BOUNDED };
        show.leak_message = leak_message;
        show.run_for(6_000);
    }
}
