//! First picture latency and full quality share.

use std::ops::Range;

use trackmesh_checker::*;

use crate::fixture::*;

const SMALL: PictureSize = PictureSize { width: 320, height: 180 };
const MEDIUM: PictureSize = PictureSize { width: 640, height: 360 };
const RELAY_VIDEO: Subscription = Subscription { host: RELAY, track: VIDEO };

fn set_slot_size(
    fixture: &mut Fixture,
    change: u32,
    subscription: Subscription,
    size: PictureSize,
) {
    fixture.add_event(0, Event::SlotSizeChanged { change, subscription, size: Some(size) });
}

/// Delivers rendition 1 to `LEAF` in `captures_ms`.
fn deliver_rendition(fixture: &mut Fixture, captures_ms: Range<i64>, size: PictureSize, kbps: u32) {
    fixture.add_event(0, Event::RenditionDeclared { track: VIDEO, rendition: 1, size });
    fixture.alter_deliveries(LEAF_VIDEO, captures_ms, |_, frame| {
        (frame.rendition, frame.payload_bytes) = (1, kbps * 5);
    });
}

/// `LEAF` subscribes to the video again at 6,500 ms. The next keyframe is captured at 8,000 ms.
fn build_resubscription() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.save_change(3000, 2, build_unsubscribe(1));
    fixture.save_change(6500, 3, build_subscribe(2));
    fixture.remove_deliveries(LEAF_VIDEO, 3000..6600);
    fixture
}

#[test]
fn the_first_picture_of_a_new_subscription_is_its_first_keyframe() {
    let mut fixture = build_resubscription();
    let metrics = fixture.assert_passes();
    assert_eq!(metrics.subscribe_latency_p99_ms, Some(150.0));
    assert_eq!(metrics.first_picture_latency_p99_ms, Some(1550.0));

    fixture.criteria.gates = vec![Threshold::at_most("first_picture_latency_p99_ms", 600.0)];
    fixture.assert_violates(Rule::Gate, "first_picture_latency_p99_ms <= 600, measured 1550");
}

#[test]
fn a_subscription_without_a_keyframe_has_an_infinite_first_picture_latency() {
    let mut fixture = build_resubscription();
    fixture.remove_deliveries(LEAF_VIDEO, 8000..8040);
    assert_eq!(fixture.assert_passes().first_picture_latency_p99_ms, Some(3550.0));
    fixture.remove_deliveries(LEAF_VIDEO, 10_000..10_040);
    assert_eq!(fixture.assert_passes().first_picture_latency_p99_ms, None);
}

#[test]
fn a_resized_slot_has_a_picture_unless_its_rendition_changes_without_a_keyframe() {
    let mut fixture = Fixture::new();
    fixture.save_change(6500, 2, build_empty_change(1));
    assert_eq!(fixture.assert_passes().first_picture_latency_p99_ms, None);
    set_slot_size(&mut fixture, 1, LEAF_VIDEO, SMALL);
    assert_eq!(fixture.assert_passes().first_picture_latency_p99_ms, Some(30.0));
    deliver_rendition(&mut fixture, 6480..END_MS, SMALL, 300);
    assert_eq!(fixture.assert_passes().first_picture_latency_p99_ms, Some(1550.0));
}

#[test]
fn a_rendition_needs_the_size_and_the_nominal_bitrate_of_its_slot() {
    // The expected frames are those from 2 s to 12 s, and the rendition replaces a fifth of them.
    for (slot, size, kbps, expected_share) in [
        (MEDIUM, MEDIUM, 800, 1.0),
        (MEDIUM, MEDIUM, 700, 0.8),
        (MEDIUM, SMALL, 800, 0.8),
        (SMALL, MEDIUM, 300, 1.0),
        (SMALL, SMALL, 250, 0.8),
    ] {
        let mut fixture = Fixture::new();
        set_slot_size(&mut fixture, 0, LEAF_VIDEO, slot);
        deliver_rendition(&mut fixture, 4000..6000, size, kbps);
        let share = fixture.assert_passes().full_quality_share;
        assert_eq!(share, Some(expected_share), "slot={slot:?} size={size:?} kbps={kbps}");
    }
}

#[test]
fn the_full_quality_share_is_that_of_the_worst_slot_size() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.assert_passes().full_quality_share, None);
    // The source has only half of this size's nominal bitrate.
    set_slot_size(&mut fixture, 0, RELAY_VIDEO, PictureSize { width: 1280, height: 720 });
    set_slot_size(&mut fixture, 0, LEAF_VIDEO, SMALL);
    assert_eq!(fixture.assert_passes().full_quality_share, Some(1.0));

    fixture.remove_deliveries(LEAF_VIDEO, 4000..4600);
    fixture.alter_deliveries(LEAF_VIDEO, 4600..5000, |time_us, _| *time_us += 351_000);
    let (metric, min) = ("full_quality_share".to_owned(), Some(0.95));
    fixture.criteria.gates = vec![Threshold { metric, min, max: None }];
    fixture.assert_violates(Rule::Gate, "full_quality_share >= 0.95, measured 0.900");
}

