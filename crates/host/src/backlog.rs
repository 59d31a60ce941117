//! Bounds how long a frame has waited in an encoder's TCP socket, which has no receive timestamps.
//!
//! A running host reads each frame as it arrives. After a stall, any frame may have waited since
//! the start of that stall, until its socket is found empty. See `journal/host-driver.md`.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use trackmesh_protocol::time::MonotonicTime;

use crate::clock::Clock;

/// Exceeds the lateness of a timer on a running host.
const MIN_STALL_LATENESS: Duration = Duration::from_millis(3);
/// A longer stall can fill the socket, so that further frames wait in the encoder.
const MIN_PAUSE_LATENESS: Duration = Duration::from_millis(250);
/// The time in which an encoder sends those frames.
const ENCODER_DRAIN_DURATION: Duration = Duration::from_millis(100);
/// The runtime polls its sockets before a timer fires, so any duration would do.
const SOCKET_POLL_DELAY: Duration = Duration::from_millis(1);

/// One or more stalls, after which a socket has not been found empty.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stall {
    started_at: MonotonicTime,
    /// From this time, an empty socket shows that no frame is left.
    drained_at: MonotonicTime,
}

type StallSender = watch::Sender<Option<Stall>>;

/// Tells each [`SocketBacklog`] when the driver has not run on time.
pub struct StallDetector {
    last_run_at: MonotonicTime,
    /// The start of the host, or the end of its latest pause.
    resumed_at: MonotonicTime,
    sockets: Vec<Weak<StallSender>>,
}

impl StallDetector {
    pub fn new(now: MonotonicTime) -> Self {
        Self { last_run_at: now, resumed_at: now, sockets: Vec::new() }
    }

    /// Returns whether a connection that is first read `now` may have waited for the host.
    pub fn has_just_resumed(&self, now: MonotonicTime) -> bool {
        now - self.resumed_at < MIN_PAUSE_LATENESS
    }

    pub fn register_socket(&mut self) -> SocketBacklog {
        let stall = Arc::new(StallSender::new(None));
        self.sockets.retain(|socket| socket.strong_count() > 0);
        self.sockets.push(Arc::downgrade(&stall));
        SocketBacklog(stall)
    }

    /// Call it in each iteration of the driver, whose timer was set to `wake_time`, before any call.
    pub fn record_run(&mut self, now: MonotonicTime, wake_time: MonotonicTime) {
        let started_at = std::mem::replace(&mut self.last_run_at, now);
        let lateness = now - wake_time.max(started_at);
        if lateness < MIN_STALL_LATENESS {
            return;
        }
        let mut drained_at = now;
        if lateness > MIN_PAUSE_LATENESS {
            tracing::warn!(duration = ?lateness, "the host process was paused");
            self.resumed_at = now;
            drained_at += ENCODER_DRAIN_DURATION;
        }
        for socket in self.sockets.iter().filter_map(Weak::upgrade) {
            SocketBacklog(socket).record_stall(started_at, drained_at);
        }
    }
}

#[derive(Clone)]
pub struct SocketBacklog(Arc<StallSender>);

impl SocketBacklog {
    /// Records that the socket was not read from `started_at`, and cannot be empty before `drained_at`.
    pub fn record_stall(&self, started_at: MonotonicTime, drained_at: MonotonicTime) {
        self.0.send_modify(|stall| {
            let stall = stall.get_or_insert(Stall { started_at, drained_at });
            stall.started_at = stall.started_at.min(started_at);
            stall.drained_at = stall.drained_at.max(drained_at);
        });
    }

    /// Returns the longest time for which a frame that is read `now` may have waited.
    pub fn get_max_wait(&self, now: MonotonicTime) -> Duration {
        self.0.borrow().map_or(Duration::ZERO, |stall| now - stall.started_at)
    }

    /// Ends each backlog. Poll it only when a read of the socket has just returned `Pending`.
    pub async fn record_empty_socket(&self, clock: Clock) -> std::convert::Infallible {
        let mut receiver = self.0.subscribe();
        loop {
            let current = *receiver.borrow_and_update();
            if let Some(stall) = current {
                sleep(SOCKET_POLL_DELAY.max(stall.drained_at - clock.now())).await;
                self.0
                    .send_if_modified(|latest| latest.take_if(|latest| *latest == stall).is_some());
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }
}
