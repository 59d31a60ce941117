//! The clients of one host's local API. Each reconnects until it is aborted.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use tokio::task::JoinSet;
use tokio::time::sleep;
use trackmesh_checker::{Event, HostIndex};
use trackmesh_client::HostClient;
use trackmesh_host_core::HostStatus;
use trackmesh_protocol::api::HostFeedEvent;

use super::clock_filter::{ClockFilter, ClockSample};
use super::publisher::publish_track;
use super::reader::record_deliveries;
use super::{Playback, RECONNECT_INTERVAL};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn spawn_host_clients(
    tasks: &mut JoinSet<()>,
    playback: &Arc<Playback>,
    host: HostIndex,
    client: &HostClient,
) {
    tasks.spawn(record_host_events(playback.clone(), host, client.clone()));
    if !playback.workload.hosts[host as usize].carries_media {
        return;
    }
    tasks.spawn(poll_session_clock(playback.clone(), host, client.clone()));
    if playback.workload.hosts[host as usize].measures_uplink {
        tasks.spawn(record_estimates(playback.clone(), host, client.clone()));
    }
    tasks.spawn(record_deliveries(playback.clone(), host, client.clone()));
    for (track, index) in playback.workload.tracks.iter().zip(0..) {
        if track.publisher == host {
            tasks.spawn(publish_track(playback.clone(), index, client.clone()));
        }
    }
}

async fn poll_session_clock(playback: Arc<Playback>, host: HostIndex, client: HostClient) {
    let clock = playback.recorder.clock;
    let mut filter = ClockFilter::default();
    loop {
        let sent_at_us = clock.now_us();
        let offset_us = client.get_clock().await.ok().map(|timestamp| {
            let sample = ClockSample::new(sent_at_us, timestamp.0 as i64, clock.now_us());
            filter.add_sample(sample).offset_us
        });
        if offset_us.is_none() {
            filter = ClockFilter::default();
        }
        *playback.hosts[host as usize].clock_offset_us.lock() = offset_us;
        sleep(if filter.is_full() { POLL_INTERVAL } else { RECONNECT_INTERVAL }).await;
    }
}

async fn record_estimates(playback: Arc<Playback>, host: HostIndex, client: HostClient) {
    loop {
        if let Ok(status) = client.get_status::<HostStatus>().await {
            let reachable_links = status.links.iter().filter(|link| link.reachable);
            playback.recorder.record_event(Event::HostReported {
                host,
                uplink_estimate_bps: status.uplink_estimate_bps,
                reachable_peer_count: reachable_links.count() as u32,
            });
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn record_host_events(playback: Arc<Playback>, host: HostIndex, client: HostClient) {
    loop {
        if let Ok(mut events) = client.watch_events().await {
            while let Some(Ok(event)) = events.next().await {
                let HostFeedEvent::ManifestApplied { version } = event;
                playback.recorder.record_event(Event::ManifestApplied { host, version });
            }
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}
