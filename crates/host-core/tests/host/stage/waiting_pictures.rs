//! A reader that lacks the current picture gets one, and the host discards no decoder that works.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::ids::Incarnation;

use super::*;
use crate::proxy::derive_keys;
use crate::renewals::create_renewal;
use crate::subscriptions::{build_current_route, build_subscription};

/// How the encoder sends a picture.
#[derive(Clone, Copy, Default)]
struct Picture {
    rendition: Option<&'static str>,
    is_idr: bool,
    is_recovery_point: bool,
    age_ms: u64,
}

impl Show {
    fn send_picture(&mut self, picture: Picture) {
        let timestamp = SessionTimestamp(self.network.get_timestamp().0 - 1000 * picture.age_ms);
        let metadata = PublishMetadata { keyframe: picture.is_idr, timestamp_us: Some(timestamp) };
        let payload = [0, 0, 1, if picture.is_idr { 0x65 } else { 0x41 }, b's'];
        let annotations =
            FrameAnnotations { is_recovery_point: picture.is_recovery_point, ..Default::default() };
        let (now, core, rendition) =
            (self.network.now, &mut self.network.hosts[0].core, picture.rendition);
        let result = core.publish_annotated_frame(
            now,
            "camera",
            rendition,
            metadata,
            &payload,
            &annotations,
        );
        self.errors.extend(result.err());
    }

    /// Sends each of `pictures` in each of `count` intervals. None is an IDR picture.
    fn send_predicted_pictures(&mut self, count: u64, pictures: &[Picture]) {
        for _ in 0..count {
            pictures.iter().for_each(|picture| self.send_picture(*picture));
            self.run_for(INTERVAL_MS, false);
        }
    }

    /// With `answers_requests`, the encoder sends an IDR picture for each request.
    fn run_for(&mut self, duration_ms: u64, answers_requests: bool) {
        for _ in 0..duration_ms / 10 {
            self.network.advance_time(10);
            self.run_stages();
            let is_request = |it: &mut _| matches!(it, HostEvent::KeyframeRequested { .. });
            if self.network.hosts[0].events.extract_if(.., is_request).count() > 0
                && answers_requests
            {
                self.send_picture(Picture { is_idr: true, ..Picture::default() });
            }
        }
    }

    /// Returns the frames of a host that it can decode.
    fn list_decodable_frames(&self, host_index: usize) -> Vec<&DeliveredFrame> {
        let mut is_decodable = false;
        Vec::from_iter(self.network.hosts[host_index].frames.iter().filter(|frame| {
            is_decodable = (frame.metadata.keyframe || is_decodable && !frame.metadata.gap)
                && !frame.payload.is_empty();
            is_decodable
        }))
    }

    fn count_decodable_frames(&self, host_index: usize, since: SessionTimestamp) -> usize {
        let frames = self.list_decodable_frames(host_index);
        frames.iter().filter(|frame| frame.metadata.timestamp_us >= since).count()
    }

    /// Hosts 1, 2 and 3 get the source, and host 4 the rendition. Host 3 has no link to the publisher.
    fn start_tree() -> Self {
        let mut show = Self::without_routes(5, false);
        let network = &mut show.network;
        network.drop_rule =
            Box::new(|source, target, _| [source, target] == [0, 3] || [source, target] == [3, 0]);
        change_manifest(network, &[0, 1, 2, 3, 4], [1, 2, 3, 4].map(build_subscription));
        let routes = vec![
            build_current_route(network, 0, &[(1, 0, None), (2, 0, None), (3, 1, Some(2))]),
            build_current_route(network, 1, &[(4, 0, None)]),
        ];
        network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        show.run_for(3_000, false);
        show.send_picture(Picture { is_idr: true, ..Picture::default() });
        show.run_for(INTERVAL_MS, false);
        show
    }

    /// Cuts the links of host 3 to `hosts`.
    fn cut_links(&mut self, hosts: &'static [usize]) {
        self.network.drop_rule = Box::new(|source, target, _| {
            source == 3 && hosts.contains(&target) || target == 3 && hosts.contains(&source)
        });
    }

    fn submit_edit(&mut self, id: u64, operation: EditOperation) {
        let edit = build_edit(&self.network, id, Some(1_000), operation);
        let verdict = crate::edits::decide_edit(&mut self.network, edit);
        let edit = trackmesh_protocol::edit::Edit { verdict, ..edit };
        self.network.send_update(0, SessionUpdate::EditChanged(edit));
    }
}

