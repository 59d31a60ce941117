//! A full supplier moves a child to another host to make room for an orphan.

use crate::network::Network;

const ORPHAN: usize = 5;

/// Cuts off `failed_hosts`, and every link of `ORPHAN` but those to `orphan_peers`.
fn restrict_links(
    network: &mut Network,
    orphan_peers: &'static [usize],
    failed_hosts: &'static [usize],
) {
    network.drop_rule = Box::new(|source, destination, _| {
        let ends = [source, destination];
        ends.iter().any(|end| failed_hosts.contains(end))
            || ends.contains(&ORPHAN) && !ends.iter().any(|end| orphan_peers.contains(end))
    });
}

/// Each uplink carries two copies. `ORPHAN` loses its link to host 2 at frame 30, and then reaches
/// only host 1, which relays to hosts 3 and 4.
fn run_until_offload() -> Network {
    let mut network = Network::with_uplink(6, 4_000_000);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 1, None), (4, 1, None), (ORPHAN, 2, None)]);
    restrict_links(&mut network, &[1, 2], &[]);
    network.publish_frames(30);
    restrict_links(&mut network, &[1], &[]);
    network.publish_frames(150);
    network
}

fn assert_orphan_resumed(network: &Network) {
    let sequences = network.get_sequences(ORPHAN);
    let expected = Vec::from_iter(60..network.published_count);
    assert!(sequences.ends_with(&expected), "sequences={sequences:?}");
}

#[test]
fn a_full_supplier_moves_a_child_for_an_orphan_without_losing_a_frame() {
    let mut network = run_until_offload();
    network.assert_all_delivered(&[1, 2, 3, 4]);
    assert_orphan_resumed(&network);
}

#[test]
fn a_moved_child_returns_to_its_parent_after_the_orphan_has() {
    let mut network = run_until_offload();
    restrict_links(&mut network, &[1, 2], &[]);
    network.publish_frames(120);
    let (sender, edges) = std::sync::mpsc::channel();
    network.drop_rule = Box::new(move |source, destination, length| {
        length > 1000 && sender.send((source, destination)).is_err()
    });
    network.publish_frames(10);
    let edges = std::collections::BTreeSet::from_iter(edges.try_iter());
    assert_eq!(Vec::from_iter(edges), [(0, 1), (0, 2), (1, 3), (1, 4), (2, ORPHAN)]);
    network.isolate_hosts(&[]);
    network.assert_all_delivered(&[1, 2, 3, 4]);
    assert_orphan_resumed(&network);
}

#[test]
fn a_moved_child_loses_no_frame_when_its_new_supplier_fails() {
    let mut network = run_until_offload();
    restrict_links(&mut network, &[1], &[2]);
    network.publish_frames(60);
    network.assert_all_delivered(&[1, 3, 4]);
}
