//! Measures the time that the driver spends on one iteration, without the stalls of its machine.

use std::time::{Duration, Instant};

/// Other threads and sessions may take the core for a part of an iteration. An iteration that
/// exceeds this multiple of its CPU time has met a stall, which says nothing about its cost.
const MAX_CPU_TIME_MULTIPLE: u32 = 8;

pub struct BusyTimer {
    started_at: Instant,
    initial_cpu_time: Option<Duration>,
}

impl BusyTimer {
    pub fn start() -> Self {
        Self { initial_cpu_time: read_thread_cpu_time(), started_at: Instant::now() }
    }

    /// Returns the busy time since the start. If `must_yield`, it includes one turn of the other tasks.
    pub async fn finish(self, must_yield: bool) -> Duration {
        // The task may continue on another thread.
        let cpu_time = read_thread_cpu_time().zip(self.initial_cpu_time);
        let max_time =
            cpu_time.map_or(Duration::MAX, |(end, start)| (end - start) * MAX_CPU_TIME_MULTIPLE);
        if must_yield {
            tokio::task::yield_now().await;
        }
        self.started_at.elapsed().min(max_time)
    }
}

#[cfg(target_os = "linux")]
fn read_thread_cpu_time() -> Option<Duration> {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().ok().map(Duration::from)
}

#[cfg(not(target_os = "linux"))]
fn read_thread_cpu_time() -> Option<Duration> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_is_busy_time_and_a_stall_is_not() {
        const DURATION: Duration = Duration::from_millis(20);
        let timer = BusyTimer::start();
        let end_cpu_time = read_thread_cpu_time().unwrap() + 2 * DURATION;
        while read_thread_cpu_time().unwrap() < end_cpu_time {}
        assert!(timer.finish(false).await >= DURATION);

        // A hypervisor can charge a stall as CPU time, so one undisturbed attempt suffices.
        for _ in 0..50 {
            let timer = BusyTimer::start();
            std::thread::sleep(DURATION);
            if timer.finish(true).await < DURATION / 2 {
                return;
            }
        }
        panic!("each sleep of {DURATION:?} counted as busy time");
    }
}
