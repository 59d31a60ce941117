//! The crew's monitors get only what the broadcasts leave.

use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::manifest::{HostRole, TrackKind};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed};

use crate::create_settled_session;
use crate::model::{OVERLOAD, Parameters, REAL_SHOW, Session, UPLINK_BPS};

pub const MONITOR: HostId = HostId(200);
const SMALL_OVERLOAD: Parameters = Parameters { performer_count: 16, ..OVERLOAD };
const WEAK_SHOW: Parameters =
    Parameters { performer_count: 16, uplink_bps: 7_000_000, ..REAL_SHOW };

pub fn add_monitor(session: &mut Session) {
    session.manifest.next_host_id = MONITOR;
    let operation =
        Operation::AddHost { host: "monitor".into(), role: HostRole::Monitor, private: false };
    session.manifest = session.manifest.apply_operations(&[operation]).unwrap();
    let link = LinkMeasurement { reachable: true, round_trip_us: 20_000, loss_permille: 0 };
    let mut measurement = HostMeasurement {
        uplink_limit_bps: UPLINK_BPS,
        uplink_estimate_bps: UPLINK_BPS,
        ..Default::default()
    };
    for host in Vec::from_iter(session.measurements.keys().copied()) {
        session.get_measurement_mut(host).links.insert(MONITOR, link);
        measurement.links.insert(host, link);
    }
    session.measurements.insert(MONITOR, Arc::new(measurement));
}

fn list_monitored_streams(session: &Session) -> Vec<StreamId> {
    let receivers = session.collect_parents().into_keys();
    receivers.filter_map(|(stream, host)| (host == MONITOR).then_some(stream)).collect()
}

fn collect_broadcast_parents(session: &Session) -> BTreeMap<(StreamId, HostId), HostId> {
    session.collect_parents().into_iter().filter(|((_, host), _)| *host != MONITOR).collect()
}

fn count_losses(session: &Session) -> [usize; 2] {
    [Shed, Downgraded].map(|state| session.count_degradations(state))
}

#[test]
fn a_monitor_gets_the_lowest_rendition_of_every_track_through_takes() {
    let mut session = create_settled_session(Parameters { uplink_bps: UPLINK_BPS, ..REAL_SHOW });
    add_monitor(&mut session);
    for _ in 0..2 {
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
        let streams = list_monitored_streams(&session);
        assert_eq!(streams.len(), session.manifest.tracks.len());
        for stream in streams {
            let track = &session.manifest.tracks[&stream.track];
            let is_drawn = track.kind == TrackKind::Video && track.subscriptions.len() > 1;
            assert!(!is_drawn || stream.rendition == 3, "{stream:?}");
        }
        let mut nodes = session.plan.streams.values().flat_map(|routes| {
            let suppliers = routes.current.nodes.iter().flat_map(|it| [it.parent, it.backup]);
            suppliers.flatten().map(|index| routes.current.get_node(index))
        });
        assert!(nodes.all(|supplier| supplier.host != MONITOR));
        session.change_scene(3);
    }
}

#[test]
fn a_monitor_that_joins_in_overload_changes_no_edge_of_a_broadcast() {
    for parameters in [SMALL_OVERLOAD, WEAK_SHOW] {
        let mut session = create_settled_session(parameters);
        assert_ne!(count_losses(&session), [0, 0]);
        let (parents, losses) = (session.collect_parents(), count_losses(&session));
        add_monitor(&mut session);
        session.settle_plan();
        assert_eq!(collect_broadcast_parents(&session), parents);
        assert_eq!(count_losses(&session), losses);
    }
}

#[test]
fn a_weak_publisher_serves_its_broadcasts_first_and_the_monitor_sees_the_others() {
    let [losses, monitored_losses] = [false, true].map(|has_monitor| {
        let mut session = Session::new(
            Parameters { performer_count: 16, uplink_bps: UPLINK_BPS, ..REAL_SHOW },
            1,
        );
        if has_monitor {
            add_monitor(&mut session);
        }
        session.settle_plan();
        let measurement = session.get_measurement_mut(HostId(0));
        (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (1_500_000, 1_500_000);
        session.settle_plan();
        let streams = list_monitored_streams(&session);
        let other_count = streams.iter().filter(|stream| stream.track.0 >= 4).count();
        assert_eq!(other_count, if has_monitor { 15 * 4 } else { 0 });
        assert!(
            session
                .collect_parents()
                .iter()
                .all(|((_, host), parent)| (*host, *parent) != (MONITOR, HostId(0)))
        );
        count_losses(&session)
    });
    assert_ne!(losses, [0, 0]);
    assert!(monitored_losses <= losses, "{monitored_losses:?} > {losses:?}");
}

/// The search depends on the order in which capacity becomes free, so single seeds differ both ways.
#[test]
fn a_take_into_overload_gets_all_capacity_of_a_monitor() {
    for parameters in [SMALL_OVERLOAD, WEAK_SHOW] {
        let [loss_count, monitored_loss_count] = [false, true].map(|has_monitor| {
            let count_seed_losses = |seed| {
                let mut session = Session::new(Parameters { video_count: 2, ..parameters }, seed);
                if has_monitor {
                    add_monitor(&mut session);
                }
                session.settle_plan();
                assert_eq!(list_monitored_streams(&session).is_empty(), !has_monitor);
                session.parameters = parameters;
                session.change_scene(0);
                session.settle_plan();
                assert_eq!(list_monitored_streams(&session), []);
                count_losses(&session).iter().sum::<usize>()
            };
            (0..32).map(count_seed_losses).sum::<usize>()
        });
        println!("loss_count={loss_count} monitored_loss_count={monitored_loss_count}");
        assert!(monitored_loss_count * 100 <= loss_count * 103);
    }
}

#[test]
fn a_monitor_that_reaches_only_relay_nodes_gets_every_track_through_them() {
    let parameters =
        Parameters { performer_count: 8, relay_count: 2, uplink_bps: UPLINK_BPS, ..REAL_SHOW };
    let mut session = create_settled_session(Parameters { video_count: 2, ..parameters });
    add_monitor(&mut session);
    session.get_measurement_mut(MONITOR).links.retain(|peer, _| peer.0 >= 8);
    (0..8).for_each(|host| _ = session.get_measurement_mut(HostId(host)).links.remove(&MONITOR));
    for _ in 0..3 {
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
        assert_eq!(list_monitored_streams(&session).len(), session.manifest.tracks.len());
        session.change_scene(1);
    }
}
