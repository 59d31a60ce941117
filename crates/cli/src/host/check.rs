//! `trackmesh host check`: reports on the network without joining or using up the invitation.

use std::io::Write;
use std::process::ExitCode;

use clap::Args;
use trackmesh_host::network::{
    DEFAULT_BROADCAST_BPS, NatBehavior, NetworkReport, check_network, find_default_listen_address,
};

use super::{NetworkArguments, read_invitation};

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    network: NetworkArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// The exit status is 1 if this machine cannot take part.
pub async fn run_check(
    CheckArguments { network, json }: CheckArguments,
) -> anyhow::Result<ExitCode> {
    let invitation = read_invitation(&network)?;
    let listen_address = network.listen.unwrap_or_else(find_default_listen_address);
    let broadcast_bps =
        network.broadcast_bitrate.map_or(DEFAULT_BROADCAST_BPS, |bitrate| bitrate.0);
    let report = check_network(&invitation, listen_address, broadcast_bps).await?;
    let text = if json { serde_json::to_string_pretty(&report)? } else { format_report(&report) };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(if report.errors.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn format_report(report: &NetworkReport) -> String {
    let NetworkReport { round_trip_ms, jitter_ms, loss_percent, clock_error_ms, .. } = report;
    let [uplink, limit, broadcast] =
        [report.uplink_bps, report.uplink_limit_bps, report.broadcast_bps]
            .map(|bitrate_bps| format!("{:.1} Mbps", bitrate_bps as f64 / 1e6));
    let nat = match report.nat {
        NatBehavior::None => "none",
        NatBehavior::PortPreserving => "keeps the port",
        NatBehavior::EndpointIndependent => "one port for all destinations",
        NatBehavior::PortRandomizing => "another port for each destination",
        NatBehavior::Undetermined => "changes the port; its type needs answers from two directors",
        NatBehavior::UdpBlocked => "UDP is blocked",
    };
    let mtu = report.path_mtu_bytes.map_or("unknown".into(), |bytes| format!("{bytes} bytes"));
    let offset_ms = report.system_clock_offset_ms;
    let mut lines = vec![
        format!("NAT         {nat}"),
        format!("IPv6        {}", if report.ipv6 { "yes" } else { "no" }),
        format!("Uplink      {uplink}; {limit} for the show beside a broadcast of {broadcast}"),
        format!("Path MTU    {mtu}"),
        format!("Round trip  {round_trip_ms:.1} ms, jitter {jitter_ms:.1} ms"),
        format!("Loss        {loss_percent:.1}%"),
        format!("Clock       error up to {clock_error_ms:.1} ms; system clock {offset_ms:+.1} ms"),
        String::new(),
    ];
    lines.extend(report.errors.iter().map(|advice| format!("Error: {advice}")));
    lines.extend(report.warnings.iter().map(|advice| format!("Warning: {advice}")));
    lines.push(if report.errors.is_empty() { "Ready to join." } else { "Not ready." }.into());
    lines.join("\n")
}
