//! The media stage: decodes one H.264 stream, blackens what edits hide, and encodes renditions.
//!
//! A host runs it as a child process, so that a codec that crashes or hangs stops nothing else.
//! The host decides what to encode; [`trackmesh_protocol::stage`] has the messages.

mod byte_budget;
mod decoder;
mod encoder;
mod hidden_area;
mod mask_refresh;
mod mask_verifier;
mod picture;
mod recovery;
mod transcoder;

use std::io::{self, BufRead, Read, Write};

use anyhow::{Context, ensure};
use openh264::OpenH264API;
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::stage::{MAX_STAGE_MESSAGE_BYTES, StageResult};

pub use self::transcoder::Transcoder;

/// Answers the jobs on standard input until it ends.
pub fn run_stage() -> anyhow::Result<()> {
    // The host's game and broadcast encoder come first. On Windows, the parent sets the priority.
    #[cfg(unix)]
    rustix::process::nice(5).context("cannot lower the priority of the media stage")?;
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let mut transcoder = Transcoder::default();
    while !input.fill_buf()?.is_empty() {
        let mut prefix = [0; 4];
        input.read_exact(&mut prefix)?;
        let length = u32::from_be_bytes(prefix) as usize;
        ensure!(length <= MAX_STAGE_MESSAGE_BYTES, "job length={length} exceeds the limit");
        let mut message = vec![0; length];
        input.read_exact(&mut message)?;
        let result: StageResult =
            transcoder.process_job(decode(&message)?).map_err(|error| format!("{error:#}"));
        let reply = encode_wire(&result);
        output.write_all(&[&u32::try_from(reply.len())?.to_be_bytes(), &reply[..]].concat())?;
        output.flush()?;
    }
    Ok(())
}

#[cfg(feature = "cisco")]
fn load_library() -> anyhow::Result<OpenH264API> {
    const VARIABLE: &str = "TRACKMESH_OPENH264_LIBRARY";
    let path = std::env::var_os(VARIABLE)
        .with_context(|| format!("{VARIABLE} must be the path of Cisco's OpenH264 2.6.0"))?;
    OpenH264API::from_blob_path(&path).with_context(|| format!("cannot load {VARIABLE}={path:?}"))
}

#[cfg(not(feature = "cisco"))]
fn load_library() -> anyhow::Result<OpenH264API> {
    Ok(OpenH264API::from_source())
}
