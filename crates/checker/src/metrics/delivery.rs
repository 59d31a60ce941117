//! Delay, missed frames and freezes.

use std::cmp::Reverse;

use super::{compute_percentile_ms, compute_ratio};
use crate::Analysis;
use crate::event::MediaKind;
use crate::expectation::Expectation;
use crate::interval::{DEADLINE_US, to_milliseconds};
use crate::outcome::FreezePeriod;
use crate::report::{Freeze, Metrics, PerClass};

const LISTED_FREEZE_COUNT: usize = 10;

type Delays = PerClass<Vec<i64>>;

fn summarize_classes<T>(delays: &mut Delays, summarize: impl Fn(&mut [i64]) -> T) -> PerClass<T> {
    PerClass {
        audio: summarize(&mut delays.audio),
        video: summarize(&mut delays.video),
        keyframe: summarize(&mut delays.keyframe),
    }
}

pub fn collect_delays(analysis: &Analysis) -> Delays {
    let mut delays = Delays::default();
    for outcome in analysis.outcomes {
        for frame in &outcome.frames {
            match outcome.kind {
                MediaKind::Audio => delays.audio.push(frame.delay_us),
                MediaKind::Video => {
                    delays.video.push(frame.delay_us);
                    delays.keyframe.extend(frame.keyframe.then_some(frame.delay_us));
                }
            }
        }
    }
    delays
}

pub fn measure_frames(analysis: &Analysis, metrics: &mut Metrics) {
    for frame in analysis.outcomes.iter().flat_map(|outcome| &outcome.frames) {
        metrics.expected_frames += 1;
        metrics.missed_frames += u64::from(frame.is_missed());
        metrics.late_frames += u64::from(frame.is_missed() && frame.delivered_us().is_some());
    }
    metrics.expected_video_share = compute_expected_share(analysis, MediaKind::Video);
    let delays = &mut collect_delays(analysis);
    let shares = summarize_classes(delays, |delays| {
        let on_time_count = delays.iter().filter(|delay_us| **delay_us <= DEADLINE_US).count();
        compute_ratio(on_time_count as f64, delays.len() as f64)
    });
    metrics.on_time_share = shares;
    metrics.min_on_time_share =
        [shares.audio, shares.video, shares.keyframe].into_iter().flatten().reduce(f64::min);
    let on_time_count = metrics.expected_frames - metrics.missed_frames;
    metrics.total_on_time_share =
        compute_ratio(on_time_count as f64, metrics.expected_frames as f64);
    metrics.delay_p50_ms = summarize_classes(delays, |delays| compute_percentile_ms(delays, 50.0));
    metrics.delay_p99_ms = summarize_classes(delays, |delays| compute_percentile_ms(delays, 99.0));
    metrics.delay_p9999_ms =
        summarize_classes(delays, |delays| compute_percentile_ms(delays, 99.99));
    metrics.delay_max_ms = summarize_classes(delays, |delays| compute_percentile_ms(delays, 100.0));
}

/// Returns the share of the subscribed frames of `kind` that no exclusion covers.
pub fn compute_expected_share(analysis: &Analysis, kind: MediaKind) -> Option<f64> {
    let (mut expected_count, mut subscribed_count) = (0, 0);
    for outcome in analysis.outcomes.iter().filter(|outcome| outcome.kind == kind) {
        let track = &analysis.run.tracks[&outcome.expectation.subscription.track];
        expected_count += outcome.frames.len();
        for lifetime in &outcome.expectation.lifetimes {
            let window = lifetime.compute_window(analysis.run, analysis.criteria);
            let end_index = track.find_capture_index(window.end_us);
            subscribed_count += end_index.saturating_sub(track.find_capture_index(window.start_us));
        }
    }
    compute_ratio(expected_count as f64, subscribed_count as f64)
}

/// Returns the longest of `freezes`, and the longest decodable freeze that contains one of them.
pub fn find_max_freezes_ms<'a>(freezes: impl Iterator<Item = &'a FreezePeriod>) -> (f64, f64) {
    freezes.fold((0.0, 0.0), |(max_ms, max_decodable_ms), freeze| {
        (
            to_milliseconds(freeze.interval.duration_us()).max(max_ms),
            to_milliseconds(freeze.decodable_duration_us).max(max_decodable_ms),
        )
    })
}

pub fn measure_freezes(analysis: &Analysis, metrics: &mut Metrics) {
    let outcomes = || analysis.outcomes.iter();
    (metrics.max_freeze_ms, metrics.max_decodable_freeze_ms) =
        find_max_freezes_ms(outcomes().flat_map(|outcome| &outcome.freezes));
    let list_freezes =
        |kind| outcomes().filter(move |it| it.kind == kind).flat_map(|outcome| &outcome.freezes);
    metrics.max_class_freeze_ms = PerClass {
        audio: find_max_freezes_ms(list_freezes(MediaKind::Audio)).0,
        video: find_max_freezes_ms(list_freezes(MediaKind::Video)).0,
        keyframe: find_max_freezes_ms(list_freezes(MediaKind::Video).filter(|it| it.has_keyframe))
            .0,
    };
    let protected_freezes = outcomes().flat_map(|outcome| {
        let Expectation { shed_periods, staged_periods, unprotected_periods, .. } =
            &outcome.expectation;
        outcome.freezes.iter().filter(move |freeze| {
            let mut periods =
                [shed_periods, staged_periods, unprotected_periods].into_iter().flatten();
            !periods.any(|period| period.contains(freeze.interval.start_us))
        })
    });
    (metrics.max_protected_freeze_ms, metrics.max_protected_decodable_freeze_ms) =
        find_max_freezes_ms(protected_freezes);
    let max_gap_us = outcomes().map(|outcome| outcome.max_delivery_gap_us).max();
    metrics.max_delivery_gap_ms = to_milliseconds(max_gap_us.unwrap_or(0));
}

pub fn list_worst_freezes(analysis: &Analysis) -> Vec<Freeze> {
    let run = analysis.run;
    let mut freezes = Vec::new();
    for outcome in analysis.outcomes {
        freezes.extend(
            outcome.freezes.iter().map(|freeze| (outcome.expectation.subscription, freeze)),
        );
    }
    freezes.sort_by_key(|(_, freeze)| {
        Reverse((freeze.interval.duration_us(), freeze.decodable_duration_us))
    });
    let worst =
        freezes.into_iter().take(LISTED_FREEZE_COUNT).map(|(subscription, freeze)| Freeze {
            host: run.hosts[&subscription.host].name.clone(),
            track: run.get_track_declaration(subscription.track).name.clone(),
            start_s: run.to_report_time(freeze.interval.start_us),
            duration_ms: to_milliseconds(freeze.interval.duration_us()),
            decodable_duration_ms: to_milliseconds(freeze.decodable_duration_us),
            missed_frames: freeze.frame_count,
        });
    worst.collect()
}
