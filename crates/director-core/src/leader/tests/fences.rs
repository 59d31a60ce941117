use trackmesh_protocol::control::{
    Checkpoint, FenceConfirmation, FinalTimestamps, ProcessHistory, RetainedState,
};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::time::SessionTimestamp;

use super::*;

/// The time after which no frame of a stopped process can be ahead of the clock.
const MAX_LEAD_MS: u64 = 1000;

/// Hosts 0 and 3 fail or are cut off together, and host 0 joins again as `instance`.
fn create_cluster(instance: InstanceId) -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.crash_host(0);
    cluster.crash_host(3);
    cluster.advance_ms(6000);
    cluster.start_instance(0, instance);
    cluster.advance_ms(200);
    cluster
}

fn confirm_fences(cluster: &mut Cluster, index: u32, delivered_through: Option<SessionTimestamp>) {
    let revision = cluster.replica.get_session().revision;
    let confirmation = FenceConfirmation { revision, delivered_through, ..Default::default() };
    cluster.send_report(index, HostReport::FencesApplied(confirmation));
    cluster.advance_ms(STEP_MS);
}

/// Submits a blank with an offset of 300 ms that host 0 accepts. Returns the kind of its verdict and the exposed hosts.
fn settle_blank(cluster: &mut Cluster) -> (&'static str, Vec<String>) {
    settle_blank_at(cluster, 300_000)
}

fn settle_blank_at(cluster: &mut Cluster, offset_us: i64) -> (&'static str, Vec<String>) {
    let target = crate::EditTarget::Offset(offset_us);
    let edit =
        cluster.replica.submit_edit_at(None, "h0/video", EditOperation::Blank, target).unwrap();
    let verdict = Verdict::Accepted { target: edit.target.unwrap() };
    cluster.send_report(0, HostReport::EditsDecided(vec![(edit.id, verdict)]));
    cluster.advance_ms(STEP_MS);
    let record = cluster.replica.get_session().edits.get(edit.id).unwrap();
    let kind = match record.edit.verdict {
        Verdict::Pending => "pending",
        Verdict::Accepted { .. } => "accepted",
        Verdict::Indeterminate { .. } => "indeterminate",
        Verdict::Refused(_) => "refused",
    };
    (kind, record.exposed_hosts.clone())
}

#[test]
fn an_edit_after_a_restart_is_accepted_although_another_host_is_down() {
    let mut cluster = create_cluster(InstanceId(0));
    [0, 1, 2, 4].into_iter().for_each(|index| confirm_fences(&mut cluster, index, None));
    assert_exposed(&mut cluster, "h3");
    cluster.advance_ms(MAX_LEAD_MS);
    assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
}

#[test]
fn an_edit_after_a_replacement_is_not_accepted_until_every_host_has_the_fence() {
    let mut cluster = create_cluster(InstanceId(1));
    [1, 2].into_iter().for_each(|index| confirm_fences(&mut cluster, index, None));
    assert_eq!(settle_blank(&mut cluster), ("pending", vec![]));
    confirm_fences(&mut cluster, 4, None);
    cluster.replace_leader();
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h0".into(), "h3".into()]));

    let stale = FenceConfirmation { revision: 1, delivered_through: None, ..Default::default() };
    cluster.send_report(3, HostReport::FencesApplied(stale));
    assert_eq!(settle_blank(&mut cluster).0, "indeterminate");

    let delivered_through = SessionTimestamp(cluster.replica.timestamp.0 + 2 * SECOND_US);
    confirm_fences(&mut cluster, 3, Some(delivered_through));
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h0".into(), "h3".into()]));
    cluster.advance_ms(1800);
    assert_only_publisher_is_exposed(&mut cluster);
}

#[test]
fn a_restart_of_the_replacement_keeps_the_fence_and_a_restart_of_the_subscriber_ends_it() {
    let mut cluster = create_cluster(InstanceId(1));
    cluster.start_instance(0, InstanceId(1));
    [0, 1, 2, 4].into_iter().for_each(|index| confirm_fences(&mut cluster, index, None));
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h0".into(), "h3".into()]));
    cluster.start_host(3);
    cluster.advance_ms(MAX_LEAD_MS);
    assert_only_publisher_is_exposed(&mut cluster);
}

