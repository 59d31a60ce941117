//! The state of the media stage that decodes one encoder's stream, and the limits on its work.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

/// The most jobs of one stream that await a result.
pub const MAX_STAGE_JOBS: usize = 128;
/// Further behind than this, the stage only decodes, because its pictures would be too late.
const MAX_ENCODING_BACKLOG: Duration = Duration::from_millis(200);
/// A job that has no result after this long counts as lost.
const JOB_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time from a start that failed to the next one.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// The wait for a requested restart doubles with each failure, up to this many times.
const MAX_RESTART_DOUBLINGS: u32 = 6;
/// A second overload within this time halves the outputs' size. This long without one doubles it.
const OVERLOAD_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SIZE_DIVISOR: u32 = 4;
/// An overload that lasts this long withdraws the stage's renditions for `OVERLOAD_INTERVAL`.
const MAX_OVERLOAD_TIME: Duration = Duration::from_secs(3);

/// Why the media stage cannot encode a frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageError {
    #[error("the media stage waits for the encoder's next keyframe")]
    AwaitingKeyframe,
    #[error("the media stage lacks CPU time or hangs")]
    Overloaded,
    #[error("the media stage failed: {0}")]
    Failed(String),
    #[error("the media stage decodes only H.264 in Annex B")]
    UnsupportedCodec,
}

struct PendingJob {
    timestamp: SessionTimestamp,
    is_idr: bool,
    submitted_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct StageSession {
    jobs: VecDeque<PendingJob>,
    /// Whether the stage got every frame since an IDR picture.
    is_decoding: bool,
    /// Whether it has started at the latest recovery point instead. Its pictures are then incomplete,
    /// and show differences from earlier ones, which an edit may hide.
    is_recovering: bool,
    /// The first error since the latest success.
    failure: Option<String>,
    /// Whether the latest IDR picture failed, so that waiting for the next one may not help.
    is_broken: bool,
    /// The IDR pictures that have failed in a row.
    failed_start_count: u32,
    /// The timestamp of the latest flush, until the next job.
    flushed_through: Option<SessionTimestamp>,
    started_at: Option<MonotonicTime>,
    overloaded_since: Option<MonotonicTime>,
    unavailable_until: Option<MonotonicTime>,
    /// The time of the latest overload, or of the latest increase of the size.
    size_reviewed_at: Option<MonotonicTime>,
    size_halving_count: u32,
}

impl StageSession {
    /// Returns whether the frame's job can start the stage. Call it before `admit_job`.
    pub fn select_start(&mut self, is_idr: bool, is_recovery_point: bool) -> bool {
        if is_idr || is_recovery_point {
            self.is_recovering = !is_idr && !self.is_decoding;
        }
        is_idr || is_recovery_point && self.is_recovering
    }

    /// Returns whether the stage must decode the frame. If so, the caller submits a job.
    pub fn admit_job(
        &mut self,
        now: MonotonicTime,
        timestamp: SessionTimestamp,
        is_idr: bool,
        has_readers: bool,
    ) -> bool {
        self.jobs.retain(|job| now - job.submitted_at < JOB_TIMEOUT);
        self.review_load(now);
        let may_restart = !self.is_broken
            || self.started_at.is_none_or(|started_at| now - started_at >= RESTART_INTERVAL);
        if is_idr && may_restart && !self.is_decoding {
            (self.is_decoding, self.started_at) = (true, Some(now));
        }
        // A broken stage keeps trying, because its renditions get no subscribers until it works.
        self.is_decoding &= (has_readers || self.is_broken) && self.jobs.len() < MAX_STAGE_JOBS;
        if self.is_decoding {
            self.flushed_through = None;
            self.jobs.push_back(PendingJob { timestamp, is_idr, submitted_at: now });
        }
        self.is_decoding
    }

    /// Returns whether the stage may hold the pictures up to `timestamp` although it has no job. If
    /// so, the caller submits a flush.
    pub fn admit_flush(&mut self, now: MonotonicTime, timestamp: SessionTimestamp) -> bool {
        let is_needed = self.jobs.is_empty() && self.flushed_through < Some(timestamp);
        if is_needed {
            self.flushed_through = Some(timestamp);
            self.jobs.push_back(PendingJob { timestamp, is_idr: false, submitted_at: now });
        }
        is_needed
    }

    /// Stops decoding until an IDR picture. After a lost frame, the decoder would predict from an
    /// older picture, which an edit may hide.
    pub fn invalidate_references(&mut self) {
        self.is_decoding = false;
    }

    fn review_load(&mut self, now: MonotonicTime) {
        let is_overloaded =
            self.jobs.front().is_some_and(|job| now - job.submitted_at > MAX_ENCODING_BACKLOG);
        let previous_start = self.overloaded_since.take();
        let is_recent = self.size_reviewed_at.is_some_and(|time| now - time < OVERLOAD_INTERVAL);
        if is_overloaded {
            if now - *self.overloaded_since.insert(previous_start.unwrap_or(now))
                > MAX_OVERLOAD_TIME
            {
                self.unavailable_until = Some(now + OVERLOAD_INTERVAL);
            }
            let is_repeated = is_recent && previous_start.is_none();
            self.size_halving_count +=
                u32::from(is_repeated && self.get_size_divisor() < MAX_SIZE_DIVISOR);
            self.size_reviewed_at = Some(now);
        } else if !is_recent && self.size_halving_count > 0 {
            self.size_halving_count -= 1;
            self.size_reviewed_at = Some(now);
        }
    }

    /// Returns whether a failed stage should get a keyframe, which some encoders send only on request.
    pub fn is_restart_due(&self, now: MonotonicTime) -> bool {
        let interval = RESTART_INTERVAL * (1 << self.failed_start_count.min(MAX_RESTART_DOUBLINGS));
        self.is_broken && self.started_at.is_some_and(|started_at| now - started_at >= interval)
    }

    /// Returns whether the planner may rely on the stage's renditions.
    pub fn is_available(&self, now: MonotonicTime) -> bool {
        !self.is_broken && self.unavailable_until < Some(now)
    }

    pub fn get_size_divisor(&self) -> u32 {
        1 << self.size_halving_count
    }

    /// Returns why the frame of the latest `admit_job` can have no outputs.
    pub fn find_error(&self) -> Option<StageError> {
        if self.overloaded_since.is_some() {
            return Some(StageError::Overloaded);
        }
        let failure =
            || self.failure.clone().map_or(StageError::AwaitingKeyframe, StageError::Failed);
        (!self.is_decoding || self.is_recovering).then(failure)
    }

    /// Returns false unless a job with `timestamp` awaits its result.
    pub fn finish_job(&mut self, timestamp: SessionTimestamp, error: Option<&String>) -> bool {
        let Some(index) = self.jobs.iter().position(|job| job.timestamp == timestamp) else {
            return false;
        };
        if self.jobs.drain(..=index).next_back().is_some_and(|job| job.is_idr) {
            (self.is_broken, self.failure) = (error.is_some(), None);
            self.failed_start_count =
                if self.is_broken { self.failed_start_count.saturating_add(1) } else { 0 };
        }
        if let Some(error) = error {
            self.failure.get_or_insert_with(|| error.clone());
            self.is_decoding &= self.jobs.iter().any(|job| job.is_idr);
        }
        true
    }

    /// Returns the timestamp of the first IDR picture that awaits its result.
    pub fn find_pending_idr(&self) -> Option<SessionTimestamp> {
        self.jobs.iter().find(|job| job.is_idr).map(|job| job.timestamp)
    }
}
