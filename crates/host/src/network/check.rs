//! The pre-show check: measures this machine's path to the directors and says what to change.

use std::net::SocketAddr;

use itertools::Itertools;
use serde::Serialize;
use trackmesh_host_core::{MAX_DATAGRAM_BYTES, compute_ip_bytes};
use trackmesh_protocol::invitation::Invitation;

use super::prober::Prober;
use super::uplink::{compute_max_broadcast, compute_uplink_limit, measure_capacity};

const REQUIRED_MTU_BYTES: usize = 1280;
const MIN_PROBED_MTU_BYTES: usize = 576;
const MAX_PROBED_MTU_BYTES: usize = 1500;
const LIGHT_LOAD_BPS: u64 = 500_000;
const DELAY_REQUEST_COUNT: usize = 200;
const DELAY_REQUEST_BYTES: usize = 200;
/// Two copies of a host's tracks of about 3 Mbps.
const RECOMMENDED_LIMIT_BPS: u64 = 7_000_000;
const MAX_ROUND_TRIP_MS: f64 = 150.0;
const MAX_JITTER_MS: f64 = 30.0;
const MAX_LOSS_PERCENT: f64 = 2.0;
const MAX_CLOCK_OFFSET_MS: f64 = 5000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NatBehavior {
    /// The directors see this machine's own address.
    None,
    PortPreserving,
    /// The port differs from the local one, and is the same for every destination.
    EndpointIndependent,
    /// Each destination sees another port.
    PortRandomizing,
    /// The port differs from the local one, and only one director answered.
    Undetermined,
    UdpBlocked,
}

/// Contains no address, so that a host can share it.
#[derive(Clone, Debug, Serialize)]
pub struct NetworkReport {
    pub nat: NatBehavior,
    /// Whether the machine has a global IPv6 address.
    pub ipv6: bool,
    pub uplink_bps: u64,
    /// The default limit of `trackmesh host`.
    pub uplink_limit_bps: u64,
    pub broadcast_bps: u64,
    /// Toward the nearest director, up to 1,500. `None` if UDP is blocked.
    pub path_mtu_bytes: Option<usize>,
    /// The minimum to the nearest director.
    pub round_trip_ms: f64,
    /// The 95th percentile of the round trip, less the minimum.
    pub jitter_ms: f64,
    pub loss_percent: f64,
    /// The bound on the error of the session clock.
    pub clock_error_ms: f64,
    pub system_clock_offset_ms: f64,
    /// What prevents this machine from taking part.
    pub errors: Vec<String>,
    pub warnings: Vec<String>,
}

pub async fn check_network(
    invitation: &Invitation,
    listen_address: SocketAddr,
    broadcast_bps: u64,
) -> anyhow::Result<NetworkReport> {
    let mut prober = Prober::new(invitation, listen_address)?;
    let survey = prober.survey_directors().await?;
    let director = survey.nearest.director;
    let requests = [(director, DELAY_REQUEST_BYTES); DELAY_REQUEST_COUNT];
    let mut samples = prober.send_train(&requests, LIGHT_LOAD_BPS).await?;
    let loss_percent = 100.0 * (requests.len() - samples.len()) as f64 / requests.len() as f64;
    samples.push(survey.nearest);
    samples.sort_by_key(|sample| sample.round_trip);
    let [round_trip_ms, p95_round_trip_ms] =
        [0, samples.len() * 95 / 100].map(|index| samples[index].round_trip.as_secs_f64() * 1e3);
    let (mut path_mtu_bytes, mut datagram_bytes) = (None, MAX_DATAGRAM_BYTES);
    let mut nat = NatBehavior::UdpBlocked;
    if !survey.is_udp_blocked {
        let mappings =
            survey.samples.iter().map(|sample| (sample.director, sample.response.mapped_address));
        nat = classify_nat(&survey.local_addresses, mappings.collect());
        let mtu_bytes = measure_path_mtu(&mut prober, director).await?;
        path_mtu_bytes = Some(mtu_bytes);
        datagram_bytes = datagram_bytes.min(mtu_bytes - compute_ip_bytes(director, 0));
    }
    let uplink_bps = measure_capacity(&mut prober, director, datagram_bytes).await?;
    let mut report = NetworkReport {
        nat,
        ipv6: survey.local_addresses.iter().any(is_global_ipv6),
        uplink_bps,
        uplink_limit_bps: compute_uplink_limit(uplink_bps, broadcast_bps),
        broadcast_bps,
        path_mtu_bytes,
        round_trip_ms,
        jitter_ms: p95_round_trip_ms - round_trip_ms,
        loss_percent,
        clock_error_ms: round_trip_ms / 2.0,
        system_clock_offset_ms: samples[0].clock_offset_us as f64 / 1e3,
        errors: Vec::new(),
        warnings: Vec::new(),
    };
    report.add_advice();
    report.add_control_advice(prober.check_control_paths().await);
    Ok(report)
}