#[test]
fn a_host_that_is_removed_in_a_partition_stays_exposed_until_the_old_publisher_is_fenced() {
    for is_removed_first in [true, false] {
        let mut cluster = Cluster::new(3);
        let old_resume = cluster.replica.create_resume(0);
        [0, 2].into_iter().for_each(|index| cluster.crash_host(index));
        for removes_host in [is_removed_first, !is_removed_first] {
            if removes_host {
                cluster
                    .replica
                    .change_manifest(serde_json::json!([{"op": "remove_host", "host": "h2"}]));
            } else {
                cluster.start_instance(0, InstanceId(1));
            }
        }
        cluster.advance_ms(1000);
        confirm_fences(&mut cluster, 1, None);
        assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h0".into(), "h2".into()]));
        assert!(cluster.replica.connect_host(&old_resume).is_err());
        cluster.advance_ms(MAX_LEAD_MS);
        assert_eq!(settle_blank(&mut cluster).0, "indeterminate");
        let (state, timestamp) = (&cluster.replica.state, cluster.replica.timestamp);
        let mut connection =
            crate::HostConnection::open_for_exit_report(state, &old_resume, timestamp).unwrap();
        let timestamps = FinalTimestamps { sent_through: Some(timestamp), received_through: None };
        let message =
            trackmesh_protocol::control::HostMessage::Report(HostReport::Left(timestamps));
        let report = connection.handle_message(None, message, timestamp).unwrap();
        cluster.leader.handle_report(cluster.now, report);
        cluster.advance_ms(STEP_MS);
        assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
    }
}

#[test]
fn a_removal_that_the_publisher_has_confirmed_does_not_affect_its_replacement() {
    let mut cluster = Cluster::new(3);
    cluster.crash_host(2);
    cluster.replica.change_manifest(serde_json::json!([{"op": "remove_host", "host": "h2"}]));
    confirm_fences(&mut cluster, 0, None);
    cluster.advance_ms(MAX_LEAD_MS);
    cluster.start_instance(0, InstanceId(1));
    confirm_fences(&mut cluster, 1, None);
    assert_only_publisher_is_exposed(&mut cluster);
}

#[test]
fn an_indeterminate_edit_names_a_subscriber_whose_replaced_process_may_be_with_the_publisher() {
    let mut cluster = Cluster::new(5);
    [0, 3].into_iter().for_each(|index| cluster.crash_host(index));
    cluster.start_instance(3, InstanceId(1));
    let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    for _ in 0..400 {
        (1..5).for_each(|index| confirm_fences(&mut cluster, index, None));
    }
    let record = cluster.replica.get_session().edits.get(edit.id).unwrap();
    assert!(matches!(record.edit.verdict, Verdict::Indeterminate { .. }), "{record:?}");
    assert_eq!(record.exposed_hosts, ["h0", "h3"]);
}

#[test]
fn the_pending_edit_of_a_removed_publisher_names_the_hosts_that_are_cut_off() {
    let mut cluster = Cluster::new(5);
    [0, 3].into_iter().for_each(|index| cluster.crash_host(index));
    let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    cluster.replica.change_manifest(serde_json::json!([{"op": "remove_host", "host": "h0"}]));
    cluster.advance_ms(3000);
    assert_eq!(
        cluster.replica.get_session().edits.get(edit.id).unwrap().exposed_hosts,
        ["h0", "h3"]
    );
}

fn assert_exposed(cluster: &mut Cluster, name: &str) {
    let (kind, names) = settle_blank(cluster);
    assert_eq!(kind, "indeterminate");
    assert!(names.iter().any(|other| other == name), "names={names:?}");
}

/// Only the readers on the machine of a replaced process of host 0 may lack an edit.
fn assert_only_publisher_is_exposed(cluster: &mut Cluster) {
    assert_eq!(settle_blank(cluster), ("indeterminate", vec!["h0".into()]));
    confirm_stopped(cluster, "h0");
    assert_eq!(settle_blank(cluster), ("accepted", vec![]));
}

