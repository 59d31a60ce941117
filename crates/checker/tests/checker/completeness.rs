use trackmesh_checker::*;

use crate::fixture::*;

#[test]
fn an_empty_recording_fails() {
    Fixture::default().assert_violates(Rule::Recording, "contains no host");
}

#[test]
fn a_recording_without_one_kind_of_event_fails() {
    type Predicate = fn(&Event) -> bool;
    let cases: [(Predicate, Rule, &str); 6] = [
        (|event| *event == Event::MeasurementStarted, Rule::Recording, "no measurement_started"),
        (|event| *event == Event::MeasurementEnded, Rule::Recording, "measurement_ended"),
        (|event| matches!(event, Event::HostDeclared(_)), Rule::Recording, "undeclared"),
        (|event| matches!(event, Event::ChangeSubmitted(_)), Rule::Recording, "no expected frame"),
        (|event| matches!(event, Event::FramePublished(_)), Rule::Recording, "no frame_published"),
        (|event| matches!(event, Event::FrameDelivered(_)), Rule::Gate, "froze for 10000 ms"),
    ];
    for (is_removed, rule, expected_text) in cases {
        let mut run = Fixture::new();
        run.recording.records.retain(|record| !is_removed(&record.event));
        run.assert_violates(rule, expected_text);
    }
}

#[test]
fn a_frame_that_was_neither_published_nor_delivered_fails() {
    let mut run = Fixture::new();
    run.recording.records.retain(|record| ![4_000_000, 4_050_000].contains(&record.time_us));
    run.assert_violates(Rule::Recording, "no frame_published record for 80 ms");
}

#[test]
fn a_harness_error_fails() {
    let mut run = Fixture::new();
    run.add_event(4000, Event::HarnessError { message: "relay exited".into() });
    run.assert_violates(Rule::Recording, "relay exited");
}

#[test]
fn gates_fail_a_run_and_goals_do_not() {
    let mut run = Fixture::new();
    run.criteria.gates = vec![Threshold::at_most("delay_p99_ms.video", 50.0)];
    run.criteria.goals = vec![Threshold::at_most("delay_p99_ms.video", 49.0)];
    run.assert_passes();
    assert!(!run.build_report().goals[0].met);
    run.criteria.gates = run.criteria.goals.clone();
    run.assert_violates(Rule::Gate, "expected delay_p99_ms.video <= 49, measured 50");
    run.criteria.gates = vec![Threshold::at_most("max_uplink_utilization", 1.0)];
    run.assert_violates(Rule::Gate, "measured -");
}

#[test]
fn a_threshold_must_name_a_metric() {
    let criteria =
        Criteria { goals: vec![Threshold::at_most("freeze", 1.0)], ..Criteria::default() };
    assert_eq!(criteria.validate(), Err(CriteriaError::UnknownMetric("freeze".into())));
}

#[test]
fn a_gate_on_duplicates_fails_without_host_traces() {
    let mut run = Fixture::new();
    run.criteria.gates = vec![Threshold::at_most("non_repair_duplicates", 0.0)];
    run.assert_violates(Rule::Gate, "measured -");
    run.add_event(3000, Event::MediaReceived { host: LEAF, track: VIDEO });
    run.assert_passes();
    run.add_event(4000, Event::DuplicatesReceived { host: LEAF, count: 2, repair: false });
    run.assert_violates(Rule::Gate, "measured 2");
}

#[test]
fn a_rejected_change_fails_the_run_unless_a_gate_allows_it() {
    let mut run = Fixture::new();
    let outcome = ChangeOutcome::Rejected { reason: "rate_limited".into() };
    run.submit_change(3000, build_empty_change(1), outcome);
    run.assert_violates(Rule::Gate, "rejected_changes=1");
    run.criteria.gates = vec![Threshold::at_most("rejected_changes", 1.0)];
    run.assert_passes();
}

#[test]
fn a_run_that_sheds_all_video_fails() {
    let mut run = Fixture::new();
    run.criteria.exclude_shed = true;
    let shed = vec![LEAF_VIDEO, Subscription { host: RELAY, track: VIDEO }];
    run.add_plan(3200, PlanObservation { shed, ..Default::default() });
    run.assert_violates(Rule::Recording, "share=0.020 of the subscribed frames of kind=Video");
}
