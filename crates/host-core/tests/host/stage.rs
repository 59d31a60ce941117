//! H.264 through a model of the media stage. A payload's last byte says who encoded it.

mod keyframe_requests;
mod waiting_pictures;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trackmesh_host_core::{
    DeliveredFrame, FrameAnnotations, HostEvent, PublishError, StageError, StageWarning,
};
use trackmesh_protocol::control::{DirectorMessage, HostSnapshot, SessionUpdate};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, Incarnation, StreamId};
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::stage::{StageJob, StagePicture, StageResult};
use trackmesh_protocol::time::SessionTimestamp;

use crate::edits::build_edit;
use crate::encoders::get_last_measurement;
use crate::network::Network;
use crate::subscriptions::change_manifest;

const MASK: EditOperation = EditOperation::Mask(Region { x: 0.0, y: 0.0, width: 0.5, height: 0.5 });
pub const INTERVAL_MS: u64 = 40;
/// Pictures from one IDR picture to the next.
pub const GROUP_LENGTH: u64 = 13;
/// The presentation indexes of a group in decode order.
pub const B_FRAME_ORDER: [u64; GROUP_LENGTH as usize] = [0, 4, 2, 1, 3, 8, 6, 5, 7, 12, 10, 9, 11];

#[derive(Default)]
pub struct StageModel {
    is_decoding: bool,
    reorder_buffer: BTreeMap<SessionTimestamp, StageJob>,
    keyframe_requests: BTreeMap<u8, SessionTimestamp>,
    skipped_timestamps: Vec<SessionTimestamp>,
    padding_bytes: usize,
}

impl StageModel {
    pub fn process_job(&mut self, job: StageJob, reorder_depth: usize) -> StageResult {
        self.is_decoding |= job.is_idr;
        if !self.is_decoding {
            return Err("its process has ended".into());
        }
        let remaining_count = match (job.is_flush, job.is_idr) {
            (true, _) => self.reorder_buffer.keys().filter(|it| **it > job.timestamp).count(),
            (false, true) => reorder_depth.min(1),
            (false, false) => reorder_depth,
        };
        let requests = job.outputs.iter().filter_map(|it| Some((it.rendition, it.keyframe_from?)));
        self.keyframe_requests.extend(requests);
        self.reorder_buffer.extend((!job.is_flush).then_some((job.timestamp, job)));
        let mut pictures = Vec::new();
        while self.reorder_buffer.len() > remaining_count {
            let (timestamp, job) = self.reorder_buffer.pop_first().unwrap();
            for rendition in job.outputs.iter().map(|output| output.rendition) {
                let requests = &mut self.keyframe_requests;
                let keyframe =
                    requests.extract_if(rendition..=rendition, |_, it| *it <= timestamp).count()
                        > 0;
                let letter = if job.masks.is_empty() { b'e' } else { b'm' };
                let mut payload = vec![0; self.padding_bytes];
                payload.extend((!self.skipped_timestamps.contains(&timestamp)).then_some(letter));
                pictures.push(StagePicture { rendition, timestamp, keyframe, payload });
            }
        }
        Ok(pictures)
    }
}

pub struct Show {
    pub network: Network,
    has_b_frames: bool,
    /// The renditions that an encoder sends.
    inputs: Vec<Option<&'static str>>,
    first_timestamp: SessionTimestamp,
    frame_count: u64,
    source_padding_bytes: usize,
    stages: BTreeMap<StreamId, StageModel>,
    jobs: VecDeque<(StreamId, StageJob)>,
    pub is_stage_hung: bool,
    /// Whether each job takes three frame intervals.
    pub is_stage_slow: bool,
    is_format_supported: bool,
    pub last_job: Option<StageJob>,
    errors: Vec<PublishError>,
    last_warning: Option<StageWarning>,
    /// The index of a picture before which others may be missing.
    ambiguous_index: Option<u64>,
}

impl Show {
    /// Host 1 subscribes to the source, and host 2 to the rendition `low`.
    pub fn start(has_b_frames: bool) -> Self {
        let mut show = Self::without_routes(3, has_b_frames);
        let network = &mut show.network;
        let routes =
            [0, 1].map(|index| network.build_route(index, &[(1 + index as usize, 0, None)]));
        network.send_update(
            0,
            SessionUpdate::RoutesChanged { routes: routes.into(), removed: vec![] },
        );
        show
    }

    pub fn without_routes(host_count: usize, has_b_frames: bool) -> Self {
        let mut network = Network::new(host_count);
        network.route_manifest_version = 2;
        network.is_opaque = false;
        let lead_us = if has_b_frames { 2 * INTERVAL_MS * 1000 } else { 0 };
        Self {
            first_timestamp: SessionTimestamp(network.get_timestamp().0 + lead_us),
            network,
            has_b_frames,
            inputs: vec![None],
            frame_count: 0,
            source_padding_bytes: 0,
            stages: BTreeMap::new(),
            jobs: VecDeque::new(),
            is_stage_hung: false,
            is_stage_slow: false,
            is_format_supported: true,
            last_job: None,
            errors: Vec::new(),
            last_warning: None,
            ambiguous_index: None,
        }
    }

