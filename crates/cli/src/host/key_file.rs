//! Where a host keeps its private key, and beside it the state that outlasts its process.

use std::fs::DirBuilder;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use hex::FromHex;
use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::{PrivateKey, Secret};
use trackmesh_support::{load_or_create_secret, read_secret_file, write_secret_file};

/// The default of releases before 0.3.0, in the working directory.
const LOCAL_KEY_FILE: &str = "trackmesh-host.key";

pub struct KeyFile {
    pub path: PathBuf,
    pub key: PrivateKey,
    /// The file in the data directory, if this process created it.
    created_path: Option<PathBuf>,
}

impl KeyFile {
    /// Without an `explicit_path`, the data directory has one key for each host of each session.
    /// That key starts as a copy of `LOCAL_KEY_FILE` if there is one, which then stays in use with
    /// the state beside it.
    pub fn open(explicit_path: Option<PathBuf>, invitation: &Invitation) -> anyhow::Result<Self> {
        if let Some(path) = explicit_path {
            return Self::load(path, None);
        }
        let stored_path = match create_data_directory() {
            Ok(directory) => directory.join(derive_file_name(invitation)),
            Err(error) => {
                tracing::info!("using key_file={LOCAL_KEY_FILE:?}: {error:#}");
                return Self::load(LOCAL_KEY_FILE.into(), None);
            }
        };
        let created_path = (!stored_path.exists()).then(|| stored_path.clone());
        let local_path = Path::new(LOCAL_KEY_FILE);
        if local_path.exists() {
            let local_key = read_secret_file(local_path)?;
            if created_path.is_some() || read_secret_file(&stored_path)? == local_key {
                let key_file = Self::load(local_path.into(), created_path)?;
                if let Some(path) = &key_file.created_path {
                    write_secret_file(path, &format!("{}\n", local_key.0))?;
                }
                return Ok(key_file);
            }
        }
        Self::load(stored_path, created_path)
    }

    fn load(path: PathBuf, created_path: Option<PathBuf>) -> anyhow::Result<Self> {
        let key = (FromHex::from_hex(load_or_create_secret(&path)?.0).ok().map(PrivateKey))
            .with_context(|| format!("key_file={path:?} must contain 64 hexadecimal digits"))?;
        Ok(Self { path, key, created_path })
    }

    /// If `error` says that the invitation belongs to another key, adds what to do, and deletes the
    /// key that this process stored, so that it does not take precedence over the right one.
    pub fn handle_rejection(&self, error: anyhow::Error) -> anyhow::Error {
        if !error.downcast_ref().is_some_and(Rejection::is_key_mismatch) {
            return error;
        }
        if let Some(Err(error)) = self.created_path.as_ref().map(std::fs::remove_file) {
            tracing::warn!("cannot delete the rejected key {:?}: {error}", self.created_path);
        }
        anyhow!(
            "{error} than key_file={:?}. Ask the crew for a new invitation. Or start as you did when \
             you first joined: on that computer, as that user, and with the same --key-file or in \
             the directory that has {LOCAL_KEY_FILE}",
            self.path
        )
    }
}

/// Returns `trackmesh` in `%LOCALAPPDATA%` or `$XDG_DATA_HOME`.
pub fn create_data_directory() -> anyhow::Result<PathBuf> {
    let path = dirs::data_local_dir().context("this user has no data directory")?.join("trackmesh");
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    (trackmesh_support::create_durable_directory(&mut builder, &path)
        .and_then(|()| tempfile::tempfile_in(&path)))
    .with_context(|| format!("cannot write to data_directory={path:?}"))?;
    Ok(path)
}

/// Equal for all invitations of one host, so that a new one keeps the host's state. The pin tells
/// replica groups apart. Names may have characters that a file name may not.
pub fn derive_file_name(Invitation { director_urls, session, host, .. }: &Invitation) -> String {
    let pin = director_urls.iter().find_map(|url| url.split_once('#')).unwrap_or_default().1;
    let hash = Secret([pin, session, host].join("\n")).compute_hash();
    format!("host-{}.key", hex::encode(&hash.0[..8]))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::{Command, exit};

    use super::*;

    /// Makes the test act as one start of a host. Its value says whether a director answers.
    const START_VARIABLE: &str = "TRACKMESH_TEST_HAS_DIRECTOR";
    const JOINED_KEY: [u8; 32] = [7; 32];
    const REFUSED_EXIT_CODE: i32 = 3;

    fn run_start(has_director: bool) -> ! {
        let (session, host, secret) = ("show".into(), "aoi".into(), Secret("secret".into()));
        let invitation = Invitation { director_urls: Vec::new(), session, host, secret };
        let key_file = KeyFile::open(None, &invitation).unwrap();
        if key_file.key.0 == JOINED_KEY {
            exit(0);
        }
        if has_director {
            let rejection = Rejection::Unauthorized(Rejection::KEY_MISMATCH_REASON.into());
            _ = key_file.handle_rejection(rejection.into());
        }
        exit(REFUSED_EXIT_CODE)
    }

    /// Each start is a child process, because it needs its own directories.
    #[test]
    #[should_panic(expected = "a key that never joined shadows that of the working directory")]
    fn known_issue_a_start_from_another_directory_locks_out_the_key_of_an_earlier_release() {
        if let Ok(has_director) = std::env::var(START_VARIABLE) {
            run_start(has_director.parse().unwrap());
        }
        let [data, own, other] = [0; 3].map(|_| tempfile::tempdir().unwrap());
        write_secret_file(&own.path().join(LOCAL_KEY_FILE), &hex::encode(JOINED_KEY)).unwrap();
        let exit_codes =
            [(&other, false), (&own, true), (&own, true)].map(|(directory, has_director)| {
                let mut command = Command::new(std::env::current_exe().unwrap());
                command.arg("known_issue_a_start_from_another_directory").current_dir(directory);
                command
                    .env("XDG_DATA_HOME", data.path())
                    .env(START_VARIABLE, has_director.to_string());
                command.output().unwrap().status.code().unwrap()
            });
        assert_eq!(exit_codes[0], REFUSED_EXIT_CODE);
        assert_ne!(
            exit_codes[2], REFUSED_EXIT_CODE,
            "a key that never joined shadows that of the working directory"
        );
    }
}
