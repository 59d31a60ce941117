//! The live state of a session's hosts and links.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use trackmesh_director_core::{Measurements, Member, MemberStatus, Session, attribute_packet_loss};
use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::api::{
    EncoderStateView, EncoderView, HostState, HostStatusView, LinkView, MeasurementView,
    PacketLossView, Problem, SessionStatus,
};
use trackmesh_protocol::control::{CONTROL_VERSION, RELEASE, describe_release};
use trackmesh_protocol::http::ApiQuery;
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement, LinkMeasurement};
use trackmesh_protocol::plan::Plan;
use trackmesh_protocol::time::SessionTimestamp;
use utoipa::IntoParams;

use super::ApiState;
use super::access::{SessionAccess, SessionPath};
use super::plan::describe_degradations;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatusQuery {
    /// Lists only the links to a host's parents, and those to up hosts that are unreachable or have
    /// at least this round trip. By default, all links.
    min_round_trip_us: Option<u32>,
}

/// Returns each host's state, uplink and links, and the subscriptions that are not fully served.
#[utoipa::path(get, path = "/v1/sessions/{session}/status", tag = "monitoring",
    params(SessionPath, StatusQuery), responses((status = 200, body = SessionStatus)))]
pub(super) async fn get_status(
    State(api): State<ApiState>,
    access: SessionAccess,
    ApiQuery(query): ApiQuery<StatusQuery>,
) -> Result<Response, Problem> {
    let session = access.read_session(&api).await?;
    let measurements = api.driver.fetch_reports(session.id).await?;
    let driver = api.driver.clone();
    api.render_view(session.id, move || {
        describe_status(&session, &measurements, &query, driver.get_timestamp())
    })
    .await
}

fn describe_status(
    session: &Session,
    measurements: &Measurements,
    query: &StatusQuery,
    timestamp_us: SessionTimestamp,
) -> SessionStatus {
    let (manifest, loads) = (&session.manifest, compute_host_loads(&session.plan));
    let edges = LazyCell::new(|| collect_edges(&session.plan));
    let is_listed = |host: HostId, peer: HostId, link: &LinkMeasurement| {
        query.min_round_trip_us.is_none_or(|min_us| {
            (!link.reachable || link.round_trip_us >= min_us)
                && get_host_state(session, peer).0 == HostState::Up
                || edges.contains(&(host, peer))
        })
    };
    let hosts = manifest.hosts.iter().map(|(id, host)| {
        let (state, incarnation) = get_host_state(session, *id);
        HostStatusView {
            host: host.name.clone(),
            role: host.role,
            state,
            release: session
                .get_other_release(*id)
                .map(str::to_owned)
                .filter(|_| state == HostState::NeedsUpgrade),
            incarnation,
            planned_bps: loads.get(id).map_or(0, |load| load.planned_bps),
            reserve_bps: loads.get(id).map_or(0, |load| load.reserve_bps),
            measurement: measurements
                .get(id)
                .map(|report| describe_measurement(manifest, measurements, *id, report, is_listed)),
        }
    });
    SessionStatus {
        session: session.name.to_string(),
        timestamp_us,
        created_at_us: session.created_at,
        director_release: describe_release(Some(RELEASE), CONTROL_VERSION),
        restore_unconfirmed: session.is_restore_unconfirmed,
        manifest_version: manifest.version,
        plan_version: session.plan.version,
        current_scene: manifest.current_scene.clone(),
        hosts: hosts.collect(),
        packet_losses: describe_packet_losses(session, measurements),
        degradations: describe_degradations(manifest, &session.plan),
    }
}

/// Returns each host with each of its parents.
fn collect_edges(plan: &Plan) -> BTreeSet<(HostId, HostId)> {
    let routes = plan.streams.values().map(|routes| &routes.current);
    BTreeSet::from_iter(routes.flat_map(|route| {
        let nodes = route.get_planned_nodes().iter();
        nodes.filter_map(|node| Some((node.host, route.get_node(node.parent?).host)))
    }))
}

pub(super) fn get_host_state(session: &Session, id: HostId) -> (HostState, Option<Incarnation>) {
    let member = session.members.get(&id);
    let state = match member.map(|member| member.status) {
        Some(MemberStatus::Up) => HostState::Up,
        _ if session.get_other_release(id).is_some() => HostState::NeedsUpgrade,
        None => HostState::NotJoined,
        Some(MemberStatus::Expired) if !session.has_used_invitation(id) => HostState::Revoked,
        Some(MemberStatus::Down | MemberStatus::Expired) => HostState::Down,
        Some(MemberStatus::Left) => HostState::Left,
        Some(MemberStatus::Revoked) => HostState::Revoked,
    };
    (state, member.map(Member::get_publisher_incarnation))
}

