//! The addresses of this machine and of the directors.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use anyhow::ensure;
use futures_util::future::join_all;
use if_addrs::{IfAddr, Ifv4Addr};
use itertools::Itertools;
use trackmesh_support::bind_udp_socket;
use url::{Position, Url};

const MAX_LOCAL_ADDRESSES: usize = 6;
/// Documentation addresses, which only a default route covers.
const DEFAULT_ROUTE_IPS: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 2, 255)),
    IpAddr::V6(Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 1)),
];

/// Returns a free port on IPv4 and, if the system has it, IPv6. It leaves out IPv6 if that has
/// another interface, because it would reveal the address that an IPv4-only VPN hides.
pub fn find_default_listen_address() -> SocketAddr {
    let dual_stack = (Ipv6Addr::UNSPECIFIED, 0).into();
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let [ipv4_name, ipv6_name] = DEFAULT_ROUTE_IPS.map(|ip| {
        let source_ip = find_source_ip((ip, 1).into()).filter(|ip| !is_carried_over_ipv6(*ip))?;
        Some(&interfaces.iter().find(|interface| interface.ip() == source_ip)?.name)
    });
    let is_split = ipv4_name.zip(ipv6_name).is_some_and(|(ipv4, ipv6)| ipv4 != ipv6);
    if is_split {
        tracing::info!(
            ipv4_name,
            ipv6_name,
            "media uses only IPv4, as IPv6 may bypass a VPN; --listen '[::]:0' allows both"
        );
    }
    if is_split || bind_udp_socket(dual_stack).is_err() {
        return (Ipv4Addr::UNSPECIFIED, 0).into();
    }
    dual_stack
}

/// Returns whether `ip` is in 192.0.0.0/29, which RFC 7335 reserves for 464XLAT and DS-Lite. Their
/// IPv4 interface sends through IPv6, so it hides no address.
fn is_carried_over_ipv6(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V4(ip) if matches!(ip.octets(), [192, 0, 0, 0..8]))
}

/// Validates `configured`. Returns `None` if the addresses must be discovered.
pub fn resolve_static_addresses(
    configured: Vec<SocketAddr>,
    bound_address: SocketAddr,
) -> anyhow::Result<Option<Vec<SocketAddr>>> {
    for address in &configured {
        ensure!(
            !address.ip().is_unspecified() && address.port() != 0,
            "advertised address={address} needs a specific IP address and port"
        );
    }
    if configured.is_empty() {
        return Ok(bound_address.ip().is_loopback().then(|| vec![bound_address]));
    }
    Ok(Some(configured))
}

/// Returns the addresses of the replicas whose names resolve, IPv4 first.
pub async fn resolve_directors(urls: &[Url]) -> anyhow::Result<Vec<SocketAddr>> {
    let format_name = |url: &Url| {
        let port = url.port_or_known_default().unwrap_or_default();
        format!("{}:{port}", &url[Position::BeforeHost..Position::AfterHost])
    };
    let names = urls.iter().map(format_name).collect_vec();
    let results = join_all(names.clone().into_iter().map(tokio::net::lookup_host)).await;
    let addresses = results.into_iter().flatten().flatten().sorted().dedup().collect_vec();
    ensure!(!addresses.is_empty(), "no name in directors={names:?} resolves to an address");
    Ok(addresses)
}

/// Lists the addresses of a socket at `bound_address` on the interfaces that route to `directors`.
///
/// Other interfaces are left out, because their addresses would identify the user of a VPN.
pub fn list_local_addresses(
    bound_address: SocketAddr,
    directors: &[SocketAddr],
) -> Vec<SocketAddr> {
    if !bound_address.ip().is_unspecified() {
        return vec![bound_address];
    }
    let source_ips = directors.iter().filter_map(|address| find_source_ip(*address)).collect_vec();
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let routed = interfaces.iter().filter(|interface| source_ips.contains(&interface.ip()));
    let routed_names = routed.map(|interface| &interface.name).collect_vec();
    let other_ips = (interfaces.iter())
        .filter(|interface| routed_names.contains(&&interface.name) && !interface.is_link_local())
        .map(|interface| interface.ip());
    let other_ips = sort_source_ips_first(other_ips.collect(), find_source_ip);
    (source_ips.iter().copied().chain(other_ips).unique())
        .filter(|ip| ip.is_ipv4() || bound_address.is_ipv6())
        .take(MAX_LOCAL_ADDRESSES)
        .map(|ip| SocketAddr::new(ip, bound_address.port()))
        .collect()
}

/// Moves to the front those of `ips` from which the system sends to the Internet or to one of
/// their IPv6 subnets. A peer's firewall admits only an address that the peer has checked.
fn sort_source_ips_first(
    mut ips: Vec<IpAddr>,
    find_source_ip: impl Fn(SocketAddr) -> Option<IpAddr>,
) -> Vec<IpAddr> {
    let subnet_ips = ips.iter().filter_map(|ip| match ip {
        IpAddr::V4(_) => None,
        IpAddr::V6(ip) => Some(Ipv6Addr::from_bits(ip.to_bits() | u128::from(u64::MAX)).into()),
    });
    let destinations = DEFAULT_ROUTE_IPS.into_iter().chain(subnet_ips).unique();
    let source_ips = destinations.filter_map(|ip| find_source_ip((ip, 1).into())).collect_vec();
    ips.sort_by_key(|ip| !source_ips.contains(ip));
    ips
}

/// The IPv4 subnets of this machine's interfaces, other than loopback and tunnels.
pub struct LocalSubnets(pub Vec<Ifv4Addr>);

impl LocalSubnets {
    pub fn read() -> Self {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
        let subnets = interfaces
            .filter(|interface| !interface.is_loopback() && !interface.is_p2p())
            .filter_map(|interface| match interface.addr {
                IfAddr::V4(subnet) => Some(subnet),
                IfAddr::V6(_) => None,
            });
        Self(subnets.collect())
    }

    pub fn is_own_address(&self, address: SocketAddr) -> bool {
        self.0.iter().any(|subnet| address.ip() == subnet.ip)
    }

    pub fn contains_address(&self, address: SocketAddr) -> bool {
        let IpAddr::V4(ip) = address.ip() else { return false };
        self.0.iter().any(|subnet| subnet.ip & subnet.netmask == ip & subnet.netmask)
    }
}

/// Returns whether `address` works only within one site.
pub fn is_site_local(address: SocketAddr) -> bool {
    match address.ip() {
        IpAddr::V4(ip) => ip.is_private(),
        IpAddr::V6(ip) => ip.is_unique_local(),
    }
}

/// Looks the route up by connecting a UDP socket, which sends nothing.
fn find_source_ip(destination: SocketAddr) -> Option<IpAddr> {
    let unspecified: IpAddr = match destination {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((unspecified, 0)).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ipv6_source_address_precedes_deprecated_addresses() {
        let ips =
            (1..=8).map(|index| IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 0, index])).collect_vec();
        for has_default_route in [false, true] {
            let sorted_ips = sort_source_ips_first(ips.clone(), |destination| {
                (destination.is_ipv6() && is_site_local(destination) != has_default_route)
                    .then_some(ips[7])
            });
            assert_eq!(sorted_ips, [&ips[7..], &ips[..7]].concat());
        }
    }
}
