//! Long edit lists, and edits on a track without frames.

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::edits::{build_edit, query_edit};
use crate::network::Network;

const MASK: EditOperation = EditOperation::Mask(Region { x: 0.1, y: 0.2, width: 0.3, height: 0.4 });
const HOUR_US: i64 = 3_600_000_000;
/// Host 1 relays to host 2, whose backup is the publisher.
const CHAIN: [(usize, u8, Option<u8>); 2] = [(1, 0, None), (2, 1, Some(0))];
const LONG_CHAIN: [(usize, u8, Option<u8>); 3] = [CHAIN[0], CHAIN[1], (3, 2, Some(0))];

/// A network with the committed edits of its track. All hosts but the publisher subscribe.
struct Show {
    network: Network,
    edits: Vec<Edit>,
}

impl Show {
    fn start() -> Self {
        let mut network = Network::new(4);
        let subscribe = |index| Operation::Subscribe {
            host: format!("h{index}"),
            track: "h0/camera".into(),
            priority: 0,
            standby: false,
            quality: Default::default(),
            bus: Default::default(),
        };
        for index in 0..4 {
            let operations = (1..4).map(subscribe).collect();
            network.send_update(index, SessionUpdate::ManifestChanged { version: 2, operations });
        }
        network.set_route(&CHAIN);
        network.publish_frames(3);
        Self { network, edits: Vec::new() }
    }

    /// Sends the command and its committed verdict to the publisher.
    fn accept_edit(&mut self, lead_us: i64, operation: EditOperation) -> EditId {
        let id = self.edits.len() as u64 + 1;
        let edit = build_edit(&self.network, id, Some(lead_us), operation);
        let committed =
            Edit { verdict: Verdict::Accepted { target: edit.target.unwrap() }, ..edit };
        self.network.send_update(0, SessionUpdate::EditChanged(committed));
        self.edits.push(committed);
        edit.id
    }

    /// Replaces the mask before each frame, which takes 60 edits a second.
    fn move_mask(&mut self, frame_count: usize) {
        for _ in 0..frame_count {
            let edit_id = self.accept_edit(0, MASK);
            self.accept_edit(50_000, EditOperation::Clear { edit_id });
            self.network.publish_frames(1);
        }
    }

    fn list_expected_ids(&self, timestamp: SessionTimestamp) -> Vec<EditId> {
        let mut ids = std::collections::BTreeSet::new();
        for edit in self.edits.iter().filter(|edit| edit.target <= Some(timestamp)) {
            match edit.operation {
                EditOperation::Clear { edit_id } => ids.remove(&edit_id),
                _ => ids.insert(edit.id),
            };
        }
        ids.into_iter().collect()
    }

    /// Checks the edits of every frame that any host has delivered.
    fn assert_exact_edits(&self) {
        for (index, host) in self.network.hosts.iter().enumerate() {
            for metadata in host.frames.iter().map(|frame| &frame.metadata) {
                let ids = Vec::from_iter(metadata.edits.iter().map(|edit| edit.id));
                assert!(
                    ids == self.list_expected_ids(metadata.timestamp_us),
                    "host_index={index} sequence={}",
                    metadata.sequence
                );
            }
        }
    }

    fn list_reported_ids(&self, host_index: usize) -> Vec<EditId> {
        let latest =
            self.network.hosts[host_index].events.iter().rev().find_map(|event| match event {
                HostEvent::EditsChanged(changed) => Some(&changed.edits),
                _ => None,
            });
        latest.iter().flat_map(|edits| edits.iter()).map(|edit| edit.id).collect()
    }

    fn get_published_bytes(&self) -> u64 {
        self.network.hosts[0].core.get_status(self.network.now).transport.sent_ip_bytes
    }
}

#[test]
fn a_blank_reaches_all_hosts_of_a_track_that_sends_no_frame() {
    let mut show = Show::start();
    // Relays forget a stream after 10 s without a message.
    show.network.advance_time(11_000);
    let blank = show.accept_edit(0, EditOperation::Blank);
    show.network.advance_time(300);
    show.network.set_route(&LONG_CHAIN);
    show.accept_edit(1_000_000, EditOperation::Clear { edit_id: blank });
    show.network.advance_time(500);
    for index in 0..4 {
        assert_eq!(show.list_reported_ids(index), [blank], "host_index={index}");
    }
    show.network.advance_time(800);
    for index in 0..4 {
        assert_eq!(show.list_reported_ids(index), [], "host_index={index}");
    }
    show.network.publish_frames(5);
    show.network.assert_all_delivered(&[1, 2]);
    assert_eq!(show.network.get_sequences(3), [3, 4, 5, 6, 7]);
    assert_eq!(show.network.get_counters(2).repair_requests, 0);
}

