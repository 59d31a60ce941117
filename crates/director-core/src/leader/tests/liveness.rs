use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::MemberStatus::{Down, Up};

#[test]
fn host_that_reaches_nobody_goes_down_alone_and_returns_with_its_incarnation() {
    for host_count in [3, 8] {
        let mut cluster = Cluster::new(host_count);
        cluster.get_host(1).partition = None;
        cluster.advance_ms(50);
        assert_eq!(cluster.list_hosts(Down), [1]);
        cluster.advance_ms(20_000);
        assert_eq!(cluster.list_hosts(Down), [1]);
        cluster.get_host(1).partition = Some(0);
        cluster.advance_ms(100);
        assert_eq!(cluster.count_served_subscriptions(), host_count as usize - 1);
    }
}

#[test]
fn after_a_status_change_only_a_longer_outage_takes_a_host_down() {
    let mut cluster = Cluster::new(8);
    cluster.crash_host(1);
    cluster.advance_ms(50);
    cluster.get_host(2).partition = None;
    cluster.advance_ms(250);
    assert_eq!(cluster.list_hosts(Down), [1]);
    cluster.advance_ms(100);
    assert_eq!(cluster.list_hosts(Down), [1, 2]);
    cluster.advance_ms(3000);
    cluster.crash_host(3);
    cluster.advance_ms(50);
    assert_eq!(cluster.list_hosts(Down), [1, 2, 3]);
}

#[test]
fn only_a_longer_outage_takes_a_stalling_host_down() {
    let mut cluster = Cluster::new(8);
    cluster.get_host(2).is_stalling = true;
    cluster.advance_ms(4000);
    cluster.get_host(2).partition = None;
    cluster.advance_ms(250);
    assert!(cluster.list_hosts(Down).is_empty());
    cluster.advance_ms(100);
    assert_eq!(cluster.list_hosts(Down), [2]);
}

#[test]
fn a_verdict_does_not_delay_that_on_a_host_that_failed_with_the_first() {
    let mut cluster = Cluster::new(8);
    cluster.crash_host(1);
    cluster.cut_link(2, 3);
    cluster.advance_ms(100);
    assert_eq!(cluster.list_hosts(Down), [1]);
    cluster.crash_host(2);
    cluster.advance_ms(50);
    assert_eq!(cluster.list_hosts(Down), [1, 2]);
}

#[test]
fn loss_of_director_connections_changes_no_route_even_with_a_new_leader() {
    for disconnected_count in 1..=8 {
        let mut cluster = Cluster::new(8);
        let expected = cluster.replica.get_session().plan.clone();
        (0..disconnected_count).for_each(|index| cluster.get_host(index).has_director_link = false);
        cluster.advance_ms(10_000);
        cluster.replace_leader();
        cluster.advance_ms(10_000);
        assert_eq!(cluster.list_hosts(Up).len(), 8, "disconnected_count={disconnected_count}");
        assert_eq!(
            cluster.replica.get_session().plan,
            expected,
            "disconnected_count={disconnected_count}"
        );
    }
}

#[test]
fn survivors_declare_crashed_hosts_down_despite_their_last_reports() {
    for (host_count, survivor_count, timeout_ms) in
        [(2, 1, 50), (3, 1, 7000), (8, 2, 350), (40, 16, 350)]
    {
        let mut cluster = Cluster::new(host_count);
        (survivor_count..host_count).for_each(|index| cluster.crash_host(index));
        cluster.advance_ms(timeout_ms);
        assert_eq!(cluster.list_hosts(Up), Vec::from_iter(0..survivor_count));
        assert_eq!(cluster.count_served_subscriptions(), survivor_count as usize - 1);
    }
}

#[test]
fn even_partition_leaves_one_side_up_without_flapping() {
    for host_count in [2, 8] {
        let mut cluster = Cluster::new(host_count);
        (0..host_count).for_each(|index| cluster.get_host(index).partition = Some(index as u8 % 2));
        cluster.advance_ms(100);
        let up_hosts = cluster.list_hosts(Up);
        assert_eq!(up_hosts, Vec::from_iter((up_hosts[0] % 2..host_count).step_by(2)));
        for _ in 0..1000 {
            cluster.advance_ms(STEP_MS);
            assert_eq!(cluster.list_hosts(Up), up_hosts);
        }
    }
}

#[test]
fn session_recovers_when_some_hosts_restart_after_all_crashed() {
    let mut cluster = Cluster::new(8);
    (0..8).for_each(|index| cluster.crash_host(index));
    cluster.advance_ms(20_000);
    assert_eq!(cluster.leader.poll_timeout(), MonotonicTime::MAX);
    (0..2).for_each(|index| cluster.start_host(index));
    cluster.advance_ms(4500);
    assert_eq!(cluster.list_hosts(Up), [0, 1]);
    assert_eq!(cluster.count_served_subscriptions(), 1);
}

