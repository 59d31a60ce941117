//! The live state of a session's hosts and links.

use axum::Json;
use axum::extract::State;
use trackmesh_director_core::{Measurements, Member, MemberStatus, Session, attribute_packet_loss};
use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::api::{
    EncoderStateView, EncoderView, HostState, HostStatusView, LinkView, MeasurementView,
    PacketLossView, Problem, SessionStatus,
};
use trackmesh_protocol::control::{CONTROL_VERSION, RELEASE, describe_release};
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
            release: session
                .get_other_release(*id)
                .map(str::to_owned)
                .filter(|_| state == HostState::NeedsUpgrade),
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
        director_release: describe_release(Some(RELEASE), CONTROL_VERSION),
        restore_unconfirmed: session.is_restore_unconfirmed,
        manifest_version: manifest.version,
        plan_version: session.plan.version,
        current_scene: manifest.current_scene.clone(),
        hosts: hosts.collect(),
        packet_losses: describe_packet_losses(&session, &measurements),
        degradations: describe_degradations(manifest, &session.plan),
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
    use trackmesh_protocol::manifest::{HostRole, TrackKind};
    use trackmesh_protocol::operation::Operation;

    use super::*;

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
