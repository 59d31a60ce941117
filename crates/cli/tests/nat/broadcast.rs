//! A host's own broadcast shares the uplink with the show, and starts in its middle.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::home::{DIRECTOR_IPS, Nat};
use crate::media::{Subscriber, start_camera};
use crate::namespace::{enter_namespace, run_isolated, wait_until};
use crate::show::Show;

const UPLINK_MBPS: u64 = 20;
const BROADCAST_BPS: f64 = 6e6;
const CHUNK_BYTES: usize = 7500;
const CHUNK_INTERVAL: Duration = Duration::from_millis(10);
const HOSTS: [&str; 6] = ["alice", "bob", "carol", "dave", "erin", "frank"];
const TRACK: &str = "alice/camera";
/// 2.9 Mbps.
const FRAME_BYTES: usize = 7250;

/// A paced TCP flow from a home to the internet. Holds each chunk's arrival time and delay.
struct Broadcast(Arc<Mutex<Vec<(Instant, Duration)>>>);

impl Broadcast {
    fn start(name: &str) -> Self {
        let listener = TcpListener::bind((DIRECTOR_IPS[0], 0)).unwrap();
        let _guard = enter_namespace(name);
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        sender.set_nodelay(true).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        let (start, arrivals) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
        let send_times = (0..).map(move |index| start + CHUNK_INTERVAL * index);
        let (broadcast, receiver_send_times) = (Self(arrivals.clone()), send_times.clone());
        std::thread::spawn(move || {
            for send_time in send_times {
                std::thread::sleep(send_time - Instant::now());
                sender.write_all(&[0; CHUNK_BYTES]).unwrap();
            }
        });
        std::thread::spawn(move || {
            for send_time in receiver_send_times {
                receiver.read_exact(&mut [0; CHUNK_BYTES]).unwrap();
                arrivals.lock().unwrap().push((Instant::now(), send_time.elapsed()));
            }
        });
        broadcast
    }

    /// Returns the rate in bits per second and the longest delay since `start`.
    fn measure_flow(&self, start: Instant) -> (f64, Duration) {
        let arrivals = self.0.lock().unwrap();
        let delays = arrivals.iter().filter(|(time, _)| *time >= start).map(|(_, delay)| *delay);
        let bits = 8 * CHUNK_BYTES * delays.clone().count();
        (bits as f64 / start.elapsed().as_secs_f64(), delays.max().unwrap_or_default())
    }
}

fn count_uplink_drops(show: &Show, name: &str) -> u64 {
    let statistics = show.homes[name].run_on_router("tc -json -statistics qdisc show dev wan");
    serde_json::from_str::<serde_json::Value>(&statistics).unwrap()[0]["drops"].as_u64().unwrap()
}

/// Each host subscribes to every camera, `TRACK` first, so demand exceeds the uplink limits.
fn format_host_table(name: &str) -> String {
    let tracks = HOSTS.iter().filter(|host| **host != name).map(|host| format!("{host}/camera"));
    let subscriptions =
        String::from_iter(tracks.map(|track| {
            format!("{{ track = '{track}', priority = {} }},", u8::from(track == TRACK))
        }));
    format!(
        "tracks.camera = {{ kind = 'video', bitrate = '3 Mbps' }}\nsubscriptions = [{subscriptions}]"
    )
}

#[test]
fn a_reserved_broadcast_loses_no_packet_through_a_relay_failure() {
    check_broadcasts(Some("8Mbps"));
}

#[test]
#[ignore = "measures rates in real time, which a stalled machine lowers"]
fn without_an_option_each_broadcast_keeps_its_rate_through_a_relay_failure() {
    check_broadcasts(None);
}

fn check_broadcasts(reserved_bitrate: Option<&str>) {
    let options = reserved_bitrate.map_or(String::new(), |it| format!("--broadcast-bitrate {it}"));
    run_isolated(async || {
        let tables = HOSTS.map(|name| (name, format_host_table(name)));
        let machines =
            tables.each_ref().map(|(name, table)| (*name, Nat::PortPreserving, &**table));
        let mut show = Show::create(&machines);
        for name in HOSTS {
            show.homes[name].limit_uplink(UPLINK_MBPS);
            show.start_host(name, &options);
        }
        for name in HOSTS {
            start_camera(&show, name, FRAME_BYTES).await;
        }
        for name in &HOSTS[1..] {
            Subscriber::start(&show, name).await.wait_for_frames(TRACK).await;
        }
        let mut relayed_node = None;
        wait_until("a subscriber has a relay and a backup", async || {
            let routes = show.get_plan().await.routes.into_iter();
            let nodes = routes.filter(|route| route.track == TRACK).flat_map(|route| route.nodes);
            relayed_node = nodes.rev().find(|node| node.backup.is_some());
            relayed_node.is_some()
        })
        .await;
        let node = relayed_node.unwrap();
        let [orphan, parent] =
            [node.host, node.parent.unwrap()].map(|name| show.homes[&*name].name);
        let survivors = show.homes.keys().copied().filter(|name| *name != parent);
        let broadcasts = Vec::from_iter(
            survivors.map(|name| (name, count_uplink_drops(&show, name), Broadcast::start(name))),
        );
        let subscriber = Subscriber::start(&show, orphan).await;
        subscriber.wait_for_frames(TRACK).await;

        show.homes[parent].drop_packets("");
        let start = Instant::now();
        for _ in 0..8 {
            subscriber.wait_for_frames(TRACK).await;
        }
        let flows = Vec::from_iter(broadcasts.iter().map(|(.., flow)| flow.measure_flow(start)));
        println!("media_max_gap={:?}", subscriber.measure_max_gap(TRACK, start));
        assert_ne!(show.get_host_status(orphan).await["counters"]["repair_requests"], 0);
        for ((name, drop_count, _), (rate_bps, max_delay)) in broadcasts.into_iter().zip(flows) {
            let estimate_bps = &show.get_host_status(name).await["uplink_estimate_bps"];
            println!(
                "{name}: estimate_bps={estimate_bps} tcp_bps={rate_bps:.0} tcp_delay={max_delay:?}"
            );
            if reserved_bitrate.is_some() {
                assert_eq!(count_uplink_drops(&show, name), drop_count);
            }
            assert!(rate_bps > 0.9 * BROADCAST_BPS);
        }
    });
}