#[test]
fn routes_of_a_down_host_stay_dormant_until_its_incarnation_ends() {
    for (index, expected_count) in [(0, 7), (1, 1)] {
        let mut cluster = Cluster::new(8);
        let count_nodes = |cluster: &Cluster| {
            let routes = cluster.replica.get_session().plan.streams.values().next();
            routes
                .map_or((1, 0), |routes| (routes.current.nodes.len(), routes.current.dormant_count))
        };
        cluster.crash_host(index);
        cluster.advance_ms(60_000);
        assert_eq!(count_nodes(&cluster), (8, expected_count));
        cluster.send_report(index, HostReport::Left(Default::default()));
        cluster.advance_ms(100);
        assert_eq!(count_nodes(&cluster), (8 - usize::from(expected_count), 0));
    }
}

#[test]
fn down_host_returns_on_a_tied_vote() {
    let mut cluster = Cluster::new(3);
    cluster.cut_link(0, 1);
    cluster.advance_ms(3000);
    cluster.send_report(2, HostReport::Left(Default::default()));
    cluster.crash_host(2);
    cluster.advance_ms(1000);
    assert_eq!(cluster.list_hosts(Down).len(), 1);
    cluster.start_host(2);
    cluster.advance_ms(3000);
    assert_eq!(cluster.list_hosts(Up), [0, 1, 2]);
    assert_eq!(cluster.count_served_subscriptions(), 2);
}

#[test]
fn host_that_keeps_a_minority_of_its_links_is_up_until_it_crashes() {
    let mut cluster = Cluster::new(6);
    (1..=3).for_each(|index| cluster.cut_link(0, index));
    cluster.advance_ms(4000);
    assert_eq!((cluster.list_hosts(Down), cluster.count_served_subscriptions()), (vec![], 5));

    // The hosts that have lost it are the first to report to a new leader.
    cluster.replace_leader();
    for indices in [[1, 2, 3], [0, 4, 5]] {
        for (id, host) in &mut cluster.hosts {
            (host.has_director_link, host.report_at) = (indices.contains(&id.0), cluster.now);
        }
        cluster.advance_ms(300);
        assert_eq!(cluster.list_hosts(Up).len(), 6);
    }
    cluster.hosts.values_mut().for_each(|host| host.has_director_link = true);
    for _ in 0..1000 {
        cluster.advance_ms(STEP_MS);
        assert_eq!(cluster.list_hosts(Up).len(), 6);
    }
    cluster.crash_host(0);
    cluster.advance_ms(50);
    assert_eq!(cluster.list_hosts(Down), [0]);
}

#[test]
fn crashed_private_host_goes_down_without_a_relay_node() {
    let mut cluster = Cluster::new(3);
    cluster.replica.change_manifest(serde_json::json!([
        {"op": "add_host", "host": "h3", "private": true},
    ]));
    cluster.replica.invite_host(3);
    cluster.start_host(3);
    cluster.get_host(3).partition = None;
    cluster.advance_ms(10_000);
    assert_eq!(cluster.list_hosts(Up).len(), 4);
    cluster.crash_host(3);
    cluster.advance_ms(6000);
    assert_eq!(cluster.list_hosts(Down), [3]);
}

#[test]
fn hosts_count_as_silent_only_once_no_host_reports_on_them() {
    let mut cluster = Cluster::new(3);
    for (index, expected_count) in [0, 0, 3].into_iter().enumerate() {
        cluster.get_host(index as u32).has_director_link = false;
        cluster.advance_ms(6000);
        assert_eq!(
            cluster.leader.count_silent_hosts(cluster.now).values().sum::<usize>(),
            expected_count
        );
    }
    cluster.get_host(0).has_director_link = true;
    cluster.advance_ms(3000);
    assert_eq!(cluster.leader.count_silent_hosts(cluster.now), SilentHostCounts::new());
}

#[test]
fn hosts_that_return_together_outvote_an_isolated_host_that_came_up_in_their_absence() {
    let mut cluster = Cluster::new(5);
    cluster.get_host(4).partition = None;
    for (has_director_link, expected) in [(false, vec![4]), (true, vec![0, 1, 2, 3])] {
        (0..4).for_each(|index| cluster.get_host(index).has_director_link = has_director_link);
        cluster.advance_ms(9000);
        assert_eq!(cluster.list_hosts(Up), expected);
    }
}

#[test]
fn a_lasting_loss_of_all_links_leaves_one_host_up_and_a_brief_one_all() {
    let mut cluster = Cluster::new(3);
    (0..3).for_each(|index| cluster.get_host(index).partition = None);
    for (duration_ms, expected_count) in [(1400, 3), (1200, 1), (20_000, 1)] {
        cluster.advance_ms(duration_ms);
        assert_eq!(cluster.list_hosts(Up).len(), expected_count);
    }
}