    fn get_timestamp(&self, index: u64) -> SessionTimestamp {
        SessionTimestamp(self.first_timestamp.0 + index * INTERVAL_MS * 1000)
    }

    /// Applies `operation` to the pictures from `first` to before `end`.
    pub fn schedule_edit(&mut self, operation: EditOperation, first: u64, end: u64) {
        let clear = EditOperation::Clear { edit_id: EditId(1) };
        for (id, index, operation) in [(1, first, operation), (2, end, clear)] {
            let mut edit = build_edit(&self.network, id, None, operation);
            edit.target = Some(self.get_timestamp(index));
            self.network.send_update(0, SessionUpdate::EditChanged(edit));
        }
    }

    pub fn publish_until(&mut self, frame_count: u64) {
        while self.frame_count < frame_count {
            self.publish_inputs(5);
            self.network.advance_time(INTERVAL_MS - 5 * self.inputs.len() as u64);
        }
    }

    /// Publishes the next picture of each encoder, and runs the stages `delay_ms` after each.
    fn publish_inputs(&mut self, delay_ms: u64) {
        let position = self.frame_count % GROUP_LENGTH;
        let offset = if self.has_b_frames { B_FRAME_ORDER[position as usize] } else { position };
        let timestamp_us = Some(self.get_timestamp(self.frame_count - position + offset));
        let metadata = PublishMetadata { keyframe: position == 0, timestamp_us };
        let mut payload = vec![0, 0, 1, if position == 0 { 0x65 } else { 0x41 }];
        payload.resize(payload.len() + self.source_padding_bytes + 1, b's');
        let stale_reference_age = (self.ambiguous_index == Some(self.frame_count))
            .then_some(Duration::from_millis(INTERVAL_MS));
        let annotations = FrameAnnotations { stale_reference_age, ..Default::default() };
        for input in self.inputs.clone() {
            let (now, core) = (self.network.now, &mut self.network.hosts[0].core);
            match core.publish_annotated_frame(
                now,
                "camera",
                input,
                metadata,
                &payload,
                &annotations,
            ) {
                Ok(receipt) => self.last_warning = receipt.warning,
                Err(error) => self.errors.push(error),
            }
            self.network.advance_time(delay_ms);
            self.run_stages();
        }
        self.frame_count += 1;
    }

    fn run_stages(&mut self) {
        let host = &mut self.network.hosts[0];
        for event in host.events.extract_if(.., |it| matches!(it, HostEvent::StageJob { .. })) {
            let HostEvent::StageJob { input, job } = event else { unreachable!() };
            self.jobs.push_back((input, *job));
        }
        let job_count = match (self.is_stage_hung, self.is_stage_slow) {
            (true, _) => 0,
            (false, true) => usize::from(self.frame_count % 3 == 2),
            (false, false) => usize::MAX,
        };
        for (input, job) in self.jobs.drain(..job_count.min(self.jobs.len())) {
            self.last_job = Some(job.clone());
            let (timestamp, stage) = (job.timestamp, self.stages.entry(input).or_default());
            let result = match self.is_format_supported {
                true => stage.process_job(job, 2 * usize::from(self.has_b_frames)),
                false => Err("unsupported format".into()),
            };
            host.core.handle_stage_result(self.network.now, input, timestamp, result);
        }
    }

    /// Returns that of the latest job that the stage has processed.
    pub fn get_size_divisor(&self) -> u32 {
        self.last_job.as_ref().unwrap().outputs[0].size_divisor
    }

    fn get_index(&self, frame: &DeliveredFrame) -> u64 {
        (frame.metadata.timestamp_us.0 - self.first_timestamp.0) / (INTERVAL_MS * 1000)
    }

    /// Returns a letter for each of the first `count` pictures: `s` from the source, `e` encoded by
    /// the stage, `m` masked by it, `_` blank or `.` missing. A keyframe's letter is a capital.
    pub fn describe_pictures(&self, host_index: usize, count: u64) -> String {
        let mut letters = vec![b'.'; count as usize];
        let frames = self.network.hosts[host_index].frames.iter();
        for frame in frames.filter(|frame| self.get_index(frame) < count) {
            let letter = *frame.payload.last().unwrap_or(&b'_');
            let letter = if frame.metadata.keyframe { letter.to_ascii_uppercase() } else { letter };
            let previous = std::mem::replace(&mut letters[self.get_index(frame) as usize], letter);
            assert_eq!(previous, b'.', "repeated frame={frame:?}");
        }
        String::from_utf8(letters).unwrap()
    }

    /// Returns what the publisher last reported to the director.
    fn get_measurement(&self) -> &HostMeasurement {
        get_last_measurement(&self.network)
    }

    fn get_encoder_state(&self, rendition: u8) -> Option<EncoderState> {
        let stream = StreamId { track: self.network.get_track_id(), rendition };
        self.get_measurement().encoders.get(&stream).cloned()
    }

    pub fn assert_no_gaps(&self, host_index: usize) {
        assert!(self.network.hosts[host_index].frames[1..].iter().all(|frame| !frame.metadata.gap));
    }
}

