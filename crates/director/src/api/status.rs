//! The live state of a session's hosts and links.

use axum::Json;
use axum::extract::State;
use trackmesh_director_core::{Measurements, MemberStatus, Session, attribute_packet_loss};
use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::api::{
    EncoderStateView, EncoderView, HostState, HostStatusView, LinkView, MeasurementView,
    PacketLossView, Problem, SessionStatus,
};
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement};

use super::ApiState;
use super::access::{SessionAccess, SessionPath};
use super::plan::describe_degradations;

/// Returns each host's state, uplink and links, and the subscriptions that are not fully served.
#[utoipa::path(get, path = "/v1/sessions/{session}/status", tag = "monitoring",
    params(SessionPath), responses((status = 200, body = SessionStatus)))]
pub(super) async fn get_status(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<Json<SessionStatus>, Problem> {
    let session = access.read_session(&api).await?;
    let measurements = api.driver.fetch_reports(session.id).await?;
    let (manifest, loads) = (&session.manifest, compute_host_loads(&session.plan));
    let hosts = manifest.hosts.iter().map(|(id, host)| {
        let (state, incarnation) = get_host_state(&session, *id);
        HostStatusView {
            host: host.name.clone(),
            role: host.role,
            state,
            incarnation,
            planned_bps: loads.get(id).map_or(0, |load| load.planned_bps),
            reserve_bps: loads.get(id).map_or(0, |load| load.reserve_bps),
            measurement: measurements
                .get(id)
                .map(|report| describe_measurement(manifest, &measurements, *id, report)),
        }
    });
    Ok(Json(SessionStatus {
        session: access.session,
        timestamp_us: api.driver.get_timestamp(),
        created_at_us: session.created_at,
        manifest_version: manifest.version,
        plan_version: session.plan.version,
        current_scene: manifest.current_scene.clone(),
        hosts: hosts.collect(),
        packet_losses: describe_packet_losses(&session, &measurements),
        degradations: describe_degradations(manifest, &session.plan),
    }))
}

pub(super) fn get_host_state(session: &Session, id: HostId) -> (HostState, Option<Incarnation>) {
    let Some(member) = session.members.get(&id) else { return (HostState::NotJoined, None) };
    let state = match member.status {
        MemberStatus::Up => HostState::Up,
        MemberStatus::Expired if !session.has_used_invitation(id) => HostState::Revoked,
        MemberStatus::Down | MemberStatus::Expired => HostState::Down,
        MemberStatus::Left => HostState::Left,
        MemberStatus::Revoked => HostState::Revoked,
    };
    (state, Some(member.get_publisher_incarnation()))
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
) -> MeasurementView {
    let links = report.links.iter().filter_map(|(peer, link)| {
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
        (0..=track.renditions.len() as u8).map(|rendition| {
            let (state, reason) = match report.encoders.get(&StreamId { track: *id, rendition }) {
                None => (EncoderStateView::NotStarted, None),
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
