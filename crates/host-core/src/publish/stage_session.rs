//! The state of the media stage that decodes one encoder's stream, and the limits on its work.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::backoff::Restriction;

/// The most jobs of one stream that await a result. It holds the backlog of a paused host.
pub const MAX_STAGE_JOBS: usize = 512;
/// Further behind than this, the stage only decodes, because its pictures would be too late.
const MAX_ENCODING_BACKLOG: Duration = Duration::from_millis(200);
/// An older picture would miss its deadline on the way, and those that refer to it would be useless.
const MAX_PICTURE_AGE: Duration = Duration::from_millis(300);
/// Between the typical times to decode a picture and to encode it.
const EXPECTED_JOB_TIME: Duration = Duration::from_millis(12);
/// A job that has no result after this long counts as lost.
const JOB_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time from a start that failed to the next one.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// The wait for a requested restart doubles with each failure, up to this many times.
const MAX_RESTART_DOUBLINGS: u32 = 4;
/// After an overload, the outputs' size doubles at this interval until it is full.
const SIZE_STEP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SIZE_DIVISOR: u32 = 4;
/// An overload that lasts this long withdraws the stage's renditions.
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
    is_recovery_point: bool,
    /// Later by each stall of the host since then.
    submitted_at: MonotonicTime,
    /// The longest time between two results since `submitted_at`.
    longest_wait: Duration,
}

impl PendingJob {
    fn compute_longest_wait(
        &self,
        now: MonotonicTime,
        last_result_at: Option<MonotonicTime>,
    ) -> Duration {
        let waiting_since =
            last_result_at.map_or(self.submitted_at, |it| it.max(self.submitted_at));
        self.longest_wait.max(now - waiting_since)
    }
}

#[derive(Default)]
pub(super) struct StageSession {
    jobs: VecDeque<PendingJob>,
    /// Whether the stage got every frame since an IDR picture.
    is_decoding: bool,
    /// Whether it has started at the latest recovery point instead. Its pictures are then incomplete,
    /// and show differences from earlier ones, which an edit may hide.
    is_recovering: bool,
    /// Whether the frame of the latest `select_start` is a recovery point.
    is_at_recovery_point: bool,
    /// The first error since the latest IDR picture.
    failure: Option<String>,
    /// The error of the latest IDR picture, or of two groups of pictures in a row. Waiting for the
    /// next IDR picture may then not help.
    persistent_failure: Option<String>,
    /// The consecutive groups of pictures in which a job has failed.
    failed_group_count: u32,
    /// Whether the latest IDR picture has failed.
    has_failed_start: bool,
    /// The timestamp of the latest flush, until the next job.
    flushed_through: Option<SessionTimestamp>,
    started_at: Option<MonotonicTime>,
    overloaded_since: Option<MonotonicTime>,
    last_result_at: Option<MonotonicTime>,
    /// The time of the latest frame or result.
    last_event_at: Option<MonotonicTime>,
    /// The timestamp of the latest frame, and its distance from the previous one.
    last_frame: Option<(SessionTimestamp, Duration)>,
    /// When a frame last came soon after its capture.
    timely_frame_at: Option<MonotonicTime>,
    /// Whether the current overload has shown a lack of CPU time.
    lacks_cpu_time: bool,
    withdrawal: Restriction,
    size_limit: Restriction,
    size_increased_at: Option<MonotonicTime>,
    size_halving_count: u32,
    /// When a frame was last refused. Late frames come in a burst, which shows no lack of CPU time.
    pub refused_frame_at: Option<MonotonicTime>,
}

impl StageSession {
    /// Returns whether the frame's job can start the stage. Call it before `admit_job`.
    pub fn select_start(&mut self, is_idr: bool, is_recovery_point: bool) -> bool {
        self.is_at_recovery_point = is_recovery_point;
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
    ) -> bool {
        self.jobs.retain(|job| now - job.submitted_at < JOB_TIMEOUT);
        self.exclude_host_stall(now);
        let interval_us = self.last_frame.map_or(0, |(last, _)| last.0.abs_diff(timestamp.0));
        self.last_frame = Some((timestamp, Duration::from_micros(interval_us)));
        self.review_load(now);
        let may_restart = self.persistent_failure.is_none()
            || self.started_at.is_none_or(|started_at| now - started_at >= RESTART_INTERVAL);
        if is_idr && may_restart && !self.is_decoding {
            (self.is_decoding, self.started_at) = (true, Some(now));
        }
        self.is_decoding &= self.jobs.len() < MAX_STAGE_JOBS;
        if self.is_decoding {
            self.flushed_through = None;
            let is_recovery_point = self.is_at_recovery_point;
            self.jobs.push_back(PendingJob {
                timestamp,
                is_idr,
                is_recovery_point,
                submitted_at: now,
                longest_wait: Duration::ZERO,
            });
        }
        self.is_decoding
    }

    /// Returns whether the stage may hold the pictures up to `timestamp` although it has no job. If
    /// so, the caller submits a flush.
    pub fn admit_flush(&mut self, now: MonotonicTime, timestamp: SessionTimestamp) -> bool {
        let is_needed = self.jobs.is_empty() && self.flushed_through < Some(timestamp);
        if is_needed {
            self.flushed_through = Some(timestamp);
            let (is_idr, is_recovery_point) = (false, false);
            self.jobs.push_back(PendingJob {
                timestamp,
                is_idr,
                is_recovery_point,
                submitted_at: now,
                longest_wait: Duration::ZERO,
            });
        }
        is_needed
    }

