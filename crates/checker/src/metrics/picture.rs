//! How soon each video subscription has a picture, and whether the picture suits its slot.

use std::collections::BTreeMap;

use super::control::is_request_measured;
use super::{compute_percentile_ms, compute_ratio};
use crate::Analysis;
use crate::changes::Lifetime;
use crate::event::{Event, MediaKind, Payload, PictureSize, TrackIndex};
use crate::interval::{INFINITY_US, SECOND_US};
use crate::outcome::SubscriptionOutcome;
use crate::report::Metrics;
use crate::run::{Delivery, Run};
use crate::slots::find_min_bitrate_bps;

/// An encoder that targets the nominal bitrate stays above this share of it.
const MIN_NOMINAL_BITRATE_SHARE: f64 = 0.9;
/// A frame's bitrate is the mean of its rendition from this long before it until this long after.
const BITRATE_RADIUS_US: i64 = 2 * SECOND_US;

/// One rendition of one track, as far as it was delivered to any host.
#[derive(Default)]
struct Rendition {
    declared_size: Option<PictureSize>,
    /// Payload bytes by capture index.
    frame_bytes: BTreeMap<usize, u32>,
}

type Renditions = BTreeMap<(TrackIndex, u8), Rendition>;

pub fn measure_pictures(analysis: &Analysis, metrics: &mut Metrics) {
    let renditions = collect_renditions(analysis.run);
    let mut latencies = Vec::new();
    // The full-quality and the expected frames of each slot size.
    let mut frame_counts = BTreeMap::<PictureSize, (u64, u64)>::new();
    for outcome in analysis.outcomes.iter().filter(|outcome| outcome.kind == MediaKind::Video) {
        let subscription = outcome.expectation.subscription;
        latencies.extend(list_first_picture_latencies(analysis, outcome));
        for frame in &outcome.frames {
            let Some(slot) = analysis.slots.find_size(subscription, frame.capture.start_us) else {
                continue;
            };
            let delivery = frame.delivery_index.filter(|_| !frame.is_missed());
            let delivery = delivery.map(|index| &analysis.run.get_deliveries(subscription)[index]);
            let (full_quality_count, expected_count) = frame_counts.entry(slot).or_default();
            *expected_count += 1;
            *full_quality_count += u64::from(delivery.is_some_and(|delivery| {
                has_full_quality(analysis.run, &renditions, delivery, slot)
            }));
        }
    }
    metrics.first_picture_latency_p50_ms = compute_percentile_ms(&mut latencies, 50.0);
    metrics.first_picture_latency_p99_ms = compute_percentile_ms(&mut latencies, 99.0);
    metrics.full_quality_share = (frame_counts.into_values())
        .filter_map(|(count, expected_count)| compute_ratio(count as f64, expected_count as f64))
        .reduce(f64::min);
}

fn collect_renditions(run: &Run) -> Renditions {
    let mut renditions = Renditions::new();
    for (_, event) in run.events() {
        if let Event::RenditionDeclared { track, rendition, size } = *event {
            renditions.entry((track, rendition)).or_default().declared_size = Some(size);
        }
    }
    for Delivery { frame, capture_index, .. } in run.deliveries.values().flatten() {
        if let Some(capture_index) = capture_index.filter(|_| frame.payload != Payload::Empty)
            && run.get_track_declaration(frame.track).kind == MediaKind::Video
        {
            let rendition = renditions.entry((frame.track, frame.rendition)).or_default();
            rendition.frame_bytes.insert(capture_index, frame.payload_bytes);
        }
    }
    renditions
}

fn has_full_quality(
    run: &Run,
    renditions: &Renditions,
    delivery: &Delivery,
    slot: PictureSize,
) -> bool {
    let Delivery { frame, capture_index: Some(capture_index), .. } = *delivery else {
        return false;
    };
    let track = &run.tracks[&frame.track];
    let capture = &track.captures[capture_index];
    let picture = frame.payload.get_picture();
    if picture.is_some() && !delivery.is_decodable {
        return false;
    }
    let has_source_length = frame.payload_bytes == capture.frame.payload_bytes;
    let is_source =
        frame.rendition == 0 && picture.map_or(has_source_length, |it| !it.is_transcoded);
    // P4 requires a `blank` edit for each empty payload.
    if is_source || frame.payload == Payload::Empty {
        return true;
    }
    let rendition = &renditions[&(frame.track, frame.rendition)];
    let size = picture.map(|picture| picture.size).or(rendition.declared_size);
    if !size.is_some_and(|size| size.covers(slot)) {
        return false;
    }
    let [first_index, end_index] = [-BITRATE_RADIUS_US, BITRATE_RADIUS_US]
        .map(|offset_us| track.find_capture_index(capture.time_us + offset_us));
    let (count, total_bytes) = (rendition.frame_bytes.range(first_index..end_index))
        .fold((0.0, 0.0), |(count, total), (_, &bytes)| (count + 1.0, total + f64::from(bytes)));
    let bitrate_bps = 8e6 * total_bytes / count / f64::from(track.declaration.frame_interval_us);
    bitrate_bps >= MIN_NOMINAL_BITRATE_SHARE * find_min_bitrate_bps(slot) as f64
}

/// Returns one latency for each change that adds the subscription or resizes its slot.
fn list_first_picture_latencies(analysis: &Analysis, outcome: &SubscriptionOutcome) -> Vec<i64> {
    let expectation = &outcome.expectation;
    let deliveries = analysis.run.get_deliveries(expectation.subscription).iter();
    let picture_times =
        Vec::from_iter(deliveries.filter(|it| it.is_decodable).map(|it| it.time_us));
    let requests = expectation.lifetimes.iter().flat_map(|&lifetime| {
        let later = lifetime.requested_interval().extend(-1, 0);
        let resizes = (analysis.slots.list_changes(expectation.subscription).iter())
            .filter(move |(timing, size)| size.is_some() && later.contains(timing.submitted_us))
            .map(move |&(added, _)| Lifetime { added, ..lifetime });
        resizes.chain([lifetime])
    });
    let compute_latency = |request: Lifetime| {
        let requested = request.requested_interval();
        let index = picture_times.partition_point(|&time_us| time_us < requested.start_us);
        let first = picture_times.get(index).filter(|&&time_us| requested.contains(time_us));
        first.map_or(INFINITY_US, |time_us| time_us - requested.start_us)
    };
    let measured = requests.filter(|request| is_request_measured(analysis, expectation, request));
    measured.map(compute_latency).collect()
}