#[test]
fn a_slot_that_grows_needs_the_larger_picture_from_the_submission_of_its_change() {
    let mut fixture = Fixture::new();
    set_slot_size(&mut fixture, 0, LEAF_VIDEO, SMALL);
    fixture.save_change(7000, 2, build_empty_change(1));
    set_slot_size(&mut fixture, 1, LEAF_VIDEO, MEDIUM);
    deliver_rendition(&mut fixture, 0..8000, SMALL, 300);
    assert_eq!(fixture.assert_passes().full_quality_share, Some(0.8));
}

#[test]
fn demand_is_that_of_the_slot_sizes() {
    let mut fixture = Fixture::new();
    let source_ratio = fixture.assert_passes().demand_ratio.unwrap();
    set_slot_size(&mut fixture, 0, LEAF_VIDEO, SMALL);
    let saved_bps = (source_ratio - fixture.assert_passes().demand_ratio.unwrap()) * 24e6;
    assert!((saved_bps - 742e3).abs() < 1.0, "saved_bps={saved_bps}");
}

/// Both subscribers get the source's own pictures.
fn build_picture_run() -> Fixture {
    let mut fixture = Fixture::new();
    for subscription in [RELAY_VIDEO, LEAF_VIDEO] {
        fixture.alter_deliveries(subscription, 0..END_MS, |_, frame| {
            frame.gap = false;
            frame.payload = Payload::Picture(Picture {
                frame: frame.sequence as u32,
                reference_distance: (!frame.keyframe).into(),
                size: MEDIUM,
                is_transcoded: false,
                hidden_region_count: 0,
            });
        });
    }
    fixture
}

/// Calls `alter` for the pictures of both subscribers, and then sets their keyframe flags.
fn alter_pictures(fixture: &mut Fixture, captures_ms: Range<i64>, alter: impl Fn(&mut Picture)) {
    for subscription in [RELAY_VIDEO, LEAF_VIDEO] {
        fixture.alter_deliveries(subscription, captures_ms.clone(), |_, frame| {
            let Payload::Picture(picture) = &mut frame.payload else { unreachable!() };
            alter(picture);
            frame.keyframe = picture.reference_distance == 0;
        });
    }
}

#[test]
fn a_switch_without_a_keyframe_is_a_decodable_freeze_although_no_frame_is_missed() {
    let mut fixture = build_picture_run();
    alter_pictures(&mut fixture, 5000..END_MS, |picture| picture.is_transcoded = true);
    fixture.assert_violates(Rule::P2, "is not predicted from sequence=124");
    for subscription in [RELAY_VIDEO, LEAF_VIDEO] {
        fixture.alter_deliveries(subscription, 5000..5040, |_, frame| frame.gap = true);
    }
    let metrics = fixture.assert_passes();
    assert_eq!((metrics.missed_frames, metrics.max_decodable_freeze_ms), (0, 1000.0));

    alter_pictures(&mut fixture, 5000..5040, |picture| picture.reference_distance = 0);
    assert_eq!(fixture.assert_passes().max_decodable_freeze_ms, 0.0);
}

#[test]
fn a_keyframe_of_the_stage_ends_a_decodable_freeze() {
    let mut fixture = build_picture_run();
    fixture.remove_deliveries(LEAF_VIDEO, 4400..4440);
    fixture.alter_deliveries(LEAF_VIDEO, 4440..4480, |_, frame| frame.gap = true);
    let metrics = fixture.assert_passes();
    assert_eq!(metrics.max_decodable_freeze_ms, 1600.0);
    assert_eq!(metrics.max_class_freeze_ms, PerClass { audio: 0.0, video: 40.0, keyframe: 0.0 });
    alter_pictures(&mut fixture, 4600..4640, |picture| picture.reference_distance = 0);
    assert_eq!(fixture.assert_passes().max_decodable_freeze_ms, 200.0);
}

#[test]
fn a_transcoded_picture_has_full_quality_only_at_the_size_of_its_slot() {
    let mut fixture = build_picture_run();
    set_slot_size(&mut fixture, 0, LEAF_VIDEO, MEDIUM);
    alter_pictures(&mut fixture, 4000..6000, |picture| picture.is_transcoded = true);
    assert_eq!(fixture.assert_passes().full_quality_share, Some(1.0));
    alter_pictures(&mut fixture, 4000..6000, |picture| picture.size = SMALL);
    assert_eq!(fixture.assert_passes().full_quality_share, Some(0.8));
}

#[test]
fn p4_rejects_a_picture_that_shows_a_masked_region_or_is_predicted_from_one() {
    let mut fixture = build_picture_run();
    fixture.accept_edit(7, 4000, EditEffect::Annotate);
    fixture.accept_edit(8, 5000, EditEffect::Clear { edit_id: 7 });
    fixture.apply_edit(7, 4000..5000);
    fixture.assert_violates(Rule::P4, "hidden_region_count=0");
    alter_pictures(&mut fixture, 4000..5000, |picture| {
        (picture.is_transcoded, picture.hidden_region_count) = (true, 1)
    });
    fixture.assert_violates(Rule::P4, "predicted from the hidden picture");
    alter_pictures(&mut fixture, 5000..6000, |picture| picture.is_transcoded = true);
    fixture.assert_passes();
}
