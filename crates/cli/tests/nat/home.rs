//! Machines and home routers around a bridge that stands for the internet.

use std::net::IpAddr;

use crate::namespace::{enter_namespace, run_script};

pub const DIRECTOR_IPS: [&str; 3] = ["198.51.100.251", "198.51.100.252", "198.51.100.253"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Nat {
    None,
    PortPreserving,
    PortRandomizing,
    /// A home router behind a carrier's NAT, which maps UDP to another, fixed port.
    Double,
    /// Behind the router of the machine with this name.
    SharedWith(&'static str),
}

/// The namespace `name`, behind `NAME-router` and `NAME-carrier` if its NAT needs them.
pub struct Home {
    pub name: &'static str,
    /// The last byte of each of the home's addresses.
    number: usize,
}

pub fn create_internet() {
    create_bridge("2001:db8::ffff/64 nodad");
    for ip in DIRECTOR_IPS {
        run_script(&format!("ip address add {ip}/24 dev lan"));
    }
}

fn create_bridge(address: &str) {
    // A bridge without a fixed MAC address changes it when a port is added.
    run_script(&format!(
        "ip link add name lan address 02:00:00:00:00:01 type bridge mcast_snooping 0
        ip link set lan up; ip address add {address} dev lan"
    ));
}

/// Creates the namespace `name`, whose interface `wan` is on the bridge of the current one.
fn attach_namespace(name: &str, subnet: &str, number: usize) {
    run_script(&format!(
        "ip netns add {name}
        ip link add name port{number} type veth peer name wan netns {name}
        ip link set port{number} master lan up"
    ));
    let _guard = enter_namespace(name);
    // Without segmentation offload, firewalls and shapers see packets of their real size.
    run_script(&format!(
        "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
        echo 0 > /proc/sys/net/ipv6/conf/wan/accept_dad
        ip link set lo up; ip link set wan gso_max_segs 1 up
        ip address add {subnet}.{number}/24 dev wan; ip route add default via {subnet}.251"
    ));
}

/// Makes the current namespace a router that admits only replies.
fn configure_router(subnet: &str, nat_rules: &str) {
    create_bridge(&format!("{subnet}.251/24"));
    run_script(&format!(
        "echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
        nft 'table ip nat {{
            chain source {{ type nat hook postrouting priority 100; {nat_rules}; }}
        }}
        table inet filter {{
            chain input {{ type filter hook input priority 0; meta l4proto {{ tcp, udp }} drop; }}
            chain forward {{ type filter hook forward priority 0; iif wan ct state new drop; }}
        }}'"
    ));
}

fn format_fixed_port_rules(port: u16) -> String {
    format!("oif wan meta l4proto udp masquerade to :{port}; oif wan masquerade")
}

impl Home {
    pub fn create(name: &'static str, number: usize, nat: Nat) -> Self {
        let (mut subnet, mut guards) = ("198.51.100", Vec::new());
        let carrier_rules = format_fixed_port_rules(20_000);
        let router = ("router", "192.168.1", "oif wan masquerade");
        let routers = match nat {
            Nat::None => vec![],
            Nat::PortPreserving => vec![router],
            Nat::PortRandomizing => vec![(router.0, router.1, "oif wan masquerade fully-random")],
            Nat::Double => vec![("carrier", "100.64.0", &*carrier_rules), router],
            Nat::SharedWith(other) => {
                subnet = router.1;
                guards.push(enter_namespace(&format!("{other}-router")));
                vec![]
            }
        };
        for (role, inner_subnet, nat_rules) in routers {
            attach_namespace(&format!("{name}-{role}"), subnet, number);
            // A vector drops its first element first.
            guards.insert(0, enter_namespace(&format!("{name}-{role}")));
            configure_router(inner_subnet, nat_rules);
            subnet = inner_subnet;
        }
        attach_namespace(name, subnet, number);
        Self { name, number }
    }

    pub fn get_public_ip(&self) -> IpAddr {
        [198, 51, 100, self.number as u8].into()
    }

    pub fn run_on_router(&self, script: &str) -> String {
        let _guard = enter_namespace(&format!("{}-router", self.name));
        run_script(script)
    }

    /// Routes a global IPv6 prefix to the home, behind the router's firewall.
    pub fn enable_ipv6(&self) {
        let number = self.number;
        run_script(&format!("ip route add 2001:db8:{number}::/64 via 2001:db8::{number}"));
        self.run_on_router(&format!(
            "ip address add 2001:db8::{number}/64 dev wan; ip route add ::/0 via 2001:db8::ffff
            ip address add 2001:db8:{number}::1/64 dev lan"
        ));
        run_script("echo 1 > /proc/sys/net/ipv6/conf/all/forwarding");
        let _guard = enter_namespace(self.name);
        run_script(&format!(
            "ip address add 2001:db8:{number}::2/64 dev wan
            ip route add ::/0 via 2001:db8:{number}::1"
        ));
    }

    /// Drops the matching packets in both directions, without ICMP.
    pub fn drop_packets(&self, expression: &str) {
        self.run_on_router(&format!(
            "nft 'table inet block {{
                chain forward {{ type filter hook forward priority 0; {expression} drop; }}
            }}'"
        ));
    }

    pub fn stop_dropping_packets(&self) {
        self.run_on_router("nft delete table inet block");
    }

    pub fn limit_uplink(&self, rate_mbps: u64) {
        self.run_on_router(&format!(
            "tc qdisc add dev wan root tbf rate {rate_mbps}mbit burst 16k latency 100ms"
        ));
    }

    /// Deletes all mappings, and maps UDP to `port` on the public IP address plus `ip_offset`.
    pub fn rebind_router(&self, ip_offset: usize, port: u16) {
        // The kernel deletes the masquerading entries of a removed address.
        self.run_on_router(&format!(
            "nft 'flush chain ip nat source; table ip nat {{ chain source {{ {}; }}; }}'
            echo 'address flush dev wan scope global
            address add 198.51.100.{}/24 dev wan
            route replace default via 198.51.100.251' | ip -batch -",
            format_fixed_port_rules(port),
            self.number + ip_offset,
        ));
    }
}
