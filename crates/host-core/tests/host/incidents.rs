use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_protocol::control::{DirectorMessage, HostReport, SessionUpdate};
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::incident::{Incident, IncidentKind, IncidentUpdate};

use crate::network::Network;
use crate::subscriptions::build_subscription;

fn create_network(host_count: usize) -> Network {
    let mut network = Network::new(host_count);
    let operations: Arc<[_]> = (1..host_count).map(build_subscription).collect();
    for index in 0..host_count {
        let operations = operations.clone();
        network.send_update(index, SessionUpdate::ManifestChanged { version: 2, operations });
    }
    network.manifest = network.manifest.apply_operations(&operations).unwrap().into();
    network
}

/// Host 1 relays to host 2, which has no other path.
fn start_chain() -> Network {
    let mut network = create_network(3);
    network.set_route(&[(1, 0, None), (2, 1, None)]);
    run_show(&mut network, 1000, true);
    network
}

fn run_show(network: &mut Network, duration_ms: u64, is_publishing: bool) {
    for _ in 0..duration_ms / 250 {
        match is_publishing {
            true => {
                network.publish_frame(None, true, &[1]).unwrap();
                network.publish_frames(7);
                network.advance_time(19);
            }
            false => network.advance_time(250),
        }
        for host in network.hosts.iter_mut().filter(|host| !host.is_paused) {
            host.core.review_incidents(network.now, |_| false);
        }
    }
}

fn reconnect_director(network: &mut Network, index: usize) {
    let (host, timestamp) = (network.get_host_id(index), network.get_timestamp());
    let core = &mut network.hosts[index].core;
    core.handle_director_connected(network.now, Default::default());
    let incarnation = core.get_status(network.now).incarnation.unwrap();
    core.handle_director_message(
        network.now,
        DirectorMessage::Welcome { host, incarnation, timestamp },
    );
}

fn take_updates(network: &mut Network, index: usize) -> Vec<IncidentUpdate> {
    let reports = network.hosts[index].reports.drain(..);
    let updates = reports.flat_map(|report| match report {
        HostReport::Incidents(updates) => updates,
        _ => Vec::new(),
    });
    updates.collect()
}

/// Returns the latest state of each incident of `kind`.
fn take_incidents(
    network: &mut Network,
    index: usize,
    kind: IncidentKind,
) -> Vec<Incident<HostId, TrackId>> {
    let updates = take_updates(network, index).into_iter().filter(|it| it.incident.kind == kind);
    BTreeMap::from_iter(updates.map(|it| (it.id, it.incident))).into_values().collect()
}

#[test]
fn a_healthy_show_and_a_repaired_failure_report_no_freeze() {
    let mut network = create_network(4);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 2, Some(1))]);
    run_show(&mut network, 5000, true);
    (0..4).for_each(|index| assert_eq!(take_updates(&mut network, index), []));
    network.isolate_hosts(&[2]);
    run_show(&mut network, 5000, true);
    [0, 1, 3].into_iter().for_each(|index| assert_eq!(take_updates(&mut network, index), []));
}

#[test]
fn a_freeze_without_a_director_is_repeated_until_it_is_saved() {
    let mut network = start_chain();
    network.hosts[2].core.handle_director_disconnected();
    let failed_at = network.get_timestamp();
    network.isolate_hosts(&[0]);
    run_show(&mut network, 4000, true);
    network.isolate_hosts(&[]);
    run_show(&mut network, 30_000, true);
    assert_eq!(take_updates(&mut network, 2), []);

    reconnect_director(&mut network, 2);
    run_show(&mut network, 7000, true);
    let updates = take_updates(&mut network, 2);
    assert!(updates.len() >= 2 && updates.iter().all(|it| *it == updates[0]), "{updates:?}");
    let freeze = &updates[0].incident;
    assert_eq!(freeze.kind, IncidentKind::Freeze);
    assert_eq!(freeze.tracks, [network.get_track_id()].into());
    assert_eq!(freeze.suppliers, [0, 1].map(|index| network.get_host_id(index)));
    assert_eq!(freeze.unreachable_supplier, Some(network.get_host_id(0)));
    assert!(freeze.started_at.0.abs_diff(failed_at.0) < 100_000, "{freeze:?}");
    assert!((3_500_000..6_000_000).contains(&freeze.longest_us), "{freeze:?}");
    assert!(freeze.has_loss && freeze.ended_at.is_some() && freeze.occurrence_count == 1);

    let acknowledgement = DirectorMessage::IncidentsSaved { through: updates[0].sequence };
    network.hosts[2].core.handle_director_message(network.now, acknowledgement);
    network.advance_time(1);
    take_updates(&mut network, 2);
    run_show(&mut network, 7000, true);
    assert_eq!(take_updates(&mut network, 2), []);
}

