//! Generation and storage of secrets.

#[cfg(windows)]
mod windows;

use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use tempfile::NamedTempFile;
use trackmesh_protocol::keys::Secret;

use crate::read_text_file;

/// Returns 32 random bytes as 64 hexadecimal digits.
pub fn generate_secret() -> Secret {
    Secret(hex::encode(rand::random::<[u8; 32]>()))
}

/// Reads a secret without its surrounding whitespace.
pub fn read_secret_file(path: &Path) -> anyhow::Result<Secret> {
    Ok(Secret(read_text_file(path)?.trim().to_owned()))
}

/// Atomically creates or replaces `path` for its owner only, and creates its parent directories.
/// Replaces the target of a symbolic link, not the link.
pub fn write_secret_file(
    path: &Path,
    contents: &(impl AsRef<[u8]> + ?Sized),
) -> anyhow::Result<()> {
    let target = match path.symlink_metadata() {
        Ok(_) => {
            (path.canonicalize().ok().filter(|target| target.is_file())).with_context(|| {
                format!("cannot write {path:?}: it must be a regular file or a link to one")
            })?
        }
        Err(_) => path.to_owned(),
    };
    write_durably(&target, contents.as_ref(), |file| file.persist(&target))
        .with_context(|| format!("cannot write {path:?}"))
}

/// As [`write_secret_file`], but fails if `path` exists.
pub fn create_secret_file(path: &Path, contents: &str) -> io::Result<()> {
    write_durably(path, contents.as_bytes(), |file| file.persist_noclobber(path))
}

/// Reads the secret in `path`, after storing one from [`generate_secret`] if the file is missing.
pub fn load_or_create_secret(path: &Path) -> anyhow::Result<Secret> {
    if !path.exists() {
        let contents = format!("{}\n", generate_secret().0);
        match create_secret_file(path, &contents) {
            // Another process created the file first.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => result.with_context(|| format!("cannot create {path:?}"))?,
        }
    }
    read_secret_file(path)
}

/// Writes `contents` to a temporary file beside `path`, which `rename_file` moves to `path`.
fn write_durably(
    path: &Path,
    contents: &[u8],
    rename_file: impl FnOnce(NamedTempFile) -> Result<std::fs::File, tempfile::PersistError>,
) -> io::Result<()> {
    let absolute_path = std::path::absolute(path)?;
    let directory = absolute_path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    crate::create_durable_directory(&mut std::fs::DirBuilder::new(), directory)?;
    // `tempfile` creates files with mode 0600.
    #[cfg(unix)]
    let mut file = NamedTempFile::new_in(directory)?;
    #[cfg(windows)]
    let mut file = tempfile::Builder::new().make_in(directory, windows::create_private_file)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    rename_file(file)?;
    #[cfg(unix)]
    std::fs::File::open(directory)?.sync_all()?;
    Ok(())
}

#[cfg(all(test, unix))]
mod tests {
    use super::write_secret_file;

    #[test]
    fn a_symbolic_link_is_followed_and_a_special_file_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link, socket] =
            ["target", "link", "socket"].map(|name| directory.path().join(name));
        std::fs::write(&target, "old").unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        write_secret_file(&link, "new").unwrap();
        assert_eq!(std::fs::read_to_string(&target).unwrap(), "new");

        std::fs::remove_file(target).unwrap();
        std::os::unix::net::UnixListener::bind(&socket).unwrap();
        for path in [link, socket] {
            let error = write_secret_file(&path, "new").unwrap_err();
            assert!(error.to_string().contains("regular file"), "{error}");
        }
    }
}
