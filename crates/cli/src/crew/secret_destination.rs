//! The `--output-file` of the commands that issue a secret, which a director cannot show again.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

use anyhow::{Context, ensure};
use clap::Args;
use serde::Serialize;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::{check_replaceable_file, create_secret_file, write_secret_file};

use super::output::Output;

/// Exceeds the blocks of a secret and of the backup of the earlier one.
const RESERVED_BYTES: usize = 32 << 10;

#[derive(Args)]
pub(super) struct SecretDestination {
    /// Write the secret to this file, with mode 0600, instead of printing it
    #[arg(long, value_name = "FILE")]
    output_file: Option<PathBuf>,
}

impl SecretDestination {
    /// Call it before the secret is issued, because an invitation revokes the earlier one.
    pub fn check_output_file(
        &self,
        expected_contents: &str,
        is_expected: impl FnOnce(&[u8]) -> bool,
    ) -> anyhow::Result<()> {
        let Some(path) = &self.output_file else { return Ok(()) };
        check_replaceable_file("output_file", path, expected_contents, |contents| {
            is_expected(
                contents.strip_prefix("\u{feff}".as_bytes()).unwrap_or(contents).trim_ascii(),
            )
        })?;
        check_writable_path(path).with_context(|| format!("cannot write output_file={path:?}"))
    }

    pub fn emit_secret(
        self,
        output: Output,
        response: &impl Serialize,
        secret: &Secret,
    ) -> anyhow::Result<ExitCode> {
        let Some(path) = self.output_file else {
            return output.print_result(response, |_| secret.0.clone());
        };
        let store_secret = || {
            let backup_path =
                create_backup_file(&path).with_context(|| format!("cannot back up {path:?}"))?;
            write_secret_file(&path, &format!("{}\n", secret.0)).map(|()| backup_path)
        };
        let backup_path =
            store_secret().context("the secret was issued but not stored; issue another")?;
        let mut result = serde_json::json!({ "output_file": path.to_string_lossy() });
        let mut text = format!("Wrote {path:?}.");
        if let Some(backup_path) = backup_path {
            result["backup_file"] = backup_path.to_string_lossy().into();
            text += &format!(" Its earlier secret is in {backup_path:?}.");
        }
        output.print_result(&result, |_| text)
    }
}

/// Returns the file that `write_secret_file` replaces, which is the target of a symbolic link.
fn resolve_target(path: &Path) -> io::Result<PathBuf> {
    if path.is_symlink() { path.canonicalize() } else { Ok(path.to_owned()) }
}

/// Also creates the parent directories.
fn check_writable_path(path: &Path) -> anyhow::Result<()> {
    let target = std::path::absolute(resolve_target(path)?)?;
    ensure!(target.is_file() || !target.exists(), "it must be a regular file or a link to one");
    let directory = target.parent().unwrap_or(&target);
    fs::create_dir_all(directory)?;
    // An empty file needs no block, so it can be created on a full disk.
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&[b'\n'; RESERVED_BYTES]).and_then(|()| file.sync_all())?;
    Ok(())
}

/// Copies a secret in `path` to the first free `PATH.~N~`, because it may still be valid.
fn create_backup_file(path: &Path) -> io::Result<Option<PathBuf>> {
    let target = resolve_target(path)?;
    let bytes = if target.exists() { fs::read(&target)? } else { Vec::new() };
    if bytes.trim_ascii().is_empty() {
        return Ok(None);
    }
    let mut number = 1;
    loop {
        let backup_path = target.with_added_extension(format!("~{number}~"));
        match create_secret_file(&backup_path, &String::from_utf8_lossy(&bytes)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return result.map(|()| Some(backup_path)),
        }
    }
}
