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
