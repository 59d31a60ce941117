//! Reads the hosts' trace files into tables by frame.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use trackmesh_host::TraceRecord;
use trackmesh_host_core::{RepairCause, TraceEvent};
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::TrackKind;
use walkdir::WalkDir;

use super::{FrameClass, RepairCounts};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FrameKey {
    pub stream: StreamId,
    pub incarnation: Incarnation,
    pub frame: u64,
}

pub(super) struct Publication {
    pub publisher: HostId,
    pub time_us: i64,
    pub class: FrameClass,
}

/// The arrival of the fragment that completed a frame. Ages count from capture.
pub(super) struct Completion {
    pub time_us: i64,
    pub sender: HostId,
    pub sent_age_us: i64,
    pub received_age_us: i64,
    pub retransmitted: bool,
}

/// Consecutive frames for which a host stopped waiting.
pub(super) struct Skip {
    pub first: FrameKey,
    pub count: u64,
}

#[derive(Default)]
pub(super) struct HostTrace {
    pub name: String,
    pub completions: BTreeMap<FrameKey, Completion>,
    /// By the frame that follows the run, with the time at which the run ended.
    pub skips: BTreeMap<FrameKey, (Skip, i64)>,
    /// When each segment arrived, by its stream and first frame, in any incarnation.
    pub segment_times_us: BTreeSet<(StreamId, u64, i64)>,
    /// Suspicions, repairs and declines, in order of time.
    pub events: Vec<TraceRecord>,
}

#[derive(Default)]
pub(super) struct TraceIndex {
    pub hosts: BTreeMap<HostId, HostTrace>,
    pub publications: BTreeMap<FrameKey, Publication>,
    pub track_names: BTreeMap<StreamId, String>,
    pub repair_counts: RepairCounts,
    pub start_us: i64,
}

impl TraceIndex {
    pub fn read_traces(paths: &[PathBuf]) -> Result<Self> {
        let mut index = Self { start_us: i64::MAX, ..Self::default() };
        for entry in paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name()) {
            let path = entry.context("cannot list the trace files")?.into_path();
            if path.extension().is_some_and(|extension| extension == "trace") {
                index.read_trace(&path)?;
            }
        }
        ensure!(
            !index.hosts.is_empty(),
            "no .trace file in paths={paths:?}; run the scenario with --record DIR --trace"
        );
        Ok(index)
    }

    fn read_trace(&mut self, path: &Path) -> Result<()> {
        let records = TraceRecord::read_file(path)?;
        let identity = records.iter().find_map(|record| match &record.event {
            TraceEvent::Joined { host, name } => Some((*host, name.clone(), record.unix_time_us)),
            _ => None,
        });
        let Some((host, name, joined_us)) = identity else { return Ok(()) };
        self.start_us = self.start_us.min(joined_us);
        let mut trace = HostTrace { name, ..HostTrace::default() };
        records.into_iter().for_each(|record| self.add_record(host, &mut trace, record));
        if self.hosts.insert(host, trace).is_some() {
            bail!("trace_file={path:?} repeats host={host}; name the files of one run and session");
        }
        Ok(())
    }

    fn add_record(&mut self, host: HostId, trace: &mut HostTrace, record: TraceRecord) {
        let (time_us, counts) = (record.unix_time_us, &mut self.repair_counts);
        match record.event {
            TraceEvent::Published { stream, track, incarnation, frame, kind, keyframe, .. } => {
                let class = match (kind, keyframe) {
                    (TrackKind::Audio, _) => FrameClass::Audio,
                    (TrackKind::Video, false) => FrameClass::DeltaFrame,
                    (TrackKind::Video, true) => FrameClass::Keyframe,
                };
                let publication = Publication { publisher: host, time_us, class };
                self.publications.insert(FrameKey { stream, incarnation, frame }, publication);
                self.track_names.insert(stream, track);
            }
            TraceEvent::FrameCompleted {
                stream,
                incarnation,
                frame,
                from,
                sent_age_us,
                received_age_us,
                retransmitted,
            } => {
                let completion = Completion {
                    time_us,
                    sender: from,
                    sent_age_us: sent_age_us.into(),
                    received_age_us: received_age_us.into(),
                    retransmitted,
                };
                trace.completions.insert(FrameKey { stream, incarnation, frame }, completion);
            }
            TraceEvent::FramesSkipped { stream, incarnation, frame, count } => {
                counts.skipped_frames += count;
                let first = FrameKey { stream, incarnation, frame };
                let earlier = trace.skips.remove(&first).map(|(skip, _)| skip);
                let mut skip = earlier.unwrap_or(Skip { first, count: 0 });
                skip.count += count;
                trace.skips.insert(FrameKey { frame: frame + count, ..first }, (skip, time_us));
            }
            TraceEvent::Duplicate { .. } => counts.duplicate_fragments += 1,
            TraceEvent::SegmentInstalled { stream, first_frame, .. } => {
                trace.segment_times_us.insert((stream, first_frame, time_us));
            }
            TraceEvent::Joined { .. } => {}
            _ => {
                counts.count_event(&record.event);
                trace.events.push(record);
            }
        }
    }

    pub fn get_host_name(&self, host: HostId) -> String {
        self.hosts.get(&host).map_or_else(|| format!("host={host}"), |trace| trace.name.clone())
    }
}

impl HostTrace {
    /// Returns the arrival of the segment for which its first frame waited from `completed_us` on.
    pub fn find_late_segment(&self, key: FrameKey, completed_us: i64) -> Option<i64> {
        let [start, end] = [0, DELIVERY_DEADLINE.as_micros() as i64]
            .map(|offset_us| (key.stream, key.frame, completed_us + offset_us));
        self.segment_times_us.range(start..end).next().map(|(_, _, time_us)| *time_us)
    }
}

impl RepairCounts {
    fn count_event(&mut self, event: &TraceEvent) {
        match event {
            TraceEvent::RepairRequested { cause: RepairCause::Hole, .. } => self.hole_requests += 1,
            TraceEvent::RepairRequested { .. } => self.lease_requests += 1,
            TraceEvent::RepairReleased { .. } => self.lease_releases += 1,
            TraceEvent::OutputDeclined { .. } => self.declined_copies += 1,
            _ => {}
        }
    }
}
