use std::time::Duration;

use serde_json::json;
use trackmesh_protocol::api::{HealthLevel, RecordingState};
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::{DirectorMessage, HostReport};
use trackmesh_protocol::ids::{HostId, Incarnation, TrackId};
use trackmesh_protocol::incident::{Incident, IncidentUpdate};
use trackmesh_protocol::plan::{Degradation, DegradationState, PlanDelta};
use trackmesh_protocol::time::MonotonicTime;

use super::*;
use crate::test_harness::*;
use crate::*;

type HostIncident = Incident<HostId, TrackId>;

fn start_session(host_count: u32) -> Replica {
    let mut replica = Replica::new(host_count);
    (0..host_count).for_each(|index| _ = replica.connect_host(&create_join(index, 0)).unwrap());
    replica.timestamp.0 = 100 * SECOND_US;
    replica
}

/// Lasts from second 90 to 92.
fn create_incident(kind: IncidentKind) -> HostIncident {
    let incident = Incident::new(kind, SessionTimestamp(90 * SECOND_US));
    Incident { ended_at: Some(SessionTimestamp(92 * SECOND_US)), ..incident }
}

/// Of `h0/video`, which `h1` relayed.
fn create_freeze() -> HostIncident {
    Incident {
        tracks: [TrackId(0)].into(),
        suppliers: vec![HostId(0), HostId(1)],
        has_loss: true,
        ..create_incident(IncidentKind::Freeze)
    }
}

fn save_incident(replica: &mut Replica, index: u32, incident: HostIncident) {
    let (host, incarnation) = (HostId(index), Incarnation(1));
    let sequence = replica.get_session().incidents.get_saved_sequence(host, incarnation) + 1;
    let updates = vec![IncidentUpdate { id: sequence, sequence, incident }];
    let reports = vec![IncidentReport { host, incarnation, updates }];
    replica.apply_action(Action::SaveIncidents { session: SESSION_ID, reports }).unwrap();
}

fn set_status(replica: &mut Replica, index: u32, status: MemberStatus) {
    let (host, change) = (HostId(index), MemberChange::Status(status));
    let updates = vec![MemberUpdate { host, incarnation: Incarnation(1), change }];
    replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
}

fn set_shed_hosts(replica: &mut Replica, indexes: &[u32]) {
    let (state, cause) = (DegradationState::Shed, DegradationCause::UplinkCapacity);
    let entries = indexes.iter().map(|it| Degradation::new(TrackId(0), HostId(*it), state, cause));
    let base_version = replica.get_session().plan.version;
    let delta =
        PlanDelta { base_version, degradations: Some(entries.collect()), ..Default::default() };
    let uplinks = BTreeMap::new();
    replica.apply_action(Action::CommitPlan { session: SESSION_ID, delta, uplinks }).unwrap();
}

fn list_all(replica: &Replica) -> Vec<IncidentView> {
    list_incidents(replica.get_session(), &IncidentQuery::default()).incidents
}

fn get_health(replica: &Replica) -> (HealthLevel, Vec<String>) {
    let health = assess_health(replica.get_session(), replica.timestamp, &SilentHostCounts::new());
    (health.level, health.problems)
}

#[test]
fn a_freeze_gets_the_cause_that_a_host_on_its_path_has_reported() {
    use {FreezeCause as Cause, IncidentKind as Kind};
    for (index, kind, expected_cause, expected_host) in [
        (2, Kind::HostStalled, Cause::SubscriberFailed, Some("h2")),
        (0, Kind::HostOffline, Cause::PublisherFailed, Some("h0")),
        (0, Kind::EncoderStopped, Cause::EncoderStopped, Some("h0")),
        (1, Kind::HostStalled, Cause::RelayFailed, Some("h1")),
        (1, Kind::SlowUplink, Cause::SlowUplink, Some("h1")),
        (2, Kind::SlowDownlink, Cause::SlowDownlink, Some("h2")),
        (2, Kind::SlowUplink, Cause::PacketLoss, None),
        (3, Kind::HostStalled, Cause::PacketLoss, None),
    ] {
        let mut replica = start_session(4);
        save_incident(&mut replica, 2, create_freeze());
        save_incident(&mut replica, index, create_incident(kind));
        let freeze = &list_all(&replica)[0];
        let expected = (Some(expected_cause), expected_host);
        assert_eq!((freeze.cause, freeze.cause_host.as_deref()), expected, "kind={kind:?}");
    }
}

