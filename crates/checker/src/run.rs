//! A recording indexed by host, track and subscription.
//!
//! Records that refer to an undeclared host or track are reported and omitted, so every index in
//! a [`Run`] is valid.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::decoding::mark_decodable_frames;
use crate::event::*;
use crate::fault_scopes::derive_scopes;
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval, to_seconds};
use crate::recording::Recording;
use crate::restore::{Restore, collect_restores};

#[derive(Default)]
pub struct Run<'a> {
    pub hosts: BTreeMap<HostIndex, &'a HostDeclaration>,
    pub hosts_without_limit: BTreeSet<HostIndex>,
    pub tracks: BTreeMap<TrackIndex, Track<'a>>,
    /// In order of time.
    pub deliveries: BTreeMap<Subscription, Vec<Delivery<'a>>>,
    /// Those of the old process during a replacement.
    pub superseded_deliveries: BTreeMap<Subscription, Vec<Delivery<'a>>>,
    /// All records other than frames, in order of time.
    records: Vec<&'a Record>,
    pub measurement: Interval,
    /// As recorded, in order of start.
    pub faults: Vec<FaultPeriod<'a>>,
    scopes: Vec<(FaultScope, Interval)>,
    pub restores: Vec<Restore>,
    /// When the removal of each host was submitted, unless it was rejected.
    pub removal_times: BTreeMap<HostIndex, i64>,
    /// Bounds the error of the difference between two recorded times.
    pub clock_error_us: i64,
}

pub struct Track<'a> {
    pub declaration: &'a TrackDeclaration,
    /// In order of time.
    pub captures: Vec<Capture>,
}

pub struct Capture {
    pub time_us: i64,
    pub frame: PublishedFrame,
    /// The timestamps that old processes of the publisher got for this frame.
    pub superseded_timestamps_us: Vec<u64>,
}

impl Capture {
    pub fn list_timestamps(&self) -> impl Iterator<Item = u64> {
        self.frame.timestamp_us.iter().chain(&self.superseded_timestamps_us).copied()
    }
}

pub struct Delivery<'a> {
    pub time_us: i64,
    pub frame: &'a DeliveredFrame,
    /// Index in `Track::captures`; `None` if the frame is corrupt or was never published.
    pub capture_index: Option<usize>,
    /// Whether a video decoder that got the earlier deliveries can show the frame.
    pub is_decodable: bool,
}

pub struct FaultPeriod<'a> {
    pub fault: &'a Fault,
    pub interval: Interval,
}

impl Track<'_> {
    /// Returns the index of the first capture at or after `time_us`.
    pub fn find_capture_index(&self, time_us: i64) -> usize {
        self.captures.partition_point(|capture| capture.time_us < time_us)
    }

    fn find_frame_index(&self, frame: u32) -> Option<usize> {
        self.captures.binary_search_by_key(&frame, |capture| capture.frame.frame).ok()
    }
}

impl<'a> Run<'a> {
    pub fn new(recording: &'a Recording, findings: &mut Findings) -> Self {
        let mut run = Self::default();
        run.index_declarations(recording);
        for record in &recording.records {
            if run.has_valid_indices(&record.event) {
                run.add_record(record);
            } else {
                findings.reject_recording(record.time_us, || {
                    format!("undeclared host or track in {:.300}", format!("{:?}", record.event))
                });
            }
        }
        run.records.sort_by_key(|record| record.time_us);
        run.index_periods();
        run.scopes = derive_scopes(&run.faults);
        run.restores = collect_restores(&run);
        run.index_removals();
        run.index_captures();
        run.match_deliveries();
        run
    }

    /// Iterates over all events other than frames, with their times, in order of time.
    pub fn events(&self) -> impl DoubleEndedIterator<Item = (i64, &'a Event)> {
        self.records.iter().map(|record| (record.time_us, &record.event))
    }

    pub fn plans(&self) -> impl DoubleEndedIterator<Item = (i64, &'a PlanObservation)> {
        self.events().filter_map(|(time_us, event)| match event {
            Event::PlanObserved(plan) => Some((time_us, &**plan)),
            _ => None,
        })
    }

