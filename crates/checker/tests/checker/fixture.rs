//! A valid recording of three hosts, and functions that alter it.
//!
//! `PUBLISHER` sends a video track (25 frames/s, a keyframe every 2 s) and an audio track
//! (50 frames/s) to `RELAY` and `LEAF`. Every frame takes 50 ms. The measurement lasts from 2 s
//! to 12 s. All times in the tests are milliseconds.

use std::ops::Range;

use trackmesh_checker::*;

pub const PUBLISHER: HostIndex = 0;
pub const RELAY: HostIndex = 1;
pub const LEAF: HostIndex = 2;
pub const VIDEO: TrackIndex = 0;
pub const AUDIO: TrackIndex = 1;
pub const LEAF_VIDEO: Subscription = Subscription { host: LEAF, track: VIDEO };
pub const LEAF_AUDIO: Subscription = Subscription { host: LEAF, track: AUDIO };
pub const SUBSCRIPTIONS: [Subscription; 4] = [
    LEAF_VIDEO,
    LEAF_AUDIO,
    Subscription { host: RELAY, track: VIDEO },
    Subscription { host: RELAY, track: AUDIO },
];
pub const END_MS: i64 = 12_000;
const DELAY_MS: i64 = 50;
const TIMESTAMP_ORIGIN_US: u64 = 1_700_000_000_000_000;

pub fn to_timestamp(time_ms: i64) -> u64 {
    TIMESTAMP_ORIGIN_US + time_ms as u64 * 1000
}

#[derive(Default)]
pub struct Fixture {
    pub recording: Recording,
    pub criteria: Criteria,
}

impl Fixture {
    pub fn new() -> Self {
        let mut fixture = Self::default();
        fixture.add_event(0, Event::SessionDeclared { session: 0, name: "show".into() });
        for (host, name) in [(PUBLISHER, "publisher"), (RELAY, "relay"), (LEAF, "leaf")] {
            fixture.add_host(host, name, false);
        }
        fixture.add_track(VIDEO, MediaKind::Video, 40, 5000);
        fixture.add_track(AUDIO, MediaKind::Audio, 20, 160);
        fixture.save_change(0, 1, Change { subscribed: SUBSCRIPTIONS.into(), ..Change::default() });
        fixture.add_event(2000, Event::MeasurementStarted);
        fixture.add_event(END_MS, Event::MeasurementEnded);
        fixture
    }

    pub fn add_event(&mut self, time_ms: i64, event: Event) {
        self.recording.push(time_ms * 1000, event);
    }

    pub fn add_host(&mut self, host: HostIndex, name: &str, relay_node: bool) {
        let declaration = HostDeclaration {
            host,
            session: 0,
            name: name.into(),
            relay_node,
            carries_media: true,
            uplink_limit_bps: 8_000_000,
        };
        self.add_event(0, Event::HostDeclared(Box::new(declaration)));
    }

    fn add_track(
        &mut self,
        track: TrackIndex,
        kind: MediaKind,
        interval_ms: u32,
        payload_bytes: u32,
    ) {
        let declaration = TrackDeclaration {
            track,
            publisher: PUBLISHER,
            name: format!("publisher/{kind:?}").to_lowercase(),
            kind,
            bitrate_bps: u64::from(payload_bytes * 8000 / interval_ms),
            frame_interval_us: interval_ms * 1000,
        };
        self.add_event(0, Event::TrackDeclared(Box::new(declaration)));
        for frame in 0..END_MS as u32 / interval_ms {
            let time_ms = i64::from(frame * interval_ms);
            let (timestamp_us, keyframe) = (to_timestamp(time_ms), time_ms % 2000 == 0);
            let published = PublishedFrame {
                track,
                frame,
                timestamp_us: Some(timestamp_us),
                keyframe,
                payload_bytes,
            };
            self.add_event(time_ms, Event::FramePublished(published));
            for host in [RELAY, LEAF] {
                let delivered = DeliveredFrame {
                    host,
                    track,
                    payload: Payload::Valid { frame },
                    payload_bytes,
                    incarnation: 1,
                    sequence: frame.into(),
                    timestamp_us,
                    keyframe,
                    rendition: 0,
                    gap: true,
                    edit_ids: Box::default(),
                };
                self.add_event(time_ms + DELAY_MS, Event::FrameDelivered(delivered));
            }
        }
    }

    /// Calls `alter` with the delivery time in microseconds and the frame, for each delivery
    /// captured in `captures_ms`.
    pub fn alter_deliveries(
        &mut self,
        subscription: Subscription,
        captures_ms: Range<i64>,
        mut alter: impl FnMut(&mut i64, &mut DeliveredFrame),
    ) {
        for Record { time_us, event } in &mut self.recording.records {
            if is_selected(event, subscription, &captures_ms)
                && let Event::FrameDelivered(frame) = event
            {
                alter(time_us, frame);
            }
        }
    }

