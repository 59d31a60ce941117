//! The traffic of one host under the reference load.

use std::time::Duration;

use rand::RngExt;

use super::network::Network;
use crate::{MAX_MEDIA_MESSAGE_BYTES, MessageClass};

/// What the forwarding layer adds to each message.
const MEDIA_HEADER_BYTES: usize = 8;
const VIDEO_STREAMS: i64 = 10;
const AUDIO_STREAMS: i64 = 10;
const SUPPLIED_PEERS: i64 = 15;

/// Submits what node `index` sends in the current millisecond and returns its payload bytes.
///
/// Video is shed while the transport queues more than 100 ms.
pub fn submit_media(network: &mut Network, index: usize) -> usize {
    let node_count = network.nodes.len() as i64;
    let mut payload_bytes = 0;
    for stream in 0..VIDEO_STREAMS + AUDIO_STREAMS {
        let is_video = stream < VIDEO_STREAMS;
        let period_ms = if is_video { 33 } else { 20 };
        if (network.now_us / 1000 + stream * 7) % period_ms != 0
            || (is_video
                && network.nodes[index].endpoint.queue_delay() > Duration::from_millis(100))
        {
            continue;
        }
        let peer =
            ((index as i64 + 1 + stream % SUPPLIED_PEERS.min(node_count - 1)) % node_count) as u32;
        network.set_fast_heartbeats(index, peer, true);
        let (class, frame_bytes) = if is_video {
            (MessageClass::Video, network.rng.random_range(4000..8000))
        } else {
            (MessageClass::Audio, 160)
        };
        payload_bytes += frame_bytes;
        for chunk in vec![0_u8; frame_bytes].chunks(MAX_MEDIA_MESSAGE_BYTES - MEDIA_HEADER_BYTES) {
            network.send_message(index, peer, class, vec![0; chunk.len() + MEDIA_HEADER_BYTES]);
        }
    }
    payload_bytes
}

/// Runs the load on node 0 and calls `observe` after each millisecond.
pub fn run_load(network: &mut Network, duration_ms: i64, mut observe: impl FnMut(&mut Network)) {
    for _ in 0..duration_ms {
        submit_media(network, 0);
        network.advance_ms(1);
        observe(network);
        network.nodes.iter_mut().for_each(|node| node.messages.clear());
    }
}
