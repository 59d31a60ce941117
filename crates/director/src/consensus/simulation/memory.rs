//! The memory of a machine, which outlives a process but not a power loss.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::platform::VolatileStore;

#[derive(Clone)]
pub struct SimulatedMemory {
    bytes: Arc<Mutex<Option<Vec<u8>>>>,
    booted_at: Instant,
    copied_at: Instant,
}

impl Default for SimulatedMemory {
    fn default() -> Self {
        Self { bytes: Arc::default(), booted_at: Instant::now(), copied_at: Instant::now() }
    }
}

impl SimulatedMemory {
    /// Returns a snapshot, which the current process cannot change.
    pub fn copy(&self) -> Self {
        let bytes = Arc::new(Mutex::new(self.bytes.lock().clone()));
        Self { bytes, booted_at: self.booted_at, copied_at: Instant::now() }
    }

    /// Makes the machine's clock continue from the time of the snapshot.
    pub fn discard_gap(&mut self) {
        self.booted_at += self.copied_at.elapsed();
    }
}

impl VolatileStore for SimulatedMemory {
    fn load_bytes(&mut self) -> Option<Vec<u8>> {
        self.bytes.lock().clone()
    }

    fn save_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        *self.bytes.lock() = Some(bytes.to_vec());
        Ok(())
    }

    fn read_uptime(&self) -> Duration {
        self.booted_at.elapsed()
    }
}
