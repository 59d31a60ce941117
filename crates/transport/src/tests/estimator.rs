//! The uplink estimate under the reference load. Each test compares the failure rates of its cases
//! with `failure-rates.toml`.

mod bottleneck;
mod jitter;
mod lasting_decrease;
mod no_bottleneck;
mod no_limit;
mod path_pauses;
mod publisher;
mod random_disturbances;
mod recovery;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use trackmesh_protocol::ids::HostId;
use trackmesh_test_support::{assert_failure_rates, assert_no_seed_fails};

use super::network::{LIMIT_BPS, Network};
use super::workload::run_load;

/// The seed also shifts the phase of the load at the end.
pub fn create_loaded_network(node_count: usize, seed: u64) -> Network {
    let mut network = Network::create_connected(node_count);
    network.set_seed(seed);
    (network.jitter_us, network.loss_probability) = (2000.0, 0.001);
    run_load(&mut network, 1000 + 13 * (seed % 30) as i64, |_| {});
    network
}

/// Returns a loaded network in which only node 3 is outside the LAN of node 0.
fn create_lan_with_one_remote_peer(seed: u64) -> Network {
    let mut network = Network::new(4);
    network.set_seed(seed);
    network.lan_nodes = [0, 1, 2].into();
    network.advance_ms(1000);
    network.nodes[0].endpoint.set_lan_peers(&[HostId(1), HostId(2)]);
    run_load(&mut network, 1000, |_| {});
    network
}

fn get_estimate(network: &Network) -> u64 {
    network.nodes[0].endpoint.uplink_estimate_bps()
}

fn set_uplink(network: &mut Network, capacity_bps: u64, router_queue_us: i64) {
    let node = &mut network.nodes[0];
    (node.capacity_bps, node.router_queue_us) = (capacity_bps, router_queue_us);
}

/// Returns the median and the maximum delay of node 0's router queue in milliseconds.
fn measure_router_queue(
    network: &mut Network,
    duration_ms: i64,
    cross_bytes_per_ms: usize,
) -> (i64, i64) {
    let mut delays_ms = Vec::new();
    run_load(network, duration_ms, |network| {
        network.nodes[0].enqueue_on_uplink(network.now_us, cross_bytes_per_ms);
        delays_ms.push((network.nodes[0].uplink_idle_at_us - network.now_us) / 1000);
    });
    delays_ms.sort_unstable();
    (delays_ms[delays_ms.len() / 2], delays_ms[delays_ms.len() - 1])
}

/// Runs the load and returns the estimate after each millisecond, in ascending order.
fn sample_estimates(network: &mut Network, duration_ms: i64) -> Vec<u64> {
    let mut estimates = Vec::new();
    run_load(network, duration_ms, |network| estimates.push(get_estimate(network)));
    estimates.sort_unstable();
    estimates
}

/// Runs the load and returns for how many milliseconds the estimate was below `threshold_bps`.
fn measure_reduced_ms(network: &mut Network, duration_ms: i64, threshold_bps: u64) -> usize {
    sample_estimates(network, duration_ms).partition_point(|&bps| bps < threshold_bps)
}

/// Runs the load until the estimate falls, for at most `timeout_ms`.
fn run_until_decrease(network: &mut Network, timeout_ms: i64) {
    for _ in 0..timeout_ms {
        if get_estimate(network) == LIMIT_BPS {
            run_load(network, 1, |_| {});
        }
    }
}

/// Returns the milliseconds without load until the estimate is at the limit.
fn wait_for_recovery(network: &mut Network, timeout_ms: i64) -> Result<i64> {
    network
        .try_wait_until(timeout_ms, |network| get_estimate(network) == LIMIT_BPS)
        .with_context(|| format!("the estimate has not recovered after timeout_ms={timeout_ms}"))
}

fn ensure_no_decrease(network: &Network) -> Result<()> {
    ensure!(network.get_counters(0).uplink_estimate_decreases == 0);
    Ok(())
}
