use super::*;

type Positions = BTreeMap<usize, Position<usize>>;

const REGIONS: [usize; 5] = [0, 0, 1, 1, 2];
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[1, 35, 100], [35, 1, 125], [100, 125, 1]];

/// The crew submits its commands to the replica `busy_index`.
fn create_positions(busy_index: Option<usize>) -> Positions {
    let create_position = |index: usize| Position {
        round_trips: (0..5)
            .filter(|other| *other != index)
            .map(|other| (other, ROUND_TRIPS_MS[REGIONS[index]][REGIONS[other]]))
            .map(|(other, round_trip_ms)| (other, Duration::from_millis(round_trip_ms)))
            .collect(),
        command_count: if Some(index) == busy_index { 100.0 } else { 0.0 },
        may_lead: true,
    };
    (0..5).map(|index| (index, create_position(index))).collect()
}

fn find_better_region(leader: usize, positions: &Positions) -> Option<usize> {
    find_better_leader(&leader, 5, positions).map(|(index, _)| REGIONS[*index])
}

#[test]
fn the_quorum_round_trip_decides_before_the_source_of_the_commands() {
    assert_eq!(find_better_region(4, &create_positions(Some(4))), Some(0));
    assert_eq!(find_better_region(0, &create_positions(Some(4))), None);
    assert_eq!(find_better_region(2, &create_positions(None)), None);
    assert_eq!(find_better_region(2, &create_positions(Some(0))), Some(0));
    assert_eq!(find_better_region(0, &create_positions(Some(3))), Some(1));
    assert_eq!(find_better_region(0, &create_positions(Some(1))), None);
}

#[test]
fn a_replica_that_lags_or_lacks_a_connection_is_no_successor() {
    let mut positions = create_positions(Some(0));
    positions.get_mut(&0).unwrap().may_lead = false;
    assert_eq!(find_better_leader(&2, 5, &positions), Some((&1, Duration::from_millis(35))));
    positions.get_mut(&4).unwrap().round_trips.remove(&1);
    assert_eq!(find_better_leader(&2, 5, &positions), None);
}

#[test]
fn a_busy_leader_keeps_its_role() {
    let mut positions = create_positions(None);
    let round_trips = positions.get_mut(&0).unwrap().round_trips.values_mut();
    round_trips.for_each(|round_trip| *round_trip += Duration::from_millis(200));
    assert_eq!(find_better_region(0, &positions), None);
}

#[test]
fn commands_that_follow_the_leader_cause_ever_fewer_handovers() {
    let mut placements: [LeaderPlacement; 5] = Default::default();
    let (mut leader, mut handover_times_s) = (0, Vec::new());
    for time_s in 0..3600 {
        let positions = create_positions(Some(if REGIONS[leader] == 0 { 2 } else { 0 }));
        let now = MonotonicTime(time_s * 1_000_000);
        if let Some(successor) = placements[leader].poll_successor(now, &leader, 5, &positions) {
            leader = *successor;
            handover_times_s.push(time_s);
        }
    }
    assert_eq!(handover_times_s[0], 2);
    assert!(handover_times_s.iter().filter(|time_s| **time_s > 600).count() <= 5);
}

#[test]
fn a_brief_advantage_causes_no_handover() {
    let mut placement = LeaderPlacement::default();
    for time_s in 0..100 {
        let positions = create_positions(Some(if time_s % 3 == 0 { 0 } else { 2 }));
        let now = MonotonicTime(time_s * 1_000_000);
        assert_eq!(placement.poll_successor(now, &0, 5, &positions), None);
    }
}