/// Removes host 0, adds it again with its video track, and starts it as another instance.
fn replace_publisher_by_removal(cluster: &mut Cluster) {
    cluster.replica.change_manifest(serde_json::json!([
        {"op": "remove_host", "host": "h0"},
        {"op": "add_host", "host": "h0"},
        {"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 100_000},
    ]));
    cluster.replica.invite_host(0);
    cluster.start_instance(0, InstanceId(2));
}

#[test]
fn a_publisher_that_is_removed_and_added_again_keeps_its_fences() {
    for is_replaced_first in [false, true] {
        let mut cluster = Cluster::new(4);
        [0, 3].into_iter().for_each(|index| cluster.crash_host(index));
        cluster.advance_ms(6000);
        if is_replaced_first {
            cluster.replica.invite_host(0);
        }
        replace_publisher_by_removal(&mut cluster);
        (0..3).for_each(|index| confirm_fences(&mut cluster, index, None));
        cluster.advance_ms(100_000);
        assert_exposed(&mut cluster, "h3");
        confirm_fences(&mut cluster, 3, None);
        cluster.start_instance(0, InstanceId(2));
        (0..4).for_each(|index| confirm_fences(&mut cluster, index, None));
        assert_only_publisher_is_exposed(&mut cluster);
    }
}

/// Hosts 0 and 3 fail or are cut off together, and other instances replace them in `order`.
fn create_cluster_with_replaced_pair(order: [u32; 2]) -> Cluster {
    let mut cluster = Cluster::new(4);
    for index in order {
        cluster.start_instance(index, InstanceId(1));
    }
    (0..4).for_each(|index| confirm_fences(&mut cluster, index, None));
    cluster.advance_ms(100_000);
    cluster
}

#[test]
fn a_replacement_does_not_confirm_a_fence_for_the_process_that_it_replaced() {
    for order in [[0, 3], [3, 0]] {
        assert_exposed(&mut create_cluster_with_replaced_pair(order), "h3");
    }
}

#[test]
fn a_replacement_that_the_publisher_has_confirmed_does_not_affect_its_own() {
    let mut cluster = Cluster::new(4);
    for index in [3, 0] {
        cluster.start_instance(index, InstanceId(1));
        (0..4).for_each(|index| confirm_fences(&mut cluster, index, None));
    }
    cluster.advance_ms(MAX_LEAD_MS);
    assert_only_publisher_is_exposed(&mut cluster);
}

#[test]
fn a_restarted_publisher_cannot_accept_a_target_that_a_subscriber_has_passed() {
    let mut cluster = Cluster::new(3);
    cluster.start_host(0);
    let delivered_through = SessionTimestamp(cluster.replica.timestamp.0 + 900_000);
    (0..2).for_each(|index| confirm_fences(&mut cluster, index, None));
    confirm_fences(&mut cluster, 2, Some(delivered_through));
    assert_exposed(&mut cluster, "h2");
    cluster.advance_ms(1100);
    assert_eq!(settle_blank(&mut cluster).0, "accepted");
}

#[test]
fn a_host_stays_exposed_after_any_number_of_replacements() {
    let mut cluster = create_cluster_with_replaced_pair([0, 3]);
    let encoded_sizes = Vec::from_iter((2..60).map(|instance| {
        cluster.start_instance(0, InstanceId(instance));
        (0..4).for_each(|index| confirm_fences(&mut cluster, index, None));
        trackmesh_protocol::codec::encode_stored(cluster.replica.get_session()).len()
    }));
    assert!(encoded_sizes[57] < encoded_sizes[20] + 1000, "encoded_sizes={encoded_sizes:?}");
    assert_exposed(&mut cluster, "h3");
}

#[test]
fn the_crew_can_confirm_that_either_replaced_process_has_stopped() {
    let confirm_stopped = |cluster: &mut Cluster, host: &str| {
        let action = Action::ConfirmStopped {
            session: SESSION_NAME.into(),
            host: host.into(),
            revision: None,
        };
        let result = cluster.replica.apply_action(action);
        cluster.advance_ms(MAX_LEAD_MS);
        result
    };
    for host in ["h0", "h3"] {
        let mut cluster = create_cluster_with_replaced_pair([0, 3]);
        assert!(confirm_stopped(&mut cluster, "unknown").is_err());
        confirm_stopped(&mut cluster, "h1").unwrap();
        assert_exposed(&mut cluster, "h3");
        let previous = cluster.replica.get_session().clone();
        confirm_stopped(&mut cluster, host).unwrap();
        let session = cluster.replica.get_session();
        let record = session.list_changed_edits(&previous).next().unwrap();
        assert_eq!(previous.list_unconfirmed_hosts(record), ["h0", "h3"]);
        if host == "h0" {
            assert!(session.list_unconfirmed_hosts(record).is_empty());
            assert_eq!(settle_blank(&mut cluster).0, "accepted");
        } else {
            assert_eq!(session.list_unconfirmed_hosts(record), ["h0"]);
            assert_only_publisher_is_exposed(&mut cluster);
        }
    }

    // The statement does not cover a process that is only down.
    let mut cluster = create_cluster(InstanceId(1));
    [1, 2, 4].into_iter().for_each(|index| confirm_fences(&mut cluster, index, None));
    confirm_stopped(&mut cluster, "h3").unwrap();
    assert_exposed(&mut cluster, "h3");
}

#[test]
fn a_publisher_that_reports_its_exit_needs_no_confirmation_of_a_host_that_is_down() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::new(4);
        cluster.crash_host(3);
        cluster.advance_ms(6000);
        let sent_through = SessionTimestamp(cluster.replica.timestamp.0 + SECOND_US / 2);
        let timestamps =
            FinalTimestamps { sent_through: Some(sent_through), received_through: None };
        if is_removed {
            cluster.replica.invite_host(0);
            cluster.advance_ms(STEP_MS);
        }
        cluster.send_report(0, HostReport::Left(timestamps));
        cluster.advance_ms(STEP_MS);
        replace_publisher_by_removal(&mut cluster);
        let connection = &mut cluster.hosts.get_mut(&HostId(0)).unwrap().connection;
        let messages = cluster.replica.drain_messages(connection);
        assert_eq!(messages.last(), Some(&DirectorMessage::EarlierTimestamp(sent_through)));
        assert_eq!(settle_blank_at(&mut cluster, 1_000_000).0, "accepted");
    }
}

