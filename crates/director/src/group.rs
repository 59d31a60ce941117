//! The group file, which every replica and operator command shares, and the creation of a group.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use axum::http::uri::Authority;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::keys::{Secret, SecretHash};
use trackmesh_support::tls::{KeyPin, TlsIdentity};
use trackmesh_support::{
    create_secret_file, generate_secret, load_or_create_secret, read_text_file, read_unix_time_us,
};
use url::{Host, Url};

use crate::backup::Backup;
use crate::consensus::storage::Disk;
use crate::consensus::{ReplicaId, ReplicatedState};

const GROUP_FILE_VERSION: u32 = 1;
/// Holds the initial state, inside the data directory, until it is complete.
const STAGING_DIRECTORY_NAME: &str = "incomplete";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupFile {
    version: u32,
    /// Stored in each data directory, so that another group refuses the directory.
    pub group_id: String,
    /// Orders the groups that share `tls`; 0 unless a restore of release 0.2.1 or later wrote it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub restored_at_us: i64,
    /// Authenticates replicas and operator commands.
    pub group_key: Secret,
    #[serde(with = "hex")]
    administrator_token_sha256: [u8; 32],
    /// The first membership. Later, whom a command contacts and a starting replica waits for.
    pub replicas: Vec<String>,
    /// Where browsers reach the replicas, if not at their own addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub console_origins: Vec<String>,
    /// Shared by all replicas. Invitations and director URLs pin its public key.
    pub tls: TlsIdentity,
}

fn is_zero(value: &i64) -> bool {
    *value == 0
}

impl GroupFile {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Self::parse_text(&read_text_file(path)?)
            .with_context(|| format!("invalid group_file={path:?}"))
    }

    fn parse_text(text: &str) -> anyhow::Result<Self> {
        // The full error quotes the faulty line, which may hold the group key.
        let mut group: Self =
            toml::from_str(text).map_err(|error| anyhow::anyhow!("{}", error.message()))?;
        let version = group.version;
        ensure!(version == GROUP_FILE_VERSION, "version={version} must be {GROUP_FILE_VERSION}");
        group.replicas = parse_replica_addresses(&group.replicas)?;
        for origin in &mut group.console_origins {
            *origin = parse_console_origin(origin)?;
        }
        group.tls.create_server_config()?;
        Ok(group)
    }

    pub fn list_director_urls(&self) -> anyhow::Result<Vec<String>> {
        let pin = self.tls.compute_pin()?;
        Ok(self.replicas.iter().map(|address| format_director_url(address, pin)).collect())
    }

    pub fn administrator_token_hash(&self) -> SecretHash {
        SecretHash(self.administrator_token_sha256)
    }
}

pub(crate) fn format_director_url(address: &str, pin: KeyPin) -> String {
    format!("https://{address}#{pin}")
}

/// Validates `HOST:PORT` and returns the form in which addresses are compared.
pub fn parse_replica_address(text: &str) -> anyhow::Result<String> {
    let authority = text.trim().parse::<Authority>().ok();
    let (host, port) = (authority.as_ref())
        .filter(|authority| !authority.as_str().contains('@') && !authority.host().is_empty())
        .and_then(|authority| Some((authority.host(), authority.port_u16()?)))
        .with_context(|| format!("replica address {text:?} must have the form HOST:PORT"))?;
    ensure!(
        port != 0 && !["0.0.0.0", "[::]"].contains(&host),
        "replica address {text:?} must be one that the other replicas can connect to"
    );
    Ok(format!("{}:{port}", host.to_ascii_lowercase()))
}

/// Returns the form in which a browser sends the origin. Tokens go to it, so it must be encrypted
/// or on loopback.
pub(crate) fn parse_console_origin(text: &str) -> anyhow::Result<String> {
    let url =
        Url::parse(text).with_context(|| format!("console_origins has {text:?}, not a URL"))?;
    let is_loopback = match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    };
    let origin = url.origin().ascii_serialization();
    ensure!(
        (url.scheme() == "https" || (url.scheme() == "http" && is_loopback))
            && url.as_str() == format!("{origin}/")
            && origin
                .chars()
                .all(|symbol| symbol.is_ascii_alphanumeric() || "-._:/[]".contains(symbol)),
        "console_origins has {text:?}, expected https://HOST[:PORT], or http:// with a loopback HOST"
    );
    Ok(origin)
}

fn parse_replica_addresses(texts: &[String]) -> anyhow::Result<Vec<String>> {
    ensure!(!texts.is_empty(), "replicas=[] must hold at least one address");
    let mut addresses = BTreeSet::new();
    for text in texts {
        let is_new = addresses.insert(parse_replica_address(text)?);
        ensure!(is_new, "replica address {text:?} is listed twice");
    }
    Ok(addresses.into_iter().collect())
}

pub struct NewGroup {
    pub group_file: PathBuf,
    /// Holds the administrator token; created if missing.
    pub token_file: PathBuf,
    /// The data directory of any one replica, which receives the initial state.
    pub data_directory: PathBuf,
    pub replicas: Vec<String>,
}

