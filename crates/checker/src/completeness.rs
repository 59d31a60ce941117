//! Rejects recordings that show too little to support a verdict.

use std::collections::BTreeMap;

use crate::Analysis;
use crate::event::{Event, MediaKind};
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval, MILLISECOND_US, to_milliseconds};
use crate::metrics::compute_expected_share;
use crate::report::Rule;
use crate::run::Track;

/// A run that excludes more of its audio or its video is inconclusive.
const MIN_EXPECTED_SHARE: f64 = 0.05;

pub fn check_completeness(analysis: &Analysis, findings: &mut Findings) {
    let run = analysis.run;
    let has_start = run.events().any(|(_, event)| *event == Event::MeasurementStarted);
    let has_saved_change = analysis.changes.timings().any(|timing| timing.saved_us != INFINITY_US);
    let has_media_host = run.hosts.values().any(|host| host.carries_media);
    let expects_frame = analysis.outcomes.iter().any(|outcome| !outcome.frames.is_empty());
    for (is_missing, description) in [
        (
            !has_start || run.measurement.is_empty(),
            "measurement_started followed by measurement_ended",
        ),
        (run.hosts.is_empty(), "host"),
        (!has_saved_change, "saved change"),
        (has_media_host && !expects_frame, "expected frame"),
    ] {
        if is_missing {
            findings.reject_recording(run.measurement.end_us, || {
                format!("the recording contains no {description}")
            });
        }
    }
    for (time_us, event) in run.events() {
        if let Event::HarnessError { message } = event {
            findings.reject_recording(time_us, || message.clone());
        }
    }
    for kind in [MediaKind::Audio, MediaKind::Video] {
        let share = compute_expected_share(analysis, kind).unwrap_or(1.0);
        findings.require(Rule::Recording, share >= MIN_EXPECTED_SHARE, run.measurement.end_us, || {
            format!(
                "faults and shedding exclude all but share={share:.3} of the subscribed frames of kind={kind:?}, expected at least {MIN_EXPECTED_SHARE}"
            )
        });
    }
    check_published_frames(analysis, findings);
    check_rejected_changes(analysis, findings);
}

/// A rejected change expects no frame, so a director that rejected every change would pass.
fn check_rejected_changes(analysis: &Analysis, findings: &mut Findings) {
    let count = analysis.changes.rejected_count;
    let has_gate = analysis.criteria.gates.iter().any(|gate| gate.metric == "rejected_changes");
    findings.require(Rule::Gate, count == 0 || has_gate, analysis.run.measurement.end_us, || {
        format!("rejected_changes={count}, expected 0 unless a gate on that metric allows more")
    });
}

/// Requires a `frame_published` record for every scheduled capture that a subscription expects.
fn check_published_frames(analysis: &Analysis, findings: &mut Findings) {
    let run = analysis.run;
    let mut gaps_by_track: BTreeMap<_, _> =
        run.tracks.iter().map(|(index, track)| (*index, find_capture_gaps(track))).collect();
    for expectation in analysis.outcomes.iter().map(|outcome| &outcome.expectation) {
        let index = expectation.subscription.track;
        let track = &run.tracks[&index];
        let gaps = gaps_by_track.get(&index).into_iter().flatten();
        let missing = gaps
            .flat_map(|gap| expectation.windows.iter().map(|window| window.intersect(*gap)))
            .find(|gap| exceeds_frame_interval(track, *gap));
        if let Some(gap) = missing {
            gaps_by_track.remove(&index);
            findings.reject_recording(gap.start_us, || {
                format!(
                    "track={:?} has no frame_published record for {} ms, although frame_interval_us={}",
                    track.declaration.name,
                    to_milliseconds(gap.duration_us()),
                    track.declaration.frame_interval_us
                )
            });
        }
    }
}

fn find_capture_gaps(track: &Track) -> Vec<Interval> {
    let times = || track.captures.iter().map(|capture| capture.time_us);
    let bounds = [-INFINITY_US].into_iter().chain(times()).zip(times().chain([INFINITY_US]));
    let gaps = bounds.map(|(start_us, end_us)| Interval::new(start_us, end_us));
    gaps.filter(|gap| exceeds_frame_interval(track, *gap)).collect()
}

/// Allows 1 ms for the rounding of capture times and for clock correction.
fn exceeds_frame_interval(track: &Track, gap: Interval) -> bool {
    gap.duration_us() > i64::from(track.declaration.frame_interval_us) + MILLISECOND_US
}