#[test]
fn an_edit_replaces_the_source_from_its_group_of_b_frames_to_the_next_idr_picture() {
    for (has_b_frames, operation, [first, end], expected) in [
        (false, MASK, [7, 15], "SssssssMmmmmmmmeeeeeeeeeeeSss"),
        (true, MASK, [7, 15], "SssssEemmmmmmmmeeeeeeeeeeeSss"),
        (true, MASK, [5, 7], "SssssMmeeeeeeSssssssssssssSss"),
        (false, EditOperation::Blank, [7, 15], "Sssssss________EeeeeeeeeeeSss"),
        (true, EditOperation::Blank, [7, 14], "SssssEe_______EeeeeeeeeeeeSss"),
    ] {
        let mut show = Show::start(has_b_frames);
        show.schedule_edit(operation, first, end);
        show.publish_until(40);
        assert_eq!(show.describe_pictures(1, 29), expected);
        let rendition = show.describe_pictures(2, 29).to_lowercase();
        assert_eq!(rendition, expected.to_lowercase().replace('s', "e"));
        [1, 2].into_iter().for_each(|index| show.assert_no_gaps(index));
        assert!(show.network.hosts[2].frames.is_sorted_by_key(|it| it.metadata.timestamp_us));
        assert_eq!(show.errors, []);
    }
}

#[test]
fn a_pause_that_may_be_a_loss_of_edited_pictures_ends_their_group_at_the_clear() {
    for (operation, ambiguous_index, expected) in [
        (EditOperation::Blank, 5, "Sss_____.....Sss"),
        (EditOperation::Blank, 8, "Sss_____.....Sss"),
        (MASK, 5, "SssMmmmm.....Sss"),
        (MASK, 2, "SssMmmmmeeeeeSss"),
        (MASK, 10, "SssMmmmmeeeeeSss"),
    ] {
        let mut show = Show::start(false);
        show.ambiguous_index = Some(ambiguous_index);
        show.schedule_edit(operation, 3, 8);
        show.publish_until(20);
        assert_eq!(show.describe_pictures(1, 16), expected, "ambiguous_index={ambiguous_index}");
    }
}

#[test]
fn a_pause_that_spans_a_clear_and_a_renewal_ends_its_group() {
    let mut show = Show::start(false);
    show.schedule_edit(MASK, 3, 8);
    show.publish_until(8);
    let network = &mut show.network;
    let snapshot = HostSnapshot {
        revision: network.revision + 1,
        manifest: network.manifest.clone(),
        peers: network.list_peers(),
        ended_incarnations: [(network.get_host_id(0), Incarnation(1))].into(),
        routes: vec![network.build_route(0, &[(1, 0, None)])],
        ..HostSnapshot::default()
    };
    let message = DirectorMessage::Snapshot(snapshot.into());
    network.hosts[0].core.handle_director_message(network.now, message);
    show.ambiguous_index = Some(8);
    show.publish_until(20);
    assert_eq!(show.describe_pictures(1, 16), "SssMmmmm.....Sss");
}

#[test]
fn an_edit_that_is_cleared_before_its_target_replaces_no_source_frame() {
    let mut show = Show::start(false);
    show.schedule_edit(EditOperation::Blank, 10_000, 7);
    show.publish_until(20);
    assert_eq!(show.describe_pictures(1, 14), "SssssssssssssS");
}

#[test]
fn a_mask_covers_the_rendition_of_a_second_encoder_that_takes_over_from_the_stage() {
    let mut show = Show::start(false);
    show.schedule_edit(MASK, 30, 33);
    show.publish_until(13);
    show.inputs.push(Some("low"));
    show.publish_until(45);
    assert_eq!(show.describe_pictures(2, 41), "EeeeeeeeeeeeeeEeeeeeeeeeeeSsssMmmeeeeeeSs");
    [1, 2].into_iter().for_each(|index| show.assert_no_gaps(index));
}

#[test]
fn a_masked_track_is_withheld_while_the_stage_has_crashed_or_hangs() {
    let mut show = Show::start(false);
    show.schedule_edit(MASK, 2, 38);
    show.publish_until(5);
    show.stages.clear();
    show.publish_until(15);
    let expected = StageError::Failed("its process has ended".into());
    assert_eq!(show.errors.pop(), Some(PublishError::StageUnavailable(expected)));
    show.is_stage_hung = true;
    show.publish_until(45);
    assert_eq!(show.errors.pop(), Some(PublishError::StageUnavailable(StageError::Overloaded)));
    assert_eq!(show.describe_pictures(1, 42), "SsMmm........Mm........................Sss");
}

#[test]
fn repeated_overload_reduces_the_size_until_the_stage_keeps_up() {
    let mut show = Show::start(false);
    for (end, expected_divisor) in [(20, 1), (40, 2), (60, 4), (80, 4), (90, 4), (100, 2), (125, 1)]
    {
        show.is_stage_slow = end <= 80;
        show.publish_until(end - 10);
        show.is_stage_slow = false;
        show.publish_until(end);
        assert_eq!(show.get_size_divisor(), expected_divisor, "end={end}");
    }
    assert_eq!(show.describe_pictures(1, 120).to_lowercase(), "s".repeat(120));
}

