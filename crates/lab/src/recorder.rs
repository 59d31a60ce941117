//! The harness clock and the shared record buffer of a run in real time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trackmesh_checker::{Event, Recording};
use trackmesh_protocol::time::to_microseconds;
use trackmesh_support::read_unix_time_us;

/// Monotonic microseconds since the clock was started.
#[derive(Clone, Copy, Debug)]
pub struct HarnessClock {
    origin: Instant,
}

impl HarnessClock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn now_us(&self) -> i64 {
        to_microseconds(self.origin.elapsed())
    }

    /// Returns Unix time minus harness time.
    pub fn measure_unix_offset_us(&self) -> i64 {
        // Preemption between the two reads can only lower a sample.
        let take_sample = || read_unix_time_us() - self.now_us();
        take_sample().max(take_sample())
    }

    pub async fn sleep_until(&self, time_us: i64) {
        let deadline = self.origin + Duration::from_micros(time_us.max(0) as u64);
        tokio::time::sleep_until(deadline.into()).await;
    }
}

const RECORDS_PER_CHUNK: usize = 4096;

#[derive(Clone)]
pub struct Recorder {
    pub clock: HarnessClock,
    /// Growing a single vector would stall all clients while it is copied.
    chunks: Arc<Mutex<Vec<Recording>>>,
}

impl Recorder {
    pub fn new(clock: HarnessClock) -> Self {
        Self { clock, chunks: Arc::default() }
    }

    pub fn record_event(&self, event: Event) {
        self.record_event_at(self.clock.now_us(), event);
    }

    pub fn record_event_at(&self, time_us: i64, event: Event) {
        let mut chunks = self.chunks.lock();
        let mut chunk =
            chunks.pop_if(|chunk| chunk.records.len() < RECORDS_PER_CHUNK).unwrap_or_default();
        chunk.push(time_us, event);
        chunks.push(chunk);
    }

    /// Records a condition that invalidates the run.
    pub fn record_error(&self, message: String) {
        self.record_event(Event::HarnessError { message });
    }

    /// Removes and returns the records since the previous call.
    pub fn take_recording(&self) -> Recording {
        let chunks = std::mem::take(&mut *self.chunks.lock());
        Recording { records: chunks.into_iter().flat_map(|chunk| chunk.records).collect() }
    }
}