    /// Returns the last routes of `session` that were observed up to `time_us`.
    pub fn find_routes(&self, session: SessionIndex, time_us: i64) -> &'a [ObservedRoute] {
        let plan = self.plans().rfind(|(observed_us, plan)| {
            *observed_us <= time_us && plan.session == session && !plan.routes.is_empty()
        });
        plan.map_or(&[], |(_, plan)| &plan.routes)
    }

    /// Iterates over the victim and the interval of each host fault.
    pub fn host_faults(&self) -> impl Iterator<Item = (HostIndex, Interval)> {
        self.scopes.iter().filter_map(|&(scope, interval)| match scope {
            FaultScope::Host(host) => Some((host, interval)),
            _ => None,
        })
    }

    pub fn find_faults(&self, scope: FaultScope) -> impl Iterator<Item = Interval> {
        self.scopes.iter().filter(move |entry| entry.0 == scope).map(|entry| entry.1)
    }

    /// Iterates over the faults of the link between two hosts, in either direction.
    pub fn find_link_faults(
        &self,
        host: HostIndex,
        peer: HostIndex,
    ) -> impl Iterator<Item = Interval> {
        let scopes = [FaultScope::Link(host, peer), FaultScope::Link(peer, host)];
        scopes.into_iter().flat_map(|scope| self.find_faults(scope))
    }

    pub fn get_deliveries(&self, subscription: Subscription) -> &[Delivery<'a>] {
        self.deliveries.get(&subscription).map_or(&[], Vec::as_slice)
    }

    pub fn get_track_declaration(&self, track: TrackIndex) -> &'a TrackDeclaration {
        self.tracks[&track].declaration
    }

    pub fn describe_subscription(&self, Subscription { host, track }: Subscription) -> String {
        let track = self.get_track_declaration(track);
        format!("host={:?} track={:?}", self.hosts[&host].name, track.name)
    }

    pub fn to_report_time(&self, time_us: i64) -> f64 {
        to_seconds(time_us - self.measurement.start_us)
    }

    fn index_declarations(&mut self, recording: &'a Recording) {
        for record in &recording.records {
            match &record.event {
                Event::HostDeclared(declaration) => {
                    self.hosts.insert(declaration.host, declaration);
                }
                Event::UplinkLimitOmitted { host } => _ = self.hosts_without_limit.insert(*host),
                Event::TrackDeclared(declaration) => {
                    self.tracks.insert(declaration.track, Track { declaration, captures: vec![] });
                }
                _ => {}
            }
        }
        self.tracks.retain(|_, track| self.hosts.contains_key(&track.declaration.publisher));
    }

    fn has_valid_indices(&self, event: &Event) -> bool {
        let has_host = |host: &HostIndex| self.hosts.contains_key(host);
        let has_track = |track: &TrackIndex| self.tracks.contains_key(track);
        let has_all = |subscriptions: &[Subscription]| {
            subscriptions.iter().all(|entry| has_host(&entry.host) && has_track(&entry.track))
        };
        match event {
            Event::TrackDeclared(declaration) => has_host(&declaration.publisher),
            Event::FramePublished(frame) | Event::SupersededFramePublished(frame) => {
                has_track(&frame.track)
            }
            Event::FrameDelivered(DeliveredFrame { host, track, .. })
            | Event::SupersededFrameDelivered(DeliveredFrame { host, track, .. })
            | Event::MediaReceived { host, track } => has_host(host) && has_track(track),
            Event::ChangeSubmitted(change) => has_all(&change.subscribed),
            Event::SlotSizeChanged { subscription, .. } => has_all(&[*subscription]),
            Event::RenditionDeclared { track, .. } => has_track(track),
            Event::ManifestRead(read) => has_all(&read.subscriptions),
            Event::EditSubmitted(command) => has_track(&command.track),
            Event::PlanObserved(plan) => {
                has_all(&plan.shed) && plan.routes.iter().all(|route| has_track(&route.track))
            }
            Event::FaultStarted(fault) => fault.scope.list_hosts().iter().all(has_host),
            Event::HostReported { host, .. }
            | Event::BroadcastDelivered { host, .. }
            | Event::UplinkLimitMeasured { host, .. }
            | Event::UplinkLimitOmitted { host }
            | Event::HostRemoved { host, .. }
            | Event::HostRestarted { host }
            | Event::ManifestApplied { host, .. }
            | Event::RoutesReceived { host, .. }
            | Event::WireSent { host, .. } => has_host(host),
            _ => true,
        }
    }

    fn add_record(&mut self, record: &'a Record) {
        let time_us = record.time_us;
        match &record.event {
            Event::FramePublished(frame) => {
                let track = self.tracks.get_mut(&frame.track).expect("the track is declared");
                track.captures.push(Capture {
                    time_us,
                    frame: *frame,
                    superseded_timestamps_us: Vec::new(),
                });
            }
            Event::FrameDelivered(frame) | Event::SupersededFrameDelivered(frame) => {
                let deliveries = match record.event {
                    Event::FrameDelivered(_) => &mut self.deliveries,
                    _ => &mut self.superseded_deliveries,
                };
                let subscription = Subscription { host: frame.host, track: frame.track };
                let delivery =
                    Delivery { time_us, frame, capture_index: None, is_decodable: false };
                deliveries.entry(subscription).or_default().push(delivery);
            }
            _ => self.records.push(record),
        }
    }

    fn index_periods(&mut self) {
        let (mut start_us, mut end_us) = (None, None);
        for &&Record { time_us, ref event } in &self.records {
            match event {
                Event::MeasurementStarted => start_us = start_us.or(Some(time_us)),
                Event::MeasurementEnded => end_us = Some(time_us),
                Event::ClockMeasured { error_us, .. } => {
                    self.clock_error_us = self.clock_error_us.max(2 * i64::from(*error_us));
                }
                Event::FaultStarted(fault) => {
                    let interval = Interval::new(time_us, INFINITY_US);
                    self.faults.push(FaultPeriod { fault, interval });
                }
                Event::FaultEnded { fault } => {
                    let periods = self.faults.iter_mut();
                    for period in periods.filter(|period| period.fault.fault == *fault) {
                        period.interval.end_us = period.interval.end_us.min(time_us);
                    }
                }
                _ => {}
            }
        }
        let start_us = start_us.unwrap_or(0);
        self.measurement = Interval::new(start_us, end_us.unwrap_or(start_us));
    }

    fn index_removals(&mut self) {
        let mut rejected_changes = BTreeSet::new();
        for &&Record { time_us, ref event } in self.records.iter().rev() {
            match *event {
                Event::ChangeAnswered { change, outcome: ChangeOutcome::Rejected { .. } } => {
                    rejected_changes.insert(change);
                }
                Event::HostRemoved { change, host } if !rejected_changes.contains(&change) => {
                    self.removal_times.insert(host, time_us);
                }
                _ => {}
            }
        }
    }

    fn index_captures(&mut self) {
        for track in self.tracks.values_mut() {
            track.captures.sort_by_key(|capture| capture.time_us);
        }
        for record in &self.records {
            if let Event::SupersededFramePublished(frame) = record.event
                && let Some(track) = self.tracks.get_mut(&frame.track)
                && let Some(index) = track.find_frame_index(frame.frame)
            {
                track.captures[index].superseded_timestamps_us.extend(frame.timestamp_us);
            }
        }
    }

    fn match_deliveries(&mut self) {
        let mut timestamp_indices = HashMap::new();
        for (&index, track) in &self.tracks {
            for (capture_index, capture) in track.captures.iter().enumerate() {
                let keys = capture.list_timestamps().map(|timestamp_us| (index, timestamp_us));
                timestamp_indices.extend(keys.map(|key| (key, capture_index)));
            }
        }
        for (subscription, deliveries) in
            self.deliveries.iter_mut().chain(&mut self.superseded_deliveries)
        {
            let track = &self.tracks[&subscription.track];
            deliveries.sort_by_key(|delivery| delivery.time_us);
            for delivery in deliveries.iter_mut() {
                delivery.capture_index = match delivery.frame.payload {
                    Payload::Valid { frame } | Payload::Picture(Picture { frame, .. }) => {
                        track.find_frame_index(frame)
                    }
                    Payload::Empty => {
                        let key = (subscription.track, delivery.frame.timestamp_us);
                        timestamp_indices.get(&key).copied()
                    }
                    Payload::Corrupt => None,
                };
            }
            mark_decodable_frames(deliveries);
        }
    }
}