#[test]
fn the_freezes_of_one_failure_are_one_incident_whose_names_outlast_a_removal_and_a_snapshot() {
    let mut replica = start_session(5);
    replica.timestamp.0 = 91 * SECOND_US;
    set_status(&mut replica, 1, MemberStatus::Down);
    replica.timestamp.0 = 100 * SECOND_US;
    (2..4).for_each(|index| save_incident(&mut replica, index, create_freeze()));
    replica.change_manifest(json!(
        [0, 1].map(|it| json!({"op": "remove_host", "host": format!("h{it}")}))
    ));
    replica.state = decode(&encode_stored(&replica.state)).unwrap();

    let [freeze, failure] = &list_all(&replica)[..] else { panic!("{:?}", list_all(&replica)) };
    assert_eq!(freeze.description, "Frozen: the relay h1 failed or left");
    let hosts = freeze.hosts.iter().map(|it| format!("{} {}", it.host, it.tracks[0]));
    assert_eq!(Vec::from_iter(hosts), ["h2 h0/video", "h3 h0/video"]);
    assert_eq!(
        (failure.kind, failure.ended_at_us),
        (IncidentKind::HostDown, Some(replica.timestamp))
    );
    for (since_s, until_s, host, expected_count) in [
        (0, 89, None, 0),
        (0, 90, None, 1),
        (93, 200, None, 1),
        (0, 200, Some("ｈ１"), 2),
        (0, 200, Some("h4"), 0),
    ] {
        let [since_us, until_us] = [since_s, until_s].map(|seconds| Some(seconds * SECOND_US));
        let query = IncidentQuery { since_us, until_us, host: host.map(String::from), limit: None };
        let list = list_incidents(replica.get_session(), &query);
        assert_eq!(list.incidents.len(), expected_count, "query={query:?}");
    }
}

#[test]
fn shedding_is_logged_with_its_plan_and_explains_a_freeze() {
    let mut replica = start_session(3);
    replica.timestamp.0 = 90 * SECOND_US;
    set_shed_hosts(&mut replica, &[2]);
    assert_eq!(
        get_health(&replica),
        (HealthLevel::Critical, vec!["Subscriptions shed: h2".into()])
    );
    for indexes in [&[][..], &[2], &[]] {
        replica.timestamp.0 += SECOND_US;
        set_shed_hosts(&mut replica, indexes);
    }
    save_incident(&mut replica, 2, create_freeze());
    let [shed, freeze] = &list_all(&replica)[..] else { panic!("{:?}", list_all(&replica)) };
    assert_eq!(shed.description, "Subscriptions shed: the uplinks were full");
    assert_eq!((shed.hosts[0].occurrence_count, shed.ended_at_us), (2, Some(replica.timestamp)));
    assert_eq!(freeze.cause, Some(FreezeCause::Shed));
}

#[test]
fn health_follows_hosts_and_freezes() {
    assert_eq!(get_health(&Replica::new(3)), (HealthLevel::Idle, vec![]));
    let mut replica = start_session(3);
    assert_eq!(get_health(&replica), (HealthLevel::Ok, vec![]));
    let silent = assess_health(replica.get_session(), replica.timestamp, &[(SESSION_ID, 3)].into());
    assert_eq!((silent.level, silent.hosts_up, silent.hosts_down), (HealthLevel::Critical, 0, 3));
    set_status(&mut replica, 1, MemberStatus::Down);
    save_incident(&mut replica, 2, Incident { ended_at: None, ..create_freeze() });
    let problems = vec!["Down: h1".into(), "Frozen: h2".into()];
    assert_eq!(get_health(&replica), (HealthLevel::Critical, problems));
    set_status(&mut replica, 1, MemberStatus::Up);
    // The restart ends what the previous process can no longer end.
    replica.connect_host(&create_join(2, 1)).unwrap();
    let problems = vec!["Down recently: h1".into(), "Froze recently: h2".into()];
    assert_eq!(get_health(&replica), (HealthLevel::Warning, problems));
    assert_eq!(list_all(&replica).last().unwrap().kind, IncidentKind::HostRestarted);
    replica.timestamp.0 += 301 * SECOND_US;
    assert_eq!(get_health(&replica), (HealthLevel::Ok, vec![]));
}

