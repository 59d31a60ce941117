//! P1 across a restore of the directors' state.

use trackmesh_checker::*;

use crate::fixture::*;

/// Version 2 unsubscribes `LEAF_VIDEO`. A restore at 5 s returns to version 1, and ends at 6 s.
fn build_restored_run() -> Fixture {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_unsubscribe(1));
    run.remove_deliveries(LEAF_VIDEO, 3000..6500);
    run.add_event(3100, Event::ManifestApplied { host: LEAF, version: 2 });
    run.add_fault(FaultScope::Director, 5000..6000);
    let restore =
        Event::SessionRestored { session: 0, backup_version: 1, backup_age_us: 4_000_000 };
    run.add_event(5000, restore);
    run
}

#[test]
fn a_restore_returns_the_subscriptions_of_its_backup_under_a_higher_version() {
    let mut run = build_restored_run();
    run.add_read(6100, 1, &SUBSCRIPTIONS);
    run.add_read(6300, 5000, &SUBSCRIPTIONS);
    run.save_change(7000, 5001, build_empty_change(2));
    run.add_event(7100, Event::ManifestApplied { host: LEAF, version: 5001 });
    run.assert_passes();

    run.add_read(8000, 1, &SUBSCRIPTIONS);
    run.assert_violates(Rule::P1, "returned version=1 after version=5001");
    run.add_read(8100, 5001, &SUBSCRIPTIONS[1..]);
    run.assert_violates(Rule::P1, "differ from the saved changes");
    run.save_change(9000, 5003, build_empty_change(3));
    run.assert_violates(Rule::P1, "too few changes");
    run.remove_deliveries(LEAF_VIDEO, 6500..END_MS);
    run.assert_violates(Rule::Gate, "froze for 5000 ms");
}

#[test]
fn a_restore_neither_reverts_a_host_nor_repeats_a_version() {
    let mut run = build_restored_run();
    run.add_event(6500, Event::ManifestApplied { host: LEAF, version: 1 });
    run.assert_violates(Rule::P1, "applied version=1 after version=2");
    run.save_change(7000, 2, build_empty_change(2));
    run.assert_violates(Rule::P1, "both saved as version=2");
}

#[test]
fn one_version_names_one_manifest() {
    let mut run = Fixture::new();
    let build_event = |digest| Event::ManifestDigestObserved { session: 0, version: 1, digest };
    run.add_event(100, build_event(10));
    run.add_event(200, build_event(10));
    run.assert_passes();
    run.add_event(300, build_event(11));
    run.assert_violates(Rule::P1, "names two manifests");
}

#[test]
fn versions_jump_only_once_after_a_stop_of_the_group() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_empty_change(1));
    run.save_change(5000, 900, build_empty_change(2));
    run.assert_violates(Rule::P1, "too few changes");
    run.add_event(4000, Event::GroupStopped);
    run.assert_passes();
    run.save_change(6000, 902, build_empty_change(3));
    run.assert_violates(Rule::P1, "too few changes");
}

#[test]
fn a_stop_of_the_group_explains_no_version_without_a_change() {
    let mut run = Fixture::new();
    run.add_event(4000, Event::GroupStopped);
    run.add_read(5000, 900, &SUBSCRIPTIONS);
    run.assert_violates(Rule::P1, "too few changes");
}

#[test]
fn a_version_gap_hides_no_change_that_was_submitted_after_it() {
    let build_run = |submitted_ms| {
        let mut run = Fixture::new();
        run.add_event(4000, Event::GroupStopped);
        run.save_change(5000, 900, build_empty_change(1));
        run.add_event(submitted_ms, Event::ChangeSubmitted(Box::new(build_unsubscribe(2))));
        let others = SUBSCRIPTIONS.into_iter().filter(|subscription| *subscription != LEAF_VIDEO);
        run.add_read(7000, 900, &Vec::from_iter(others));
        run
    };
    build_run(4500).assert_passes();
    build_run(6000).assert_violates(Rule::P1, "differ from the saved changes");
}

#[test]
fn a_publisher_fault_that_ended_before_an_edit_does_not_excuse_its_loss_at_a_restore() {
    let mut run = build_restored_run();
    run.accept_edit(7, 4000, EditEffect::Annotate);
    run.apply_edit(7, 4000..7000);
    run.add_fault(FaultScope::Host(PUBLISHER), 2000..2100);
    run.assert_violates(Rule::P4, "the verdicts require");
    run.add_fault(FaultScope::Host(PUBLISHER), 5500..5600);
    run.assert_passes();
}
