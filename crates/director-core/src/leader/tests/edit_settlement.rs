use trackmesh_protocol::edit::{EditOperation, Refusal};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::time::SessionTimestamp;

use super::*;
use crate::EditTarget;

const EDIT_ID: EditId = EditId(1);
const TOO_LATE: Verdict = Verdict::Refused(Refusal::TooLate { late_by_us: 1 });

/// Returns a cluster with a pending edit of `h0/video`, and the edit's target.
fn create_cluster_with_edit() -> (Cluster, SessionTimestamp) {
    let mut cluster = Cluster::new(4);
    let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    (cluster, edit.target.unwrap())
}

fn read_verdict_after(cluster: &mut Cluster, duration_ms: u64) -> Verdict {
    cluster.advance_ms(duration_ms);
    cluster.replica.get_session().edits.get(EDIT_ID).unwrap().edit.verdict
}

#[test]
fn only_the_publisher_decides_and_only_for_the_requested_target() {
    let (mut cluster, target) = create_cluster_with_edit();
    let decisions = [
        (1, TOO_LATE),
        (0, Verdict::Accepted { target: SessionTimestamp(target.0 - 1) }),
        (0, Verdict::Accepted { target }),
    ];
    for (index, verdict) in decisions {
        assert_eq!(read_verdict_after(&mut cluster, STEP_MS), Verdict::Pending);
        cluster.send_report(index, HostReport::EditsDecided(vec![(EDIT_ID, verdict)]));
    }
    assert_eq!(read_verdict_after(&mut cluster, STEP_MS), Verdict::Accepted { target });
}

#[test]
fn edit_of_a_publisher_without_director_link_is_pending_until_a_frame_shows_the_verdict() {
    let (mut cluster, _) = create_cluster_with_edit();
    cluster.get_host(0).has_director_link = false;
    assert_eq!(read_verdict_after(&mut cluster, 30_000), Verdict::Pending);
    cluster.replace_leader();
    cluster.get_host(2).observed_verdict = TOO_LATE;
    assert_eq!(read_verdict_after(&mut cluster, 500), TOO_LATE);
}

#[test]
fn edit_of_a_crashed_publisher_is_indeterminate_and_its_incarnation_cannot_return() {
    let (mut cluster, target) = create_cluster_with_edit();
    cluster.crash_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 3000), Verdict::Indeterminate { target });
    let later = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    assert_eq!(later.verdict, Verdict::Refused(Refusal::PublisherUnavailable));
    let connection = &mut cluster.hosts.get_mut(&HostId(0)).unwrap().connection;
    let messages = cluster.replica.drain_messages(connection);
    let Some(DirectorMessage::Snapshot(snapshot)) = messages.last() else {
        panic!("expected a snapshot, got messages={messages:?}")
    };
    assert_eq!(snapshot.ended_incarnations[&HostId(0)], Incarnation(1));

    (cluster.get_host(0).has_director_link, cluster.get_host(0).partition) = (true, Some(0));
    cluster.advance_ms(1000);
    let later = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    assert_eq!((later.verdict, later.incarnation), (Verdict::Pending, Incarnation(2)));
    cluster.start_host(0);
    assert_eq!(cluster.get_host(0).connection.incarnation, Incarnation(3));
}

#[test]
fn answer_given_before_the_publisher_restarted_does_not_count() {
    let (mut cluster, _) = create_cluster_with_edit();
    cluster.advance_ms(1000);
    cluster.get_host(3).has_director_link = false;
    cluster.get_host(3).observed_verdict = TOO_LATE;
    cluster.start_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 4000), Verdict::Pending);
    cluster.get_host(3).has_director_link = true;
    assert_eq!(read_verdict_after(&mut cluster, 2000), TOO_LATE);

    // Nor does it count later: without a new answer, the verdict names the host.
    let (mut cluster, target) = create_cluster_with_edit();
    cluster.advance_ms(1000);
    cluster.get_host(3).has_director_link = false;
    cluster.start_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 4990), Verdict::Pending);
    assert_eq!(read_verdict_after(&mut cluster, 5010), Verdict::Indeterminate { target });
    assert_eq!(get_exposed_hosts(&cluster), ["h0", "h3"]);
}

#[test]
fn edit_of_a_restarted_publisher_settles_after_one_deadline() {
    let (mut cluster, target) = create_cluster_with_edit();
    cluster.start_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 400), Verdict::Pending);
    assert_eq!(read_verdict_after(&mut cluster, 50), Verdict::Indeterminate { target });
}

