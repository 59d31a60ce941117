//! Failure detection among 130 hosts whose links carry no message.

use trackmesh_protocol::control::HostReport;

use crate::network::Network;

const HOST_COUNT: usize = 130;

fn count_suspecting_hosts(network: &Network, suspect: usize) -> usize {
    let suspect = network.get_host_id(suspect);
    let latest_reports = network.hosts.iter().filter_map(|host| {
        host.reports.iter().rev().find_map(|report| match report {
            HostReport::Measurement(measurement) => Some(measurement),
            _ => None,
        })
    });
    latest_reports.filter(|it| it.links.get(&suspect).is_some_and(|link| !link.reachable)).count()
}

#[test]
fn all_hosts_report_a_failure_as_early_as_with_slow_heartbeats() {
    let mut network = Network::new(HOST_COUNT);
    network.advance_time(3000);
    assert_eq!(count_suspecting_hosts(&network, 7), 0);
    network.hosts[7].is_paused = true;
    network.isolate_hosts(&[7]);
    // The slow timeout, a link's delay and the delay of a report.
    network.advance_time(700 + 20 + 40);
    assert_eq!(count_suspecting_hosts(&network, 7), HOST_COUNT - 1);
}
