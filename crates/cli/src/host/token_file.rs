//! The default file of the local API's token.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_support::{create_secret_file, read_text_file};

use super::key_file::derive_file_name;

const TOKEN_FILE_NAME: &str = "trackmesh-host.token";
const UNWRITABLE_ERRORS: [ErrorKind; 3] =
    [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem, ErrorKind::StorageFull];

/// Returns `TOKEN_FILE_NAME` in `directory` for the first host that starts there, and a file of its
/// own for each other host or session, so that one's token opens no other.
pub fn select_token_file(directory: &Path, invitation: &Invitation) -> anyhow::Result<PathBuf> {
    let path = directory.join(TOKEN_FILE_NAME);
    let owner_path = path.with_added_extension("owner");
    let own_name = Path::new(&derive_file_name(invitation)).with_extension("token");
    let owner = own_name.to_string_lossy();
    if !owner_path.exists() {
        match create_secret_file(&owner_path, &owner) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            // The host could not create a token of its own there either.
            Err(error) if UNWRITABLE_ERRORS.contains(&error.kind()) && path.exists() => {}
            result => result.with_context(|| format!("cannot create {owner_path:?}"))?,
        }
    }
    let is_foreign = owner_path.exists() && read_text_file(&owner_path)?.trim() != owner;
    Ok(if is_foreign { directory.join(&own_name) } else { path })
}

#[cfg(test)]
mod tests {
    use trackmesh_protocol::keys::Secret;
    use trackmesh_support::{generate_secret, load_or_create_secret};

    use super::*;

    fn load_token(directory: &Path, session: &str, host: &str) -> String {
        let (session, host, secret) = (session.into(), host.into(), generate_secret());
        let invitation = Invitation { director_urls: vec![], session, host, secret };
        load_or_create_secret(&select_token_file(directory, &invitation).unwrap()).unwrap().0
    }

    #[test]
    fn each_host_of_each_session_keeps_its_own_token() {
        let directory = tempfile::tempdir().unwrap();
        let load_tokens = || {
            [("friday", "aoi"), ("friday", "luna"), ("monday", "aoi")]
                .map(|(session, host)| load_token(directory.path(), session, host))
        };
        let [first, second, third] = load_tokens();
        assert!(first != second && second != third && first != third);
        assert_eq!(
            load_or_create_secret(&directory.path().join(TOKEN_FILE_NAME)).unwrap().0,
            first
        );
        assert_eq!(load_tokens(), [first, second, third]);
    }

    #[test]
    fn a_token_of_an_earlier_release_serves_only_the_first_host() {
        let directory = tempfile::tempdir().unwrap();
        let Secret(token) = load_or_create_secret(&directory.path().join(TOKEN_FILE_NAME)).unwrap();
        let has_token = |host| load_token(directory.path(), "friday", host) == token;
        assert_eq!(["aoi", "luna", "aoi"].map(has_token), [true, false, true]);
    }
}
