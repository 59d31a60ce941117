//! A tokio runtime on a thread of its own.

use std::io;
use std::thread::JoinHandle;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

/// Dropping it cancels the runtime's tasks, and waits for its blocking jobs.
pub struct RuntimeThread {
    pub handle: Handle,
    stop: CancellationToken,
    thread: Option<JoinHandle<()>>,
}

impl RuntimeThread {
    pub fn start(name: &str) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
        let stopped = stop.clone().cancelled_owned();
        let builder = std::thread::Builder::new().name(name.to_owned());
        let thread = builder.spawn(move || runtime.block_on(stopped))?;
        Ok(Self { handle, stop, thread: Some(thread) })
    }
}

impl Drop for RuntimeThread {
    fn drop(&mut self) {
        self.stop.cancel();
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}
