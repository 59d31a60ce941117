//! Keeps a mistyped output path from destroying a file of another kind.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use anyhow::{Context, ensure};

const MAX_PREFIX_BYTES: u64 = 1024;

/// Fails if `path` is a regular file that holds data, unless `is_expected` accepts its first
/// 1,024 bytes. The error names `parameter` and `expected_contents`.
pub fn check_replaceable_file(
    parameter: &str,
    path: &Path,
    expected_contents: &str,
    is_expected: impl FnOnce(&[u8]) -> bool,
) -> anyhow::Result<()> {
    let check_contents = || -> io::Result<bool> {
        let (mut reader, mut prefix) = (BufReader::new(File::open(path)?), Vec::new());
        reader.by_ref().take(MAX_PREFIX_BYTES).read_to_end(&mut prefix)?;
        Ok(is_expected(&prefix) || is_blank(prefix.chain(reader))?)
    };
    ensure!(
        !path.is_file()
            || check_contents().with_context(|| format!("cannot read {parameter}={path:?}"))?,
        "{parameter}={path:?} exists and is not {expected_contents}; choose another path or remove \
         the file"
    );
    Ok(())
}

/// A crash or a disk fault can leave a file that holds only zeros.
fn is_blank(reader: impl io::BufRead) -> io::Result<bool> {
    let is_blank_byte = |byte: &u8| *byte == 0 || byte.is_ascii_whitespace();
    let data_byte = reader.bytes().find(|byte| !byte.as_ref().is_ok_and(is_blank_byte));
    Ok(data_byte.transpose()?.is_none())
}