#[test]
fn edit_of_a_removed_track_is_pending_while_its_publisher_may_still_send() {
    let (mut cluster, _) = create_cluster_with_edit();
    cluster.get_host(0).has_director_link = false;
    cluster
        .replica
        .change_manifest(serde_json::json!([{"op": "remove_track", "track": "h0/video"}]));
    assert_eq!(read_verdict_after(&mut cluster, 2000), Verdict::Pending);
    cluster.get_host(1).observed_verdict = TOO_LATE;
    assert_eq!(read_verdict_after(&mut cluster, 500), TOO_LATE);
}

#[test]
fn indeterminate_next_frame_edit_starts_after_the_frames_that_led_the_clock() {
    let mut cluster = Cluster::new(4);
    cluster
        .replica
        .submit_edit_at(None, "h0/video", EditOperation::Blank, EditTarget::NextFrame)
        .unwrap();
    let target = SessionTimestamp(cluster.replica.timestamp.0 + 5_000_000);
    cluster.get_host(2).observed_verdict = Verdict::Indeterminate { target };
    cluster.start_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 1000), Verdict::Indeterminate { target });
}

fn get_exposed_hosts(cluster: &Cluster) -> &[String] {
    &cluster.replica.get_session().edits.get(EDIT_ID).unwrap().exposed_hosts
}

#[test]
fn indeterminate_edit_names_a_publisher_that_is_cut_off_alone() {
    let (mut cluster, target) = create_cluster_with_edit();
    cluster.crash_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 3000), Verdict::Indeterminate { target });
    assert_eq!(get_exposed_hosts(&cluster), ["h0"]);
}

#[test]
fn indeterminate_edit_names_a_subscriber_that_lost_its_evidence_in_a_restart() {
    let (mut cluster, target) = create_cluster_with_edit();
    cluster.advance_ms(1500);
    [2, 0].into_iter().for_each(|index| cluster.start_host(index));
    assert_eq!(read_verdict_after(&mut cluster, 1000), Verdict::Indeterminate { target });
    assert_eq!(get_exposed_hosts(&cluster), ["h0", "h2"]);
}

#[test]
fn edit_of_a_restarted_publisher_settles_without_a_silent_host_and_names_it() {
    let (mut cluster, target) = create_cluster_with_edit();
    cluster.get_host(3).has_director_link = false;
    cluster.start_host(0);
    assert_eq!(read_verdict_after(&mut cluster, 6000), Verdict::Indeterminate { target });
    assert_eq!(get_exposed_hosts(&cluster), ["h0", "h3"]);
}

#[test]
fn indeterminate_next_frame_edit_starts_no_later_than_its_publisher_may_have_applied_it() {
    let mut cluster = Cluster::new(5);
    let oldest_frame = SessionTimestamp(cluster.replica.timestamp.0 - 400_000);
    let operation = EditOperation::Blank;
    cluster.replica.submit_edit_at(None, "h0/video", operation, EditTarget::NextFrame).unwrap();
    [0, 3].into_iter().for_each(|index| cluster.crash_host(index));
    let verdict = read_verdict_after(&mut cluster, 8000);
    assert!(
        matches!(verdict, Verdict::Indeterminate { target } if target <= oldest_frame),
        "verdict={verdict:?} oldest_frame={oldest_frame}"
    );
}

#[test]
fn indeterminate_next_frame_clear_starts_at_its_request() {
    let (mut cluster, _) = create_cluster_with_edit();
    cluster.advance_ms(1500);
    cluster.crash_host(0);
    cluster.advance_ms(1000);
    let (target, operation) =
        (cluster.replica.timestamp, EditOperation::Clear { edit_id: EDIT_ID });
    cluster.replica.submit_edit_at(None, "h0/video", operation, EditTarget::NextFrame).unwrap();
    cluster.advance_ms(8000);
    let clear = cluster.replica.get_session().edits.list_records().last().unwrap();
    assert_eq!(clear.edit.verdict, Verdict::Indeterminate { target });
}

#[test]
fn the_revision_advances_with_a_refused_edit_a_host_status_and_a_plan_without_routes() {
    let mut replica = Replica::new(2);
    let mut connection = replica.connect_host(&create_join(0, 1)).unwrap();
    replica.drain_messages(&mut connection);
    let change = MemberChange::Status(MemberStatus::Down);
    let updates = vec![MemberUpdate { host: HostId(0), incarnation: Incarnation(1), change }];
    for action in [
        create_edit(None, "h1/video", EditOperation::Blank, EditTarget::NextFrame),
        Action::UpdateMembers { session: SESSION_ID, updates },
        Action::CommitPlan { session: SESSION_ID, delta: Default::default(), uplinks: [].into() },
    ] {
        let revision = replica.get_session().revision;
        replica.apply_action(action.clone()).unwrap();
        assert!(replica.get_session().revision > revision, "action={action:?}");
        assert_eq!(replica.drain_messages(&mut connection), []);
    }
}

