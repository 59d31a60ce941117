use trackmesh_host_core::{HostEvent, PublishError};
use trackmesh_protocol::control::{
    DirectorMessage, EditQuery, HostReport, HostSnapshot, SessionUpdate,
};
use trackmesh_protocol::edit::{Edit, EditOperation, Refusal, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::network::Network;
use crate::subscriptions::{build_subscription, change_manifest};

fn start_chain() -> Network {
    let mut network = Network::new(3);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(5);
    network
}

pub fn build_edit(
    network: &Network,
    id: u64,
    lead_us: Option<i64>,
    operation: EditOperation,
) -> Edit {
    Edit {
        id: EditId(id),
        track: network.get_track_id(),
        incarnation: Incarnation(1),
        target: lead_us
            .map(|lead_us| SessionTimestamp(network.get_timestamp().0.strict_add_signed(lead_us))),
        operation,
        verdict: Verdict::Pending,
        min_target: None,
    }
}

pub fn decide_edit(network: &mut Network, edit: Edit) -> Verdict {
    network.hosts[0].reports.clear();
    network.send_update(0, SessionUpdate::EditChanged(edit));
    find_verdict(network, 0, edit.id)
}

pub fn query_edit(network: &mut Network, edit: Edit) -> Verdict {
    network.hosts[1].core.handle_director_message(
        network.now,
        DirectorMessage::EditQueries(vec![EditQuery { revision: network.revision, edit }]),
    );
    find_verdict(network, 1, edit.id)
}

fn find_verdict(network: &mut Network, host_index: usize, id: EditId) -> Verdict {
    network.advance_time(1);
    let verdict = network.hosts[host_index].reports.iter().find_map(|report| match *report {
        HostReport::EditsDecided(ref decisions) => {
            decisions.iter().find(|(edit, _)| *edit == id).map(|(_, verdict)| *verdict)
        }
        HostReport::EditsObserved(ref observations) => {
            observations.iter().find(|seen| seen.edit == id).map(|seen| seen.verdict)
        }
        _ => None,
    });
    verdict.unwrap()
}

#[test]
fn a_blank_applies_to_exactly_its_frames_also_for_a_late_joiner() {
    let mut network = start_chain();
    let blank = build_edit(&network, 1, Some(101_000), EditOperation::Blank);
    let clear = build_edit(&network, 2, Some(332_000), EditOperation::Clear { edit_id: blank.id });
    for edit in [blank, clear] {
        assert_eq!(
            decide_edit(&mut network, edit),
            Verdict::Accepted { target: edit.target.unwrap() }
        );
    }
    network.publish_frames(6);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(30);
    assert_eq!(network.get_sequences(2)[0], 11);
    for frame in network.hosts[1].frames.iter().chain(&network.hosts[2].frames) {
        let is_blank = (8..15).contains(&frame.metadata.sequence);
        assert_eq!(
            (frame.metadata.edits.len(), frame.payload.is_empty()),
            (usize::from(is_blank), is_blank),
            "{:?}",
            frame.metadata
        );
    }
}

#[test]
fn an_edit_at_a_sent_timestamp_is_refused_and_a_repeated_command_keeps_its_verdict() {
    let mut network = start_chain();
    let late = build_edit(&network, 1, Some(-33_000), EditOperation::Blank);
    let in_time = build_edit(&network, 2, Some(-32_999), EditOperation::Blank);
    for _ in 0..2 {
        assert_eq!(
            decide_edit(&mut network, late),
            Verdict::Refused(Refusal::TooLate { late_by_us: 0 })
        );
        assert_eq!(
            decide_edit(&mut network, in_time),
            Verdict::Accepted { target: in_time.target.unwrap() }
        );
        network.publish_frames(3);
    }
}

#[test]
fn a_subscriber_reports_the_decision_that_its_frames_show() {
    let mut network = start_chain();
    let accepted = build_edit(&network, 1, None, EditOperation::Blank);
    let lost = build_edit(&network, 2, Some(0), EditOperation::Blank);
    let future = build_edit(&network, 3, Some(5_000_000), EditOperation::Blank);
    let verdict = decide_edit(&mut network, accepted);
    network.publish_frames(3);
    assert_eq!(network.hosts[1].frames[5].metadata.edits.len(), 1);
    assert_eq!(query_edit(&mut network, accepted), verdict);
    assert!(matches!(query_edit(&mut network, lost), Verdict::Refused(Refusal::TooLate { .. })));
    assert_eq!(query_edit(&mut network, future), Verdict::Pending);
}

#[test]
fn a_restarted_publisher_withholds_frames_until_its_pending_edit_is_settled() {
    let mut network = start_chain();
    let edit = build_edit(&network, 1, Some(1_000_000), EditOperation::Blank);
    network.hosts[0] = network.start_host(0, 2, vec![edit]);
    network.set_route(&[(1, 0, None)]);
    network.advance_time(999);
    network.publish_frames(1);
    assert_eq!(
        network.publish_frame(None, true, &[1]),
        Err(PublishError::EditUnsettled { edit: edit.id })
    );

    let verdict = Verdict::Indeterminate { target: edit.target.unwrap() };
    network.send_update(0, SessionUpdate::EditChanged(Edit { verdict, ..edit }));
    network.publish_frames(1);
    let actual: Vec<_> = network.hosts[1].frames[5..]
        .iter()
        .map(|frame| {
            (frame.metadata.incarnation.0, frame.metadata.sequence, frame.payload.is_empty())
        })
        .collect();
    assert_eq!(actual, [(2, 0, false), (2, 2, true)]);
}

#[test]
fn a_subscriber_keeps_its_evidence_across_a_restart_and_a_track_removal() {
    let mut network = start_chain();
    let edit = build_edit(&network, 1, Some(-100_000), EditOperation::Blank);
    let operations = [Operation::RemoveTrack { track: "h0/camera".into() }].into();
    network.send_update(1, SessionUpdate::ManifestChanged { version: 2, operations });
    let verdict = query_edit(&mut network, Edit { incarnation: Incarnation(2), ..edit });
    assert_eq!(verdict, Verdict::Refused(Refusal::PublisherUnavailable));
    network.hosts[1].reports.clear();
    let verdict = query_edit(&mut network, edit);
    assert!(matches!(verdict, Verdict::Refused(Refusal::TooLate { .. })), "verdict={verdict:?}");
}

#[test]
fn a_renewed_publisher_keeps_its_links_and_withholds_frames_until_its_edit_is_settled() {
    let mut network = start_chain();
    let routes = vec![network.build_route(0, &[(1, 0, None)])];
    let edit = build_edit(&network, 1, None, EditOperation::Blank);
    let host = network.get_host_id(0);
    let snapshot = HostSnapshot {
        revision: network.revision,
        manifest: network.manifest.clone(),
        peers: network.list_peers(),
        ended_incarnations: [(host, Incarnation(1))].into(),
        routes,
        edits: vec![edit],
        ..HostSnapshot::default()
    };
    let core = &mut network.hosts[0].core;
    core.handle_director_message(network.now, DirectorMessage::Snapshot(Box::new(snapshot)));
    assert!(network.publish_frame(None, true, &[1]).is_err());
    network.advance_time(100);
    let verdict = Verdict::Indeterminate { target: network.get_timestamp() };
    network.send_update(0, SessionUpdate::EditChanged(Edit { verdict, ..edit }));
    network.hosts[1].frames.clear();
    network.publish_frames(3);
    let frames = network.hosts[1].frames.iter();
    let actual = frames.map(|frame| (frame.metadata.incarnation.0, frame.payload.is_empty()));
    assert_eq!(Vec::from_iter(actual), [(2, true); 3]);
}

#[test]
fn a_restarted_publisher_refuses_a_target_that_its_previous_process_had_passed() {
    let mut network = start_chain();
    network.send_leading_frame();
    network.advance_time(100);
    let [passed, future] = [(1, 350_000), (2, 1_000_000)].map(|(id, lead_us)| Edit {
        incarnation: Incarnation(2),
        ..build_edit(&network, id, Some(lead_us), EditOperation::Blank)
    });
    network.hosts[0] = network.start_host(0, 2, vec![passed, future]);
    network.advance_time(500);
    assert!(matches!(find_verdict(&mut network, 0, passed.id), Verdict::Refused(_)));
    assert!(matches!(find_verdict(&mut network, 0, future.id), Verdict::Accepted { .. }));
}

#[test]
fn a_subscriber_bounds_the_target_of_a_next_frame_edit_that_no_frame_listed() {
    let mut network = start_chain();
    network.advance_time(200);
    let target =
        SessionTimestamp(network.hosts[1].frames.last().unwrap().metadata.timestamp_us.0 + 1);
    let edit = build_edit(&network, 1, None, EditOperation::Blank);
    assert_eq!(query_edit(&mut network, edit), Verdict::Indeterminate { target });
}

#[test]
fn a_renewed_publisher_reports_the_end_of_an_edit_that_ended_during_its_absence() {
    let mut network = start_chain();
    let edit = build_edit(&network, 1, None, EditOperation::Blank);
    decide_edit(&mut network, edit);
    network.publish_frames(5);
    let snapshot = HostSnapshot {
        revision: network.revision + 1,
        manifest: network.manifest.clone(),
        peers: network.list_peers(),
        ended_incarnations: [(network.get_host_id(0), Incarnation(1))].into(),
        ..HostSnapshot::default()
    };
    let core = &mut network.hosts[0].core;
    core.handle_director_message(network.now, DirectorMessage::Snapshot(Box::new(snapshot)));
    network.advance_time(200);
    let reports = network.hosts[0].events.iter().filter_map(|event| match event {
        HostEvent::EditsChanged(track) => Some(track.edits.is_empty()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(reports), [false, true]);
}

#[test]
fn a_batch_that_overlaps_applied_updates_does_not_bring_back_a_cleared_edit() {
    let mut network = start_chain();
    let operations = [EditOperation::Blank, EditOperation::Clear { edit_id: EditId(1) }];
    let mut edits = Vec::from_iter((1..).zip(operations).map(|(id, operation)| {
        let edit = build_edit(&network, id, None, operation);
        Edit { verdict: decide_edit(&mut network, edit), ..edit }
    }));
    edits.reverse();
    network.publish_frames(60);
    let first_revision = network.revision + 1;
    edits.iter().for_each(|edit| network.send_update(0, SessionUpdate::EditChanged(*edit)));
    edits.push(build_edit(&network, 3, Some(60_000_000), EditOperation::Blank));
    network.send_update(0, SessionUpdate::EditsChanged((first_revision..).zip(edits).collect()));
    network.publish_frames(5);
    assert!(network.hosts[1].frames.last().unwrap().metadata.edits.is_empty());
}

#[test]
fn each_edit_of_a_removed_track_has_a_decision_until_its_verdict_is_committed() {
    let mut network = start_chain();
    let [decided, undecided] =
        [1, 2].map(|id| build_edit(&network, id, None, EditOperation::Blank));
    let verdict = decide_edit(&mut network, decided);
    let operations = [Operation::RemoveTrack { track: "h0/camera".into() }].into();
    network.send_update(0, SessionUpdate::ManifestChanged { version: 2, operations });
    assert!(matches!(decide_edit(&mut network, undecided), Verdict::Refused(_)));
    network.advance_time(2500);
    assert_eq!(find_verdict(&mut network, 0, decided.id), verdict);
    assert_eq!(decide_edit(&mut network, decided), verdict);

    for edit in [decided, undecided] {
        network.send_update(0, SessionUpdate::EditChanged(Edit { verdict, ..edit }));
    }
    network.hosts[0].reports.clear();
    network.advance_time(2500);
    let mut reports = network.hosts[0].reports.iter();
    assert!(!reports.any(|report| matches!(report, HostReport::EditsDecided(_))));
}

#[test]
fn an_idle_track_loses_an_edit_that_ended_while_its_publisher_was_down() {
    let mut network = start_chain();
    let (host, track) = ("h1".into(), "h0/camera".into());
    let operations = [Operation::Subscribe {
        host,
        track,
        priority: 0,
        standby: false,
        quality: Default::default(),
        bus: Default::default(),
    }]
    .into();
    network.send_update(1, SessionUpdate::ManifestChanged { version: 2, operations });
    let edit = build_edit(&network, 1, None, EditOperation::Blank);
    decide_edit(&mut network, edit);
    network.advance_time(1000);
    network.hosts[0] = network.start_host(0, 2, Vec::new());
    network.set_route(&[(1, 0, None)]);
    network.advance_time(3000);
    let reports = network.hosts[1].events.iter().filter_map(|event| match event {
        HostEvent::EditsChanged(track) => Some(track.edits.is_empty()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(reports), [false, true]);
}

#[test]
fn a_next_frame_edit_of_an_idle_track_gets_a_recent_target() {
    let mut network = start_chain();
    network.advance_time(3000);
    let target = SessionTimestamp(network.get_timestamp().0 - 400_000);
    let edit = build_edit(&network, 1, None, EditOperation::Blank);
    assert_eq!(decide_edit(&mut network, edit), Verdict::Accepted { target });
}

#[test]
fn a_timestamp_far_ahead_exposes_no_frame_after_a_next_frame_blank() {
    // The lead of one frame, and that of all later ones.
    for (lead_us, steady_lead_us) in [(0, 0), (1_000_000, 0), (2_000_000, 0), (2_000_000, 100_000)]
    {
        let mut network = Network::new(2);
        network.set_route(&[(1, 0, None)]);
        network.publish_frames(5);
        publish_with_lead(&mut network, lead_us, b"shown");
        let blank = build_edit(&network, 1, None, EditOperation::Blank);
        network.send_update(0, SessionUpdate::EditChanged(blank));
        for _ in 0..330 {
            network.advance_time(33);
            publish_with_lead(&mut network, steady_lead_us, b"hidden");
        }
        let frames = &network.hosts[1].frames;
        assert!(frames.iter().all(|frame| frame.payload != b"hidden"[..]), "lead_us={lead_us}");
        assert!(frames.last().unwrap().payload.is_empty(), "lead_us={lead_us}");
    }
}

#[test]
fn a_next_frame_blank_withholds_no_b_frame_of_an_encoder_that_leads() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    assert!(publish_with_lead(&mut network, 2_000_000, b"P"));
    let blank = build_edit(&network, 1, None, EditOperation::Blank);
    network.send_update(0, SessionUpdate::EditChanged(blank));
    for _ in 0..5 {
        network.advance_time(33);
        assert!(publish_with_lead(&mut network, 1_900_000, b"B"));
    }
}

/// Returns whether the frame was published.
fn publish_with_lead(network: &mut Network, lead_us: u64, payload: &[u8]) -> bool {
    let timestamp_us = Some(SessionTimestamp(network.get_timestamp().0 + lead_us));
    let metadata = PublishMetadata { keyframe: true, timestamp_us };
    network.hosts[0].core.publish_frame(network.now, "camera", None, metadata, payload).is_ok()
}

/// Steps the directors' clock by `step_us` just after a ping, and submits a blank with an offset
/// of 100 ms. Returns the time until the subscriber delivers a blank frame.
fn measure_blank_delay_ms(step_us: u64) -> u64 {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(5);
    network.hosts[0].ping_count = 0;
    while std::mem::take(&mut network.hosts[0].ping_count) == 0 {
        network.advance_time(1);
    }
    for host in &mut network.hosts {
        (host.answers_pings, host.ping_count) = (false, 0);
    }
    let read_clock = |network: &Network| SessionTimestamp(network.get_timestamp().0 + step_us);
    let blank =
        build_edit(&network, 1, Some(step_us.cast_signed() + 100_000), EditOperation::Blank);
    let message = DirectorMessage::Update {
        revision: network.revision + 1,
        timestamp: read_clock(&network),
        update: SessionUpdate::EditChanged(blank),
        proof: Default::default(),
    };
    network.hosts[0].core.handle_director_message(network.now, message);
    let delay_ms = (0..3000).find(|elapsed_ms| {
        if elapsed_ms % 20 == 0 {
            network.publish_frame(None, true, b"picture").unwrap();
        }
        network.advance_time(1);
        let (now, timestamp) = (network.now, read_clock(&network));
        for host in &mut network.hosts {
            if std::mem::take(&mut host.ping_count) > 0 {
                let pong = DirectorMessage::Pong { sent_at: now, timestamp, signature: 0 };
                host.core.handle_director_message(now, pong);
            }
        }
        network.hosts[1].frames.last().is_some_and(|frame| frame.payload.is_empty())
    });
    delay_ms.unwrap()
}

#[test]
fn an_offset_edit_is_on_time_after_the_directors_clock_steps_forward() {
    assert!(measure_blank_delay_ms(0) < 200);
    let delay_ms = measure_blank_delay_ms(6_000_000);
    assert!(delay_ms < 200, "the blank is late: delay_ms={delay_ms}");
}

#[test]
fn a_next_frame_blank_withholds_slow_b_frames_only_after_a_p_frame_before_its_target() {
    let [idr, p_frame, b_frame] = [[0x65, 0x88], [0x41, 0x9a], [0x01, 0x9e]]
        .map(|header| [&[0, 0, 0, 1][..], &header, b"slice"].concat());
    for (first, expected) in [(&b_frame, true), (&p_frame, false)] {
        let mut network = Network::new(1);
        assert!(publish_with_lead(&mut network, 400_000, &idr));
        network.advance_time(200);
        assert!(publish_with_lead(&mut network, 1_000_000, &p_frame));
        let blank = build_edit(&network, 1, None, EditOperation::Blank);
        network.send_update(0, SessionUpdate::EditChanged(blank));
        for payload in [first, &b_frame, &b_frame] {
            network.advance_time(200);
            assert_eq!(publish_with_lead(&mut network, 200_000, payload), expected);
        }
    }
}

#[test]
fn no_reader_gets_a_frame_before_its_timestamp() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    assert!(!publish_with_lead(&mut network, 2_010_000, b"refused"));
    for lead_ms in [5, 37, 1990] {
        network.hosts[0].core.set_local_readers(true);
        assert!(publish_with_lead(&mut network, lead_ms * 1000, b"held"));
        let is_published = |event: &mut HostEvent| matches!(event, HostEvent::FramePublished(_));
        for (elapsed_ms, expected_count) in [(lead_ms - 2, 0), (3, 1)] {
            network.advance_time(elapsed_ms);
            let count = network.hosts[0].events.extract_if(.., is_published).count();
            assert_eq!((count, network.hosts[1].frames.len()), (expected_count, 0));
        }
        network.advance_time(25);
        assert_eq!(std::mem::take(&mut network.hosts[1].frames).len(), 1, "lead_ms={lead_ms}");
    }
}

#[test]
fn a_frame_that_leads_its_successors_delays_none_beyond_its_deadline() {
    // It leaves at once, after a wait, or never.
    for (lead_us, expected) in [(500_000, &[0, 1][..]), (800_000, &[0, 1]), (1_500_000, &[1])] {
        let mut network = Network::new(2);
        network.set_route(&[(1, 0, None)]);
        assert!(publish_with_lead(&mut network, lead_us, b"P"));
        assert!(publish_with_lead(&mut network, 0, b"B"));
        network.advance_time(250);
        assert_eq!(network.hosts[1].frames.is_empty(), lead_us == 800_000);
        network.advance_time(2000);
        assert_eq!(network.get_sequences(1), expected, "lead_us={lead_us}");
    }
}

#[test]
fn a_restarted_publisher_resumes_after_a_previous_process_that_was_ahead() {
    let mut network = start_chain();
    network.send_leading_frame();
    network.advance_time(100);
    network.hosts[0] = network.start_host(0, 2, Vec::new());
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(30);
    assert_eq!(network.hosts[1].frames.last().unwrap().metadata.incarnation, Incarnation(2));
}

#[test]
fn a_lead_of_another_track_moves_no_default_timestamp() {
    let mut network = start_chain();
    network.hosts[0] = network.start_host(0, 2, Vec::new());
    network.set_route(&[(1, 0, None)]);
    let sent_through = SessionTimestamp(network.get_timestamp().0 + 8_000_000);
    let message = DirectorMessage::EarlierTimestamp(sent_through);
    network.hosts[0].core.handle_director_message(network.now, message);
    network.publish_frames(90);
    let last = &network.hosts[1].frames.last().unwrap().metadata;
    assert_eq!(last.incarnation, Incarnation(2));
    assert!(last.timestamp_us <= network.get_timestamp());
}

#[test]
fn a_default_timestamp_that_follows_a_lead_passes_no_scheduled_clear() {
    let mut network = start_chain();
    let clear = EditOperation::Clear { edit_id: EditId(1) };
    for (id, lead_us, operation) in [(1, 1_000, EditOperation::Blank), (2, 1_000_000, clear)] {
        let edit = build_edit(&network, id, Some(lead_us), operation);
        network.send_update(0, SessionUpdate::EditChanged(edit));
    }
    assert!(publish_with_lead(&mut network, 2_000_000, b"first"));
    network.advance_time(500);
    assert!(network.publish_frame(None, true, b"hidden").is_err());
    network.advance_time(600);
    assert!(network.publish_frame(None, true, b"visible").is_ok());
}

#[test]
fn a_restarted_subscriber_gets_no_timestamp_below_those_of_the_previous_publisher() {
    let mut network = start_chain();
    let sent_through = network.send_leading_frame();
    network.advance_time(100);
    network.hosts[0] = network.start_host(0, 2, Vec::new());
    // This subscriber has no earlier frame, as after its own restart.
    network.set_route(&[(2, 0, None)]);
    for _ in 0..180 {
        assert!(publish_with_lead(&mut network, 0, b"frame"));
        network.advance_time(33);
    }
    let first_timestamp = network.hosts[2].frames[0].metadata.timestamp_us;
    assert!((sent_through.0 + 1..sent_through.0 + 40_000).contains(&first_timestamp.0));
}

#[test]
fn a_next_frame_clear_of_a_stalled_track_does_not_precede_its_request() {
    let mut network = start_chain();
    let blank = build_edit(&network, 1, None, EditOperation::Blank);
    network.send_update(0, SessionUpdate::EditChanged(blank));
    network.publish_frames(3);
    network.advance_time(1_000);
    let timestamp_us = Some(SessionTimestamp(network.get_timestamp().0 - 300_000));
    let clear = build_edit(&network, 2, None, EditOperation::Clear { edit_id: blank.id });
    let min_target = Some(network.get_timestamp());
    network.send_update(0, SessionUpdate::EditChanged(Edit { min_target, ..clear }));
    let metadata = PublishMetadata { keyframe: true, timestamp_us };
    network.hosts[0].core.publish_frame(network.now, "camera", None, metadata, &[1]).unwrap();
    network.advance_time(50);
    let frame = network.hosts[1].frames.last().unwrap();
    assert_eq!(Some(frame.metadata.timestamp_us), timestamp_us);
    assert!(frame.payload.is_empty(), "the clear precedes its request");
}

#[test]
fn each_edit_of_any_length_is_reported_while_its_track_sends_no_frame() {
    let mut network = start_chain();
    change_manifest(&mut network, &[0, 1], [build_subscription(1)]);
    // The last one is canceled at its target.
    for (id, duration_us) in (1..).step_by(2).zip([33_000; 12].into_iter().chain([1, 0])) {
        let clear = EditOperation::Clear { edit_id: EditId(id) };
        for edit in [
            build_edit(&network, id, Some(100_000), EditOperation::Blank),
            build_edit(&network, id + 1, Some(100_000 + duration_us), clear),
        ] {
            network.send_update(0, SessionUpdate::EditChanged(edit));
        }
        network.advance_time(307);
    }
    for host in &network.hosts[..2] {
        let reports = host.events.iter().filter_map(|event| match event {
            HostEvent::EditsChanged(track) => Some(track.edits.first().map(|edit| edit.id.0)),
            _ => None,
        });
        let expected = (1..=25).step_by(2).flat_map(|id| [Some(id), None]);
        assert_eq!(Vec::from_iter(reports), Vec::from_iter(expected));
    }
}
