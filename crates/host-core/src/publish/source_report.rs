//! What the plan needs to know about a track's frames: their bitrate and their crop.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::edit::{EditOperation, EditSet};
use trackmesh_protocol::ids::{StreamId, TrackId};
use trackmesh_protocol::time::MonotonicTime;

use super::Publisher;
use super::track::PublishedTrack;

/// A shorter crop is not worth two rendition switches of every subscriber.
const MIN_CROP_DURATION: Duration = Duration::from_secs(2);

impl PublishedTrack {
    /// Returns whether the frame exceeds the bitrate that is planned for the stream `index`.
    pub fn measure_frame(
        &mut self,
        now: MonotonicTime,
        index: usize,
        edits: &EditSet,
        is_keyframe: bool,
        byte_count: usize,
    ) -> bool {
        let percents = edits.iter().filter_map(|edit| match edit.operation {
            EditOperation::Crop(region) => Some((region.get_area() * 100.0).ceil() as u8),
            _ => None,
        });
        let cropped_since = self.crop.map_or(now, |(_, since)| since);
        self.crop = percents.min().map(|percent| (percent, cropped_since));

        let declared_bps = self.get_bitrate_bps(index);
        let stream = &mut self.streams[index];
        let route_bps = stream.routes.current.as_ref().map_or(0, |route| route.bitrate_bps);
        let (raised, is_requested) = (&mut stream.meter.raised, stream.is_keyframe_pending);
        raised.record_frame(now, byte_count, declared_bps, is_keyframe, is_requested);
        let planned_bps = raised.get_bitrate_bps(now).map_or(0, |it| it.min(route_bps));
        stream.meter.record_frame(now, byte_count, planned_bps.max(declared_bps), is_keyframe)
    }
}

impl Publisher {
    pub fn list_raised_bitrates(&self, now: MonotonicTime) -> BTreeMap<StreamId, u64> {
        let bitrates = self.tracks.iter().flat_map(|(&track, state)| {
            state.streams.iter().zip(0..).filter_map(move |(stream, rendition)| {
                Some((StreamId { track, rendition }, stream.meter.raised.get_bitrate_bps(now)?))
            })
        });
        bitrates.collect()
    }

    pub fn list_crop_percents(&self, now: MonotonicTime) -> Vec<(TrackId, u8)> {
        let crops = self.tracks.iter().filter_map(|(id, track)| Some((*id, track.crop?)));
        let lasting = crops.filter(|(_, (_, since))| now - *since >= MIN_CROP_DURATION);
        lasting.map(|(id, (percent, _))| (id, percent)).collect()
    }
}