impl NewGroup {
    /// Writes the files of a group that starts from `initial_state`. Overwrites nothing.
    pub fn create_files<S: ReplicatedState>(&self, initial_state: &S) -> anyhow::Result<()> {
        let addresses = parse_replica_addresses(&self.replicas)?;
        let host_names = (addresses.iter().filter_map(|address| address.rsplit_once(':')))
            .map(|(host, _)| host.trim_matches(['[', ']']).to_owned());
        let tls = TlsIdentity::generate_self_signed(host_names.collect())?;
        self.write_files(initial_state, tls, Vec::new(), 0)
    }

    /// Keeps the TLS identity of `backup`, so that its invitations remain valid.
    pub fn restore_backup<S: ReplicatedState>(&self, backup: Backup<S>) -> anyhow::Result<()> {
        let restored_at_us = read_unix_time_us().max(backup.restored_at_us + 1);
        self.write_files(&backup.state, backup.tls, backup.console_origins, restored_at_us)
    }

    fn write_files(
        &self,
        initial_state: &impl ReplicatedState,
        tls: TlsIdentity,
        console_origins: Vec<String>,
        restored_at_us: i64,
    ) -> anyhow::Result<()> {
        let Self { group_file, token_file, data_directory, replicas } = self;
        let replicas = parse_replica_addresses(replicas)?;
        let staging_directory = data_directory.join(STAGING_DIRECTORY_NAME);
        // A group file whose initial state is still staged belongs to an attempt that was killed.
        let killed_directory = (GroupFile::read_file(group_file).ok())
            .map(|group| staging_directory.join(group.group_id))
            .filter(|directory| directory.exists());
        let mut lock = None;
        if let Some(directory) = killed_directory {
            lock = lock_directory(data_directory)?;
            if Disk::revert_move(&directory, data_directory)? {
                std::fs::remove_file(group_file)
                    .with_context(|| format!("cannot remove group_file={group_file:?}"))?;
            }
        }
        ensure!(
            !group_file.exists(),
            "group_file={group_file:?} already exists; a group is initialized only once"
        );
        let _lock = if lock.is_some() { lock } else { lock_directory(data_directory)? };
        ensure!(
            !Disk::exists_in(data_directory),
            "data_directory={data_directory:?} already holds the data of a replica"
        );
        let group = GroupFile {
            version: GROUP_FILE_VERSION,
            group_id: format!("{:016x}", rand::random::<u64>()),
            restored_at_us,
            group_key: generate_secret(),
            administrator_token_sha256: load_or_create_secret(token_file)?.compute_hash().0,
            replicas,
            console_origins,
            tls,
        };
        // An attempt that was killed has left it behind.
        std::fs::remove_dir_all(&staging_directory).ok();
        let attempt_directory = staging_directory.join(&group.group_id);
        let result = self.store_group(&group, initial_state, &attempt_directory);
        std::fs::remove_dir_all(attempt_directory).ok();
        std::fs::remove_dir(staging_directory).ok();
        result
    }

    /// Does the long writes first, in `staging_directory`, where a failure blocks no repetition.
    fn store_group(
        &self,
        group: &GroupFile,
        initial_state: &impl ReplicatedState,
        staging_directory: &Path,
    ) -> anyhow::Result<()> {
        let (group_file, text) = (&self.group_file, toml::to_string(group)?);
        let disk = Disk::open_directory(staging_directory)?;
        disk.store_initial_state(&group.group_id, ReplicaId::generate_random(), initial_state)?;
        // Of two concurrent commands, only one continues.
        let result = create_secret_file(group_file, &text)
            .with_context(|| format!("cannot write group_file={group_file:?}"))
            .and_then(|()| Disk::move_files(staging_directory, &self.data_directory));
        if result.is_err() && read_text_file(group_file).is_ok_and(|stored| stored == text) {
            std::fs::remove_file(group_file).ok();
        }
        result
    }
}

/// Excludes another creation, which would take this one for killed. Only Unix can lock a directory.
fn lock_directory(data_directory: &Path) -> anyhow::Result<Option<File>> {
    Disk::create_directory(data_directory)?;
    let lock = cfg!(unix).then(|| File::open(data_directory)).transpose();
    let lock = lock.with_context(|| format!("cannot open data_directory={data_directory:?}"))?;
    let result = lock.as_ref().map(File::try_lock);
    ensure!(
        !matches!(result, Some(Err(TryLockError::WouldBlock))),
        "another command is creating a group in data_directory={data_directory:?}"
    );
    Ok(lock)
}

#[cfg(test)]
mod tests {
    use super::parse_console_origin;

    #[test]
    fn a_console_origin_is_normalized_and_must_be_encrypted_or_on_loopback() {
        for (text, expected) in [
            (" HTTPS://Crew.Example:443/ ", "https://crew.example"),
            ("http://localhost:7401", "http://localhost:7401"),
        ] {
            assert_eq!(parse_console_origin(text).unwrap(), expected);
        }
        for text in
            ["crew.example", "http://crew.example", "https://crew.example/a", "https://*.example"]
        {
            let message = parse_console_origin(text).unwrap_err().to_string();
            assert!(message.contains("console_origins") && message.contains(text), "{message}");
        }
    }
}
