//! A Media over QUIC client of the central relay, with one broadcast per host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use moq_tokio::connect::Addrs;
use moq_tokio::moq_net::{Timestamp, origin, track};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use trackmesh_checker::TrackIndex;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use url::Url;

use super::{Frame, Peer};
use crate::config::{IDLE_TIMEOUT, KEEP_ALIVE_INTERVAL, MoqOptions};

/// A group is one QUIC stream: 1 s of video or 0.6 s of audio.
const FRAMES_PER_GROUP: u32 = 30;
/// The time before the standby relay is tried. It covers the handshakes on the longest path.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);

pub async fn run_transport(
    peer: Arc<Peer>,
    options: MoqOptions,
    frames: mpsc::Receiver<Frame>,
) -> anyhow::Result<()> {
    let mut quic = moq_tokio::quic::Config::default();
    quic.idle_timeout = IDLE_TIMEOUT;
    quic.keep_alive = KEEP_ALIVE_INTERVAL;
    quic.mtu_discovery = Some(true);
    quic.congestion_control =
        Some(options.congestion_control.get_moq_name().parse().map_err(anyhow::Error::msg)?);
    let mut connect = moq_tokio::connect::Config::default();
    connect.bind = Some(peer.config.media_address);
    connect.timeout = CONNECT_TIMEOUT;
    connect.backoff.initial = INITIAL_BACKOFF;
    // Each relay generates a self-signed certificate when it starts.
    connect.tls.insecure = Some(true);

    let [.., primary, standby] = peer.config.peer_addresses[..] else {
        anyhow::bail!("peer_addresses must end with two relays");
    };
    let to_url = |address| Url::parse(&format!("https://{address}/"));
    let (outbound, inbound) = (moq_tokio::origin::spawn(), moq_tokio::origin::spawn());
    let receive = {
        let (peer, inbound) = (peer.clone(), inbound.consume());
        move |track| receive_track(peer.clone(), inbound.clone(), track)
    };
    let client = connect.init(quic)?.with_publisher(&outbound).with_subscriber(inbound);
    let connection = client.connect(Addrs::new(to_url(primary)?).or(to_url(standby)?));
    tokio::select! {
        result = publish_frames(&peer, &outbound, frames) => result,
        result = peer.follow_epochs(receive) => result,
        result = connection.closed() => Ok(result?),
    }
}

async fn publish_frames(
    peer: &Peer,
    outbound: &origin::Producer,
    mut frames: mpsc::Receiver<Frame>,
) -> anyhow::Result<()> {
    let broadcast = outbound.create_broadcast(peer.config.host.to_string())?;
    let mut tracks = BTreeMap::new();
    for index in peer.iter_published_tracks() {
        tracks.insert(index, broadcast.create_track(index.to_string(), None)?);
    }
    broadcast.announce(Default::default())?;
    let mut open_groups = BTreeMap::new();
    while let Some(Frame { track, message }) = frames.recv().await {
        let (mut group, frame_count) = match open_groups.remove(&track) {
            Some(open_group) => open_group,
            None => (tracks[&track].append_group()?, 0),
        };
        group.write_frame(Timestamp::now(), message)?;
        if frame_count + 1 == FRAMES_PER_GROUP {
            group.finish()?;
        } else {
            open_groups.insert(track, (group, frame_count + 1));
        }
    }
    Ok(())
}

/// Reads groups concurrently, so that a stalled group does not delay its successor.
async fn receive_track(
    peer: Arc<Peer>,
    inbound: origin::Consumer,
    index: TrackIndex,
) -> anyhow::Result<()> {
    let publisher = peer.config.tracks[index as usize].publisher;
    let broadcast = inbound.routed_broadcast(publisher.to_string()).await?;
    let mut subscription = track::Subscription::default();
    subscription.max_age = DELIVERY_DEADLINE;
    let mut groups = broadcast.track(&index.to_string())?.subscribe(Some(subscription)).await?;
    let mut readers = JoinSet::new();
    while let Some(mut group) = groups.recv_group().await? {
        while readers.try_join_next().is_some() {}
        let peer = peer.clone();
        readers.spawn(async move {
            while let Ok(Some(frame)) = group.read_frame().await {
                peer.deliver_frame(index, frame.payload);
            }
        });
    }
    Ok(())
}