#[test]
fn a_subscriber_that_alone_loses_several_suppliers_is_the_cause() {
    for (has_other_victim, expected_hosts) in [(false, &["h2"][..]), (true, &["h0", "h1"])] {
        let mut replica = start_session(4);
        let create_loss = |index| Incident {
            tracks: [TrackId(2 * index)].into(),
            suppliers: vec![HostId(index)],
            unreachable_supplier: Some(HostId(index)),
            ..create_freeze()
        };
        (0..2).for_each(|index| save_incident(&mut replica, 2, create_loss(index)));
        if has_other_victim {
            save_incident(&mut replica, 3, create_loss(0));
        }
        let hosts = list_all(&replica).into_iter().map(|it| it.cause_host.unwrap());
        assert_eq!(Vec::from_iter(hosts), expected_hosts);
    }
}

#[test]
fn a_wait_for_the_first_frame_is_a_freeze_only_if_the_encoder_had_stopped() {
    let mut replica = start_session(3);
    save_incident(
        &mut replica,
        2,
        Incident { is_initial: true, ended_at: None, ..create_freeze() },
    );
    assert_eq!((get_health(&replica), list_all(&replica)), ((HealthLevel::Ok, vec![]), vec![]));
    save_incident(&mut replica, 0, create_incident(IncidentKind::EncoderStopped));
    assert_eq!(get_health(&replica), (HealthLevel::Critical, vec!["Frozen: h2".into()]));
    assert!(list_all(&replica)[0].hosts[0].is_ongoing);
}

#[test]
fn shedding_outlasts_a_restart_of_the_subscriber_but_not_its_removal() {
    let mut replica = start_session(3);
    set_shed_hosts(&mut replica, &[2]);
    replica.connect_host(&create_join(2, 1)).unwrap();
    let shed = &list_all(&replica)[0];
    assert_eq!((shed.kind, shed.ended_at_us), (IncidentKind::Shed, None));
    replica.change_manifest(json!([{"op": "remove_host", "host": "h2"}]));
    assert_eq!(list_all(&replica)[0].ended_at_us, Some(replica.timestamp));
}

#[test]
fn the_longest_occurrence_of_an_outage_need_not_be_the_first() {
    let mut replica = start_session(2);
    for duration_s in [2, 9, 3] {
        set_status(&mut replica, 1, MemberStatus::Down);
        replica.timestamp.0 += duration_s * SECOND_US;
        set_status(&mut replica, 1, MemberStatus::Up);
        replica.timestamp.0 += SECOND_US;
    }
    let host = &list_all(&replica)[0].hosts[0];
    assert_eq!((host.occurrence_count, host.longest_us), (3, 9 * SECOND_US));
}

fn start_recording() -> Replica {
    let mut replica = start_session(3);
    replica.change_manifest(json!([{"op": "start_recording", "host": "h1"}]));
    let recording = create_incident(IncidentKind::Recording);
    let detail = Some("show_take-1".to_owned());
    save_incident(&mut replica, 1, Incident { ended_at: None, detail, ..recording });
    replica
}

fn get_recording(replica: &Replica, silent_count: usize) -> (RecordingState, Option<String>) {
    let mut list = list_recordings(replica.get_session(), &[(SESSION_ID, silent_count)].into());
    let status = list.recordings.remove(1).status;
    (status.state, status.directory)
}

#[test]
fn no_eviction_changes_the_state_of_a_recording() {
    let mut replica = start_recording();
    for _ in 0..2200 {
        save_incident(&mut replica, 1, Incident { ended_at: None, ..create_freeze() });
    }
    assert!(replica.get_session().incidents.evicted_through.is_some());
    assert_eq!(get_recording(&replica, 0), (RecordingState::Recording, Some("show_take-1".into())));
}

#[test]
fn a_recording_ends_when_its_host_fails() {
    let mut replica = start_recording();
    assert_eq!(get_recording(&replica, 3), (RecordingState::Waiting, None));
    let failed_at = replica.timestamp;
    set_status(&mut replica, 1, MemberStatus::Down);
    replica.timestamp.0 += 60 * SECOND_US;
    assert_eq!(list_all(&replica)[0].ended_at_us, Some(failed_at));
    replica.connect_host(&create_join(1, 1)).unwrap();
    assert_eq!(list_all(&replica)[0].ended_at_us, Some(failed_at));
    assert_eq!(get_recording(&replica, 0), (RecordingState::Waiting, None));
}