/// Searches with unfragmented requests, so that it needs no ICMP.
async fn measure_path_mtu(prober: &mut Prober, director: SocketAddr) -> anyhow::Result<usize> {
    // STUN messages are multiples of 4 bytes, as are the IP and UDP headers.
    const STEP_BYTES: usize = 4;
    const ATTEMPT_COUNT: usize = 4;
    let (mut passing_bytes, mut failing_bytes) =
        (MIN_PROBED_MTU_BYTES, MAX_PROBED_MTU_BYTES + STEP_BYTES);
    let mut ip_bytes = MAX_PROBED_MTU_BYTES;
    while ip_bytes > passing_bytes {
        let requests = [(director, ip_bytes - compute_ip_bytes(director, 0)); ATTEMPT_COUNT];
        if prober.send_train(&requests, LIGHT_LOAD_BPS).await?.is_empty() {
            failing_bytes = ip_bytes;
        } else {
            passing_bytes = ip_bytes;
        }
        ip_bytes = passing_bytes.midpoint(failing_bytes) / STEP_BYTES * STEP_BYTES;
    }
    Ok(passing_bytes)
}

fn is_global_ipv6(address: &SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.ip().segments()[0] & 0xe000 == 0x2000)
}

/// `mappings` pairs each director with the source address that it saw. Describes IPv4 if a
/// director answered over it, and otherwise IPv6.
fn classify_nat(
    local_addresses: &[SocketAddr],
    mut mappings: Vec<(SocketAddr, SocketAddr)>,
) -> NatBehavior {
    let has_ipv4 = mappings.iter().any(|(director, _)| director.is_ipv4());
    // A director that sees a local address is reached without translation.
    mappings.retain(|(director, mapped)| {
        director.is_ipv4() == has_ipv4 && !local_addresses.contains(mapped)
    });
    match mappings.iter().map(|(_, mapped)| mapped).all_equal_value() {
        _ if mappings.is_empty() => NatBehavior::None,
        Err(_) => NatBehavior::PortRandomizing,
        Ok(mapped) if local_addresses.iter().any(|local| local.port() == mapped.port()) => {
            NatBehavior::PortPreserving
        }
        Ok(_) if mappings.iter().all_equal() => NatBehavior::Undetermined,
        Ok(_) => NatBehavior::EndpointIndependent,
    }
}

impl NetworkReport {
    fn add_control_advice(&mut self, results: Vec<anyhow::Result<()>>) {
        let replica_count = results.len();
        let errors = results.into_iter().filter_map(Result::err).collect_vec();
        let Some(error) = errors.first() else { return };
        let advice = format!(
            "The TCP connection to {} of {replica_count} directors fails: {error:#}. Allow \
             outgoing TCP in the firewall, turn the VPN off, or tell the crew.",
            errors.len()
        );
        if errors.len() == replica_count {
            self.errors.push(advice);
        } else {
            self.warnings.push(advice);
        }
    }

    fn add_advice(&mut self) {
        if let Some(mtu_bytes) = self.path_mtu_bytes.filter(|bytes| *bytes < REQUIRED_MTU_BYTES) {
            self.errors.push(format!(
                "The path MTU is {mtu_bytes} bytes, and media needs {REQUIRED_MTU_BYTES}. \
                 Raise the MTU of the VPN or router, or turn the VPN off."
            ));
        }
        let max_broadcast_bps = compute_max_broadcast(self.uplink_bps);
        let broadcast_advice = format!(
            "The broadcast does not fit beside the show. Lower its bitrate to {:.1} Mbps or less.",
            max_broadcast_bps as f64 / 1e6
        );
        let rules = [
            (
                self.nat == NatBehavior::UdpBlocked,
                "UDP is blocked, so media uses TLS and the session needs a relay node. \
                 Allow outgoing UDP in the firewall, or tell the crew.",
            ),
            (
                self.nat == NatBehavior::PortRandomizing,
                "The router uses another port for each destination, so few hosts can connect \
                 over IPv4. Enable IPv6, ask the crew for a relay node, or forward a UDP port \
                 and pass it with --listen and --advertise.",
            ),
            (self.broadcast_bps > max_broadcast_bps, &broadcast_advice),
            (
                self.uplink_limit_bps < RECOMMENDED_LIMIT_BPS,
                "Little uplink is left for the show. Stop other uploads, or ask the crew to \
                 lower the bitrates of your tracks.",
            ),
            (
                self.jitter_ms > MAX_JITTER_MS || self.loss_percent > MAX_LOSS_PERCENT,
                "Packets are lost or delayed on an idle connection. Use Ethernet instead of \
                 Wi-Fi, and stop other transfers.",
            ),
            (
                self.round_trip_ms > MAX_ROUND_TRIP_MS,
                "The round trip leaves little time to repair a loss. Turn the VPN off, or choose \
                 a nearer VPN server.",
            ),
            (
                self.system_clock_offset_ms.abs() > MAX_CLOCK_OFFSET_MS,
                "The system clock is wrong. Media does not use it, but log times do; turn on \
                 automatic time synchronization.",
            ),
        ];
        let applicable = rules.into_iter().filter(|(applies, _)| *applies);
        self.warnings.extend(applicable.map(|(_, advice)| advice.to_owned()));
    }
}

#[cfg(test)]
mod tests;
