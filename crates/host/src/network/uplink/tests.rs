use super::*;

#[test]
fn the_arrival_rate_ignores_an_initial_burst_and_a_stall_of_the_director() {
    for stall_start_ms in 0..180 {
        let stall = stall_start_ms..stall_start_ms + 25;
        let times_ms = (0..200).map(|index: i64| (index - 20).max(0));
        let times_ms = times_ms.map(|time| if stall.contains(&time) { stall.end } else { time });
        let times_us = times_ms.map(|time_ms| 1000 * time_ms).collect_vec();
        assert_eq!(compute_arrival_rate(&times_us, 10_000), 10_000_000, "stall={stall:?}");
    }
    assert_eq!([&[][..], &[5], &[5, 6]].map(|times| compute_arrival_rate(times, 10_000)), [0; 3]);
}

#[test]
fn the_default_limit_reserves_the_broadcast_unless_the_uplink_is_slow() {
    for (capacity_kbps, expected_kbps) in [(35_000, 26_300), (10_000, 4_000), (50, 100)] {
        assert_eq!(compute_uplink_limit(1000 * capacity_kbps, 8_000_000), 1000 * expected_kbps);
    }
}

#[test]
fn the_burst_allowance_of_a_shaper_does_not_count_as_capacity() {
    // One packet of 10,000 bits each 400 microseconds is 25 Mbps.
    for allowance_packet_count in 0..200 {
        let mut search = CapacitySearch::new(10_000);
        while let Some(Train { rate_bps, packet_count }) = search.get_next_train() {
            let get_arrival_us = |index: i64| {
                (index * 10_000_000_000 / rate_bps as i64)
                    .max((index - allowance_packet_count) * 400)
            };
            let times_us = (0..packet_count as i64).map(get_arrival_us).collect_vec();
            search.add_result(&times_us, Duration::from_micros(times_us[packet_count - 1] as u64));
        }
        let (capacity_bps, train_bps) = (search.get_capacity_bps(), search.get_best_train_bps());
        assert_eq!(capacity_bps, train_bps, "allowance_packet_count={allowance_packet_count}");
    }
}
