//! The file association in the user's part of the registry, and the console window.
#![expect(unsafe_code, reason = "two Win32 calls have no safe binding")]

use std::ffi::OsString;
use std::io::ErrorKind;
use std::path::Path;
use std::ptr::null;

use windows_sys::Win32::System::Console::GetConsoleProcessList;
use windows_sys::Win32::UI::Shell::{SHCNE_ASSOCCHANGED, SHCNF_IDLIST, SHChangeNotify};
use winreg::HKCU;

use super::{EXTENSION, FILE_TYPE_NAME};

const CLASSES_KEY: &str = r"Software\Classes";
const PROGRAM_ID: &str = "trackmesh.invitation";

pub fn add_association(executable: &Path) -> anyhow::Result<()> {
    let command =
        OsString::from_iter([r#"""#.as_ref(), executable.as_os_str(), r#"" "%1""#.as_ref()]);
    for (key, value) in [
        (PROGRAM_ID.to_owned(), FILE_TYPE_NAME.into()),
        (format!(r"{PROGRAM_ID}\shell\open\command"), command),
        (format!(".{EXTENSION}"), PROGRAM_ID.into()),
    ] {
        HKCU.create_subkey(format!(r"{CLASSES_KEY}\{key}"))?.0.set_value("", &value)?;
    }
    notify_shell();
    Ok(())
}

pub fn remove_association() -> anyhow::Result<()> {
    for key in [&format!(".{EXTENSION}"), PROGRAM_ID] {
        match HKCU.delete_subkey_all(format!(r"{CLASSES_KEY}\{key}")) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    notify_shell();
    Ok(())
}

fn notify_shell() {
    // SAFETY: This event takes no items.
    unsafe { SHChangeNotify(SHCNE_ASSOCCHANGED as i32, SHCNF_IDLIST, null(), null()) }
}

/// Whether no shell shares this process's console, as after a double click.
pub fn owns_console() -> bool {
    // SAFETY: The list has room for the stated number of process IDs.
    unsafe { GetConsoleProcessList([0].as_mut_ptr(), 1) == 1 }
}
