//! Links and media between homes.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use trackmesh_support::tls::create_http_client_builder;

use crate::capture::Capture;
use crate::home::{DIRECTOR_IPS, Nat};
use crate::media::{CAMERA_FRAME_BYTES, Subscriber, start_camera};
use crate::namespace::{enter_namespace, run_isolated, run_script, wait_until};
use crate::show::{CAMERA, HOST_API_URL, Show};

const RELAY: (&str, Nat, &str) = ("relay", Nat::None, r#"role = "relay""#);

/// Creates `alice` and `bob`, who subscribe to each other's cameras, and `others`.
fn create_show(nats: [Nat; 2], alice_keys: &str, others: &[(&'static str, Nat, &str)]) -> Show {
    let alice = format!("{CAMERA}\nsubscriptions = ['bob/camera']\n{alice_keys}");
    let bob = format!("{CAMERA}\nsubscriptions = ['alice/camera']");
    Show::create(&[&[("alice", nats[0], &*alice), ("bob", nats[1], &*bob)], others].concat())
}

/// The video between `alice` and `bob`, in both directions.
struct Exchange([(Subscriber, &'static str); 2]);

impl Exchange {
    async fn start(show: &mut Show) -> Self {
        let start = Instant::now();
        show.start_all_hosts();
        start_camera(show, "alice", CAMERA_FRAME_BYTES).await;
        start_camera(show, "bob", CAMERA_FRAME_BYTES).await;
        let exchange = Self([
            (Subscriber::start(show, "alice").await, "bob/camera"),
            (Subscriber::start(show, "bob").await, "alice/camera"),
        ]);
        exchange.wait_for_frames("process start", start).await;
        exchange
    }

    async fn wait_for_frames(&self, event: &str, start: Instant) {
        for (subscriber, track) in &self.0 {
            subscriber.wait_for_frames(track).await;
        }
        let gaps =
            self.0.iter().map(|(subscriber, track)| subscriber.measure_max_gap(track, start));
        println!("event={event:?} max_gap_ms={}", gaps.max().unwrap().as_millis());
    }
}

#[test]
fn hosts_connect_through_single_and_double_nat_at_mtu_1280_and_then_stop_their_checks() {
    run_isolated(async || {
        let others = [("carol", Nat::PortPreserving, ""), ("dave", Nat::SharedWith("alice"), "")];
        let mut show = create_show([Nat::PortPreserving, Nat::Double], "", &others);
        show.homes["bob"].drop_packets("meta length > 1280");
        let ips = ["alice", "bob"].map(|name| show.homes[name].get_public_ip());
        let capture = Capture::start();
        let count_checks = || {
            let packets = capture.take_packets().into_iter();
            packets
                .filter(|packet| packet.is_stun && packet.find_peer(ips[0]) == Some(ips[1]))
                .count()
        };
        let exchange = Exchange::start(&mut show).await;
        show.wait_for_links("carol", &["alice", "bob", "dave"]).await;
        show.wait_for_links("dave", &["alice", "bob", "carol"]).await;
        assert_ne!(count_checks(), 0);
        wait_until("media flows for longer than the check interval without a check", async || {
            for _ in 0..3 {
                exchange.wait_for_frames("none", Instant::now()).await;
            }
            count_checks() == 0
        })
        .await;
    });
}

#[test]
fn hosts_join_a_large_session_and_use_tunnels_through_routers_that_drop_large_packets() {
    run_isolated(async || {
        let offline_hosts = (0..40).map(|index| format!("[hosts.guest-{index}]\n{CAMERA}\n"));
        let mut show =
            create_show([Nat::PortPreserving; 2], &String::from_iter(offline_hosts), &[RELAY]);
        show.homes["alice"].drop_packets("meta length > 1280");
        show.homes["alice"].drop_packets("meta l4proto udp");
        show.homes["bob"].drop_packets("meta length > 1492");
        // The interface of a director would otherwise pass unsegmented packets to the routers.
        run_script("ip link set lan gso_max_segs 1");
        Exchange::start(&mut show).await;
    });
}

#[test]
fn port_randomizing_hosts_connect_over_ipv6_or_else_through_a_relay_node() {
    run_isolated(async || {
        let others = [("carol", Nat::PortRandomizing, ""), RELAY];
        let mut show = create_show([Nat::PortRandomizing, Nat::PortPreserving], "", &others);
        show.homes["alice"].enable_ipv6();
        show.homes["carol"].enable_ipv6();
        Exchange::start(&mut show).await;
        show.wait_for_links("alice", &["carol", "relay"]).await;
        show.wait_for_links("bob", &["relay"]).await;
    });
}

#[test]
fn a_new_port_or_ip_address_keeps_the_incarnation_and_the_media() {
    run_isolated(async || {
        let mut show = create_show([Nat::PortPreserving; 2], "", &[]);
        let exchange = Exchange::start(&mut show).await;
        let changes = [("new port", 0, 20_001), ("new IP address", 100, 20_002)];
        for ((event, ip_offset, port), change_count) in changes.into_iter().zip(1..) {
            let start = Instant::now();
            show.homes["alice"].rebind_router(ip_offset, port);
            exchange.wait_for_frames(event, start).await;
            let status = show.get_host_status("bob").await;
            assert_eq!(status["transport"]["address_changes"], change_count);
        }
        assert_eq!(show.get_host_status("alice").await["incarnation"], 1);
    });
}

#[test]
fn a_host_without_udp_uses_tls_to_a_relay_node_and_follows_changes_of_its_firewall() {
    run_isolated(async || {
        let others = [("carol", Nat::PortPreserving, ""), RELAY];
        let mut show = create_show([Nat::PortPreserving; 2], "", &others);
        let [alice_ip, relay_ip] = ["alice", "relay"].map(|name| show.homes[name].get_public_ip());
        show.homes["alice"].drop_packets("meta l4proto udp");
        let exchange = Exchange::start(&mut show).await;
        show.wait_for_links("alice", &["relay"]).await;

        show.kill_node("relay");
        let addresses = format!("--listen [::]:443 --advertise {relay_ip}:443");
        show.start_host("relay", &format!("{addresses} --uplink-limit 1Gbps"));
        exchange.wait_for_frames("relay node restart", Instant::now()).await;

        let capture = Capture::start();
        show.homes["alice"].stop_dropping_packets();
        wait_until("the tunnel is closed", async || {
            exchange.wait_for_frames("UDP allowed", Instant::now()).await;
            let mut packets = capture.take_packets().into_iter();
            packets.all(|packet| packet.is_udp || packet.find_peer(alice_ip) != Some(relay_ip))
        })
        .await;
        show.wait_for_links("alice", &["bob", "carol", "relay"]).await;

        show.homes["alice"].drop_packets("meta l4proto udp");
        exchange.wait_for_frames("UDP blocked", Instant::now()).await;
        show.wait_for_links("bob", &["carol", "relay"]).await;
        show.wait_for_links("carol", &["bob", "relay"]).await;
        exchange.wait_for_frames("most peers report no link", Instant::now()).await;
        DIRECTOR_IPS.into_iter().for_each(|name| show.kill_node(name));
        exchange.wait_for_frames("all directors killed", Instant::now()).await;
    });
}

#[test]
fn a_tunnel_around_a_black_hole_ends_with_the_black_hole() {
    run_isolated(async || {
        let mut show = create_show([Nat::PortPreserving; 2], "private = true", &[RELAY]);
        let [alice_ip, relay_ip] = ["alice", "relay"].map(|name| show.homes[name].get_public_ip());
        let exchange = Exchange::start(&mut show).await;
        let capture = Capture::start();
        let is_tunneled = async |event| {
            exchange.wait_for_frames(event, Instant::now()).await;
            let mut packets = capture.take_packets().into_iter();
            packets.any(|packet| !packet.is_udp && packet.find_peer(alice_ip) == Some(relay_ip))
        };
        show.homes["alice"].drop_packets("meta l4proto udp meta length > 1000");
        wait_until("the tunnel is open", async || is_tunneled("black hole").await).await;
        // An outage makes the relay node forget the black hole, but not the host.
        show.homes["alice"].run_on_router(
            "nft 'table inet outage { chain forward { type filter hook forward priority 0; drop; }; }'",
        );
        tokio::time::sleep(Duration::from_millis(1500)).await;
        show.homes["alice"].run_on_router("nft delete table inet outage");
        wait_until("the tunnel is open again", async || is_tunneled("outage").await).await;
        show.homes["alice"].stop_dropping_packets();
        wait_until("the tunnel is closed", async || !is_tunneled("UDP allowed").await).await;
    });
}

#[test]
fn a_host_that_measures_its_uplink_joins_behind_a_black_hole() {
    run_isolated(async || {
        let mut show = create_show([Nat::PortPreserving; 2], "", &[RELAY]);
        show.homes["alice"].drop_packets("meta l4proto udp meta length > 1000");
        show.start_host("alice", "--broadcast-bitrate 8Mbps");
        wait_until("alice has measured her uplink", async || {
            show.get_host_status("alice").await["uplink_limit_bps"].is_u64()
        })
        .await;
    });
}

#[test]
fn a_host_answers_health_checks_while_it_cannot_measure_its_uplink() {
    run_isolated(async || {
        let mut show = create_show([Nat::PortPreserving; 2], "", &[]);
        DIRECTOR_IPS.into_iter().for_each(|name| show.kill_node(name));
        show.start_host("alice", "--broadcast-bitrate 8Mbps");
        let _guard = enter_namespace("alice");
        let client = create_http_client_builder(None).build().unwrap();
        for (path, expected_status) in [("healthz", 200), ("readyz", 503), ("v1/status", 503)] {
            wait_until(&format!("{path} has status={expected_status}"), async || {
                let response = client.get(format!("{HOST_API_URL}/{path}")).send().await;
                response.is_ok_and(|response| response.status() == expected_status)
            })
            .await;
        }
    });
}

#[test]
fn a_host_whose_firewall_passes_only_stun_uses_a_tunnel() {
    run_isolated(async || {
        let mut show = create_show([Nat::PortPreserving; 2], "", &[RELAY]);
        // The magic cookie of STUN is at byte 4 of the UDP payload.
        show.homes["alice"].drop_packets("meta l4proto udp @th,96,32 != 0x2112a442");
        let exchange = Exchange::start(&mut show).await;
        show.wait_for_links("alice", &["relay"]).await;
        show.homes["alice"].stop_dropping_packets();
        show.wait_for_links("alice", &["bob", "relay"]).await;
        exchange.wait_for_frames("UDP allowed", Instant::now()).await;
    });
}

#[test]
fn a_private_host_exchanges_packets_only_with_relay_nodes_and_directors() {
    run_isolated(async || {
        let others = [("carol", Nat::None, "subscriptions = ['alice/camera']"), RELAY];
        let mut show = create_show([Nat::PortPreserving; 2], "private = true", &others);
        let capture = Capture::start();
        let exchange = Exchange::start(&mut show).await;
        let start = Instant::now();
        show.homes["alice"].rebind_router(100, 20_001);
        exchange.wait_for_frames("new IP address", start).await;
        show.kill_node("relay");
        show.wait_for_links("alice", &[]).await;
        show.start_host("relay", "--uplink-limit 1Gbps");
        exchange.wait_for_frames("relay node restart", Instant::now()).await;

        let packets = capture.take_packets();
        let relay_ip = show.homes["relay"].get_public_ip();
        let list_peers = |ip: IpAddr| -> BTreeSet<IpAddr> {
            let peers = packets.iter().filter_map(|packet| packet.find_peer(ip));
            peers.filter(|peer| !DIRECTOR_IPS.contains(&&*peer.to_string())).collect()
        };
        for ip in [show.homes["alice"].get_public_ip(), [198, 51, 100, 101].into()] {
            assert_eq!(list_peers(ip), [relay_ip].into(), "ip={ip}");
        }
        let [bob_ip, carol_ip] = ["bob", "carol"].map(|name| show.homes[name].get_public_ip());
        assert!(list_peers(carol_ip).contains(&bob_ip));
        // A host that had learned the private host's LAN address would have sent checks to it.
        assert!(list_peers([192, 168, 1, 1].into()).is_subset(&[relay_ip].into()));
        let mut texts = Vec::from(DIRECTOR_IPS.map(|name| show.read_log(name)));
        for name in ["bob", "carol", "relay"] {
            texts.extend([show.read_log(name), show.get_host_status(name).await.to_string()]);
        }
        for text in texts {
            assert!(!text.contains("198.51.100.1") && !text.contains("192.168."), "text={text}");
        }
    });
}

#[test]
fn video_resumes_through_a_tunnel_after_a_black_hole_at_a_low_uplink_limit() {
    run_isolated(async || {
        let guests = ["g0", "g1", "g2", "g3", "g4", "g5", "g6", "g7"];
        let camera = r#"tracks.camera = { kind = "video", bitrate = "450 kbps" }"#;
        let mut machines = vec![
            ("alice", Nat::PortPreserving, camera),
            ("bob", Nat::PortPreserving, "subscriptions = ['alice/camera']"),
        ];
        machines.extend(guests.map(|name| (name, Nat::PortPreserving, "")));
        machines.push(RELAY);
        let mut show = Show::create(&machines);
        let peers = Vec::from_iter(machines[1..].iter().map(|(name, ..)| *name));
        show.start_host("alice", "--uplink-limit 800kbps");
        peers.iter().for_each(|name| show.start_host(name, "--uplink-limit 25Mbps"));
        start_camera(&show, "alice", 1050).await;
        let subscriber = Subscriber::start(&show, "bob").await;
        show.wait_for_links("alice", &peers).await;
        subscriber.wait_for_frames("alice/camera").await;
        let start = Instant::now();
        show.homes["alice"].drop_packets("meta l4proto udp meta length > 1000");
        subscriber.wait_for_frames("alice/camera").await;
        println!("gap={:?}", subscriber.measure_max_gap("alice/camera", start));
    });
}
