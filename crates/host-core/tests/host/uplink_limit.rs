//! The uplink limit beside the TCP acknowledgements of the director connection.

use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{HostMessage, SessionUpdate};
use trackmesh_protocol::ids::{StreamId, TrackId};

use crate::network::Network;

const LIMIT_BPS: usize = 400_000;
/// IPv6 and TCP with the timestamp option.
const TCP_HEADER_BYTES: usize = 72;
/// TLS and WebSocket.
const FRAMING_BYTES: usize = 30;

/// Returns the most bits in any second from a host whose reports saturate its uplink, and that
/// receives `update_count` copies of `update` at `arrival_ms`.
fn measure_peak_bits(update: &SessionUpdate, update_count: usize, arrival_ms: usize) -> usize {
    let mut network = Network::with_uplink(1, LIMIT_BPS as u64);
    network.hosts[0].reports.clear();
    network.hosts[0].ping_count = 0;
    let byte_counts = Vec::from_iter((0..3000).map(|elapsed_ms| {
        let update_count = if elapsed_ms == arrival_ms { update_count } else { 0 };
        (0..update_count).for_each(|_| network.send_update(0, update.clone()));
        network.hosts[0].core.request_report(network.now);
        network.advance_time(1);
        let reports = network.hosts[0].reports.drain(..).map(HostMessage::Report);
        let report_bytes: usize = reports
            .map(|report| encode_wire(&report).len() + FRAMING_BYTES + TCP_HEADER_BYTES)
            .sum();
        // Each ping also costs the acknowledgement of its reply.
        let ping_bytes = std::mem::take(&mut network.hosts[0].ping_count)
            * (FRAMING_BYTES + 2 * TCP_HEADER_BYTES);
        report_bytes
            + ping_bytes
            + update_count * encode_wire(update).len().div_ceil(1208) * TCP_HEADER_BYTES
    }));
    8 * byte_counts.windows(1000).map(|window| window.iter().sum::<usize>()).max().unwrap()
}

#[test]
fn acknowledgements_to_the_director_stay_within_the_uplink_limit() {
    for (stream_count, update_count, arrival_ms) in [(1, 8, 900), (6000, 1, 100)] {
        let removed = (1..=stream_count).map(|track| StreamId::primary(TrackId(track))).collect();
        let update = SessionUpdate::RoutesChanged { routes: Vec::new(), removed };
        let peak_bits = measure_peak_bits(&update, update_count, arrival_ms);
        assert!(
            (LIMIT_BPS * 98 / 100..=LIMIT_BPS).contains(&peak_bits),
            "update_count={update_count}: peak_bits={peak_bits}"
        );
    }
}