#[test]
fn a_stage_that_lacks_cpu_time_at_the_full_size_tries_it_ever_less_often() {
    let mut show = Show::start(false);
    let mut trial_times_s = Vec::new();
    for end in 1..=1500 {
        show.publish_until(end);
        // The latest job has no outputs during an overload.
        let is_encoding = show.last_job.as_ref().is_some_and(|job| !job.outputs.is_empty());
        let is_full_size = is_encoding && show.get_size_divisor() == 1;
        if is_full_size && !show.is_stage_slow {
            trial_times_s.push(end * INTERVAL_MS / 1000);
        }
        show.is_stage_slow = is_full_size;
    }
    let intervals_s = Vec::from_iter(trial_times_s.windows(2).map(|it| it[1] - it[0]));
    assert_eq!(intervals_s, [1, 2, 3, 5, 9, 18, 17]);
}

#[test]
fn stalls_of_the_stage_do_not_reduce_the_size() {
    let mut show = Show::start(false);
    for stall_frame_count in [8, 8, 25, 8, 25] {
        show.is_stage_hung = true;
        show.publish_until(show.frame_count + stall_frame_count);
        show.is_stage_hung = false;
        show.publish_until(show.frame_count + 5);
        assert_eq!(show.get_size_divisor(), 1);
    }
}

#[test]
fn after_a_stall_of_the_machine_the_stage_encodes_the_pictures_that_can_be_on_time() {
    for (stalled_count, expected) in [(6, "eeeeeeeeeeeeeee"), (11, "......Eeeeeeeee")] {
        let mut show = Show::start(false);
        show.publish_until(14);
        show.is_stage_hung = true;
        show.publish_until(15);
        show.network.advance_time(stalled_count * INTERVAL_MS - INTERVAL_MS);
        while show.frame_count < 15 + stalled_count {
            show.publish_inputs(0);
        }
        show.is_stage_hung = false;
        show.network.advance_time(INTERVAL_MS);
        show.publish_until(35);
        assert_eq!(&show.describe_pictures(2, 29)[14..], expected);
    }
}

#[test]
fn the_stage_encodes_for_an_encoder_whose_frames_are_always_late() {
    let mut show = Show::start(false);
    show.network.advance_time(310);
    show.publish_until(25);
    assert_eq!(show.describe_pictures(2, 20).to_lowercase(), "e".repeat(20));
}

#[test]
fn a_restarted_publisher_sends_no_source_frame_before_an_idr_picture() {
    let mut show = Show::start(false);
    show.frame_count = 9;
    show.network.advance_time(9 * INTERVAL_MS);
    show.publish_until(20);
    assert_eq!(show.describe_pictures(1, 16), ".............Sss");
}

#[test]
fn the_stage_answers_a_keyframe_request_for_a_rendition_on_the_next_frame() {
    let mut show = Show::start(false);
    show.publish_until(8);
    show.network.hosts[2].core.request_keyframe(show.network.now, "h0/camera");
    show.publish_until(15);
    // The subscriber asks with its next frame, and the request takes 20 ms.
    assert_eq!(show.describe_pictures(2, 13), "EeeeeeeeeeEee");
}

#[test]
fn a_change_to_a_rendition_of_the_stage_repeats_and_skips_no_picture() {
    for (has_b_frames, change_at) in (14..30).flat_map(|index| [(false, index), (true, index)]) {
        let mut show = Show::start(has_b_frames);
        show.publish_until(change_at);
        let network = &mut show.network;
        let routes = vec![
            network.build_route(0, &[]),
            network.build_route(1, &[(1, 0, None), (2, 0, None)]),
        ];
        network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        show.publish_until(50);
        let pictures = show.describe_pictures(1, 40);
        let (source, rendition) = pictures.split_once('E').expect(&pictures);
        assert!(source.len() as u64 <= change_at + 4, "pictures={pictures}");
        assert!(!source.contains(['.', 'e']) && !rendition.contains(['.', 's']), "{pictures}");
        [1, 2].into_iter().for_each(|index| show.assert_no_gaps(index));
    }
}

#[test]
fn the_stage_decodes_without_readers_so_that_the_first_one_needs_no_idr_picture() {
    let mut show = Show::start(false);
    let low = StreamId { track: show.network.get_track_id(), rendition: 1 };
    let removed = vec![low, StreamId { rendition: 0, ..low }];
    show.network.send_update(0, SessionUpdate::RoutesChanged { routes: Vec::new(), removed });
    show.publish_until(15);
    assert_eq!(show.last_job.as_ref().unwrap().outputs, []);
    assert_eq!(show.get_encoder_state(1), Some(EncoderState::Sending));
    let routes = vec![show.network.build_route(1, &[(2, 0, None)])];
    show.network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    show.publish_until(20);
    assert_eq!(show.describe_pictures(2, 18), "...............Eee");
}

#[test]
fn a_track_without_declared_renditions_has_the_defaults_while_the_stage_decodes_it() {
    let mut show = Show::start(false);
    let (track, renditions) = ("h0/camera".into(), Vec::new());
    let operation = Operation::UpdateTrack { track, bitrate_bps: 3_000_000, renditions };
    change_manifest(&mut show.network, &[0], [operation]);
    show.publish_until(20);
    assert!((0..4).all(|index| show.get_encoder_state(index) == Some(EncoderState::Sending)));
    let outputs = show.last_job.as_ref().unwrap().outputs.iter();
    assert_eq!(Vec::from_iter(outputs.map(|it| (it.rendition, it.bitrate_bps))), [(1, 2_000_000)]);
    assert_eq!(show.get_measurement().stage_errors, []);
    show.is_format_supported = false;
    show.publish_until(40);
    assert_eq!(show.get_measurement().encoders.len(), 1);
    let expected = "the media stage failed: unsupported format".into();
    assert_eq!(show.get_measurement().stage_errors, [(show.network.get_track_id(), expected)]);
    assert!(matches!(show.last_warning, Some(StageWarning::RenditionsUnavailable(_))));
    assert_eq!(show.describe_pictures(1, 38).to_lowercase(), "s".repeat(38));
}

