//! A host whose IPv4 and IPv6 routes use different interfaces.

use trackmesh_host::network::find_default_listen_address;

use crate::namespace::{run_isolated, run_script};

#[test]
fn media_does_not_use_ipv6_that_bypasses_the_interface_of_ipv4() {
    run_isolated(async || {
        run_script(
            "ip link add name wired type veth peer name vpn; ip link set wired up; ip link set vpn up
            ip address add 10.1.0.2/24 dev wired; ip address add 10.2.0.2/24 dev vpn
            ip address add 2001:db8::2/64 dev wired nodad
            ip route add default dev wired; ip -6 route add default dev wired",
        );
        assert!(find_default_listen_address().is_ipv6());
        run_script("ip route replace default dev vpn");
        assert!(find_default_listen_address().is_ipv4());
    });
}

#[test]
fn media_uses_ipv6_beside_the_ipv4_interface_of_464xlat() {
    run_isolated(async || {
        run_script(
            "ip link add name mobile type veth peer name clat; ip link set mobile up; ip link set clat up
            ip address add 192.0.0.4/29 dev clat; ip address add 2001:db8::2/64 dev mobile nodad
            ip route add default dev clat; ip -6 route add default dev mobile",
        );
        assert!(find_default_listen_address().is_ipv6());
    });
}