#[test]
fn a_past_target_that_an_ended_incarnation_may_have_sent_is_refused() {
    let mut cluster = create_cluster(InstanceId(0));
    let target = EditTarget::Timestamp(cluster.replica.timestamp);
    for duration_ms in [1000, 100_000] {
        cluster.advance_ms(duration_ms);
        let edit = cluster.replica.submit_edit_at(None, "h0/video", EditOperation::Blank, target);
        assert!(matches!(edit.unwrap().verdict, Verdict::Refused(_)));
    }
}

#[test]
fn a_process_exposes_other_hosts_only_if_it_has_had_a_track() {
    let add = serde_json::json!([{"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 100_000}]);
    let remove = serde_json::json!([{"op": "remove_track", "track": "h0/video"}]);
    for (had_track, expected) in [(false, "accepted"), (true, "indeterminate")] {
        let mut cluster = Cluster::from_replica(Replica::new(0));
        for index in 0..2 {
            let operations = serde_json::json!([{"op": "add_host", "host": format!("h{index}")}]);
            cluster.replica.change_manifest(operations);
            cluster.replica.invite_host(index);
            cluster.start_host(index);
        }
        if had_track {
            [&add, &remove].into_iter().for_each(|it| cluster.replica.change_manifest(it.clone()));
        }
        cluster.advance_ms(1000);
        (0..2).for_each(|index| cluster.start_host(index));
        confirm_fences(&mut cluster, 0, None);
        cluster.replica.change_manifest(add.clone());
        assert_eq!(settle_blank(&mut cluster).0, expected);
    }
}

#[test]
fn an_indeterminate_edit_names_a_subscriber_that_was_removed_and_added_again() {
    let mut cluster = Cluster::new(5);
    [0, 3].into_iter().for_each(|index| cluster.crash_host(index));
    cluster.replica.change_manifest(serde_json::json!([
        {"op": "remove_host", "host": "h3"},
        {"op": "add_host", "host": "h3"},
    ]));
    cluster.replica.invite_host(3);
    cluster.start_instance(3, InstanceId(1));
    cluster.advance_ms(100_000);
    let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    for _ in 0..200 {
        (1..5).for_each(|index| confirm_fences(&mut cluster, index, None));
    }
    let session = cluster.replica.get_session();
    assert_eq!(session.list_unconfirmed_hosts(session.edits.get(edit.id).unwrap()), ["h0", "h3"]);
}

#[test]
fn a_fence_of_earlier_rules_replays_unchanged_and_holds_after_the_upgrade() {
    let mut replica = Replica::with_rules(4, RulesVersion::V2);
    (0..4).for_each(|index| _ = replica.connect_host(&create_join(index, 1)).unwrap());
    let mut cluster = Cluster::from_replica(replica);
    cluster.start_instance(0, InstanceId(1));
    (1..3).for_each(|index| cluster.start_host(index));
    cluster.advance_ms(20_000);
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h3".into()]));
    cluster.replica.rules_version = RulesVersion::V3;
    assert_exposed(&mut cluster, "h3");
    // The upgraded hosts derive other instances.
    (0..4).for_each(|index| cluster.start_instance(index, InstanceId(2)));
    // The joins of the earlier rules assume a lead of 12 s.
    cluster.advance_ms(12_000);
    cluster.replica.rules_version = RulesVersion::CURRENT;
    assert_only_publisher_is_exposed(&mut cluster);
}

fn confirm_stopped(cluster: &mut Cluster, host: &str) {
    let action =
        Action::ConfirmStopped { session: SESSION_NAME.into(), host: host.into(), revision: None };
    cluster.replica.apply_action(action).unwrap();
    cluster.advance_ms(MAX_LEAD_MS);
}

#[test]
fn an_edit_is_not_accepted_while_an_ended_process_may_have_local_readers() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::new(3);
        // The directors cannot distinguish this from a partition in which the process keeps running.
        cluster.crash_host(0);
        cluster.advance_ms(6000);
        if is_removed {
            cluster
                .replica
                .change_manifest(serde_json::json!([{"op": "remove_host", "host": "h0"}]));
            (1..3).for_each(|index| confirm_fences(&mut cluster, index, None));
            cluster.advance_ms(100_000);
            cluster.replica.change_manifest(serde_json::json!([{"op": "add_host", "host": "h0"}]));
            replace_publisher_by_removal(&mut cluster);
        } else {
            cluster.start_instance(0, InstanceId(1));
        }
        (0..3).for_each(|index| confirm_fences(&mut cluster, index, None));
        for duration_ms in [MAX_LEAD_MS, 100_000] {
            cluster.advance_ms(duration_ms);
            assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h0".into()]));
        }
        let session = cluster.replica.get_session();
        assert_eq!(
            session.list_unconfirmed_hosts(session.edits.list_records().last().unwrap()),
            ["h0"]
        );
        confirm_stopped(&mut cluster, "h0");
        assert_eq!(settle_blank(&mut cluster).0, "accepted");
    }
}

#[test]
fn a_join_proves_the_exit_of_exactly_the_processes_that_it_names() {
    for (exited_id, expected) in [(7, "accepted"), (6, "indeterminate")] {
        let mut cluster = Cluster::new(2);
        for (id, exited_ids) in [(7, vec![]), (8, vec![exited_id])] {
            let instance = InstanceId(id - 7);
            let hello = Hello {
                intent: HelloIntent::Join { nonce: id, instance, addresses: Vec::new() },
                process_history: ProcessHistory { id: Some(id), exited_ids },
                ..create_join(0, 0)
            };
            cluster.get_host(0).connection = cluster.replica.connect_host(&hello).unwrap();
        }
        cluster.advance_ms(MAX_LEAD_MS);
        (0..2).for_each(|index| confirm_fences(&mut cluster, index, None));
        assert_eq!(settle_blank(&mut cluster).0, expected);
    }
}

#[test]
fn a_session_that_is_created_again_awaits_the_processes_of_the_deleted_one() {
    let exposed = Vec::from(["h0", "h1"].map(String::from));
    for (evidence, expected) in [
        ("none", exposed.clone()),
        ("second deletion", exposed),
        ("exit before the creation", vec![]),
        ("exit after the creation", vec![]),
        ("same instance", vec![]),
        ("confirmation", vec![]),
    ] {
        let mut cluster = Cluster::new(2);
        let report_exit = |cluster: &mut Cluster| {
            cluster.send_report(0, HostReport::Left(FinalTimestamps::default()));
            cluster.run_leader();
        };
        for _ in 0..if evidence == "second deletion" { 2 } else { 1 } {
            let session = || SESSION_NAME.into();
            cluster.replica.apply_action(Action::EndSession { session: session() }).unwrap();
            if evidence == "exit before the creation" {
                report_exit(&mut cluster);
            }
            let stored = trackmesh_protocol::codec::encode_stored(&cluster.replica.state);
            cluster.replica.state = trackmesh_protocol::codec::decode(&stored).unwrap();
            cluster.replica.apply_action(Action::CreateSession { session: session() }).unwrap();
        }
        cluster.replica.change_manifest(serde_json::json!([
            {"op": "add_host", "host": "h0"},
            {"op": "add_host", "host": "h1"},
            {"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 100_000},
            {"op": "subscribe", "host": "h1", "track": "h0/video"},
        ]));
        if evidence == "exit after the creation" {
            report_exit(&mut cluster);
        }
        for index in 0..2 {
            cluster.replica.invite_host(index);
            cluster.start_instance(index, InstanceId((evidence != "same instance").into()));
        }
        if evidence == "confirmation" {
            let action = Action::ConfirmStopped {
                session: SESSION_NAME.into(),
                host: "h0".into(),
                revision: None,
            };
            cluster.replica.apply_action(action).unwrap();
        }
        let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        let accepted = Verdict::Accepted { target: edit.target.unwrap() };
        cluster.send_report(0, HostReport::EditsDecided(vec![(edit.id, accepted)]));
        cluster.run_leader();
        let record =
            cluster.replica.state.find_session(SESSION_NAME).unwrap().edits.get(edit.id).unwrap();
        assert_eq!(record.exposed_hosts, expected, "evidence={evidence}");
        assert_eq!(record.edit.verdict == accepted, expected.is_empty(), "evidence={evidence}");
    }
}

/// Joins the process of host `index` that is `instance`, and that started at `instance` microseconds.
/// `ended` has its last checkpoint and final timestamps. Returns its new checkpoint, unless it is rejected.
fn join_process(
    cluster: &mut Cluster,
    (index, instance): (u32, u64),
    ended: Option<(Checkpoint, FinalTimestamps)>,
) -> Option<Checkpoint> {
    let (nonce, addresses) = (cluster.now.0 as u64 + 1, Vec::new());
    let hello = Hello {
        intent: HelloIntent::Join { nonce, instance: InstanceId(instance), addresses },
        // A process learns its start time from its first join.
        started_at: ended.map(|_| SessionTimestamp(instance)),
        retained: ended.map(|(checkpoint, final_timestamps)| RetainedState {
            checkpoint,
            tracks: BTreeMap::new(),
            is_private: false,
            unedited_tracks: Vec::new(),
            has_running_predecessor: false,
            off_air: Default::default(),
            final_timestamps,
        }),
        ..create_join(index, 0)
    };
    cluster.get_host(index).connection = cluster.replica.connect_host(&hello).ok()?;
    let checkpoint = cluster.replica.create_checkpoint(index);
    (0..3).for_each(|index| confirm_fences(cluster, index, None));
    Some(checkpoint)
}

#[test]
fn the_final_timestamps_of_rejoins_decide_the_verdict_after_two_replacements() {
    let accepted = ("accepted", vec![]);
    let indeterminate = ("indeterminate", vec!["h0".into(), "h1".into()]);
    for (rules_version, sent_lead_us, received_lead_us, expected) in [
        (RulesVersion::CURRENT, 0, 0, &accepted),
        (RulesVersion::CURRENT, 0, 900_000, &accepted),
        (RulesVersion::CURRENT, 900_000, 900_000, &indeterminate),
        (RulesVersion::V4, 0, 0, &indeterminate),
    ] {
        let mut cluster = Cluster::from_replica(Replica::with_rules(3, rules_version));
        (0..3).for_each(|index| cluster.start_host(index));
        cluster.advance_ms(5000);
        let [sent_through, received_through] = [sent_lead_us, received_lead_us]
            .map(|lead_us| Some(SessionTimestamp(cluster.replica.timestamp.0 + lead_us)));
        let timestamps = FinalTimestamps { sent_through, received_through };
        let old = [0, 1].map(|index| cluster.replica.create_checkpoint(index));
        let new = [0, 1].map(|index| join_process(&mut cluster, (index, 1), None).unwrap());
        for index in 0..2 {
            let mut rejoin_process = |instance, checkpoint| {
                join_process(&mut cluster, (index as u32, instance), Some((checkpoint, timestamps)))
            };
            let last_checkpoint = rejoin_process(0, old[index]).unwrap();
            rejoin_process(1, new[index]).unwrap();
            assert!(rejoin_process(0, last_checkpoint).is_none());
        }
        assert_eq!(
            settle_blank(&mut cluster),
            *expected,
            "rules_version={rules_version:?} timestamps={timestamps:?}"
        );
    }
}

#[test]
fn an_edit_is_not_accepted_if_a_replaced_process_has_run_past_its_target() {
    // The target leads by 1 s.
    for delay_ms in [500, 1500] {
        for has_exit_report in [false, true] {
            // Without a report, the frames of the process may have led its stop by 1 s.
            let expected = if has_exit_report && delay_ms < 1000 { vec![] } else { vec!["h0"] };
            let mut cluster = Cluster::new(3);
            let incarnation = cluster.get_host(0).connection.incarnation;
            cluster.start_instance(0, InstanceId(1));
            (0..3).for_each(|index| confirm_fences(&mut cluster, index, None));
            let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
            cluster.advance_ms(delay_ms);
            let action = if has_exit_report {
                let sent_through = Some(cluster.replica.timestamp);
                let change =
                    MemberChange::Left(FinalTimestamps { sent_through, received_through: None });
                let updates = vec![MemberUpdate { host: HostId(0), incarnation, change }];
                Action::UpdateMembers { session: SESSION_ID, updates }
            } else {
                Action::ConfirmStopped {
                    session: SESSION_NAME.into(),
                    host: "h0".into(),
                    revision: None,
                }
            };
            cluster.replica.apply_action(action).unwrap();
            let accepted = Verdict::Accepted { target: edit.target.unwrap() };
            cluster.send_report(0, HostReport::EditsDecided(vec![(edit.id, accepted)]));
            cluster.advance_ms(STEP_MS);
            let record = cluster.replica.get_session().edits.get(edit.id).unwrap();
            assert_eq!(record.exposed_hosts, expected, "has_exit_report={has_exit_report}");
            assert_eq!(record.edit.verdict == accepted, expected.is_empty());
        }
    }
}

#[test]
fn a_renewed_publisher_accepts_a_target_that_only_another_of_its_tracks_has_passed() {
    let mut cluster = Cluster::new(3);
    let incarnation = cluster.get_host(0).connection.incarnation;
    let change = MemberChange::RenewPublisher { ended: incarnation };
    let updates = vec![MemberUpdate { host: HostId(0), incarnation, change }];
    cluster.replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
    let timestamp = SessionTimestamp(cluster.replica.timestamp.0 + 3 * SECOND_US);
    let confirmation = FenceConfirmation {
        revision: cluster.replica.get_session().revision,
        sent_through: Some((incarnation, Some(timestamp))),
        ..Default::default()
    };
    (1..3).for_each(|index| confirm_fences(&mut cluster, index, None));
    cluster.send_report(0, HostReport::FencesApplied(confirmation));
    cluster.advance_ms(STEP_MS);
    assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
}

#[test]
fn an_edit_is_not_accepted_within_the_frame_lead_of_an_unreported_stop() {
    let mut cluster = Cluster::new(3);
    cluster.start_instance(0, InstanceId(1));
    (0..3).for_each(|index| confirm_fences(&mut cluster, index, None));
    let action =
        Action::ConfirmStopped { session: SESSION_NAME.into(), host: "h0".into(), revision: None };
    cluster.replica.apply_action(action).unwrap();
    assert_eq!(settle_blank_at(&mut cluster, 500_000), ("indeterminate", vec!["h0".into()]));
    cluster.advance_ms(MAX_LEAD_MS);
    assert_eq!(settle_blank_at(&mut cluster, 0).0, "accepted");
}

#[test]
fn a_delayed_stop_confirmation_does_not_cover_a_later_replacement() {
    for is_delayed in [false, true] {
        let mut cluster = Cluster::new(3);
        cluster.start_instance(0, InstanceId(1));
        cluster.advance_ms(200);
        let early_revision = cluster.replica.get_session().revision;
        cluster.start_instance(0, InstanceId(2));
        (0..3).for_each(|index| confirm_fences(&mut cluster, index, None));
        let late_revision = cluster.replica.get_session().revision;
        let revision = Some(if is_delayed { early_revision } else { late_revision });
        let action =
            Action::ConfirmStopped { session: SESSION_NAME.into(), host: "h0".into(), revision };
        cluster.replica.apply_action(action).unwrap();
        cluster.advance_ms(MAX_LEAD_MS);
        let expected = if is_delayed { "indeterminate" } else { "accepted" };
        assert_eq!(settle_blank(&mut cluster).0, expected);
    }
}