const SOURCE: Picture =
    Picture { rendition: None, is_idr: false, is_recovery_point: false, age_ms: 0 };
const LOW: Picture = Picture { rendition: Some("low"), ..SOURCE };

#[test]
fn each_reader_has_the_current_picture_10_s_after_the_last_fault() {
    for seed in 0..40 {
        let (mut show, mut random) = (Show::start_tree(), ChaCha8Rng::seed_from_u64(seed));
        let (mut changed_at, mut blanks) = ([SessionTimestamp(0); 5], Vec::new());
        for step in 0..random.random_range(1..5) {
            let (picture_count, now) = (random.random_range(1..6), show.network.get_timestamp());
            let mut required_at = now;
            match random.random_range(0..7) {
                0 => {
                    let operation = if random.random() { MASK } else { EditOperation::Blank };
                    show.submit_edit(2 * step + 1, operation);
                    show.run_for(INTERVAL_MS, true);
                    show.send_predicted_pictures(picture_count - 1, &[SOURCE]);
                    show.run_for(random.random_range(10..2_000), true);
                    required_at = show.network.get_timestamp();
                    show.submit_edit(
                        2 * step + 2,
                        EditOperation::Clear { edit_id: EditId(2 * step + 1) },
                    );
                    blanks.push(SessionTimestamp(now.0 + 1_000)..required_at);
                }
                1 => {
                    show.stages.values_mut().for_each(|it| it.skipped_timestamps.push(now));
                    show.send_predicted_pictures(1, &[SOURCE]);
                }
                2 => {
                    show.cut_links(&[0, 1, 2, 4]);
                    show.send_predicted_pictures(picture_count, &[SOURCE]);
                    show.run_for(random.random_range(10..1_500), true);
                    show.cut_links(if random.random() { &[0] } else { &[0, 1] });
                }
                3 => show.send_predicted_pictures(1, &[Picture { age_ms: 600, ..SOURCE }]),
                4 => {
                    show.stages.clear();
                    show.send_predicted_pictures(picture_count, &[SOURCE]);
                }
                5 => {
                    // A reader attaches, and the encoder misses the first request.
                    show.run_for(200, true);
                    let host_index = random.random_range(1..5);
                    show.network.hosts[host_index]
                        .core
                        .request_keyframe(show.network.now, "h0/camera");
                    show.run_for(1_200, false);
                    changed_at[host_index] = now;
                    continue;
                }
                _ => show.send_predicted_pictures(picture_count, &[SOURCE]),
            }
            changed_at.fill(required_at);
            show.run_for([10, 700, 12_000][random.random_range(0..3)], true);
        }
        show.run_for(10_000, true);
        for (host_index, changed_at) in changed_at.into_iter().enumerate().skip(1) {
            let context = format!("seed={seed} host_index={host_index}");
            let frames = show.list_decodable_frames(host_index);
            let last = frames.last().expect(&context);
            assert!(
                last.metadata.timestamp_us >= changed_at,
                "{context} changed_at={changed_at} last={:?}",
                last.metadata
            );
            assert_ne!(last.payload.last(), Some(&b'm'), "{context}");
            for frame in frames.iter().filter(|frame| frame.payload.last() != Some(&b'm')) {
                let timestamp = frame.metadata.timestamp_us;
                assert!(!blanks.iter().any(|it| it.contains(&timestamp)), "{context} {frame:?}");
            }
        }
        let settled_at = show.network.get_timestamp();
        show.run_for(9_000, true);
        assert_eq!(show.count_decodable_frames(1, settled_at), 0, "seed={seed}: requests go on");
    }
}

#[test]
fn the_next_slide_of_an_encoder_that_hears_no_request_is_a_keyframe_for_a_new_subscriber() {
    let mut show = Show::without_routes(3, false);
    show.network.set_route(&[(1, 0, None)]);
    show.schedule_edit(MASK, 2, 10_000);
    show.publish_until(5);
    show.run_for(1_000, false);
    show.network.set_route(&[(1, 0, None), (2, 0, None)]);
    show.run_for(3_000, false);
    show.send_predicted_pictures(1, &[SOURCE]);
    show.run_for(200, false);
    assert_eq!(show.list_decodable_frames(2).len(), 1);
}