fn describe_packet_losses(session: &Session, measurements: &Measurements) -> Vec<PacketLossView> {
    let mut measurements = measurements.clone();
    measurements.retain(|host, _| get_host_state(session, *host).0 == HostState::Up);
    // `None` if the host has been removed.
    let get_name = |host: Option<HostId>| match host {
        Some(host) => Some(Some(session.manifest.hosts.get(&host)?.name.clone())),
        None => Some(None),
    };
    let losses = attribute_packet_loss(&measurements).into_iter().filter_map(|(source, loss)| {
        Some(PacketLossView {
            sender: get_name(source.sender)?,
            receiver: get_name(source.receiver)?,
            loss_permille: loss.compute_permille(),
        })
    });
    losses.collect()
}

fn describe_measurement(
    manifest: &Manifest,
    measurements: &Measurements,
    host: HostId,
    report: &HostMeasurement,
    is_listed: impl Fn(HostId, HostId, &LinkMeasurement) -> bool,
) -> MeasurementView {
    let links = report.links.iter().filter(|(peer, link)| is_listed(host, **peer, link));
    let links = links.filter_map(|(peer, link)| {
        let loss = measurements.get(peer).and_then(|report| report.inbound_losses.get(&host));
        Some(LinkView {
            peer: manifest.hosts.get(peer)?.name.clone(),
            reachable: link.reachable,
            round_trip_us: link.round_trip_us,
            loss_permille: loss.map_or(0, |loss| loss.compute_permille()),
        })
    });
    let tracks = report.tracks_over_bitrate.iter().filter_map(|id| manifest.tracks.get(id));
    MeasurementView {
        uplink_limit_bps: report.uplink_limit_bps,
        uplink_estimate_bps: report.uplink_estimate_bps,
        downlink_estimate_bps: report.downlink_estimate_bps,
        send_rate_bps: report.send_rate_bps,
        links: links.collect(),
        tracks_over_bitrate: tracks.map(|track| track.name.clone()).collect(),
        encoders: describe_encoders(manifest, host, report),
        refused_input: report.refused_input.clone(),
    }
}

