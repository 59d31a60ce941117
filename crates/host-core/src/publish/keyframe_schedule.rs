//! Decides when an encoder is asked for a keyframe.
//!
//! A keyframe is a burst on every relay of its track. A scene change needs one of most tracks, and
//! encoders that answered together would also stay in phase. See `journal/delay-tuning.md`.

use std::time::Duration;

use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::manifest::{Manifest, Track, TrackKind};
use trackmesh_protocol::time::MonotonicTime;

const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a delay for each video track that gained a subscriber in `manifest.version`.
///
/// All publishers compute the same order, and each track takes a share of `SPREAD_DURATION` equal
/// to its share of the session's video traffic.
pub(super) fn assign_keyframe_delays(manifest: &Manifest) -> Vec<(TrackId, Duration)> {
    let compute_load = |track: &Track| track.bitrate_bps as f64 * track.subscriptions.len() as f64;
    let videos = manifest.tracks.iter().filter(|(_, track)| track.kind == TrackKind::Video);
    let total_load: f64 = videos.clone().map(|(_, track)| compute_load(track)).sum();
    let mut waiting = Vec::from_iter(videos.filter_map(|(id, track)| {
        let subscriptions = track.subscriptions.values();
        let new_count = subscriptions.filter(|new| new.since_version == manifest.version).count();
        (new_count > 0).then(|| (compute_load(track) / new_count as f64, *id, compute_load(track)))
    }));
    // The least load per new subscriber goes first, which minimizes their mean wait.
    waiting.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut earlier_load = 0.0;
    let delays = waiting.into_iter().map(|(_, id, load)| {
        let delay = trackmesh_protocol::experiment_ms!(SPREAD, 0.0)
            .mul_f64(earlier_load / total_load.max(1.0));
        earlier_load += load;
        (id, delay)
    });
    delays.collect()
}

/// The keyframe requests of one stream.
pub(super) struct KeyframeSchedule {
    /// When to ask on behalf of new subscribers.
    scheduled_at: Option<MonotonicTime>,
    earliest_request_at: MonotonicTime,
}

impl Default for KeyframeSchedule {
    fn default() -> Self {
        Self { scheduled_at: None, earliest_request_at: MonotonicTime::MIN }
    }
}

impl KeyframeSchedule {
    pub fn schedule_request(&mut self, time: MonotonicTime) {
        if trackmesh_protocol::experiment!(SPREAD, 0.0) > 0.0 {
            self.scheduled_at.get_or_insert(time);
        }
    }

    /// Records a sent frame, and returns whether to pass the scheduled request to the encoder now.
    pub fn record_frame(&mut self, now: MonotonicTime, keyframe: bool) -> bool {
        self.scheduled_at.take_if(|_| keyframe);
        self.scheduled_at.is_some() && self.admit_request(now)
    }

    /// Returns whether to pass a request to the encoder now. Subscribers repeat a refused one.
    pub fn admit_request(&mut self, now: MonotonicTime) -> bool {
        let is_admitted = now >= self.earliest_request_at && self.scheduled_at <= Some(now);
        if is_admitted {
            *self = Self { scheduled_at: None, earliest_request_at: now + MIN_REQUEST_INTERVAL };
        }
        is_admitted
    }
}