#[test]
fn repeated_stops_of_an_encoder_are_one_incident_and_each_long_freeze_is_its_own() {
    let mut network = start_chain();
    for _ in 0..3 {
        run_show(&mut network, 3000, false);
        run_show(&mut network, 2000, true);
    }
    run_show(&mut network, 3000, true);
    for (index, kind, expected_counts) in
        [(0, IncidentKind::EncoderStopped, &[3][..]), (2, IncidentKind::Freeze, &[1, 1, 1])]
    {
        let incidents = take_incidents(&mut network, index, kind);
        assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.occurrence_count)), expected_counts);
        assert!(incidents.iter().all(|it| it.ended_at.is_some() && !it.has_loss), "{incidents:?}");
        assert!(incidents.iter().all(|it| it.unreachable_supplier.is_none()), "{incidents:?}");
    }
}

#[test]
fn a_subscriber_reports_how_long_it_waited_for_its_first_frame() {
    let mut network = create_network(2);
    network.set_route(&[(1, 0, None)]);
    run_show(&mut network, 6000, false);
    let freezes = take_incidents(&mut network, 1, IncidentKind::Freeze);
    assert!(matches!(&freezes[..], [it] if it.is_initial && it.ended_at.is_none()), "{freezes:?}");
    run_show(&mut network, 4000, true);
    let freezes = take_incidents(&mut network, 1, IncidentKind::Freeze);
    assert!(matches!(&freezes[..], [it] if it.longest_us > 5_000_000), "{freezes:?}");
}

#[test]
fn a_still_picture_is_no_incident() {
    let mut network = start_chain();
    for _ in 0..40 {
        network.advance_time(250);
        network.hosts[0].core.announce_still_pictures(network.now, |_| true);
        network.hosts.iter_mut().for_each(|host| host.core.review_incidents(network.now, |_| true));
    }
    run_show(&mut network, 4000, true);
    (0..3).for_each(|index| assert_eq!(take_updates(&mut network, index), []));
}

#[test]
fn a_host_reports_its_own_stall() {
    let mut network = start_chain();
    network.verifies_timestamps = false;
    let paused_at = network.get_timestamp();
    network.hosts[2].is_paused = true;
    run_show(&mut network, 1500, true);
    network.hosts[2].is_paused = false;
    // The connection times out.
    network.advance_time(1);
    network.hosts[2].core.review_incidents(network.now, |_| false);
    reconnect_director(&mut network, 2);
    run_show(&mut network, 4000, true);
    let stalls = take_incidents(&mut network, 2, IncidentKind::HostStalled);
    assert!(matches!(&stalls[..], [stall] if stall.longest_us >= 1_400_000), "{stalls:?}");
    assert!(stalls[0].started_at.0.abs_diff(paused_at.0) < 400_000, "{stalls:?}");
}

#[test]
fn a_publisher_reports_an_uplink_that_is_short_of_its_copies() {
    let mut network = Network::with_uplink(4, 3_000_000);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 0, None)]);
    run_show(&mut network, 5000, true);
    assert_eq!(take_incidents(&mut network, 0, IncidentKind::SlowUplink).len(), 1);
}