    pub fn remove_deliveries(&mut self, subscription: Subscription, captures_ms: Range<i64>) {
        self.recording
            .records
            .retain(|record| !is_selected(&record.event, subscription, &captures_ms));
    }

    /// Submits `change` and records `outcome` 10 ms later.
    pub fn submit_change(&mut self, time_ms: i64, change: Change, outcome: ChangeOutcome) {
        self.add_event(time_ms + 10, Event::ChangeAnswered { change: change.change, outcome });
        self.add_event(time_ms, Event::ChangeSubmitted(Box::new(change)));
    }

    pub fn save_change(&mut self, time_ms: i64, version: u64, change: Change) {
        self.submit_change(time_ms, change, ChangeOutcome::Saved { version });
    }

    pub fn add_read(&mut self, time_ms: i64, version: u64, subscriptions: &[Subscription]) {
        let read = ManifestRead {
            session: 0,
            latency_us: 5000,
            version,
            subscriptions: subscriptions.into(),
        };
        self.add_event(time_ms, Event::ManifestRead(Box::new(read)));
    }

    pub fn add_plan(&mut self, time_ms: i64, plan: PlanObservation) {
        self.add_event(time_ms, Event::PlanObserved(Box::new(plan)));
    }

    pub fn add_fault(&mut self, scope: FaultScope, period_ms: Range<i64>) {
        self.add_fault_with_scopes([scope], period_ms);
    }

    pub fn add_fault_with_scopes(
        &mut self,
        scopes: impl IntoIterator<Item = FaultScope>,
        period_ms: Range<i64>,
    ) {
        let fault = self.recording.records.len() as u32;
        for scope in scopes {
            let started = Fault { fault, description: format!("{scope:?}"), scope };
            self.add_event(period_ms.start, Event::FaultStarted(Box::new(started)));
        }
        self.add_event(period_ms.end, Event::FaultEnded { fault });
    }

    /// Submits an edit of `VIDEO` at `times_ms.0` with the target `times_ms.1`.
    pub fn add_edit(
        &mut self,
        edit_id: u64,
        times_ms: (i64, i64),
        effect: EditEffect,
        verdict: EditVerdict,
    ) {
        let command = edit_id as u32;
        let target_timestamp_us = Some(to_timestamp(times_ms.1));
        let submitted = EditCommand { command, track: VIDEO, target_timestamp_us, effect };
        self.add_event(times_ms.0, Event::EditSubmitted(Box::new(submitted)));
        self.add_event(times_ms.0 + 30, Event::EditAnswered { command, edit_id, verdict });
    }

    pub fn accept_edit(&mut self, edit_id: u64, target_ms: i64, effect: EditEffect) {
        let verdict = EditVerdict::Accepted { target_timestamp_us: to_timestamp(target_ms) };
        self.add_edit(edit_id, (target_ms - 500, target_ms), effect, verdict);
    }

    /// Lists `edit_id` on the video frames captured in `captures_ms`, at both subscribers.
    pub fn apply_edit(&mut self, edit_id: u64, captures_ms: Range<i64>) {
        for host in [RELAY, LEAF] {
            let subscription = Subscription { host, track: VIDEO };
            self.alter_deliveries(subscription, captures_ms.clone(), |_, frame| {
                frame.edit_ids = [edit_id].into()
            });
        }
    }

    pub fn build_report(&self) -> Report {
        check(&self.recording, &self.criteria)
    }

    #[track_caller]
    pub fn assert_passes(&self) -> Metrics {
        let report = self.build_report();
        assert!(report.passed, "{report}");
        report.metrics
    }

    #[track_caller]
    pub fn assert_violates(&self, rule: Rule, expected_text: &str) {
        let report = self.build_report();
        let mut violations = report.violations.iter();
        let found =
            violations.any(|entry| entry.rule == rule && entry.message.contains(expected_text));
        assert!(found && !report.passed, "expected {rule:?} with {expected_text:?} in\n{report}");
    }
}

fn is_selected(event: &Event, subscription: Subscription, captures_ms: &Range<i64>) -> bool {
    let timestamps = to_timestamp(captures_ms.start)..to_timestamp(captures_ms.end);
    matches!(event, Event::FrameDelivered(frame)
        if (frame.host, frame.track) == (subscription.host, subscription.track)
            && timestamps.contains(&frame.timestamp_us))
}

pub fn build_empty_change(change: u32) -> Change {
    Change { change, ..Change::default() }
}

pub fn build_subscribe(change: u32) -> Change {
    Change { subscribed: vec![LEAF_VIDEO], ..build_empty_change(change) }
}

pub fn build_unsubscribe(change: u32) -> Change {
    Change { unsubscribed: vec![LEAF_VIDEO], ..build_empty_change(change) }
}
