//! The renditions of a track that a plan may use, and the one that each subscription should get.

use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::manifest::{Manifest, Quality, Track};
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement};
use trackmesh_protocol::plan::Plan;

use crate::budget::MAX_BITRATE_BPS;

/// A rendition covers a slot that is this much larger, because a crew writes 2/3 as 0.667.
const AREA_TOLERANCE: f64 = 1.01;

/// Returns the lowest rendition of `track` that covers each slot in which `host` draws it. That is
/// the source without a slot or a subscription, and with [`Quality::Source`].
pub fn select_target_rendition(
    manifest: &Manifest,
    measurements: &BTreeMap<HostId, Arc<HostMeasurement>>,
    id: TrackId,
    host: HostId,
) -> u8 {
    let (Some(track), Some(subscriber)) = (manifest.tracks.get(&id), manifest.hosts.get(&host))
    else {
        return 0;
    };
    let renditions = track.list_renditions();
    let quality = track.subscriptions.get(&host).map(|subscription| subscription.quality);
    if renditions.is_empty() || quality != Some(Quality::Slot) {
        return 0;
    }
    let mut crops = measurements.get(&track.publisher).into_iter().flat_map(|it| &it.crop_percents);
    let crop_percent = crops.find(|(other, _)| *other == id).map_or(100, |(_, percent)| *percent);
    let crop_share = f64::from(crop_percent) / 100.0;
    let Some(area) = subscriber.layout.find_source_area(&track.name, crop_share) else { return 0 };
    let index = renditions.iter().rposition(|rendition| {
        let size = rendition.get_max_size();
        f64::from(size.width) * f64::from(size.height) * AREA_TOLERANCE >= area
    });
    index.map_or(0, |index| index as u8 + 1)
}

/// Lists the streams of the track `id` that an encoder sends, from the best to the lowest, each with
/// its declared or higher measured bitrate. `publisher` is the measurement of the track's publisher, if that is up. The list is
/// empty only if `manifest` lacks the track.
///
/// While none is sent, lists those that were, or else all that are expected, so that routes precede
/// the first frame.
pub fn list_usable_renditions(
    manifest: &Manifest,
    plan: &Plan,
    id: TrackId,
    publisher: Option<&HostMeasurement>,
) -> Vec<(StreamId, u64)> {
    let Some(track) = manifest.tracks.get(&id) else { return Vec::new() };
    let lower_bitrates_bps = track.list_renditions().iter().map(|rendition| rendition.bitrate_bps);
    let streams = (0..=u8::MAX).map(|rendition| StreamId { track: id, rendition });
    let mut renditions =
        Vec::from_iter(streams.zip(std::iter::once(track.bitrate_bps).chain(lower_bitrates_bps)));
    for (stream, bitrate_bps) in &mut renditions {
        let raised_bps = publisher.and_then(|host| host.raised_bitrates_bps.get(stream));
        *bitrate_bps = raised_bps.map_or(0, |bps| MAX_BITRATE_BPS.min(*bps)).max(*bitrate_bps);
    }
    // A refusal may depend on the route, so moving its subscribers would make the plan oscillate.
    let rank_encoder =
        |stream: &StreamId| match publisher.and_then(|host| host.encoders.get(stream)) {
            Some(EncoderState::Sending | EncoderState::Refused { .. }) => 2,
            Some(EncoderState::Stopped) => 1,
            None => 0,
        };
    let best_rank = renditions.iter().map(|(stream, _)| rank_encoder(stream)).max();
    renditions.retain(|(stream, _)| Some(rank_encoder(stream)) == best_rank);
    if best_rank == Some(0)
        && renditions.len() > 1
        && !expects_renditions(manifest, plan, id, track)
    {
        renditions.truncate(1);
    }
    renditions
}

/// Opaque frames have no default renditions, so those need evidence that the track has pictures.
fn expects_renditions(manifest: &Manifest, plan: &Plan, id: TrackId, track: &Track) -> bool {
    let lower_streams =
        StreamId { track: id, rendition: 1 }..=StreamId { track: id, rendition: u8::MAX };
    let mut subscribers = track.subscriptions.keys().filter_map(|host| manifest.hosts.get(host));
    !track.renditions.is_empty()
        || plan.streams.range(lower_streams).any(|(_, routes)| routes.current.nodes.len() > 1)
        || subscribers.any(|host| host.layout.find_slot_area(&track.name).is_some())
}
