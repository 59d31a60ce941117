//! Writes one track's transport stream to segment files, on a thread that may block.
//!
//! The host never waits for the disk. After a failure or a full queue, the stream is dropped until
//! a later keyframe starts a new file, so that each file is continuous and decodes by itself.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use trackmesh_media::output::OutputChunk;
use trackmesh_protocol::time::SessionTimestamp;

const SEGMENT_DURATION: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A power loss costs about this much. A crash of the process costs only the queue.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// A greater state takes precedence in the status of a host.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WriterState {
    #[default]
    Waiting,
    Writing,
    Failed(String),
}

pub(super) type SharedState = Arc<Mutex<WriterState>>;

/// The threads of all writers.
#[derive(Clone, Default)]
pub(super) struct WriterThreads {
    tracker: TaskTracker,
    /// Signals each chunk that has left a queue.
    progress: Arc<Notify>,
}

impl WriterThreads {
    /// Waits until all files are closed. Returns false if no chunk is written for `idle_timeout`.
    pub async fn wait_until_finished(&self, idle_timeout: Duration) -> bool {
        self.tracker.close();
        loop {
            tokio::select! {
                () = self.tracker.wait() => return true,
                () = self.progress.notified() => {}
                () = tokio::time::sleep(idle_timeout) => return false,
            }
        }
    }
}

pub(super) struct WriterOptions {
    directory: PathBuf,
    file_prefix: String,
    queue_bytes: usize,
    /// Left free, because the broadcast software and the host's own state may share the disk.
    pub reserved_bytes: u64,
}

impl WriterOptions {
    pub fn new(directory: PathBuf, file_prefix: String) -> Self {
        // The queue holds 40 s at 6 Mbps.
        Self { directory, file_prefix, queue_bytes: 32 << 20, reserved_bytes: 256 << 20 }
    }
}

struct QueuedChunk {
    chunk: OutputChunk,
    /// False if the packets before the chunk's segment start belong to no file.
    is_contiguous: bool,
    permit: OwnedSemaphorePermit,
}

/// When it is dropped, its thread writes the queued chunks and closes the file.
pub(super) struct SegmentWriter {
    pub state: SharedState,
    queue: mpsc::Sender<QueuedChunk>,
    queue_permits: Arc<Semaphore>,
    queue_bytes: usize,
    is_contiguous: bool,
    /// When the latest segment started or the queue was last full.
    segment_started_at: Option<Instant>,
}

impl SegmentWriter {
    /// `threads` tracks the thread until it has closed its file.
    pub fn start(options: WriterOptions, threads: &WriterThreads) -> Self {
        let (writer, receiver) = Self::create(options.queue_bytes);
        let (state, token) = (writer.state.clone(), threads.tracker.token());
        let progress = threads.progress.clone();
        let thread = std::thread::Builder::new().name("recorder".into());
        let run_thread = move || {
            write_segments(
                &options,
                receiver.into_iter().inspect(|_| progress.notify_one()),
                &state,
            );
            drop(token);
        };
        if let Err(error) = thread.spawn(run_thread) {
            *writer.state.lock() = WriterState::Failed(format!("cannot start a thread: {error}"));
        }
        writer
    }

    fn create(queue_bytes: usize) -> (Self, mpsc::Receiver<QueuedChunk>) {
        let (queue, receiver) = mpsc::channel();
        let writer = Self {
            state: SharedState::default(),
            queue,
            queue_permits: Arc::new(Semaphore::new(queue_bytes)),
            queue_bytes,
            is_contiguous: false,
            segment_started_at: None,
        };
        (writer, receiver)
    }

    /// Returns when the caller may retry.
    pub async fn report_failure(&self, cause: String) {
        *self.state.lock() = WriterState::Failed(cause);
        tokio::time::sleep(RETRY_INTERVAL).await;
    }

    /// Returns whether the next keyframe is to start a file.
    pub fn needs_segment(&self) -> bool {
        let has_failed =
            !self.is_contiguous || matches!(*self.state.lock(), WriterState::Failed(_));
        let interval = if has_failed { RETRY_INTERVAL } else { SEGMENT_DURATION };
        self.segment_started_at.is_none_or(|started_at| started_at.elapsed() >= interval)
            && self.queue_permits.available_permits() >= self.queue_bytes / 2
    }

