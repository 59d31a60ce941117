//! `trackmesh lab run-codec-model`.

use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use trackmesh_lab::codec_model::CodecModel;
use trackmesh_protocol::stage::StageResult;
use trackmesh_protocol::time::to_microseconds;
use trackmesh_stage::{read_jobs, write_result};

/// Exceeds the jobs that a host sends ahead.
const MAX_PENDING_RESULTS: usize = 16;

pub(super) fn run_codec_model() -> anyhow::Result<ExitCode> {
    let (sender, results) = mpsc::sync_channel::<(StageResult, Instant)>(MAX_PENDING_RESULTS);
    let writer = thread::spawn(move || {
        results.into_iter().try_for_each(|(result, due_at)| {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            write_result(&result)
        })
    });
    let (mut model, started_at) = (CodecModel::default(), Instant::now());
    for job in read_jobs() {
        let (result, time_us) = model.process_job(to_microseconds(started_at.elapsed()), &job?);
        if sender.send((result, started_at + Duration::from_micros(time_us as u64))).is_err() {
            break;
        }
    }
    drop(sender);
    writer.join().expect("the writer does not panic")?;
    Ok(ExitCode::SUCCESS)
}
