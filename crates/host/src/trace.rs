//! The trace file: one JSON object per line, written by its own thread.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use trackmesh_host_core::TraceEvent;
use trackmesh_protocol::time::MonotonicTime;

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Batches that may wait for a slow disk before later ones are dropped.
const MAX_QUEUED_BATCHES: usize = 100;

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
    /// `None` only while the writer is dropped.
    worker: Option<(SyncSender<Vec<u8>>, JoinHandle<()>)>,
}

impl TraceWriter {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = OpenOptions::new().create(true).append(true).open(path);
        let mut file = file.with_context(|| format!("cannot open trace_file={path:?}"))?;
        let (sender, batches) = sync_channel::<Vec<u8>>(MAX_QUEUED_BATCHES);
        let thread = std::thread::Builder::new().name("trace".into()).spawn(move || {
            if let Err(error) = batches.iter().try_for_each(|batch| file.write_all(&batch)) {
                tracing::error!(%error, "cannot write the trace file; tracing stops");
            }
        })?;
        Ok(Self {
            batch: vec![],
            next_flush_at: MonotonicTime::MIN,
            worker: Some((sender, thread)),
        })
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
        if let Some((sender, thread)) = &self.worker
            && sender.try_send(std::mem::take(&mut self.batch)).is_err()
            && !thread.is_finished()
        {
            tracing::warn!("trace records dropped because the disk is too slow");
        }
    }
}

impl Drop for TraceWriter {
    fn drop(&mut self) {
        self.flush_if_due(MonotonicTime::MAX);
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            thread.join().expect("the trace thread does not panic");
        }
    }
}