#[test]
fn the_stage_keeps_its_references_through_a_renewal() {
    let mut show = Show::start(false);
    show.publish_until(5);
    let network = &mut show.network;
    let renewal = trackmesh_protocol::proxy::Renewal {
        routes: vec![network.build_route(1, &[(2, 0, None)])],
        ..create_renewal(network)
    };
    let envelope = derive_keys(network, 0).renewals.seal_envelope(100, &renewal);
    network.hosts[1].core.handle_director_message(network.now, DirectorMessage::Renewal(envelope));
    network.hosts[0].core.handle_director_disconnected();
    show.run_for(2_000, false);
    let renewed_at = show.network.get_timestamp();
    show.send_predicted_pictures(10, &[SOURCE]);
    assert!(show.count_decodable_frames(2, renewed_at) >= 9, "errors={:?}", show.errors);
    assert_eq!(show.network.hosts[2].frames.last().unwrap().metadata.incarnation, Incarnation(2));
}

fn start_simulcast() -> Show {
    let mut show = Show::start(false);
    show.inputs.push(Some("low"));
    show.publish_until(20);
    show
}

#[test]
fn the_encoder_of_a_rendition_keeps_it_through_a_pause_that_it_shares_with_the_source() {
    let mut show = start_simulcast();
    show.run_for(2_500, false);
    let resumed_at = show.network.get_timestamp();
    show.send_predicted_pictures(10, &[SOURCE, LOW]);
    assert_eq!(show.count_decodable_frames(2, resumed_at), 10);
    assert_eq!(show.network.hosts[2].frames.last().unwrap().payload.last(), Some(&b's'));
}

#[test]
fn the_stage_replaces_the_refused_encoder_of_a_rendition_until_its_next_usable_keyframe() {
    let mut show = start_simulcast();
    let late = Picture { age_ms: 600, ..LOW };
    show.send_predicted_pictures(55, &[SOURCE, late]);
    let replaced_at = show.network.get_timestamp();
    show.send_predicted_pictures(5, &[SOURCE, Picture { is_idr: true, ..late }]);
    show.send_predicted_pictures(5, &[SOURCE, LOW]);
    assert_eq!(show.count_decodable_frames(2, replaced_at), 10);
    show.send_predicted_pictures(1, &[Picture { is_idr: true, ..LOW }, SOURCE]);
    show.send_predicted_pictures(5, &[SOURCE, LOW]);
    assert_eq!(show.count_decodable_frames(2, replaced_at), 16);
    assert_eq!(show.network.hosts[2].frames.last().unwrap().payload.last(), Some(&b's'));
}

#[test]
fn renditions_return_after_each_crash_of_a_stage_that_gets_only_recovery_points() {
    let mut show = Show::start(false);
    show.publish_until(5);
    for _ in 0..3 {
        show.stages.clear();
        for _ in 0..4 {
            show.send_predicted_pictures(30, &[SOURCE]);
            show.send_predicted_pictures(1, &[Picture { is_recovery_point: true, ..SOURCE }]);
        }
        assert_eq!(show.get_encoder_state(1), Some(EncoderState::Sending));
        assert_eq!(show.get_measurement().stage_errors, []);
    }
}

#[test]
fn a_switch_waits_for_the_next_p_frame_of_a_slow_source() {
    let mut show = Show::start(true);
    let start_us = show.network.get_timestamp().0 + 800_000;
    for (position, index) in B_FRAME_ORDER.into_iter().enumerate() {
        let timestamp_us = Some(SessionTimestamp(start_us + index * 200_000));
        let metadata = PublishMetadata { keyframe: index == 0, timestamp_us };
        let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
        let payload = [0, 0, 1, if index == 0 { 0x65 } else { 0x41 }, b's'];
        core.publish_frame(now, "camera", None, metadata, &payload).unwrap();
        if position == 5 {
            let network = &mut show.network;
            let routes = vec![
                network.build_route(0, &[]),
                network.build_route(1, &[(1, 0, None), (2, 0, None)]),
            ];
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        }
        show.run_for(200, false);
    }
    show.run_for(2_000, false);
    assert_eq!(show.list_decodable_frames(1).len(), B_FRAME_ORDER.len());
}
