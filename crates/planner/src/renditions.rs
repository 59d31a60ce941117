//! The renditions of a track that a plan may use.

use trackmesh_protocol::ids::{StreamId, TrackId};
use trackmesh_protocol::manifest::Track;
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement};

/// Lists the streams of `track` that an encoder sends, from the best to the lowest, each with its
/// bitrate. `publisher` is the measurement of the track's publisher, if that is up.
///
/// While none is sent, lists those that were, or else all, so that routes precede the first frame.
pub fn list_usable_renditions(
    id: TrackId,
    track: &Track,
    publisher: Option<&HostMeasurement>,
) -> Vec<(StreamId, u64)> {
    let lower_bitrates_bps = track.renditions.iter().map(|rendition| rendition.bitrate_bps);
    let streams = (0..=u8::MAX).map(|rendition| StreamId { track: id, rendition });
    let mut renditions =
        Vec::from_iter(streams.zip(std::iter::once(track.bitrate_bps).chain(lower_bitrates_bps)));
    // A refusal may depend on the route, so moving its subscribers would make the plan oscillate.
    let rank_encoder =
        |stream: &StreamId| match publisher.and_then(|host| host.encoders.get(stream)) {
            Some(EncoderState::Sending | EncoderState::Refused { .. }) => 2,
            Some(EncoderState::Stopped) => 1,
            None => 0,
        };
    let best_rank = renditions.iter().map(|(stream, _)| rank_encoder(stream)).max();
    renditions.retain(|(stream, _)| Some(rank_encoder(stream)) == best_rank);
    renditions
}
