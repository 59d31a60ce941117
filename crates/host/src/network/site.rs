//! Compares the addresses of two hosts, to tell whether they are at one site.

use std::net::{IpAddr, SocketAddr};

/// Returns whether `ip` names the same machine in every network.
fn is_public(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            // The shared space of RFC 6598, and the addresses of IPv4 over IPv6 in RFC 7335.
            let is_shared = matches!(ip.octets(), [100, 64..128, ..] | [192, 0, 0, 0..8]);
            !(ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_shared)
        }
        IpAddr::V6(ip) => !(ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local()),
    }
}

/// Returns whether two addresses have the same IPv4 address or the same IPv6 /64 prefix.
pub fn has_same_prefix(first: SocketAddr, second: SocketAddr) -> bool {
    match (first.ip(), second.ip()) {
        (IpAddr::V6(first), IpAddr::V6(second)) => first.segments()[..4] == second.segments()[..4],
        (first, second) => first == second,
    }
}

/// Returns `peer_addresses` without the private ones if the peer seems to be at another site. Packets
/// to those would then reach unrelated machines in this host's own LAN.
pub fn select_peer_addresses(
    local_addresses: &[SocketAddr],
    peer_addresses: &[SocketAddr],
) -> Vec<SocketAddr> {
    let [local_public, peer_public] = [local_addresses, peer_addresses].map(|addresses| {
        Vec::from_iter(addresses.iter().copied().filter(|address| is_public(address.ip())))
    });
    // A peer at this site would have discovered the same public IPv4 address, but may lack IPv6.
    let is_comparable = local_public.iter().any(SocketAddr::is_ipv4)
        || (!local_public.is_empty() && peer_public.iter().any(SocketAddr::is_ipv6));
    let is_same_site = (local_public.iter())
        .any(|local| peer_public.iter().any(|peer| has_same_prefix(*local, *peer)));
    if is_comparable && !is_same_site { peer_public } else { peer_addresses.to_vec() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_addresses(ips: &str) -> Vec<SocketAddr> {
        ips.split_whitespace().map(|ip| SocketAddr::new(ip.parse().unwrap(), 7400)).collect()
    }

    #[test]
    fn private_addresses_are_omitted_only_for_a_peer_at_another_site() {
        let home = "192.168.1.2 203.0.113.1";
        for (local, peer, expected) in [
            (home, "192.168.1.50 100.64.0.1 fd00::1 198.51.100.1", Some("198.51.100.1")),
            (home, "192.168.1.50 127.0.0.1", Some("")),
            ("10.0.0.2 2001:db8:1::1", "10.0.0.3 2001:db8:2::1", Some("2001:db8:2::1")),
            (home, "192.168.1.50 203.0.113.1", None),
            ("203.0.113.1 2001:db8::1", "10.0.0.3 203.0.113.2 2001:db8::2", None),
            ("10.0.0.2", "10.1.0.2 198.51.100.1", None),
            ("10.0.0.2 2001:db8::1", "10.0.0.3", None),
            ("100.64.0.1", "100.100.0.2", None),
        ] {
            let selected = select_peer_addresses(&parse_addresses(local), &parse_addresses(peer));
            assert_eq!(selected, parse_addresses(expected.unwrap_or(peer)), "local={local}");
        }
    }
}
