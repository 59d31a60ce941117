//! The leader of a group in several regions.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::availability_tests::{assert_write_succeeds, list_from_leader};
use super::cluster::Cluster;
use super::tests::{check_sampled_scenario, write_through};
use crate::consensus::Lookahead;

const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 35, 100], [35, 0, 125], [100, 125, 0]];

/// Leaves the leader alone in the most distant region. Returns the replicas of the other two.
fn place_in_regions(cluster: &Cluster) -> [[usize; 2]; 2] {
    let indexes = list_from_leader::<5>(cluster);
    let get_region =
        |index| [2, 0, 0, 1, 1][indexes.iter().position(|other| *other == index).unwrap()];
    cluster.set_round_trips(|source, destination| {
        ROUND_TRIPS_MS[get_region(source)][get_region(destination)]
    });
    [[indexes[1], indexes[2]], [indexes[3], indexes[4]]]
}

/// Writes through the replica `index` for `seconds`, without a failure. Returns the term at the end.
async fn write_continuously(cluster: &Cluster, index: usize, seconds: u64) -> u64 {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while Instant::now() < deadline {
        assert_eq!(write_through(cluster, index).await.map(drop), Ok(()));
    }
    cluster.find_replica(index).unwrap().get_leadership().term
}

#[test]
fn leadership_moves_to_the_shortest_quorum_round_trip_and_stays() {
    check_sampled_scenario(5, async |cluster| {
        let near_regions = place_in_regions(cluster);
        let term = write_continuously(cluster, 0, 10).await;
        assert!(near_regions.as_flattened().contains(&cluster.find_leader_index().unwrap()));
        assert_eq!(write_continuously(cluster, 0, 20).await, term);
    });
}

#[test]
fn leadership_returns_to_the_region_of_the_crew_within_ten_seconds() {
    check_sampled_scenario(5, async |cluster| {
        cluster.stop_clients.cancel();
        let [crew_region, other_region] = place_in_regions(cluster);
        write_continuously(cluster, crew_region[0], 10).await;
        assert!(crew_region.contains(&cluster.find_leader_index().unwrap()));
        cluster.isolate_replicas(&crew_region);
        assert_write_succeeds(cluster, other_region[0], 3).await;
        write_continuously(cluster, other_region[0], 5).await;
        cluster.isolate_replicas(&[]);
        assert_write_succeeds(cluster, crew_region[0], 3).await;
        write_continuously(cluster, crew_region[0], 7).await;
        assert!(crew_region.contains(&cluster.find_leader_index().unwrap()));
    });
}

#[test]
fn a_replica_that_returns_invites_hosts_only_after_it_has_caught_up() {
    check_sampled_scenario(5, async |cluster| {
        cluster.stop_clients.cancel();
        let [crew_region, other_region] = place_in_regions(cluster);
        write_continuously(cluster, other_region[0], 10).await;
        let replica = cluster.find_replica(crew_region[0]).unwrap();
        assert!(replica.invites_near_hosts());
        cluster.isolate_replicas(&crew_region);
        assert_write_succeeds(cluster, other_region[0], 3).await;
        write_continuously(cluster, other_region[0], 5).await;
        let last_index = write_through(cluster, other_region[0]).await.unwrap();
        cluster.isolate_replicas(&[]);
        let wait_until_inviting = async {
            while !replica.invites_near_hosts() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(Duration::from_secs(10), wait_until_inviting).await.unwrap();
        assert!(replica.read_local(|list| list.0.len()) > last_index);
    });
}

#[test]
fn the_leader_of_a_distant_quorum_sees_a_write_before_it_commits() {
    check_sampled_scenario(3, async |cluster| {
        cluster.stop_clients.cancel();
        cluster.set_round_trips(|_, _| 100);
        sleep(Duration::from_secs(5)).await;
        let [leader, ..] = list_from_leader::<3>(cluster);
        let replica = cluster.find_replica(leader).unwrap();
        let mut lookahead = Lookahead::new(replica.clone());
        let observe_write = async {
            loop {
                let uncommitted = lookahead.wait_for_entries().await;
                if let [(index, _)] = uncommitted.updates[..] {
                    assert_eq!(replica.read_local(|list| list.0.len()), index);
                    return uncommitted.state.clone();
                }
            }
        };
        let observation = timeout(Duration::from_millis(50), observe_write);
        let (expected, result) = tokio::join!(observation, write_through(cluster, leader));
        result.unwrap();
        assert_eq!(replica.read_local(|list| list.0.clone()), expected.unwrap().0);
    });
}
