//! How soon each video subscription has a picture, and whether the picture suits its slot.

use std::collections::BTreeMap;

use super::control::is_request_measured;
use super::{compute_percentile_ms, compute_ratio};
use crate::Analysis;
use crate::changes::{ChangeTiming, Lifetime};
use crate::event::{Event, MediaKind, Payload, PictureSize, Subscription, TrackIndex};
use crate::interval::{INFINITY_US, SECOND_US};
use crate::outcome::SubscriptionOutcome;
use crate::report::Metrics;
use crate::run::{Delivery, Run};

/// Ascending. A slot needs the bitrate of the largest of these sizes that fits in it.
const NOMINAL_BITRATES_BPS: [(PictureSize, f64); 3] = [
    (PictureSize { width: 320, height: 180 }, 300e3),
    (PictureSize { width: 640, height: 360 }, 800e3),
    (PictureSize { width: 1280, height: 720 }, 2e6),
];
/// An encoder that targets the nominal bitrate stays above this share of it.
const MIN_NOMINAL_BITRATE_SHARE: f64 = 0.9;
/// A frame's bitrate is the mean of its rendition from this long before it until this long after.
const BITRATE_RADIUS_US: i64 = 2 * SECOND_US;

/// The changes to the size of one subscription's slot, in order.
type SlotHistory = Vec<(ChangeTiming, Option<PictureSize>)>;

/// One rendition of one track, as far as it was delivered to any host.
struct Rendition {
    size: PictureSize,
    /// Payload bytes by capture index.
    frame_bytes: BTreeMap<usize, u32>,
}

type Renditions = BTreeMap<(TrackIndex, u8), Rendition>;

pub fn measure_pictures(analysis: &Analysis, metrics: &mut Metrics) {
    let slot_histories = collect_slot_histories(analysis);
    let renditions = collect_renditions(analysis.run);
    let mut latencies = Vec::new();
    // The full-quality and the expected frames of each slot size.
    let mut frame_counts = BTreeMap::<PictureSize, (u64, u64)>::new();
    for outcome in analysis.outcomes.iter().filter(|outcome| outcome.kind == MediaKind::Video) {
        let subscription = outcome.expectation.subscription;
        let slot_history = slot_histories.get(&subscription).map_or(&[][..], Vec::as_slice);
        latencies.extend(list_first_picture_latencies(analysis, outcome, slot_history));
        for frame in &outcome.frames {
            let mut changes = slot_history.iter();
            let change = changes.rfind(|(timing, _)| timing.submitted_us <= frame.capture.start_us);
            let Some(&(_, Some(slot))) = change else { continue };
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

fn collect_slot_histories(analysis: &Analysis) -> BTreeMap<Subscription, SlotHistory> {
    let mut slots_by_change = BTreeMap::<u32, Vec<_>>::new();
    for (_, event) in analysis.run.events() {
        if let Event::SlotSizeChanged { change, subscription, size } = *event {
            slots_by_change.entry(change).or_default().push((subscription, size));
        }
    }
    let mut histories = BTreeMap::<_, SlotHistory>::new();
    for result in analysis.changes.results() {
        for &(subscription, size) in
            slots_by_change.get(&result.change.change).into_iter().flatten()
        {
            histories.entry(subscription).or_default().push((result.timing, size));
        }
    }
    histories
}

/// Omits the renditions without a declared size.
fn collect_renditions(run: &Run) -> Renditions {
    let mut renditions = Renditions::new();
    for (_, event) in run.events() {
        if let Event::RenditionDeclared { track, rendition, size } = *event {
            renditions.insert((track, rendition), Rendition { size, frame_bytes: BTreeMap::new() });
        }
    }
    for Delivery { frame, capture_index, .. } in run.deliveries.values().flatten() {
        if let (Payload::Valid { .. }, Some(capture_index)) = (frame.payload, *capture_index)
            && let Some(rendition) = renditions.get_mut(&(frame.track, frame.rendition))
        {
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
    let is_source = frame.rendition == 0 && frame.payload_bytes == capture.frame.payload_bytes;
    // P4 requires a `blank` edit for each empty payload.
    if is_source || frame.payload == Payload::Empty {
        return true;
    }
    let rendition = renditions.get(&(frame.track, frame.rendition));
    let Some(rendition) = rendition.filter(|rendition| rendition.size.covers(slot)) else {
        return false;
    };
    let [first_index, end_index] = [-BITRATE_RADIUS_US, BITRATE_RADIUS_US]
        .map(|offset_us| track.find_capture_index(capture.time_us + offset_us));
    let (count, total_bytes) = (rendition.frame_bytes.range(first_index..end_index))
        .fold((0.0, 0.0), |(count, total), (_, &bytes)| (count + 1.0, total + f64::from(bytes)));
    let bitrate_bps = 8e6 * total_bytes / count / f64::from(track.declaration.frame_interval_us);
    let nominal = NOMINAL_BITRATES_BPS.iter().rfind(|(size, _)| slot.covers(*size));
    bitrate_bps >= MIN_NOMINAL_BITRATE_SHARE * nominal.unwrap_or(&NOMINAL_BITRATES_BPS[0]).1
}

/// Returns one latency for each change that adds the subscription or resizes its slot.
fn list_first_picture_latencies(
    analysis: &Analysis,
    outcome: &SubscriptionOutcome,
    slot_history: &[(ChangeTiming, Option<PictureSize>)],
) -> Vec<i64> {
    let expectation = &outcome.expectation;
    let picture_times = list_picture_times(analysis.run.get_deliveries(expectation.subscription));
    let requests = expectation.lifetimes.iter().flat_map(|&lifetime| {
        let later = lifetime.requested_interval().extend(-1, 0);
        let resizes = (slot_history.iter())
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

/// Returns the delivery times of the frames that a reader can show: a keyframe, a frame that follows
/// a decoded one of its rendition, or a blanked frame.
fn list_picture_times(deliveries: &[Delivery]) -> Vec<i64> {
    // The rendition and capture index of the delta frame that the decoder accepts.
    let mut expected_frame = None;
    let can_show_frame = |delivery: &&Delivery| {
        let Delivery { frame, capture_index: Some(index), .. } = **delivery else { return false };
        let is_blank = frame.payload == Payload::Empty;
        let is_decoded =
            !is_blank && (frame.keyframe || expected_frame == Some((frame.rendition, index)));
        expected_frame = is_decoded.then_some((frame.rendition, index + 1));
        is_decoded || is_blank
    };
    deliveries.iter().filter(can_show_frame).map(|delivery| delivery.time_us).collect()
}
