//! The clients of one host's local API. Each reconnects until it is aborted.

use std::sync::Arc;
use std::sync::atomic::Ordering;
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
use super::{Playback, RECONNECT_INTERVAL};

const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(1);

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
        sleep(if filter.is_full() { CLOCK_POLL_INTERVAL } else { RECONNECT_INTERVAL }).await;
    }
}

async fn record_deliveries(playback: Arc<Playback>, host: HostIndex, client: HostClient) {
    let mut stalled = playback.hosts[host as usize].reader_stalled.subscribe();
    loop {
        if let Ok(mut reader) = client.open_frame_reader().await {
            while let Ok(Some((metadata, payload))) = reader.read_frame().await {
                let event = playback.workload.describe_delivery(host, &metadata, &payload);
                playback.recorder.record_event(event);
                playback.delivered_frame_count.fetch_add(1, Ordering::Relaxed);
                stalled.wait_for(|stalled| !stalled).await.expect("playback owns the sender");
            }
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}

async fn record_host_events(playback: Arc<Playback>, host: HostIndex, client: HostClient) {
    loop {
        if let Ok(mut events) = client.watch_events().await {
            // Each process of the host measures once, before it serves its API.
            if playback.workload.hosts[host as usize].measures_uplink
                && let Ok(HostStatus { uplink_limit_bps, .. }) = client.get_status().await
            {
                let event = Event::UplinkLimitMeasured { host, limit_bps: uplink_limit_bps };
                playback.recorder.record_event(event);
            }
            while let Some(Ok(event)) = events.next().await {
                let HostFeedEvent::ManifestApplied { version } = event;
                playback.recorder.record_event(Event::ManifestApplied { host, version });
            }
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}
