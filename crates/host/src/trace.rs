//! The trace file: one JSON object per line, written by its own thread.

use std::fs::OpenOptions;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use trackmesh_host_core::TraceEvent;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_support::BackgroundWriter;

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// What may wait for a slow disk before later records are dropped.
const MAX_QUEUED_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceRecord {
    pub unix_time_us: i64,
    #[serde(flatten)]
    pub event: TraceEvent,
}

impl TraceRecord {
    /// Ignores lines that are not records, such as the incomplete last line of a killed host.
    pub fn read_file(path: &Path) -> anyhow::Result<Vec<Self>> {
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read trace_file={path:?}"))?;
        let lines = bytes.split(|byte| *byte == b'\n');
        Ok(lines.filter_map(|line| serde_json::from_slice(line).ok()).collect())
    }
}

pub struct TraceWriter {
    batch: Vec<u8>,
    next_flush_at: MonotonicTime,
    file: BackgroundWriter,
}

impl TraceWriter {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = OpenOptions::new().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open trace_file={path:?}"))?;
        let file = BackgroundWriter::start("trace", file, MAX_QUEUED_BYTES)?;
        Ok(Self { batch: vec![], next_flush_at: MonotonicTime::MIN, file })
    }

    pub fn write_event(&mut self, event: TraceEvent) {
        let unix_time_us = trackmesh_support::read_unix_time_us();
        serde_json::to_writer(&mut self.batch, &TraceRecord { unix_time_us, event })
            .expect("trace records serialize to JSON");
        self.batch.push(b'\n');
    }

    pub fn flush_if_due(&mut self, now: MonotonicTime) {
        if now < self.next_flush_at || self.batch.is_empty() {
            return;
        }
        self.next_flush_at = now + FLUSH_INTERVAL;
        self.file.write_lines(std::mem::take(&mut self.batch));
    }
}

impl Drop for TraceWriter {
    fn drop(&mut self) {
        self.flush_if_due(MonotonicTime::MAX);
    }
}