fn describe_encoders(
    manifest: &Manifest,
    host: HostId,
    report: &HostMeasurement,
) -> Vec<EncoderView> {
    let tracks = manifest.tracks.iter().filter(|(_, track)| track.publisher == host);
    let encoders = tracks.flat_map(|(id, track)| {
        let stage_error = report.stage_errors.iter().find(|(other, _)| other == id);
        let get_state = |rendition| report.encoders.get(&StreamId { track: *id, rendition });
        let declared_count = track.renditions.len() as u8;
        // The default renditions have no encoders. One entry tells why the stage cannot make them.
        let failed_default =
            (declared_count + 1..=track.list_renditions().len() as u8).find(|it| {
                let state = get_state(*it);
                stage_error.is_some()
                    || matches!(state, Some(EncoderState::Refused { .. })) && state != get_state(0)
            });
        (0..=declared_count).chain(failed_default).map(move |rendition| {
            let (state, reason) = match get_state(rendition) {
                None => match stage_error {
                    Some((_, reason)) => (EncoderStateView::Refused, Some(reason.clone())),
                    None => (EncoderStateView::NotStarted, None),
                },
                Some(EncoderState::Sending) => (EncoderStateView::Sending, None),
                Some(EncoderState::Stopped) => (EncoderStateView::Stopped, None),
                Some(EncoderState::Refused { reason }) => {
                    (EncoderStateView::Refused, Some(reason.clone()))
                }
            };
            EncoderView { track: track.name.clone(), rendition, state, reason }
        })
    });
    encoders.collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use serde_json::{Value, json};
    use trackmesh_director_core::{
        Action, Command, CrewRequest, DirectorState, prepare_hello, preview_session,
    };
    use trackmesh_protocol::control::{Hello, HelloIntent, InstanceId};
    use trackmesh_protocol::keys::{PublicKey, Secret};
    use trackmesh_protocol::manifest::{HostRole, TrackKind};
    use trackmesh_protocol::operation::Operation;

    use super::*;

    /// All hosts have joined, and `h0` supplies `h1`.
    fn create_session(host_count: u32) -> Session {
        let mut state = DirectorState::default();
        let apply_action = |state: &mut DirectorState, action| {
            state.apply_command(&Command::new(SessionTimestamp(0), action)).0.unwrap()
        };
        apply_action(&mut state, Action::CreateSession { session: "show".into() });
        let add_host = |index| json!({"op": "add_host", "host": format!("h{index}")});
        let operations = Value::from_iter((0..host_count).map(add_host).chain([
            json!({"op": "add_track", "track": "h0/voice", "kind": "audio", "bitrate_bps": 64_000}),
            json!({"op": "subscribe", "host": "h1", "track": "h0/voice"}),
        ]));
        let change = Action::ChangeManifest {
            request: CrewRequest { session: "show".into(), ..CrewRequest::default() },
            operations: serde_json::from_value(operations).unwrap(),
            expected_version: None,
        };
        apply_action(&mut state, change);
        for index in 0..host_count {
            let (host, secret) = (format!("h{index}"), Secret(index.to_string()));
            let (hash, expires_at) = (secret.compute_hash(), SessionTimestamp(1_000_000));
            apply_action(
                &mut state,
                Action::CreateInvitation { session: "show".into(), host, hash, expires_at },
            );
            let hello = Hello {
                session: "show".into(),
                invitation: secret.clone(),
                public_key: PublicKey([index as u8; 32]),
                key_proof: secret,
                intent: HelloIntent::Join { nonce: 0, instance: InstanceId(0), addresses: vec![] },
                retained: None,
                started_at: None,
                process_age_us: 0,
                process_history: Default::default(),
            };
            let join = prepare_hello(&state, &hello, SessionTimestamp(0)).unwrap().unwrap();
            apply_action(&mut state, join);
        }
        let mut session = Session::clone(state.find_session("show").unwrap());
        let measurements = create_measurements(2);
        session.plan = preview_session(&session, &measurements, &false.into()).plan.into();
        session
    }

    fn create_measurements(host_count: u32) -> Measurements {
        let link = LinkMeasurement { reachable: true, round_trip_us: 30_000, loss_permille: 0 };
        Measurements::from_iter((0..host_count).map(|host| {
            let peers = (0..host_count).filter(|peer| *peer != host);
            let report = HostMeasurement {
                uplink_limit_bps: 10_000_000,
                uplink_estimate_bps: 10_000_000,
                links: peers.map(|peer| (HostId(peer), link)).collect(),
                ..HostMeasurement::default()
            };
            (HostId(host), Arc::new(report))
        }))
    }

    #[test]
    fn a_status_with_a_minimum_round_trip_lists_only_planned_slow_and_unreachable_links() {
        let (mut session, mut measurements) = (create_session(250), create_measurements(250));
        Arc::make_mut(&mut session.members).get_mut(&HostId(9)).unwrap().status =
            MemberStatus::Down;
        let links = &mut Arc::make_mut(measurements.get_mut(&HostId(2)).unwrap()).links;
        for (peer, reachable, round_trip_us) in [(3, true, 250_000), (4, false, 0), (9, false, 0)] {
            links.insert(
                HostId(peer),
                LinkMeasurement { reachable, round_trip_us, loss_permille: 0 },
            );
        }
        let [all, selected] = [None, Some(250_000)].map(|min_round_trip_us| {
            let query = StatusQuery { min_round_trip_us };
            let status = describe_status(&session, &measurements, &query, SessionTimestamp(0));
            Vec::from_iter(status.hosts.into_iter().flat_map(|view| {
                let links = view.measurement.unwrap().links.into_iter();
                links.map(move |link| format!("{} {}", view.host, link.peer))
            }))
        });
        assert_eq!(all.len(), 250 * 249);
        assert_eq!(selected, ["h1 h0", "h2 h3", "h2 h4"]);
    }

    #[test]
    fn the_first_default_rendition_with_a_failure_of_its_own_is_listed() {
        let operations = [
            Operation::AddHost { host: "a".into(), role: HostRole::Performer, private: false },
            Operation::AddTrack {
                track: "a/camera".into(),
                kind: TrackKind::Video,
                bitrate_bps: 3_000_000,
                renditions: Vec::new(),
            },
        ];
        let manifest = Manifest::default().apply_operations(&operations).unwrap();
        let track = manifest.find_track("a/camera").unwrap();
        for (refused_indexes, expected) in [(0..0, &[0][..]), (2..4, &[0, 2]), (0..4, &[0])] {
            let encoders = (0..4).map(|rendition| {
                let state = match refused_indexes.contains(&rendition) {
                    true => EncoderState::Refused { reason: "cause".into() },
                    false => EncoderState::Sending,
                };
                (StreamId { track, rendition }, state)
            });
            let report = HostMeasurement { encoders: encoders.collect(), ..Default::default() };
            let views = describe_encoders(&manifest, manifest.find_host("a").unwrap(), &report);
            assert_eq!(Vec::from_iter(views.iter().map(|view| view.rendition)), expected);
        }
    }
}