    pub fn write_chunk(&mut self, chunk: OutputChunk) {
        if chunk.segment_start.is_some() {
            self.segment_started_at = Some(Instant::now());
        } else if !self.is_contiguous {
            return;
        }
        let byte_count = u32::try_from(chunk.packets.len()).unwrap_or(u32::MAX);
        let Ok(permit) = self.queue_permits.clone().try_acquire_many_owned(byte_count) else {
            let cause =
                format!("the disk is too slow: queue_bytes={} are unwritten", self.queue_bytes);
            *self.state.lock() = WriterState::Failed(cause);
            (self.is_contiguous, self.segment_started_at) = (false, Some(Instant::now()));
            return;
        };
        let is_contiguous = std::mem::replace(&mut self.is_contiguous, true);
        self.queue.send(QueuedChunk { chunk, is_contiguous, permit }).ok();
    }
}

fn write_segments(
    options: &WriterOptions,
    queue: impl IntoIterator<Item = QueuedChunk>,
    state: &SharedState,
) {
    let mut segment: Option<Segment> = None;
    for queued in queue {
        let QueuedChunk { chunk: OutputChunk { packets, segment_start }, is_contiguous, .. } =
            &queued;
        let (tail, head) = packets.split_at(segment_start.map_or(packets.len(), |it| it.offset));
        let mut write_chunk = || {
            if let Some(segment) = segment.as_mut().filter(|_| *is_contiguous) {
                segment.append_packets(options, tail)?;
            }
            if let Some(start) = segment_start {
                segment.take().map_or(Ok(()), |previous| previous.file.sync_data())?;
                segment
                    .insert(Segment::create(options, start.timestamp)?)
                    .append_packets(options, head)?;
                // A start that was queued before the queue filled up ends no failure.
                let mut state = state.lock();
                if queued.permit.semaphore().available_permits() >= options.queue_bytes / 2 {
                    *state = WriterState::Writing;
                }
            }
            io::Result::Ok(())
        };
        if let Err(error) = write_chunk() {
            let cause = format!("cannot write to directory={:?}: {error}", options.directory);
            (*state.lock(), segment) = (WriterState::Failed(cause), None);
        }
    }
    if let Some(Err(error)) = segment.map(|segment| segment.file.sync_data()) {
        tracing::warn!(directory = ?options.directory, %error, "cannot finish a recording");
    }
}

struct Segment {
    file: File,
    synced_at: std::time::Instant,
}

impl Segment {
    fn create(options: &WriterOptions, timestamp: SessionTimestamp) -> io::Result<Self> {
        let WriterOptions { directory, file_prefix, .. } = options;
        trackmesh_support::create_durable_directory(&mut fs::DirBuilder::new(), directory)?;
        check_free_space(options)?;
        let file = File::create_new(directory.join(format!("{file_prefix}_{timestamp}.ts")))?;
        // Windows and some network file systems cannot sync a directory.
        File::open(directory).and_then(|directory| directory.sync_all()).ok();
        Ok(Self { file, synced_at: std::time::Instant::now() })
    }

    fn append_packets(&mut self, options: &WriterOptions, packets: &[u8]) -> io::Result<()> {
        self.file.write_all(packets)?;
        if self.synced_at.elapsed() >= SYNC_INTERVAL {
            self.file.sync_data()?;
            self.synced_at = std::time::Instant::now();
            check_free_space(options)?;
        }
        Ok(())
    }
}

fn check_free_space(options: &WriterOptions) -> io::Result<()> {
    if fs4::available_space(&options.directory)? >= options.reserved_bytes {
        return Ok(());
    }
    let cause = format!("the disk has less than {} MiB free", options.reserved_bytes >> 20);
    Err(io::Error::new(io::ErrorKind::StorageFull, cause))
}

#[cfg(test)]
mod tests {
    use trackmesh_media::output::SegmentStart;

    use super::*;

    /// `|` marks the start of a segment, whose timestamp is the digit after it.
    fn create_chunk(text: &str) -> OutputChunk {
        let segment_start = text.find('|').map(|offset| SegmentStart {
            offset,
            timestamp: SessionTimestamp(text[offset + 1..][..1].parse().unwrap()),
        });
        OutputChunk { packets: text.replace('|', "").into(), segment_start }
    }

