//! When one session is planned. All requests made during a run or its commit share the next run.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::RateLimit;

/// Bounds the share of the planner workers and of the log that one session takes.
const RUNS_PER_SECOND: u32 = 20;
const BURST_RUNS: u32 = 60;
/// A delta that is not committed within this time is planned again.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay after a failed run doubles within these bounds, which keeps the workers available to
/// other sessions. A new manifest or host status waits only for the minimum.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

#[derive(Clone, Copy, Debug)]
enum PlanPriority {
    Failure,
    Change,
    Routine,
}

impl PlanPriority {
    /// Returns for how long later failures get a planner worker first. No priority starves another.
    fn get_queue_slack(self) -> Duration {
        Duration::from_millis(match self {
            Self::Failure => 0,
            Self::Change => 100,
            Self::Routine => 2000,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PlanCause {
    HostStatusChanged,
    /// A host came up and has opened its links.
    HostConnected,
    ManifestChanged,
    /// A capacity may no longer carry the plan.
    CapacityExceeded,
    /// An uplink estimate still carries its load, but a budget or a degraded subscription depends on it.
    CapacityChanged,
    /// The encoder of one rendition started, stopped or changed its bitrate, or a crop changed.
    RenditionsChanged,
    /// A link or retired route became available while subscriptions are degraded.
    CapacityReleased,
    RouteRetirable,
    LinkLost,
    /// A cut has lasted long enough for the planner to see it.
    LinkCut,
    /// A link's quality changed, or an uplink estimate on which no subscription depends.
    CostChanged,
}

impl PlanCause {
    fn get_priority_and_delay(self) -> (PlanPriority, Duration) {
        let (priority, delay_ms) = match self {
            Self::HostStatusChanged | Self::CapacityExceeded => (PlanPriority::Failure, 0),
            Self::ManifestChanged | Self::HostConnected | Self::RenditionsChanged => {
                (PlanPriority::Change, 0)
            }
            // The reports of other hosts about the same event arrive within the delay.
            Self::CapacityReleased => (PlanPriority::Change, 20),
            Self::CapacityChanged => (PlanPriority::Routine, 0),
            Self::LinkCut => (PlanPriority::Failure, 20),
            // The other routes of the same delta become retirable within the delay.
            Self::RouteRetirable => (PlanPriority::Routine, 200),
            // If the cause is a failed host, its neighbors confirm that within the delay.
            Self::LinkLost => (PlanPriority::Failure, 1000),
            Self::CostChanged => (PlanPriority::Routine, 2000),
        };
        (priority, Duration::from_millis(delay_ms))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    Queued,
    /// Measurements are missing.
    Blocked {
        until: MonotonicTime,
    },
    Running,
    Committing {
        until: MonotonicTime,
    },
    Failed {
        until: MonotonicTime,
    },
}

#[derive(Clone, Copy, Debug)]
struct PlanRequest {
    due_at: MonotonicTime,
    /// The session with the earliest one gets the next planner worker.
    deadline: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct PlanSchedule {
    /// The earliest times of the requests since the last run started.
    request: Option<PlanRequest>,
    phase: Phase,
    /// The delay after the latest run if that failed, or zero.
    retry_delay: Duration,
    run_limit: RateLimit<RUNS_PER_SECOND, BURST_RUNS>,
}

impl PlanSchedule {
    pub fn request_run(&mut self, now: MonotonicTime, cause: PlanCause) {
        let (priority, delay) = cause.get_priority_and_delay();
        let (due_at, deadline) = (now + delay, now + delay + priority.get_queue_slack());
        let request = self.request.get_or_insert(PlanRequest { due_at, deadline });
        request.due_at = request.due_at.min(due_at);
        request.deadline = request.deadline.min(deadline);
        if let Phase::Failed { until } = &mut self.phase
            && matches!(cause, PlanCause::ManifestChanged | PlanCause::HostStatusChanged)
        {
            *until = (now + MIN_RETRY_DELAY).min(*until);
        }
    }

    pub fn get_queue_deadline(&self) -> Option<MonotonicTime> {
        self.request.filter(|_| self.phase == Phase::Queued).map(|request| request.deadline)
    }

    pub fn is_in_progress(&self) -> bool {
        matches!(self.phase, Phase::Running | Phase::Committing { .. })
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        match (self.phase, self.request) {
            (Phase::Idle, Some(request)) => request.due_at.max(self.run_limit.get_available_time()),
            (
                Phase::Blocked { until } | Phase::Committing { until } | Phase::Failed { until },
                _,
            ) => until,
            _ => MonotonicTime::MAX,
        }
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if self.poll_timeout() <= now {
            if self.request.is_none() {
                self.request_run(now, PlanCause::ManifestChanged);
            }
            self.phase = Phase::Queued;
        }
    }

    pub fn block_until(&mut self, until: MonotonicTime) {
        self.phase = Phase::Blocked { until };
    }

    /// Makes a blocked run check its inputs again at `time`, unless it does so earlier.
    pub fn unblock_at(&mut self, time: MonotonicTime) {
        if let Phase::Blocked { until } = &mut self.phase {
            *until = time.min(*until);
        }
    }

    pub fn start_run(&mut self, now: MonotonicTime) {
        (self.request, self.phase) = (None, Phase::Running);
        self.run_limit.consume_units(now, 1);
    }

    pub fn record_failure(&mut self, now: MonotonicTime) {
        self.retry_delay = (self.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        // A request that was made during the run may have changed the input.
        let delay = if self.request.is_some() { MIN_RETRY_DELAY } else { self.retry_delay };
        self.phase = Phase::Failed { until: now + delay };
    }

    pub fn finish_run(&mut self, now: MonotonicTime, has_delta: bool) {
        self.retry_delay = Duration::ZERO;
        self.phase =
            if has_delta { Phase::Committing { until: now + COMMIT_TIMEOUT } } else { Phase::Idle };
    }

    pub fn handle_commit(&mut self) {
        if matches!(self.phase, Phase::Committing { .. }) {
            self.phase = Phase::Idle;
        }
    }
}
