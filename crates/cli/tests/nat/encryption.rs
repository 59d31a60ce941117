//! Searches the memory and the traffic of a relay node for the frames that it forwards.

use std::fs::File;
use std::net::UdpSocket;
use std::os::unix::fs::FileExt;

use crate::capture::Capture;
use crate::home::Nat;
use crate::media::{CAMERA_FRAME_BYTES, PAYLOAD_MARKER, Subscriber, start_camera};
use crate::namespace::{enter_namespace, run_isolated, wait_until};
use crate::show::{CAMERA, Show};

fn contains_bytes(data: &[u8], pattern: &[u8]) -> bool {
    data.windows(pattern.len()).any(|window| window == pattern)
}

/// Returns the writable pages of the test's child `pid` that are resident or swapped.
fn read_memory(pid: u32) -> Vec<u8> {
    let process = procfs::process::Process::new(pid as i32).unwrap();
    let (memory, pagemap) =
        (process.mem().unwrap(), File::open(format!("/proc/{pid}/pagemap")).unwrap());
    let (page_bytes, mut data) = (procfs::page_size(), Vec::new());
    let maps = process.maps().unwrap().into_iter();
    for map in maps.filter(|map| map.perms.contains(procfs::process::MMPermissions::WRITE)) {
        let pages = map.address.0 / page_bytes..map.address.1 / page_bytes;
        let mut entries = vec![0; 8 * (pages.end - pages.start) as usize];
        pagemap.read_exact_at(&mut entries, 8 * pages.start).unwrap();
        for (page, entry) in pages.zip(entries.as_chunks().0) {
            if u64::from_ne_bytes(*entry) >> 62 != 0 {
                let mut buffer = vec![0; page_bytes as usize];
                // The process may have unmapped the page since.
                let length = memory.read_at(&mut buffer, page * page_bytes).unwrap_or(0);
                data.extend_from_slice(&buffer[..length]);
            }
        }
    }
    data
}

#[test]
fn the_memory_and_the_traffic_of_a_relay_hold_no_plain_frame() {
    run_isolated(async || {
        // A private publisher has no path but the relay node.
        let mut show = Show::create(&[
            ("alice", Nat::None, &format!("{CAMERA}\nprivate = true")),
            ("bob", Nat::None, "subscriptions = ['alice/camera']"),
            ("relay", Nat::None, r#"role = "relay""#),
        ]);
        let capture = Capture::start();
        show.start_all_hosts();
        start_camera(&show, "alice", CAMERA_FRAME_BYTES).await;
        let subscriber = Subscriber::start(&show, "bob").await;
        for _ in 0..3 {
            subscriber.wait_for_frames("alice/camera").await;
            let memory = read_memory(show.get_pid("relay"));
            assert!(contains_bytes(&memory, b"alice/camera"), "the search misses the relay's heap");
            assert!(!contains_bytes(&memory, PAYLOAD_MARKER), "the relay's memory has a frame");
        }
        wait_until("the same search finds a frame in the subscriber", async || {
            contains_bytes(&read_memory(show.get_pid("bob")), PAYLOAD_MARKER)
        })
        .await;

        let relay_ip = show.homes["relay"].get_public_ip();
        let take_relay_traffic = || {
            let packets = capture.take_packets().into_iter();
            let relayed = packets.filter(|packet| packet.find_peer(relay_ip).is_some());
            Vec::from_iter(relayed.flat_map(|packet| packet.bytes))
        };
        let traffic = take_relay_traffic();
        assert!(traffic.len() > 25 * CAMERA_FRAME_BYTES, "byte_count={}", traffic.len());
        assert!(!contains_bytes(&traffic, PAYLOAD_MARKER), "the relay's traffic has a frame");
        let _guard = enter_namespace("bob");
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        wait_until("the same search finds a plain datagram", async || {
            socket.send_to(PAYLOAD_MARKER, (relay_ip, 9)).unwrap();
            contains_bytes(&take_relay_traffic(), PAYLOAD_MARKER)
        })
        .await;
    });
}
