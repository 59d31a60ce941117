//! `trackmesh status`: hosts, links and the event feed.

mod follow;

use std::process::ExitCode;

use clap::Args;
use trackmesh_protocol::api::{
    EncoderStateView, EncoderView, HostState, HostStatusView, LinkView, PacketLossView,
    SessionEvent, SessionStatus,
};
use trackmesh_protocol::units::Bitrate;

use self::follow::Follower;
use super::connection::Connection;
use super::edit::format_edit;
use super::manifest::summarize_change;
use super::output::{format_degradation_counts, format_degradations, format_scalar, format_table};

#[derive(Args)]
pub struct StatusArguments {
    /// Also list every link
    #[arg(long)]
    links: bool,
    /// Then print each event until the session ends
    #[arg(long)]
    follow: bool,
}

pub async fn run_status_command(
    connection: &Connection,
    arguments: StatusArguments,
) -> anyhow::Result<ExitCode> {
    let session = connection.resolve_session().await?;
    if arguments.follow {
        Follower { connection, session: &session, list_links: arguments.links }
            .follow_session()
            .await?;
        return Ok(ExitCode::SUCCESS);
    }
    let status = connection.client.get_status(&session).await?;
    connection.output.print_result(&status, |status| format_status(status, arguments.links))
}

fn format_status(status: &SessionStatus, list_links: bool) -> String {
    let scene = status.current_scene.as_ref().map(|scene| format!(", scene {scene}"));
    let mut text = format!(
        "Session {}: manifest version {}{}\n\n",
        status.session,
        status.manifest_version,
        scene.unwrap_or_default()
    );
    let header =
        ["HOST", "STATE", "SENDING", "PLANNED", "RESERVE", "UPLINK", "LINKS", "WORST LINK"];
    text += &format_table(header, status.hosts.iter().map(format_host));
    if status.restore_unconfirmed {
        text += "Hosts wait for `trackmesh director confirm-restore`, and no edit is accepted.\n";
    }
    for HostStatusView { host, release, .. } in &status.hosts {
        text.extend(release.iter().map(|release| {
            let directors = &status.director_release;
            format!(
                "{host} needs upgrade: it runs release {release}, and the directors {directors}.\n"
            )
        }));
    }
    let reports =
        || status.hosts.iter().filter_map(|host| Some((&host.host, host.measurement.as_ref()?)));
    if list_links {
        let rows = reports().flat_map(|(host, report)| {
            report.links.iter().map(|link| [host.clone(), link.peer.clone(), format_link(link)])
        });
        text += &format_table(["HOST", "PEER", "LINK"], rows);
    }
    for track in reports().flat_map(|(_, report)| &report.tracks_over_bitrate) {
        text += &format!("The encoder of {track} exceeds its declared bitrate.\n");
    }
    for (host, report) in reports() {
        if let Some(bitrate) = report.downlink_estimate_bps.map(Bitrate) {
            text += &format!("The downlink of {host} carries only {bitrate:.1}.\n");
        }
    }
    let up_hosts = status.hosts.iter().filter(|host| host.state == HostState::Up);
    for (host, report) in up_hosts.filter_map(|host| Some((&host.host, host.measurement.as_ref()?)))
    {
        text.extend(report.encoders.iter().filter_map(format_encoder_failure));
        if let Some(reason) = &report.refused_input {
            text += &format!("{host} refused an encoder: {reason}\n");
        }
    }
    text.extend(status.packet_losses.iter().map(format_packet_loss));
    text + &format_degradations(&status.degradations)
}

fn format_encoder_failure(encoder: &EncoderView) -> Option<String> {
    let failure = match (&encoder.reason, encoder.state) {
        (Some(reason), _) => format!("is refused: {reason}"),
        (None, EncoderStateView::Stopped) => "has stopped.".to_owned(),
        (None, _) => return None,
    };
    Some(match encoder.rendition {
        0 => format!("The encoder of {} {failure}\n", encoder.track),
        index => format!("The encoder of {}, rendition {index}, {failure}\n", encoder.track),
    })
}

fn format_packet_loss(loss: &PacketLossView) -> String {
    let [sender, receiver] =
        [("from", &loss.sender), ("to", &loss.receiver)].map(|(preposition, host)| {
            host.as_ref().map_or_else(String::new, |host| format!(" {preposition} {host}"))
        });
    format!(
        "{}% of the packets{sender}{receiver} are lost.\n",
        f64::from(loss.loss_permille) / 10.0
    )
}

fn format_host(host: &HostStatusView) -> [String; 8] {
    let format_bitrate = |bps| format!("{:.1}", Bitrate(bps));
    let report = host.measurement.as_ref();
    let links = report.map_or(&[][..], |report| &report.links);
    let worst_link =
        links.iter().max_by_key(|link| (!link.reachable, link.loss_permille, link.round_trip_us));
    [
        host.host.clone(),
        format_scalar(host.state),
        format_scalar(report.map(|report| format_bitrate(report.send_rate_bps))),
        format_bitrate(host.planned_bps),
        format_bitrate(host.reserve_bps),
        format_scalar(report.map(|report| format_bitrate(report.uplink_estimate_bps))),
        format!("{}/{}", links.iter().filter(|link| link.reachable).count(), links.len()),
        format_scalar(worst_link.map(|link| format!("{}: {}", link.peer, format_link(link)))),
    ]
}

fn format_link(link: &LinkView) -> String {
    if !link.reachable {
        return "unreachable".to_owned();
    }
    let (round_trip_ms, loss_percent) =
        (f64::from(link.round_trip_us) / 1e3, f64::from(link.loss_permille) / 10.0);
    format!("RTT {round_trip_ms:.1} ms, loss {loss_percent}%")
}

fn format_event(event: &SessionEvent) -> String {
    match event {
        SessionEvent::Synchronized { manifest_version, .. } => {
            format!("Following from manifest version {manifest_version}")
        }
        SessionEvent::ManifestChanged(change) => {
            let operations = summarize_change(change).join("; ");
            format!("Version {} by {}: {operations}", change.version, change.author)
        }
        SessionEvent::PlanChanged { version, degradations, .. } => {
            format!("Plan {version}: {}", format_degradation_counts(degradations))
        }
        SessionEvent::HostChanged { host, state, .. } => {
            format!("Host {host}: {}", format_scalar(state))
        }
        SessionEvent::EditChanged(edit) => format_edit(edit),
        SessionEvent::SessionEnded => "The session ended".to_owned(),
    }
}
