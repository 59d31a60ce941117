//! Writes the hosts' traces, and records what only they show: duplicates and received media.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use trackmesh_checker::{HostIndex, SessionIndex, TrackIndex};
use trackmesh_host::TraceRecord;
use trackmesh_host_core::{RepairCause, TraceEvent};
use trackmesh_protocol::ids::TrackId;

use super::world::World;
use crate::workload::Workload;

#[derive(Default)]
pub(super) struct TraceCollector {
    /// The key `None` is the director.
    files: BTreeMap<Option<HostIndex>, BufWriter<File>>,
    pub track_indices: BTreeMap<(SessionIndex, TrackId), TrackIndex>,
    pub repair_causes: BTreeSet<RepairCause>,
}

impl TraceCollector {
    /// Creates `host-INDEX.trace` in `directory`, if given, for each host that carries media, and
    /// `director.jsonl` for the plans and the reports that reach the leader.
    pub fn new(workload: &Workload, directory: Option<&Path>) -> Result<Self> {
        let mut collector = Self::default();
        let Some(directory) = directory else { return Ok(collector) };
        let media_hosts = workload.hosts.iter().zip(0..).filter(|(host, _)| host.carries_media);
        let names = media_hosts.map(|(_, index)| (Some(index), format!("host-{index:02}.trace")));
        for (index, name) in names.chain([(None, "director.jsonl".to_owned())]) {
            let path = directory.join(name);
            let file = (fs::create_dir_all(directory).and_then(|()| File::create(&path)))
                .with_context(|| format!("cannot create trace_file={path:?}"))?;
            collector.files.insert(index, BufWriter::new(file));
        }
        Ok(collector)
    }

    pub fn flush_files(&mut self) -> Result<()> {
        self.files.values_mut().try_for_each(Write::flush).context("cannot write a trace file")
    }
}

impl World<'_> {
    pub fn record_director_trace(&mut self, key: &str, value: &impl Serialize) -> Result<()> {
        let Some(file) = self.traces.files.get_mut(&None) else { return Ok(()) };
        let line = serde_json::json!({ "time_us": self.now_us, key: value });
        writeln!(file, "{line}").context("cannot write director.jsonl")
    }

    pub fn record_trace(&mut self, host: HostIndex, event: TraceEvent) -> Result<()> {
        if let Some(event) = self.workload.describe_trace(host, &event, &self.traces.track_indices)
        {
            self.record_event(event);
        }
        if let TraceEvent::RepairRequested { cause, .. } = event {
            self.traces.repair_causes.insert(cause);
        }
        if let Some(file) = self.traces.files.get_mut(&Some(host)) {
            let line = serde_json::to_string(&TraceRecord { unix_time_us: self.now_us, event })?;
            writeln!(file, "{line}").context("cannot write a trace file")?;
        }
        Ok(())
    }
}
