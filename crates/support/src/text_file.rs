//! Text files that users write.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};
use trackmesh_protocol::limits::MAX_REQUEST_BYTES;

/// Reads a UTF-8 file, or a UTF-16 file with a byte order mark, and converts CRLF and CR to LF.
///
/// Fails if the file is blank, exceeds [`MAX_REQUEST_BYTES`] or has another encoding.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    read_limited_text_file(path, MAX_REQUEST_BYTES)
}

/// As [`read_text_file`], with another limit.
pub fn read_limited_text_file(path: &Path, max_bytes: usize) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {path:?}"))?;
    ensure!(bytes.len() <= max_bytes, "{path:?} exceeds the limit of {max_bytes} bytes");
    let (text, encoding, malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!malformed, "{path:?} is not valid {}; save it as UTF-8", encoding.name());
    ensure!(!text.trim().is_empty(), "{path:?} is empty");
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}
