//! The file association by the freedesktop.org specifications, in the user's data directory.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

use super::{EXTENSION, FILE_TYPE_NAME};

const MIME_TYPE: &str = "application/x-trackmesh-invitation";
const MIME_FILE: &str = "mime/packages/trackmesh.xml";
const DESKTOP_FILE: &str = "applications/trackmesh.desktop";

pub fn add_association(executable: &Path) -> anyhow::Result<()> {
    let mime_info = format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<mime-info xmlns="http://www.freedesktop.org/standards/shared-mime-info">
  <mime-type type="{MIME_TYPE}">
    <comment>{FILE_TYPE_NAME}</comment>
    <glob pattern="*.{EXTENSION}"/>
  </mime-type>
</mime-info>
"#
    );
    let desktop_entry = format!(
        "[Desktop Entry]\nType=Application\nName=trackmesh\nExec={} %f\nTerminal=true\n\
         NoDisplay=true\nMimeType={MIME_TYPE};\n",
        quote_executable(executable)?
    );
    let directory = find_data_home()?;
    for (name, text) in [(MIME_FILE, mime_info), (DESKTOP_FILE, desktop_entry)] {
        let path = directory.join(name);
        (fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, text)))
            .with_context(|| format!("cannot write {path:?}"))?;
    }
    update_databases(&directory)
}

pub fn remove_association() -> anyhow::Result<()> {
    let directory = find_data_home()?;
    for path in [MIME_FILE, DESKTOP_FILE].map(|name| directory.join(name)) {
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => result.with_context(|| format!("cannot delete {path:?}"))?,
        }
    }
    update_databases(&directory)
}

/// A file manager starts a program without a terminal.
pub fn owns_console() -> bool {
    false
}

fn find_data_home() -> anyhow::Result<PathBuf> {
    dirs::data_local_dir().context("this user has no data directory; set XDG_DATA_HOME")
}

fn update_databases(data_home: &Path) -> anyhow::Result<()> {
    for (program, package, directory) in [
        ("update-mime-database", "shared-mime-info", "mime"),
        ("update-desktop-database", "desktop-file-utils", "applications"),
    ] {
        let status = (Command::new(program).arg(data_home.join(directory)).status())
            .with_context(|| format!("cannot run program={program}; install package={package}"))?;
        ensure!(status.success(), "program={program} failed with {status}");
    }
    Ok(())
}

/// Applies the escapes of an `Exec` argument, then those of a string value.
fn quote_executable(executable: &Path) -> anyhow::Result<String> {
    let mut text = (executable.to_str().filter(|text| !text.contains(char::is_control)))
        .with_context(|| format!("executable={executable:?} must be printable UTF-8"))?
        .replace('%', "%%");
    for character in ['\\', '"', '`', '$'] {
        text = text.replace(character, &format!("\\{character}"));
    }
    Ok(format!("\"{}\"", text.replace('\\', r"\\")))
}
