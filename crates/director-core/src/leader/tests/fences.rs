use trackmesh_protocol::control::FenceConfirmation;
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::time::SessionTimestamp;

use super::*;

/// Hosts 0 and 3 fail or are cut off together, and host 0 joins again as `instance`.
fn create_cluster(instance: InstanceId) -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.crash_host(0);
    cluster.crash_host(3);
    cluster.advance_ms(6000);
    cluster.start_instance(0, instance);
    cluster.advance_ms(1000);
    cluster
}

fn confirm_fences(cluster: &mut Cluster, index: u32, delivered_through: Option<SessionTimestamp>) {
    let revision = cluster.replica.get_session().revision;
    let confirmation = FenceConfirmation { revision, delivered_through };
    cluster.send_report(index, HostReport::FencesApplied(confirmation));
    cluster.advance_ms(STEP_MS);
}

/// Submits a blank that host 0 accepts. Returns the kind of its verdict and the exposed hosts.
fn settle_blank(cluster: &mut Cluster) -> (&'static str, Vec<String>) {
    let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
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
    assert_eq!(settle_blank(&mut create_cluster(InstanceId(0))), ("accepted", vec![]));
}

#[test]
fn an_edit_after_a_replacement_is_not_accepted_until_every_host_has_the_fence() {
    let mut cluster = create_cluster(InstanceId(1));
    [1, 2].into_iter().for_each(|index| confirm_fences(&mut cluster, index, None));
    assert_eq!(settle_blank(&mut cluster), ("pending", vec![]));
    confirm_fences(&mut cluster, 4, None);
    cluster.replace_leader();
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h3".to_owned()]));

    let stale = FenceConfirmation { revision: 1, delivered_through: None };
    cluster.send_report(3, HostReport::FencesApplied(stale));
    assert_eq!(settle_blank(&mut cluster).0, "indeterminate");

    let delivered_through = SessionTimestamp(cluster.replica.timestamp.0 + 2 * SECOND_US);
    confirm_fences(&mut cluster, 3, Some(delivered_through));
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h3".to_owned()]));
    cluster.advance_ms(1100);
    assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
}

#[test]
fn a_restart_of_the_replacement_keeps_the_fence_and_a_restart_of_the_subscriber_ends_it() {
    let mut cluster = create_cluster(InstanceId(1));
    cluster.start_instance(0, InstanceId(1));
    [1, 2, 4].into_iter().for_each(|index| confirm_fences(&mut cluster, index, None));
    assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h3".to_owned()]));
    cluster.start_host(3);
    assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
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
        assert_eq!(settle_blank(&mut cluster), ("indeterminate", vec!["h2".to_owned()]));
        assert!(cluster.replica.connect_host(&old_resume).is_err());
        assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
    }
}

#[test]
fn a_removal_that_the_publisher_has_confirmed_does_not_affect_its_replacement() {
    let mut cluster = Cluster::new(3);
    cluster.crash_host(2);
    cluster.replica.change_manifest(serde_json::json!([{"op": "remove_host", "host": "h2"}]));
    confirm_fences(&mut cluster, 0, None);
    cluster.start_instance(0, InstanceId(1));
    confirm_fences(&mut cluster, 1, None);
    assert_eq!(settle_blank(&mut cluster), ("accepted", vec![]));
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
    assert_eq!(record.exposed_hosts, ["h3"]);
}

#[test]
fn the_pending_edit_of_a_removed_publisher_names_the_hosts_that_are_cut_off() {
    let mut cluster = Cluster::new(5);
    [0, 3].into_iter().for_each(|index| cluster.crash_host(index));
    let edit = cluster.replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
    cluster.replica.change_manifest(serde_json::json!([{"op": "remove_host", "host": "h0"}]));
    cluster.advance_ms(3000);
    assert_eq!(cluster.replica.get_session().edits.get(edit.id).unwrap().exposed_hosts, ["h3"]);
}