#[test]
fn a_blank_without_frames_passes_a_failed_relay_and_outlasts_its_publisher() {
    let mut show = Show::start();
    show.network.advance_time(2000);
    show.network.isolate_hosts(&[1]);
    let blank = show.accept_edit(1_000_000, EditOperation::Blank);
    show.network.advance_time(500);
    show.network.isolate_hosts(&[0, 1]);
    assert_eq!(show.list_reported_ids(2), []);
    show.network.advance_time(600);
    assert_eq!(show.list_reported_ids(2), [blank]);
}

#[test]
fn ten_thousand_distant_edits_send_nothing_and_sixty_a_second_send_only_their_changes() {
    let [mut show, mut unedited] = [Show::start(), Show::start()];
    for _ in 0..200 {
        (0..50).for_each(|_| _ = show.accept_edit(HOUR_US, MASK));
        show.network.publish_frames(1);
    }
    unedited.network.publish_frames(200);
    let [bytes, unedited_bytes] = [&show, &unedited].map(Show::get_published_bytes);
    assert!(bytes < unedited_bytes + 10_000, "bytes={bytes} unedited_bytes={unedited_bytes}");
    show.move_mask(300);
    unedited.network.publish_frames(300);
    let bytes_per_edit = (show.get_published_bytes() - unedited.get_published_bytes()) / 600;
    // Two edits share the 96 bytes of a head's digest and signature.
    assert!(bytes_per_edit < 100 + 48, "bytes_per_edit={bytes_per_edit}");
    show.network.assert_all_delivered(&[1, 2]);
    show.assert_exact_edits();
}

#[test]
fn ten_thousand_edits_with_one_target_cost_no_frame_also_for_a_late_joiner_and_an_orphan() {
    let mut show = Show::start();
    for _ in 0..10_000 {
        show.accept_edit(35_000_000, MASK);
    }
    show.network.advance_time(34_500);
    show.move_mask(30);
    show.network.set_route(&LONG_CHAIN);
    show.move_mask(45);
    show.network.isolate_hosts(&[1]);
    show.move_mask(30);
    show.network.assert_all_delivered(&[2]);
    let sequences = show.network.get_sequences(3);
    assert_eq!(sequences, Vec::from_iter(sequences[0]..show.network.published_count));
    assert!(sequences[0] <= 33 + 15, "first_sequence={}", sequences[0]);
    show.assert_exact_edits();
}

#[test]
fn a_restarted_publisher_resumes_with_ten_thousand_edits_scheduled_and_two_thousand_applied() {
    let mut show = Show::start();
    for index in 0..12_000 {
        show.accept_edit(if index % 6 == 0 { 0 } else { HOUR_US }, MASK);
    }
    show.move_mask(60);
    show.network.hosts[0] = show.network.start_host(0, 2, show.edits.clone());
    show.network.set_route(&CHAIN);
    show.network.advance_time(400);
    show.move_mask(30);
    show.network.advance_time(500);
    let frames = show.network.hosts[2].frames.iter();
    assert_eq!(frames.filter(|frame| frame.metadata.incarnation == Incarnation(2)).count(), 30);
    show.assert_exact_edits();
}

#[test]
fn a_host_that_missed_more_removals_than_the_log_retains_gets_the_current_edits() {
    let mut show = Show::start();
    let ids = Vec::from_iter((0..1500).map(|_| show.accept_edit(0, MASK)));
    show.network.publish_frames(15);
    show.network.isolate_hosts(&[2]);
    for edit_id in &ids[1..] {
        show.accept_edit(0, EditOperation::Clear { edit_id: *edit_id });
    }
    show.network.publish_frames(200);
    show.network.isolate_hosts(&[]);
    show.network.publish_frames(60);
    show.network.advance_time(200);
    assert_eq!(show.network.get_sequences(2).last(), Some(&(show.network.published_count - 1)));
    assert_eq!(show.list_reported_ids(2), ids[..1]);
    show.assert_exact_edits();
}

#[test]
fn a_subscriber_shows_an_uncommitted_decision_after_thousands_of_later_edits() {
    let mut show = Show::start();
    let edit_id = EditId(100_000);
    let pending = build_edit(&show.network, edit_id.0, Some(0), MASK);
    show.network.send_update(0, SessionUpdate::EditChanged(pending));
    show.accept_edit(1, EditOperation::Clear { edit_id });
    for id in 0..2000 {
        let verdict = Verdict::Accepted { target: show.network.get_timestamp() };
        let edit = Edit { id: EditId(200_000 + id), verdict, ..pending };
        show.network.send_update(0, SessionUpdate::EditChanged(edit));
    }
    show.network.publish_frames(90);
    let verdict = query_edit(&mut show.network, pending);
    assert_eq!(verdict, Verdict::Accepted { target: pending.target.unwrap() });
}