    /// Runs the thread's work for the queued chunks.
    fn drain_queue(
        options: &WriterOptions,
        writer: &mut SegmentWriter,
        receiver: &mut mpsc::Receiver<QueuedChunk>,
    ) -> WriterState {
        let next_receiver;
        (writer.queue, next_receiver) = mpsc::channel();
        write_segments(options, std::mem::replace(receiver, next_receiver), &writer.state);
        writer.state.lock().clone()
    }

    fn read_files(options: &WriterOptions) -> Vec<String> {
        let mut files = Vec::from_iter(fs::read_dir(&options.directory).unwrap().map(|entry| {
            let path = entry.unwrap().path();
            format!(
                "{} {}",
                path.file_name().unwrap().display(),
                fs::read_to_string(&path).unwrap()
            )
        }));
        files.sort();
        files
    }

    fn create_options(directory: &tempfile::TempDir) -> WriterOptions {
        let options = WriterOptions::new(directory.path().join("take"), "camera".into());
        WriterOptions { queue_bytes: 20, reserved_bytes: 0, ..options }
    }

    #[tokio::test(start_paused = true)]
    async fn an_exit_waits_for_a_slow_disk_but_not_for_a_hung_one() {
        for (interval_s, expected) in [(9, true), (11, false)] {
            let threads = WriterThreads::default();
            let progress = threads.progress.clone();
            threads.tracker.spawn(async move {
                for _ in 0..5 {
                    tokio::time::sleep(Duration::from_secs(interval_s)).await;
                    progress.notify_one();
                }
            });
            assert_eq!(threads.wait_until_finished(Duration::from_secs(10)).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn segments_rotate_without_loss() {
        let directory = tempfile::tempdir().unwrap();
        let options = create_options(&directory);
        let (mut writer, mut receiver) = SegmentWriter::create(options.queue_bytes);
        assert!(writer.needs_segment());
        ["x", "y|1a", "b"].into_iter().for_each(|text| writer.write_chunk(create_chunk(text)));
        tokio::time::advance(SEGMENT_DURATION / 2).await;
        assert!(!writer.needs_segment());
        tokio::time::advance(SEGMENT_DURATION / 2).await;
        assert!(writer.needs_segment());
        ["c|2d", "e"].into_iter().for_each(|text| writer.write_chunk(create_chunk(text)));
        assert_eq!(drain_queue(&options, &mut writer, &mut receiver), WriterState::Writing);
        assert_eq!(read_files(&options), ["camera_1.ts 1abc", "camera_2.ts 2de"]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_blocked_disk_is_reported_and_the_recording_resumes_in_a_new_file() {
        let directory = tempfile::tempdir().unwrap();
        let options = create_options(&directory);
        let (mut writer, mut receiver) = SegmentWriter::create(options.queue_bytes);
        for text in ["|1aaaaaaaa", "bbbbbbbbb", "ccccccccc", "d"] {
            writer.write_chunk(create_chunk(text));
        }
        tokio::time::advance(RETRY_INTERVAL).await;
        assert!(!writer.needs_segment());
        let state = drain_queue(&options, &mut writer, &mut receiver);
        assert!(matches!(state, WriterState::Failed(cause) if cause.contains("too slow")));
        assert!(writer.needs_segment());
        ["e", "f|2g"].into_iter().for_each(|text| writer.write_chunk(create_chunk(text)));
        assert_eq!(drain_queue(&options, &mut writer, &mut receiver), WriterState::Writing);
        assert_eq!(read_files(&options), ["camera_1.ts 1aaaaaaaabbbbbbbbb", "camera_2.ts 2g"]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_disk_is_reported_and_retried() {
        let directory = tempfile::tempdir().unwrap();
        let mut options = WriterOptions { reserved_bytes: u64::MAX, ..create_options(&directory) };
        let (mut writer, mut receiver) = SegmentWriter::create(options.queue_bytes);
        ["|1a", "b"].into_iter().for_each(|text| writer.write_chunk(create_chunk(text)));
        let state = drain_queue(&options, &mut writer, &mut receiver);
        assert!(matches!(state, WriterState::Failed(cause) if cause.contains("MiB free")));
        assert!(!writer.needs_segment());
        tokio::time::advance(RETRY_INTERVAL).await;
        assert!(writer.needs_segment());
        options.reserved_bytes = 0;
        writer.write_chunk(create_chunk("c|2d"));
        assert_eq!(drain_queue(&options, &mut writer, &mut receiver), WriterState::Writing);
        assert_eq!(read_files(&options), ["camera_2.ts 2d"]);
    }
}
