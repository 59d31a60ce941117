//! Starts by a double click, or by dragging a file onto the program.

#[cfg_attr(windows, path = "windows.rs")]
#[cfg_attr(not(windows), path = "freedesktop.rs")]
mod platform;

use std::ffi::OsString;
use std::io::{IsTerminal, Write, stderr, stdin, stdout};
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;

const EXTENSION: &str = "trackmesh";
const FILE_TYPE_NAME: &str = "trackmesh invitation";

#[derive(Args)]
pub struct RegisterArguments {
    /// Remove the file association
    #[arg(long)]
    remove: bool,
}

pub fn run_register(arguments: RegisterArguments) -> anyhow::Result<ExitCode> {
    if arguments.remove {
        platform::remove_association().context("cannot remove the file association")?;
        writeln!(stdout(), "Files that end in .{EXTENSION} no longer open with this program.")?;
    } else {
        let executable = std::env::current_exe()?;
        platform::add_association(&executable).context("cannot add the file association")?;
        writeln!(
            stdout(),
            "To join a show, double-click your invitation, a file that ends in .{EXTENSION}.\n\
             It opens with {}. If you move that program, repeat this step.",
            executable.display()
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

enum LaunchKind {
    Command,
    InvitationFile,
    ProgramIcon,
}

pub struct Launch {
    /// The equivalent command line with a subcommand.
    pub argv: Vec<OsString>,
    kind: LaunchKind,
}

impl Launch {
    pub fn interpret(mut argv: Vec<OsString>, build_command: fn() -> clap::Command) -> Self {
        let (kind, inserted_words): (_, &[&str]) = match argv.get(1) {
            None if platform::owns_console() => (LaunchKind::ProgramIcon, &["register"]),
            Some(word) if is_file_argument(word, build_command) => {
                (LaunchKind::InvitationFile, &["host", "--open-page", "--invitation-file"])
            }
            _ => return Self { argv, kind: LaunchKind::Command },
        };
        argv.splice(1..1, inserted_words.iter().map(OsString::from));
        Self { argv, kind }
    }

    /// Waits for Enter if the window may close with this process, and has text to read.
    pub fn keep_window_open(&self, exit_code: ExitCode) {
        let has_message = match self.kind {
            LaunchKind::Command => false,
            LaunchKind::InvitationFile => exit_code != ExitCode::SUCCESS,
            LaunchKind::ProgramIcon => true,
        };
        if has_message && stdin().is_terminal() {
            // The process ends next, whether or not the terminal fails.
            let _ = writeln!(stderr(), "Press Enter to close.")
                .and_then(|()| stdin().read_line(&mut String::new()));
        }
    }
}

/// A subcommand takes precedence over a file of its name, and a misspelled one stays clap's error.
fn is_file_argument(word: &OsString, build_command: fn() -> clap::Command) -> bool {
    let path = Path::new(word);
    !word.as_encoded_bytes().starts_with(b"-")
        && (path.extension().is_some() || path.is_file())
        && word != "help"
        && build_command().find_subcommand(word).is_none()
}
