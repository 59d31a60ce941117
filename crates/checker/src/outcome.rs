//! What became of the expected frames of one subscription.

use crate::event::{MediaKind, Payload};
use crate::expectation::Expectation;
use crate::interval::{DEADLINE_US, INFINITY_US, Interval, MILLISECOND_US};
use crate::run::{Delivery, Run, Track};

/// Runs of missed frames that are closer than this form one freeze.
const FREEZE_MERGE_US: i64 = 500 * MILLISECOND_US;

pub struct SubscriptionOutcome {
    pub expectation: Expectation,
    pub kind: MediaKind,
    pub frames: Vec<FrameOutcome>,
    /// A decodable freeze without a missed frame is an empty period at its start.
    pub freezes: Vec<FreezePeriod>,
    pub max_delivery_gap_us: i64,
}

pub struct FrameOutcome {
    /// From this frame's capture to the next one's.
    pub capture: Interval,
    /// [`INFINITY_US`] if the frame never arrived.
    pub delay_us: i64,
    pub keyframe: bool,
    pub delivered_bytes: u32,
    /// In the subscription's deliveries.
    pub delivery_index: Option<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct FreezePeriod {
    pub interval: Interval,
    pub frame_count: u64,
    pub has_keyframe: bool,
    /// The duration of the decodable freeze that contains this one.
    pub decodable_duration_us: i64,
}

impl FrameOutcome {
    pub fn is_missed(&self) -> bool {
        self.delay_us > DEADLINE_US
    }

    pub fn delivered_us(&self) -> Option<i64> {
        (self.delay_us != INFINITY_US).then(|| self.capture.start_us + self.delay_us)
    }
}

impl SubscriptionOutcome {
    pub fn new(run: &Run, expectation: Expectation) -> Self {
        let track = &run.tracks[&expectation.subscription.track];
        let kind = track.declaration.kind;
        let mut first_deliveries = vec![None; track.captures.len()];
        let deliveries = run.get_deliveries(expectation.subscription);
        for (delivery_index, delivery) in deliveries.iter().enumerate().rev() {
            if let Some(index) = delivery.capture_index {
                first_deliveries[index] = Some((delivery_index, delivery));
            }
        }

        let (mut frames, mut freezes, mut decodable_freezes) = (vec![], vec![], vec![]);
        let mut max_delivery_gap_us = 0;
        for window in &expectation.windows {
            let first_index = frames.len();
            let mut decodable = true;
            for index in
                track.find_capture_index(window.start_us)..track.find_capture_index(window.end_us)
            {
                let frame = compute_frame_outcome(track, index, &first_deliveries);
                let delivery = frame.delivery_index.map(|index| &deliveries[index]);
                decodable = !frame.is_missed()
                    && match delivery.map(|delivery| (delivery.frame.payload, delivery)) {
                        Some((Payload::Picture(_), delivery)) => delivery.is_decodable,
                        // An opaque payload has no reference, so only a missed frame stops it.
                        _ => decodable || frame.keyframe || kind == MediaKind::Audio,
                    };
                if frame.is_missed() {
                    add_frozen_frame(&mut freezes, &frame);
                }
                if !decodable {
                    add_frozen_frame(&mut decodable_freezes, &frame);
                }
                frames.push(frame);
            }
            max_delivery_gap_us =
                max_delivery_gap_us.max(measure_delivery_gap(&frames[first_index..]));
        }
        for freeze in &mut freezes {
            let index = decodable_freezes
                .partition_point(|decodable| decodable.interval.end_us < freeze.interval.end_us);
            freeze.decodable_duration_us = decodable_freezes[index].interval.duration_us();
        }
        for FreezePeriod { interval, .. } in decodable_freezes {
            let index =
                freezes.partition_point(|freeze| freeze.interval.start_us < interval.start_us);
            if freezes.get(index).is_none_or(|freeze| freeze.interval.start_us >= interval.end_us) {
                let freeze = FreezePeriod {
                    interval: Interval::new(interval.start_us, interval.start_us),
                    decodable_duration_us: interval.duration_us(),
                    ..FreezePeriod::default()
                };
                freezes.insert(index, freeze);
            }
        }
        Self { expectation, kind, frames, freezes, max_delivery_gap_us }
    }
}

fn compute_frame_outcome(
    track: &Track,
    index: usize,
    deliveries: &[Option<(usize, &Delivery)>],
) -> FrameOutcome {
    let (capture, (delivery_index, delivery)) = (&track.captures[index], deliveries[index].unzip());
    let scheduled_next_us = capture.time_us + i64::from(track.declaration.frame_interval_us);
    let next_us = track.captures.get(index + 1).map_or(INFINITY_US, |next| next.time_us);
    FrameOutcome {
        capture: Interval::new(capture.time_us, next_us.min(scheduled_next_us)),
        delay_us: delivery.map_or(INFINITY_US, |delivery| delivery.time_us - capture.time_us),
        keyframe: delivery.map_or(capture.frame.keyframe, |delivery| delivery.frame.keyframe),
        delivered_bytes: delivery.map_or(0, |delivery| delivery.frame.payload_bytes),
        delivery_index,
    }
}

fn add_frozen_frame(freezes: &mut Vec<FreezePeriod>, frame: &FrameOutcome) {
    let FrameOutcome { capture, keyframe, .. } = *frame;
    match freezes.last_mut() {
        Some(last) if capture.start_us - last.interval.end_us < FREEZE_MERGE_US => {
            last.interval.end_us = capture.end_us;
            last.frame_count += 1;
            last.has_keyframe |= keyframe;
        }
        _ => freezes.push(FreezePeriod {
            interval: capture,
            frame_count: 1,
            has_keyframe: keyframe,
            decodable_duration_us: 0,
        }),
    }
}

/// Returns the longest time between two deliveries of consecutive expected `frames`. A gap that
/// is open at either end counts up to the capture of the frame at that end.
fn measure_delivery_gap(frames: &[FrameOutcome]) -> i64 {
    let mut max_gap_us = 0;
    let mut previous_us = None;
    for (index, frame) in frames.iter().enumerate() {
        let is_at_end = index == 0 || index + 1 == frames.len();
        if let Some(time_us) = frame.delivered_us().or(is_at_end.then_some(frame.capture.start_us))
        {
            max_gap_us = max_gap_us.max(time_us - previous_us.unwrap_or(time_us));
            previous_us = Some(time_us);
        }
    }
    max_gap_us
}