#[test]
fn an_uneven_cut_with_a_bridge_takes_no_host_down() {
    let mut cluster = Cluster::new(9);
    (0..2).for_each(|first| (2..8).for_each(|second| cluster.cut_link(first, second)));
    for _ in 0..500 {
        cluster.advance_ms(STEP_MS);
        assert_eq!(cluster.list_hosts(Down), [0; 0]);
    }
    assert_eq!(cluster.count_served_subscriptions(), 8);
}

#[test]
fn a_host_that_reports_an_uneven_cut_last_stays_up() {
    let mut cluster = Cluster::new(9);
    for second in 2..8 {
        cluster.cut_link(1, second);
        cluster.get_host(second).blocked_peers.push(HostId(0));
    }
    cluster.advance_ms(100);
    assert_eq!(cluster.list_hosts(Down), [0; 0]);
    // Without its own report, the host may have failed.
    cluster.advance_ms(250);
    assert_eq!(cluster.list_hosts(Down), [0]);
}

#[test]
fn the_plan_bypasses_an_uneven_cut_within_350_ms_although_idle_links_fail_later() {
    let mut cluster = Cluster::new(9);
    for (peers, duration_ms) in [(2..5, 100), (5..8, 250)] {
        peers.for_each(|second| (0..2).for_each(|first| cluster.cut_link(first, second)));
        cluster.advance_ms(duration_ms);
    }
    let routes = cluster.replica.get_session().plan.streams.values();
    let route = &routes.last().unwrap().current;
    for node in route.nodes.iter().filter(|node| (2..8).contains(&node.host.0)) {
        let mut suppliers = node.parent.into_iter().chain(node.backup);
        assert!(suppliers.any(|index| route.get_node(index).host.0 >= 2), "{route:?}");
    }
}

type Link = (u32, u32);

fn draw_cut_links(random: &mut ChaCha8Rng, host_count: u32) -> Vec<Link> {
    let share = *[0.2, 0.5, 0.7, 0.9].choose(random).unwrap();
    let links = (0..host_count).flat_map(|first| (0..first).map(move |second| (first, second)));
    links.filter(|_| random.random_bool(share)).collect()
}

fn set_cut_links(cluster: &mut Cluster, links: &[Link]) {
    cluster.hosts.values_mut().for_each(|host| host.blocked_peers.clear());
    links.iter().for_each(|(first, second)| cluster.cut_link(*first, *second));
}

fn list_largest_components(host_count: u32, cut_links: &[Link]) -> Vec<Vec<u32>> {
    let mut labels = Vec::from_iter(0..host_count);
    for (first, second) in (0..host_count).flat_map(|first| (0..first).map(move |it| (first, it))) {
        if !cut_links.contains(&(first, second)) {
            let (old, new) = (labels[first as usize], labels[second as usize]);
            labels.iter_mut().filter(|label| **label == old).for_each(|label| *label = new);
        }
    }
    let list_hosts = |label| (0..host_count).filter(|id| labels[*id as usize] == label).collect();
    let mut components: Vec<Vec<_>> = (0..host_count).map(list_hosts).collect();
    let max_length = components.iter().map(Vec::len).max();
    components.retain(|component| Some(component.len()) == max_length);
    components
}

#[test]
fn the_largest_component_is_up_after_any_history() {
    for seed in 0..150 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let host_count = random.random_range(2..10);
        let mut cluster = Cluster::new(host_count);
        for _ in 0..random.random_range(0..6) {
            set_cut_links(&mut cluster, &draw_cut_links(&mut random, host_count));
            let share = *[0.3, 0.8, 1.0].choose(&mut random).unwrap();
            for host in cluster.hosts.values_mut() {
                host.has_director_link = random.random_bool(share);
            }
            if random.random_bool(0.2) {
                cluster.replace_leader();
            }
            cluster.advance_ms(*[20, 200, 1000, 7000].choose(&mut random).unwrap());
        }
        let cut_links = draw_cut_links(&mut random, host_count);
        set_cut_links(&mut cluster, &cut_links);
        cluster.hosts.values_mut().for_each(|host| host.has_director_link = true);
        cluster.advance_ms(6000);
        let up_hosts = cluster.list_hosts(Up);
        let expected = list_largest_components(host_count, &cut_links);
        assert!(expected.contains(&up_hosts), "seed={seed}: {up_hosts:?}, expected {expected:?}");
        for _ in 0..500 {
            cluster.advance_ms(STEP_MS);
            assert_eq!(cluster.list_hosts(Up), up_hosts, "seed={seed}");
        }
    }
}
