//! `trackmesh host check` behind each kind of router.

use std::process::Stdio;

use serde_json::{Value, json};

use crate::home::Nat;
use crate::namespace::{enter_namespace, run_isolated};
use crate::show::Show;

#[test]
fn the_check_reports_nat_path_mtu_and_uplink_and_says_what_to_change() {
    run_isolated(async || {
        let cases = [
            ("open", Nat::None, "none", json!(1500), "[]"),
            ("pppoe", Nat::PortPreserving, "port_preserving", json!(1280), "Lower its bitrate"),
            ("vpn", Nat::PortPreserving, "port_preserving", json!(1200), "Raise the MTU"),
            ("mobile", Nat::PortRandomizing, "port_randomizing", json!(1500), "Enable IPv6"),
            ("cable", Nat::Double, "endpoint_independent", json!(1500), "[]"),
            ("office", Nat::PortPreserving, "udp_blocked", Value::Null, "Allow outgoing UDP"),
            ("school", Nat::PortPreserving, "port_preserving", json!(1500), "Allow outgoing TCP"),
            ("hotel", Nat::PortPreserving, "port_preserving", json!(1500), "Allow outgoing TCP"),
        ];
        let show = Show::create(&cases.each_ref().map(|(name, nat, ..)| (*name, *nat, "")));
        show.homes["pppoe"].drop_packets("meta length > 1280");
        show.homes["vpn"].drop_packets("meta length > 1200");
        show.homes["office"].drop_packets("meta l4proto udp");
        show.homes["school"].drop_packets("meta l4proto tcp");
        show.homes["hotel"].drop_packets("tcp sport 7400 meta length > 1200");
        show.homes["cable"].enable_ipv6();
        cases[1..].iter().for_each(|(name, ..)| show.homes[name].limit_uplink(10));
        let processes = cases.each_ref().map(|(name, ..)| {
            let _guard = enter_namespace(name);
            let arguments = format!("host check --json --invitation-file {name}.txt");
            show.build_command(&arguments).stdout(Stdio::piped()).spawn().unwrap()
        });
        for ((name, _, nat, mtu_bytes, advice), process) in cases.into_iter().zip(processes) {
            let output = process.wait_with_output().unwrap();
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            println!("name={name} report={report}");
            assert_eq!([&report["nat"], &report["path_mtu_bytes"]], [&json!(nat), &mtu_bytes]);
            assert_eq!(report["ipv6"], name == "cable");
            assert!(report.to_string().contains(advice));
            assert_eq!(output.status.success(), !["vpn", "school", "hotel"].contains(&name));
            let uplink_bps = report["uplink_bps"].as_u64().unwrap();
            assert!(name == "open" || (5_000_000..13_000_000).contains(&uplink_bps));
        }
    });
}