#[test]
fn a_scheduled_clear_can_only_be_brought_forward() {
    let (mut cluster, _) = create_cluster_with_edit();
    let clear = EditOperation::Clear { edit_id: EDIT_ID };
    let offsets = [60, 60, 90, 30].map(|seconds| EditTarget::Offset(seconds * SECOND_US as i64));
    let results = (offsets.into_iter().chain([EditTarget::NextFrame; 2]))
        .map(|target| cluster.replica.submit_edit_at(None, "h0/video", clear, target).is_ok());
    assert_eq!(Vec::from_iter(results), [true, false, false, true, true, false]);
}

#[test]
fn the_publisher_of_a_removed_track_gets_its_pending_edit_and_the_verdict() {
    let (mut cluster, _) = create_cluster_with_edit();
    let operations = serde_json::json!([{"op": "remove_track", "track": "h0/video"}]);
    cluster.replica.change_manifest(operations);
    let mut connection = cluster.replica.connect_host(&create_join(0, 0)).unwrap();
    let has_edit = |message: &DirectorMessage| match message {
        DirectorMessage::Snapshot(snapshot) => !snapshot.edits.is_empty(),
        DirectorMessage::Update { update, .. } => matches!(update, SessionUpdate::EditChanged(_)),
        _ => false,
    };
    assert!(cluster.replica.drain_messages(&mut connection).iter().any(has_edit));
    cluster.send_report(0, HostReport::EditsDecided(vec![(EDIT_ID, TOO_LATE)]));
    cluster.advance_ms(STEP_MS);
    assert!(cluster.replica.drain_messages(&mut connection).iter().any(has_edit));
}

/// Returns the time for which a publisher is renewed while its edit is still pending. If a director
/// outage begins then, the publisher withholds the edit's track until the directors return.
fn measure_pending_renewal_ms() -> u64 {
    let (mut cluster, _) = create_cluster_with_edit();
    cluster.crash_host(0);
    let pending_steps = (0..400).filter(|_| {
        read_verdict_after(&mut cluster, STEP_MS) == Verdict::Pending
            && cluster.replica.get_session().members[&HostId(0)].is_publisher_unavailable
    });
    pending_steps.count() as u64 * STEP_MS
}

#[test]
fn the_verdict_follows_a_renewal_after_one_round_trip() {
    assert!(measure_pending_renewal_ms() <= 3 * STEP_MS);
}

#[test]
#[should_panic(expected = "the edit outlasts the renewal")]
fn known_issue_a_director_outage_can_begin_between_a_renewal_and_its_verdict() {
    assert_eq!(measure_pending_renewal_ms(), 0, "the edit outlasts the renewal");
}

#[test]
fn a_publisher_that_is_down_keeps_or_regains_its_edits_while_it_reports() {
    let (mut cluster, _) = create_cluster_with_edit();
    cluster.get_host(0).partition = None;
    assert_eq!(read_verdict_after(&mut cluster, 10_000), Verdict::Pending);
    let submit_blank = |cluster: &mut Cluster| {
        let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        (edit.verdict, edit.incarnation)
    };
    assert_eq!(submit_blank(&mut cluster), (Verdict::Pending, Incarnation(1)));
    cluster.get_host(0).has_director_link = false;
    cluster.advance_ms(3100);
    assert_eq!(submit_blank(&mut cluster).0, Verdict::Refused(Refusal::PublisherUnavailable));
    cluster.get_host(0).has_director_link = true;
    cluster.advance_ms(1100);
    assert_eq!(cluster.list_hosts(MemberStatus::Down), [0]);
    assert_eq!(submit_blank(&mut cluster), (Verdict::Pending, Incarnation(2)));
}

#[test]
fn the_clock_lead_of_a_host_is_that_of_its_latest_report_even_if_that_is_stale() {
    let mut cluster = Cluster::new(3);
    let reports = cluster.leader.get_reports(cluster.now, SESSION_ID);
    let report = HostMeasurement { clock_lead_us: 70_000, ..(*reports[&HostId(1)]).clone() };
    cluster.get_host(1).has_director_link = false;
    cluster.send_report(1, HostReport::Measurement(report));
    cluster.advance_ms(6000);
    let leads_us =
        [0, 1, 7].map(|index| cluster.leader.get_clock_lead_us(SESSION_ID, HostId(index)));
    assert_eq!(leads_us, [0, 70_000, 0]);
}