#[test]
fn the_freeze_and_recording_of_a_host_that_has_lost_only_its_peers_go_on() {
    let mut replica = start_recording();
    set_status(&mut replica, 1, MemberStatus::Down);
    save_incident(&mut replica, 1, Incident { ended_at: None, ..create_freeze() });
    replica.timestamp.0 += 12 * SECOND_US;
    assert!(list_all(&replica).iter().all(|incident| incident.ended_at_us.is_none()));
    replica.connect_host(&create_join(1, 1)).unwrap();
    assert!(list_all(&replica).iter().all(|it| it.ended_at_us == Some(replica.timestamp)));
}

#[test]
fn health_names_a_publisher_that_has_left_its_subscribers() {
    let mut replica = start_session(3);
    for (index, expected) in [(2, vec![]), (0, vec!["Left: h0".to_owned()])] {
        let (host, change) = (HostId(index), MemberChange::Left(Default::default()));
        let updates = vec![MemberUpdate { host, incarnation: Incarnation(1), change }];
        replica.apply_action(Action::UpdateMembers { session: SESSION_ID, updates }).unwrap();
        assert_eq!(get_health(&replica).1, expected);
    }
}

#[test]
fn a_flood_of_one_host_evicts_only_its_own_incidents() {
    let mut replica = start_session(4);
    save_incident(&mut replica, 2, create_freeze());
    for _ in 0..2200 {
        save_incident(&mut replica, 3, create_freeze());
    }
    let log = &replica.get_session().incidents;
    assert_eq!(
        (log.iter_records().count(), &*log.iter_records().next().unwrap().host),
        (2048, "h2")
    );
    assert_eq!(log.evicted_through, create_freeze().ended_at);
}

#[test]
fn the_reports_of_40_hosts_take_one_entry_and_a_new_leader_saves_them_once() {
    let mut replica = start_session(40);
    let mut connection = replica.connect_host(&replica.create_resume(2)).unwrap();
    replica.drain_messages(&mut connection);
    let (mut now, mut proposal_counts) = (MonotonicTime(0), Vec::new());
    for is_proposal_lost in [true, false, false] {
        let (mut leader, mut proposal_count) = (Leader::new(now, &replica.state), 0);
        for (index, step) in (0..40).cycle().zip(0..200) {
            now += Duration::from_millis(20);
            let kind = if index == 39 { IncidentKind::HostDown } else { IncidentKind::Freeze };
            let incident = Incident { kind, ..create_freeze() };
            let report =
                HostReport::Incidents(vec![IncidentUpdate { id: 7, sequence: 1, incident }]);
            let (session, host, incarnation) = (SESSION_ID, HostId(index), Incarnation(1));
            leader.handle_report(now, ForwardedReport { session, host, incarnation, report });
            leader.handle_timeout(now);
            while let Some(output) = leader.poll_output() {
                if let LeaderOutput::Propose(action @ Action::SaveIncidents { .. }) = output {
                    assert!(step >= 40, "the proposal at step={step} precedes a report");
                    proposal_count += 1;
                    if !is_proposal_lost {
                        replica.apply_action(action).unwrap();
                        leader.synchronize_state(now, &replica.state);
                    }
                }
            }
        }
        proposal_counts.push(proposal_count);
    }
    assert_eq!(proposal_counts, [1, 1, 0]);
    // No host can report a status, and a host learns nothing of the others' incidents.
    assert_eq!(replica.get_session().incidents.iter_records().count(), 39);
    assert_eq!(
        replica.drain_messages(&mut connection),
        [DirectorMessage::IncidentsSaved { through: 1 }]
    );
}

#[test]
fn a_stopped_encoder_freezes_a_subscriber_that_has_a_fault_of_its_own() {
    let mut replica = start_session(3);
    save_incident(&mut replica, 0, create_incident(IncidentKind::EncoderStopped));
    save_incident(&mut replica, 2, create_incident(IncidentKind::HostStalled));
    let wait = Incident { is_initial: true, ended_at: None, ..create_freeze() };
    save_incident(&mut replica, 2, wait);
    assert_eq!(get_health(&replica), (HealthLevel::Critical, vec!["Frozen: h2".into()]));
}
