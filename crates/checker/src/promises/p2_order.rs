//! P2: each track reaches each subscriber intact, in order, once, and never late.

use crate::Analysis;
use crate::event::{DeliveredFrame, FaultScope, Payload};
use crate::findings::Findings;
use crate::interval::{DEADLINE_US, MILLISECOND_US, to_milliseconds};
use crate::report::Rule;
use crate::run::{Delivery, Track};

pub fn check_delivery_order(analysis: &Analysis, findings: &mut Findings) {
    let run = analysis.run;
    for (&subscription, deliveries) in &run.deliveries {
        let track = &run.tracks[&subscription.track];
        let mut previous = None;
        for delivery in deliveries {
            let defect = find_frame_defect(analysis, track, delivery)
                .or_else(|| find_order_defect(track, previous?, delivery))
                .or_else(|| find_keyframe_defect(track, delivery));
            findings.require(Rule::P2, defect.is_none(), delivery.time_us, || {
                format!(
                    "{}: frame with incarnation={} sequence={} {}",
                    run.describe_subscription(subscription),
                    delivery.frame.incarnation,
                    delivery.frame.sequence,
                    defect.unwrap_or_default()
                )
            });
            previous = Some(delivery);
        }
    }
}

fn find_frame_defect(analysis: &Analysis, track: &Track, delivery: &Delivery) -> Option<String> {
    let run = analysis.run;
    let Some(index) = delivery.capture_index else {
        let is_corrupt = delivery.frame.payload == Payload::Corrupt;
        return Some(
            if is_corrupt { "has an invalid checksum" } else { "was never published" }.into(),
        );
    };
    let delay_us = delivery.time_us - track.captures[index].time_us;
    if delay_us < -run.clock_error_us {
        return Some(format!("arrived {} ms before its capture", to_milliseconds(-delay_us)));
    }
    let criteria = analysis.criteria;
    let tolerance_us = (i64::from(criteria.late_delivery_tolerance_ms)
        + i64::from(criteria.clock_offset_error_ms))
        * MILLISECOND_US;
    // A stalled reader first drains its own socket buffer, which the host filled on time.
    let is_from_socket_buffer = || {
        let mut stalls = run.find_faults(FaultScope::Reader(delivery.frame.host));
        stalls.any(|stall| stall.extend(0, DEADLINE_US).contains(delivery.time_us))
    };
    (delay_us > DEADLINE_US + tolerance_us + run.clock_error_us && !is_from_socket_buffer())
        .then(|| format!("was replayed {} ms after its capture", to_milliseconds(delay_us)))
}

fn find_order_defect(track: &Track, previous: &Delivery, delivery: &Delivery) -> Option<String> {
    let DeliveredFrame { incarnation, sequence, .. } = *previous.frame;
    let frame = delivery.frame;
    // Two processes that both got a capture each made a frame of it. P7 orders their timestamps.
    let is_other_process = frame.incarnation > incarnation
        && (delivery.capture_index)
            .is_some_and(|index| !track.captures[index].superseded_timestamps_us.is_empty());
    if (frame.incarnation, frame.sequence) <= (incarnation, sequence)
        || (delivery.capture_index <= previous.capture_index && !is_other_process)
    {
        return Some(format!(
            "repeats or precedes the frame delivered before it, incarnation={incarnation} sequence={sequence}"
        ));
    }
    if frame.incarnation != incarnation || frame.gap {
        return None;
    }
    // The stage may leave out a picture, if no later one refers to it.
    let may_skip =
        delivery.is_decodable && frame.payload.get_picture().is_some_and(|it| it.is_transcoded);
    if frame.sequence - sequence > 1 && !may_skip {
        return Some(format!("follows sequence={sequence} with gap=false"));
    }
    (frame.payload.get_picture().is_some() && previous.is_decodable && !delivery.is_decodable).then(
        || format!("is not predicted from sequence={sequence}, but follows it with gap=false"),
    )
}

fn find_keyframe_defect(track: &Track, delivery: &Delivery) -> Option<String> {
    let keyframe = match delivery.frame.payload.get_picture() {
        Some(picture) => picture.reference_distance == 0,
        None => track.captures[delivery.capture_index?].frame.keyframe,
    };
    (delivery.frame.keyframe != keyframe).then(|| format!("was published with keyframe={keyframe}"))
}