#[test]
fn a_rendition_is_reported_from_a_crash_of_the_stage_until_the_next_idr_picture() {
    let mut show = Show::start(false);
    show.publish_until(GROUP_LENGTH + 1);
    show.stages.clear();
    show.publish_until(2 * GROUP_LENGTH);
    let expected =
        StageWarning::RenditionsUnavailable(StageError::Failed("its process has ended".into()));
    let reason = expected.to_string();
    assert_eq!(show.get_encoder_state(1), Some(EncoderState::Refused { reason }));
    assert_eq!(show.get_encoder_state(0), Some(EncoderState::Sending));
    assert_eq!(show.last_warning, Some(expected));
    show.publish_until(3 * GROUP_LENGTH);
    assert_eq!((show.get_encoder_state(1), show.last_warning), (Some(EncoderState::Sending), None));
}

#[test]
fn a_decodable_encoder_gets_no_warning_about_its_predecessor() {
    let mut show = Show::start(false);
    show.is_format_supported = false;
    show.publish_until(2 * GROUP_LENGTH);
    assert!(show.last_warning.is_some());
    show.is_format_supported = true;
    for index in 2 * GROUP_LENGTH..4 * GROUP_LENGTH {
        show.publish_until(index + 1);
        assert_eq!(show.last_warning, None, "index={index}");
    }
}

#[test]
fn a_stage_that_decodes_only_idr_pictures_offers_no_rendition() {
    let mut show = Show::start(false);
    for index in 0..8 * GROUP_LENGTH {
        show.is_format_supported = index % GROUP_LENGTH == 0;
        show.publish_until(index + 1);
        assert!(index < 2 * GROUP_LENGTH || show.get_encoder_state(1).is_none(), "index={index}");
    }
    show.is_format_supported = true;
    show.publish_until(13 * GROUP_LENGTH);
    assert_eq!(show.get_encoder_state(1), Some(EncoderState::Sending));
}

#[test]
fn a_picture_of_the_stage_that_exceeds_the_uplink_is_reported_until_a_keyframe_fits() {
    let mut show = Show::start(false);
    show.publish_until(1);
    show.stages.values_mut().for_each(|stage| stage.padding_bytes = 2_000_000);
    show.publish_until(20);
    let state = show.get_encoder_state(1);
    assert!(
        matches!(&state, Some(EncoderState::Refused { reason }) if reason.contains("=2000001")),
        "state={state:?}"
    );
    assert!(matches!(show.last_warning, Some(StageWarning::PictureRefused { rendition: 1, .. })));
    show.stages.values_mut().for_each(|stage| stage.padding_bytes = 0);
    show.publish_until(40);
    assert_eq!((show.get_encoder_state(1), show.last_warning), (Some(EncoderState::Sending), None));
}

#[test]
fn a_stage_that_keeps_failing_or_lagging_offers_no_rendition_and_is_reported() {
    for (is_hung, expected) in [(false, "unsupported format"), (true, "lacks CPU time")] {
        let mut show = Show::start(false);
        show.schedule_edit(MASK, 0, 1000);
        (show.is_stage_hung, show.is_format_supported) = (is_hung, is_hung);
        show.publish_until(120);
        assert_eq!(show.get_encoder_state(1), None);
        let state = show.get_encoder_state(0);
        assert!(
            matches!(&state, Some(EncoderState::Refused { reason }) if reason.contains(expected)),
            "state={state:?}"
        );
        assert_eq!(show.network.hosts[1].frames.len(), 0);
        (show.is_stage_hung, show.is_format_supported) = (false, true);
        show.publish_until(160);
        assert_eq!(
            [0, 1].map(|it| show.get_encoder_state(it)),
            [const { Some(EncoderState::Sending) }; 2]
        );
    }
}

#[test]
fn opaque_payloads_that_resemble_h264_pass_under_a_mask_until_a_new_source_connects() {
    let mut show = Show::start(false);
    show.schedule_edit(MASK, 0, 1000);
    let network = &mut show.network;
    network.is_opaque = true;
    let payloads = Vec::from_iter((250..300_u32).map(u32::to_be_bytes));
    for payload in &payloads {
        network.publish_frame(None, payload[3] % 5 == 0, payload).unwrap();
        network.advance_time(INTERVAL_MS);
    }
    let annotations = FrameAnnotations { starts_connection: true, ..Default::default() };
    let (now, metadata) = (network.now, PublishMetadata::default());
    let core = &mut network.hosts[0].core;
    let result =
        core.publish_annotated_frame(now, "camera", None, metadata, &[0, 0, 1, 0x41], &annotations);
    assert_eq!(result, Err(PublishError::StageUnavailable(StageError::AwaitingKeyframe)));
    network.advance_time(100);
    assert_eq!(Vec::from_iter(network.hosts[1].frames.iter().map(|it| &it.payload[..])), payloads);
}

