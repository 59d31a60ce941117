use super::EventQueue;

fn list_times(lookahead_us: i64, inputs: &[(Option<usize>, i64)]) -> Vec<i64> {
    let mut queue = EventQueue::new(2, lookahead_us, |()| {});
    inputs.iter().for_each(|&(node, time_us)| queue.push_input(node, time_us, ()));
    std::iter::from_fn(|| queue.pop_input(100)).map(|(time_us, ())| time_us).collect()
}

#[test]
fn a_node_runs_ahead_by_less_than_the_lookahead() {
    let inputs = [(Some(0), 0), (Some(1), 1), (Some(0), 9), (Some(0), 10), (Some(1), 100)];
    assert_eq!(list_times(10, &inputs), [0, 9, 1, 10]);
    assert_eq!(list_times(0, &inputs), [0, 1, 9, 10]);
}

#[test]
fn no_node_passes_a_global_input() {
    let inputs = [(Some(0), 0), (Some(0), 6), (Some(1), 4), (None, 5), (None, 100)];
    assert_eq!(list_times(10, &inputs), [0, 4, 5, 6]);
}
