//! Line output that never blocks its caller, whatever the terminal, pipe or disk does.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// The longest that a blocked output delays the exit of the process.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

static DROPPED_LINE_TOTAL: AtomicU64 = AtomicU64::new(0);

/// Returns the count of lines that all [`BackgroundWriter`]s of this process have dropped.
pub fn get_dropped_line_total() -> u64 {
    DROPPED_LINE_TOTAL.load(Ordering::Relaxed)
}

#[derive(Default)]
struct Queue {
    chunks: VecDeque<Vec<u8>>,
    /// Includes the chunk that is being written.
    pending_bytes: usize,
    unreported_line_count: u64,
    is_closed: bool,
}

impl Queue {
    fn record_dropped_lines(&mut self, lines: &[u8]) {
        let line_count = lines.iter().filter(|byte| **byte == b'\n').count() as u64;
        self.unreported_line_count += line_count;
        DROPPED_LINE_TOTAL.fetch_add(line_count, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct SharedQueue {
    queue: Mutex<Queue>,
    changed: Condvar,
}

/// Writes on its own thread. Lines that exceed the queue's capacity, or that the output refuses,
/// are dropped. Their count is logged once the output has caught up.
pub struct BackgroundWriter {
    shared: Arc<SharedQueue>,
    capacity_bytes: usize,
}

impl BackgroundWriter {
    /// `name` identifies the output in the log.
    pub fn start(
        name: &'static str,
        output: impl Write + Send + 'static,
        capacity_bytes: usize,
    ) -> io::Result<Self> {
        let shared = Arc::<SharedQueue>::default();
        let writer = Self { shared: shared.clone(), capacity_bytes };
        std::thread::Builder::new().name(name.into()).spawn(move || shared.run(name, output))?;
        Ok(writer)
    }

    /// `lines` must end with a line feed.
    pub fn write_lines(&self, lines: Vec<u8>) {
        let mut queue = self.shared.queue.lock();
        if queue.pending_bytes >= self.capacity_bytes {
            return queue.record_dropped_lines(&lines);
        }
        queue.pending_bytes += lines.len();
        queue.chunks.push_back(lines);
        self.shared.changed.notify_all();
    }

    /// Blocks for at most `DRAIN_TIMEOUT`.
    pub fn wait_until_drained(&self) {
        let mut queue = self.shared.queue.lock();
        let has_pending_bytes = |queue: &mut Queue| queue.pending_bytes > 0;
        self.shared.changed.wait_while_for(&mut queue, has_pending_bytes, DRAIN_TIMEOUT);
    }
}

/// Each call of `write` must pass whole lines.
impl Write for &BackgroundWriter {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        self.write_lines(lines.to_vec());
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for BackgroundWriter {
    fn drop(&mut self) {
        self.wait_until_drained();
        self.shared.queue.lock().is_closed = true;
        self.shared.changed.notify_all();
    }
}

impl SharedQueue {
    /// Logs only while the queue is unlocked, because the log may write to this queue.
    fn run(&self, name: &str, mut output: impl Write) {
        let mut has_failed = false;
        while let Some(lines) = self.wait_for_chunk() {
            if let Err(error) = output.write_all(&lines) {
                self.queue.lock().record_dropped_lines(&lines);
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::error!(output = name, %error, "cannot write the output");
                }
            } else if let Some(line_count) = self.take_dropped_line_count() {
                tracing::warn!(output = name, line_count, "dropped lines of a blocked output");
            }
            self.queue.lock().pending_bytes -= lines.len();
            self.changed.notify_all();
        }
    }

    /// Returns `None` once the writer is dropped.
    fn wait_for_chunk(&self) -> Option<Vec<u8>> {
        let mut queue = self.queue.lock();
        self.changed.wait_while(&mut queue, |queue| queue.chunks.is_empty() && !queue.is_closed);
        queue.chunks.pop_front()
    }

    /// Returns `None` until the queue is empty, so that the report itself is not dropped.
    fn take_dropped_line_count(&self) -> Option<u64> {
        let mut queue = self.queue.lock();
        let is_due = queue.chunks.is_empty() && queue.unreported_line_count > 0;
        is_due.then(|| std::mem::take(&mut queue.unreported_line_count))
    }
}