#[test]
fn a_mask_holds_after_an_empty_keyframe_or_one_that_starts_with_an_unspecified_unit() {
    let unspecified_first = [0, 0, 1, 24, 0, 0, 1, 0x67, 0, 0, 1, 0x68, 0, 0, 1, 0x65, b's'];
    for (payload, start) in [(&[][..], 0), (&[], 5), (&unspecified_first, 5)] {
        let mut show = Show::start(false);
        show.schedule_edit(MASK, 0, 1000);
        show.publish_until(start);
        let metadata =
            PublishMetadata { keyframe: true, timestamp_us: Some(show.get_timestamp(start)) };
        let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
        let result = core.publish_frame(now, "camera", None, metadata, payload);
        assert_eq!(result.err(), (start == 0).then_some(PublishError::UndeclaredFormat));
        show.frame_count += 1;
        show.network.advance_time(INTERVAL_MS);
        show.publish_until(30);
        let pictures = show.describe_pictures(1, 26).to_lowercase();
        assert!(!pictures.contains('s') && pictures.ends_with('m'), "pictures={pictures}");
    }
}

#[test]
fn h265_with_delimiters_passes_as_an_opaque_payload() {
    let mut network = Show::start(false).network;
    let keyframe = [0, 0, 0, 1, 0x46, 1, 0x10, 0, 0, 1, 0x40, 1, 0, 0, 1, 0x42, 1];
    let dependent = [0, 0, 0, 1, 0x46, 1, 0x30, 0, 0, 1, 0x02, 1];
    for index in 0..6 {
        let payload = if index % 3 == 0 { &keyframe[..] } else { &dependent };
        network.publish_frame(None, index % 3 == 0, payload).unwrap();
        network.advance_time(INTERVAL_MS);
    }
    network.advance_time(100);
    assert_eq!(network.get_sequences(1), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_stage_that_awaits_b_frames_releases_the_pictures_of_a_slow_track_in_time() {
    for interval_ms in [200, 500, 11_000] {
        let mut show = Show::start(true);
        show.schedule_edit(MASK, 0, 10_000);
        for index in 0..4 {
            show.network.advance_time(if index == 0 { 100 } else { interval_ms - 200 });
            let payload = [0, 0, 1, if index == 0 { 0x65 } else { 0x41 }, b's'];
            show.network.publish_frame(None, index == 0, &payload).unwrap();
            for _ in 0..40 {
                show.network.advance_time(5);
                show.run_stages();
            }
            let frame_counts = [1, 2].map(|host| show.network.hosts[host].frames.len());
            assert_eq!(frame_counts, [index + 1; 2], "interval_ms={interval_ms}");
        }
        [1, 2].into_iter().for_each(|index| show.assert_no_gaps(index));
    }
}

#[test]
fn a_rendition_of_the_stage_stops_with_its_source() {
    let mut show = Show::start(false);
    show.publish_until(1);
    show.network.advance_time(2800);
    let states = [0, 1].map(|rendition| show.get_encoder_state(rendition));
    assert_eq!(states, [const { Some(EncoderState::Stopped) }; 2]);
}

#[test]
fn no_frame_of_an_edited_group_passes_after_a_loss_or_a_change_of_encoder() {
    for is_paused in [false, true] {
        let mut show = Show::start(false);
        show.schedule_edit(EditOperation::Blank, 3, 10);
        show.publish_until(6);
        if is_paused {
            show.network.now += Duration::from_millis(62 * INTERVAL_MS);
            show.network.publish_frame(None, false, &[0, 0, 1, 0x41]).unwrap_err();
        } else {
            show.network.advance_time(62 * INTERVAL_MS);
            let annotations = FrameAnnotations { starts_connection: true, ..Default::default() };
            let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
            let (metadata, payload) = (PublishMetadata::default(), [0, 0, 1, 0x41]);
            core.publish_annotated_frame(now, "camera", None, metadata, &payload, &annotations)
                .unwrap_err();
        }
        show.network.advance_time(INTERVAL_MS);
        show.frame_count = 69;
        show.publish_until(120);
        let pictures = show.describe_pictures(1, 118).replace('.', "");
        assert!(pictures.starts_with("Sss___Sss"), "pictures={pictures}");
    }
}

#[test]
fn a_stage_that_failed_at_a_keyframe_asks_the_encoder_for_another() {
    let mut show = Show::start(false);
    show.is_format_supported = false;
    show.publish_until(1);
    let low = StreamId { track: show.network.get_track_id(), rendition: 1 };
    let removed = vec![low, StreamId { rendition: 0, ..low }];
    show.network.send_update(0, SessionUpdate::RoutesChanged { routes: Vec::new(), removed });
    for _ in 0..60 {
        show.network.publish_frame(None, false, &[0, 0, 1, 0x41]).unwrap();
        show.network.advance_time(INTERVAL_MS);
    }
    let events = &show.network.hosts[0].events;
    assert!(events.iter().any(|event| matches!(event, HostEvent::KeyframeRequested { .. })));
}

#[test]
fn default_timestamps_follow_those_of_an_encoder_that_was_ahead() {
    let mut network = Network::new(1);
    let timestamp = SessionTimestamp(network.get_timestamp().0 + 220_000);
    let metadata = PublishMetadata { keyframe: true, timestamp_us: Some(timestamp) };
    network.hosts[0].core.publish_frame(network.now, "camera", None, metadata, &[1]).unwrap();
    let mut timestamps = vec![timestamp];
    for index in 0..10 {
        network.advance_time(INTERVAL_MS);
        timestamps.push(network.publish_frame(None, index == 0, &[1]).unwrap().timestamp);
    }
    assert!(timestamps.is_sorted_by(|earlier, later| earlier < later), "{timestamps:?}");
    assert_eq!(timestamps.last(), Some(&network.get_timestamp()));
}

#[test]
fn an_encoder_whose_keyframes_always_arrive_late_is_not_asked_for_more() {
    let mut show = Show::start(false);
    show.publish_until(GROUP_LENGTH);
    let has_requests = [(); 3].map(|()| {
        let metadata =
            PublishMetadata { keyframe: true, timestamp_us: Some(show.network.get_timestamp()) };
        show.network.advance_time(1_000);
        let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
        core.publish_frame(now, "camera", None, metadata, &[0, 0, 1, 0x65]).unwrap_err();
        show.run_stages();
        show.network.hosts[0].events.clear();
        for _ in 0..25 {
            show.network.publish_frame(None, false, &[0, 0, 1, 0x41]).unwrap();
            show.network.advance_time(INTERVAL_MS);
            show.run_stages();
        }
        assert_eq!(show.last_job.as_ref().unwrap().outputs.len(), 2);
        let events = &show.network.hosts[0].events;
        events.iter().any(|event| matches!(event, HostEvent::KeyframeRequested { .. }))
    });
    assert_eq!(has_requests, [true, false, false]);
}

#[test]
fn a_delayed_timestamp_moves_no_frame_past_the_clear_of_its_edit() {
    let mut show = Show::start(false);
    show.schedule_edit(EditOperation::Blank, 1, 10);
    let added_delay = Duration::from_millis(45 * INTERVAL_MS);
    let annotations = FrameAnnotations { added_delay, ..Default::default() };
    for index in 0..70 {
        let metadata =
            PublishMetadata { keyframe: true, timestamp_us: Some(show.get_timestamp(index)) };
        let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
        let result =
            core.publish_annotated_frame(now, "camera", None, metadata, &[1], &annotations);
        assert_eq!(result.is_err(), (10..55).contains(&index), "index={index}");
        show.network.advance_time(INTERVAL_MS);
    }
}

#[test]
fn a_delay_of_any_length_moves_no_frame_past_a_clear() {
    for delay_count in [3, 30_000 / INTERVAL_MS] {
        let mut show = Show::start(false);
        show.schedule_edit(EditOperation::Blank, 1, 10);
        let added_delay = Duration::from_millis(delay_count * INTERVAL_MS);
        let annotations = FrameAnnotations { added_delay, ..Default::default() };
        for index in 0..delay_count + 15 {
            let metadata =
                PublishMetadata { keyframe: true, timestamp_us: Some(show.get_timestamp(index)) };
            let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
            let result =
                core.publish_annotated_frame(now, "camera", None, metadata, &[1], &annotations);
            assert_eq!(result.is_err(), (10..10 + delay_count).contains(&index), "index={index}");
            show.network.advance_time(INTERVAL_MS);
        }
    }
}

#[test]
fn a_delayed_picture_keeps_a_cleared_mask_instead_of_being_withheld() {
    let mut show = Show::start(false);
    show.schedule_edit(MASK, 1, 10);
    let added_delay = Duration::from_millis(45 * INTERVAL_MS);
    let annotations = FrameAnnotations { added_delay, ..Default::default() };
    for index in 0..60 {
        let metadata =
            PublishMetadata { keyframe: true, timestamp_us: Some(show.get_timestamp(index)) };
        let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
        let payload = [0, 0, 1, 0x65, b's'];
        core.publish_annotated_frame(now, "camera", None, metadata, &payload, &annotations)
            .unwrap();
        show.run_stages();
        show.network.advance_time(INTERVAL_MS);
    }
    assert_eq!(show.describe_pictures(1, 57).to_lowercase(), format!("s{}ss", "m".repeat(54)));
}

#[test]
fn the_still_picture_of_each_rendition_is_announced() {
    for has_own_encoder in [false, true] {
        let mut show = Show::start(false);
        if has_own_encoder {
            for rendition in [Some("low"), None] {
                show.network.publish_frame(rendition, true, &[0, 0, 1, 0x65, b's']).unwrap();
                show.network.advance_time(10);
            }
        } else {
            let removed = vec![StreamId { track: show.network.get_track_id(), rendition: 0 }];
            show.network.send_update(0, SessionUpdate::RoutesChanged { routes: vec![], removed });
            show.schedule_edit(MASK, 0, 1_000);
            show.publish_until(3);
        }
        show.network.advance_time(600);
        let now = show.network.now;
        show.network.hosts[0].core.announce_still_pictures(now, |_| true);
        show.network.advance_time(100);
        let shown = show.network.hosts[2].frames.last().unwrap().metadata.timestamp_us;
        let is_shown =
            |it: &_| matches!(it, HostEvent::StillPicture { timestamp, .. } if *timestamp == shown);
        let mut events = show.network.hosts[0].events.iter();
        assert!(events.any(is_shown), "has_own_encoder={has_own_encoder}");
    }
}

#[test]
fn the_end_of_a_gain_withholds_no_delayed_frame() {
    let mut show = Show::start(false);
    show.schedule_edit(EditOperation::Gain { gain_db: -3.0 }, 1, 10);
    show.network.advance_time(12 * INTERVAL_MS);
    let annotations = FrameAnnotations {
        added_delay: Duration::from_secs(1),
        is_opaque: true,
        ..Default::default()
    };
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
    assert_eq!(
        core.publish_annotated_frame(now, "camera", None, metadata, &[1], &annotations).err(),
        None
    );
}

#[test]
fn a_stream_without_an_idr_picture_starts_at_a_recovery_point_that_no_edit_precedes() {
    for (edit, expected) in [
        (None, "...ssssssssssssssssssssssssssssss"),
        (Some((MASK, 20, 25)), "...sssssssssssssssssMmmmmeeeeeeee"),
        (Some((MASK, 8, 18)), "...sssss.....Mmmmmeeeeeeeeeeeeeee"),
        (Some((EditOperation::Blank, 1, 3)), ".__..........Eeeeeeeeeeeeeeeeeeee"),
    ] {
        let mut show = Show::start(false);
        edit.inspect(|(operation, first, end)| show.schedule_edit(*operation, *first, *end));
        for index in 0..40 {
            let metadata =
                PublishMetadata { keyframe: false, timestamp_us: Some(show.get_timestamp(index)) };
            let annotations =
                FrameAnnotations { is_recovery_point: index % 10 == 3, ..Default::default() };
            let (now, core) = (show.network.now, &mut show.network.hosts[0].core);
            let payload = [0, 0, 1, 0x41, b's'];
            // The pictures show which frames were withheld.
            core.publish_annotated_frame(now, "camera", None, metadata, &payload, &annotations)
                .ok();
            show.run_stages();
            show.network.advance_time(INTERVAL_MS);
        }
        assert_eq!(show.describe_pictures(1, 33), expected);
    }
}

#[test]
fn a_picture_that_the_stage_skips_causes_no_gap_and_no_keyframe() {
    for has_b_frames in [false, true] {
        let mut show = Show::start(has_b_frames);
        show.schedule_edit(MASK, 5, 20);
        let input = StreamId { track: show.network.get_track_id(), rendition: 0 };
        let skipped_timestamps = [7, 8, 10].map(|index| show.get_timestamp(index)).into();
        show.stages.insert(input, StageModel { skipped_timestamps, ..Default::default() });
        show.publish_until(26);
        assert_eq!(show.describe_pictures(1, 13), "SssssMm..m.mm");
        [1, 2].into_iter().for_each(|index| show.assert_no_gaps(index));
    }
}

#[test]
fn a_rendition_of_the_stage_is_refused_with_its_source() {
    let mut show = Show::start(false);
    show.publish_until(13);
    show.first_timestamp.0 -= 600_000;
    show.publish_until(100);
    let [source, rendition] = [0, 1].map(|rendition| show.get_encoder_state(rendition));
    assert!(matches!(source, Some(EncoderState::Refused { .. })), "source={source:?}");
    assert_eq!(rendition, source);
}

#[test]
fn a_keyframe_that_exceeds_the_uplink_reaches_the_own_readers_of_its_host() {
    let mut show = Show::start(false);
    let network = &mut show.network;
    network.hosts[0].core.set_local_readers(true);
    for (unit_type, size) in [(0x65, 10), (0x41, 10), (0x65, 2_000_000), (0x41, 10)] {
        let payload = [&[0, 0, 1, unit_type][..], &vec![7; size]].concat();
        assert_eq!(network.publish_frame(None, unit_type == 0x65, &payload).is_ok(), size == 10);
        network.advance_time(INTERVAL_MS);
    }
    network.advance_time(400);
    let describe = |frame: &DeliveredFrame| (frame.metadata.sequence, frame.metadata.gap);
    let local = network.hosts[0].events.iter().filter_map(|event| match event {
        HostEvent::FramePublished(frame) => Some(describe(frame)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(local), [0, 1, 2, 3].map(|sequence| (sequence, false)));
    assert_eq!(
        Vec::from_iter(network.hosts[1].frames.iter().map(describe))[1..],
        [(1, false), (3, true)]
    );
}

#[test]
fn a_keyframe_that_exceeded_the_uplink_hides_no_later_refusal_from_a_rendition() {
    let mut show = Show::start(false);
    let keyframe = [&[0, 0, 1, 0x65][..], &vec![7; 2_000_000]].concat();
    let result = show.network.publish_frame(None, true, &keyframe);
    assert!(matches!(result, Err(PublishError::FrameExceedsUplink { .. })), "result={result:?}");
    show.first_timestamp.0 -= 600_000;
    show.publish_until(100);
    assert!(matches!(show.get_encoder_state(1), Some(EncoderState::Refused { .. })));
}