    /// Stops decoding until an IDR picture. After a lost frame, the decoder would predict from an
    /// older picture, which an edit may hide.
    pub fn invalidate_references(&mut self) {
        self.is_decoding = false;
    }

    /// Returns whether the stage should only decode the frame of the latest `admit_job`, because it
    /// is in the backlog of a stall. An encoder whose frames are always late gets its pictures.
    pub fn predict_late_picture(&mut self, now: MonotonicTime, captured_at: MonotonicTime) -> bool {
        let age = now - captured_at;
        if age < MAX_PICTURE_AGE / 2 {
            self.timely_frame_at = Some(now);
        }
        self.timely_frame_at.is_some_and(|time| now - time < MAX_OVERLOAD_TIME)
            && age + EXPECTED_JOB_TIME * self.jobs.len() as u32 > MAX_PICTURE_AGE
    }

    /// While the host gets neither a frame that is due nor a result, the stage's backlog does not grow.
    fn exclude_host_stall(&mut self, now: MonotonicTime) {
        let silence = self.last_event_at.replace(now).map_or(Duration::ZERO, |time| now - time);
        let stall = silence.saturating_sub(self.last_frame.map_or(silence, |it| it.1 * 3 / 2));
        let submission_times = self.jobs.iter_mut().map(|job| &mut job.submitted_at);
        submission_times.chain(&mut self.last_result_at).for_each(|time| *time += stall);
    }

    fn review_load(&mut self, now: MonotonicTime) {
        let late_job = self.jobs.front().filter(|it| now - it.submitted_at > MAX_ENCODING_BACKLOG);
        let Some(job) = late_job else {
            (self.overloaded_since, self.lacks_cpu_time) = (None, false);
            if self.size_halving_count > 0
                && !self.size_limit.is_active(now)
                && self.size_increased_at.is_none_or(|time| now - time >= SIZE_STEP_INTERVAL)
            {
                self.size_halving_count -= 1;
                self.size_increased_at = Some(now);
            }
            return;
        };
        if now - *self.overloaded_since.get_or_insert(now) > MAX_OVERLOAD_TIME {
            self.withdrawal.record_evidence(now);
        }
        // Smaller pictures would not have shortened one long wait, which is a stall.
        let busy_time = now - job.submitted_at - job.compute_longest_wait(now, self.last_result_at);
        let is_catching_up =
            self.refused_frame_at.is_some_and(|time| now - time < MAX_OVERLOAD_TIME);
        if busy_time > MAX_ENCODING_BACKLOG / 2 && !is_catching_up {
            let is_repeated = !std::mem::replace(&mut self.lacks_cpu_time, true)
                && self.size_limit.is_recent(now);
            self.size_halving_count +=
                u32::from(is_repeated && self.get_size_divisor() < MAX_SIZE_DIVISOR);
            self.size_limit.record_evidence(now);
        }
    }

    /// Returns whether a failed stage should get a keyframe, which some encoders send only on request.
    pub fn is_restart_due(&self, now: MonotonicTime) -> bool {
        let interval = RESTART_INTERVAL * (1 << self.failed_group_count.min(MAX_RESTART_DOUBLINGS));
        self.persistent_failure.is_some()
            && self.started_at.is_some_and(|started_at| now - started_at >= interval)
    }

    /// Returns why the planner may not rely on the stage's renditions.
    pub fn find_outage(&self, now: MonotonicTime) -> Option<StageError> {
        let overload = self.withdrawal.is_active(now).then_some(StageError::Overloaded);
        self.persistent_failure.clone().map(StageError::Failed).or(overload)
    }

    /// Returns the failure that has stopped the stage until the encoder's next IDR picture.
    pub fn find_interruption(&self) -> Option<StageError> {
        self.failure.clone().filter(|_| !self.is_decoding).map(StageError::Failed)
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
    pub fn finish_job(
        &mut self,
        now: MonotonicTime,
        timestamp: SessionTimestamp,
        error: Option<&String>,
    ) -> bool {
        let Some(index) = self.jobs.iter().position(|job| job.timestamp == timestamp) else {
            return false;
        };
        let PendingJob { is_idr, is_recovery_point, .. } = self.jobs[index];
        self.jobs.drain(..=index);
        self.exclude_host_stall(now);
        let last_result_at = self.last_result_at.replace(now);
        for job in &mut self.jobs {
            job.longest_wait = job.compute_longest_wait(now, last_result_at);
        }
        let starts_group = is_idr || is_recovery_point && error.is_none();
        if starts_group && self.failure.take().is_none() {
            self.failed_group_count = 0;
        }
        // A stream of which only the IDR pictures can be decoded must not regain its renditions.
        if starts_group && (self.has_failed_start || self.failed_group_count == 0) {
            (self.persistent_failure, self.has_failed_start) = (None, false);
        }
        if let Some(error) = error {
            if self.failure.is_none() {
                self.failure = Some(error.clone());
                self.failed_group_count = self.failed_group_count.saturating_add(1);
                self.has_failed_start = is_idr;
                if is_idr || self.failed_group_count > 1 {
                    self.persistent_failure = Some(error.clone());
                }
            }
            self.is_decoding &= self.jobs.iter().any(|job| job.is_idr);
        }
        true
    }

    /// Returns the timestamp of the first IDR picture that awaits its result.
    pub fn find_pending_idr(&self) -> Option<SessionTimestamp> {
        self.jobs.iter().find(|job| job.is_idr).map(|job| job.timestamp)
    }
}
