//! The media stage: decodes one H.264 stream, blackens what edits hide, and encodes renditions.
//!
//! A host runs it as a child process, so that a codec that crashes or hangs stops nothing else.
//! The host decides what to encode; [`trackmesh_protocol::stage`] has the messages.

mod decoder;
mod display;
mod encoder;
mod hidden_area;
mod mask_tracker;
mod outputs;
mod picture;
mod reorder;
mod scaler;
mod source;
mod transcoder;

use std::io::{self, BufRead, Read, Write};

use anyhow::ensure;
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::stage::{MAX_STAGE_MESSAGE_BYTES, StageJob, StageResult};

pub use self::decoder::DecoderBackend;
pub use self::encoder::load_library;
pub use self::transcoder::Transcoder;

/// Answers the jobs on standard input until it ends. The host logs each line of standard error.
pub fn run_stage() -> anyhow::Result<()> {
    // The host's game and broadcast encoder come first. On Windows, the parent sets the priority.
    #[cfg(unix)]
    anyhow::Context::context(rustix::process::nice(5), "cannot lower the media stage's priority")?;
    let backend = match DecoderBackend::from_environment() {
        Ok(backend) => backend,
        Err(error) => {
            return read_jobs()
                .try_for_each(|job| job.and_then(|_| write_result(&Err(format!("{error:#}")))));
        }
    };
    eprintln!("decoding with {}", backend.format_description());
    if cfg!(lacks_assembly) {
        eprintln!(
            "encoding without assembly code; a clean build with nasm would halve its CPU time"
        );
    }
    Transcoder::new(backend).process_jobs(read_jobs(), |result| {
        write_result(&result.map_err(|error| format!("{error:#}")))
    })
}

/// Iterates over the jobs on standard input.
pub fn read_jobs() -> impl Iterator<Item = anyhow::Result<StageJob>> {
    let mut input = io::stdin().lock();
    let mut read_job = move || {
        if input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut prefix = [0; 4];
        input.read_exact(&mut prefix)?;
        let length = u32::from_be_bytes(prefix) as usize;
        ensure!(length <= MAX_STAGE_MESSAGE_BYTES, "job length={length} exceeds the limit");
        let mut message = vec![0; length];
        input.read_exact(&mut message)?;
        Ok(Some(decode(&message)?))
    };
    std::iter::from_fn(move || read_job().transpose())
}

/// Writes the result of the oldest unanswered job to standard output.
pub fn write_result(result: &StageResult) -> anyhow::Result<()> {
    let (reply, mut output) = (encode_wire(result), io::stdout().lock());
    output.write_all(&[&u32::try_from(reply.len())?.to_be_bytes(), &reply[..]].concat())?;
    Ok(output.flush()?)
}
