//! `trackmesh director confirm-restore`.

use std::path::Path;
use std::process::ExitCode;

use trackmesh_client::DirectorClient;
use trackmesh_director::group::GroupFile;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::read_text_file;

const CHECKLIST: &str = "\
Everything after the restored state is lost. Before you confirm:
- Revoke the tokens and invitations above that had been revoked since.
- Repeat each blank, mute, mask, crop and break that the latest backup lacks, and all those of sessions
  that the restore has lost. A host that restarts forgets them.
- Stop each host process that has started since and cannot reach these directors.";

/// Fails if a confirmation is due and `is_confirmed` is false.
pub async fn confirm_restore(
    group: &GroupFile,
    token_file: &Path,
    is_confirmed: bool,
) -> anyhow::Result<ExitCode> {
    let token = Secret(read_text_file(token_file)?.trim().to_owned());
    let client = DirectorClient::new(group.list_director_urls()?, token)?;
    let status = client.get_restore_status().await?;
    if !status.restore_unconfirmed {
        println!("No restore awaits a confirmation.");
        return Ok(ExitCode::SUCCESS);
    }
    println!("Suspended tokens: {}", status.suspended_tokens.join(", "));
    for (session, hosts) in status.suspended_hosts {
        println!("Suspended invitations of {session}: {}", hosts.join(", "));
    }
    anyhow::ensure!(is_confirmed, "nothing was confirmed. {CHECKLIST}\nThen pass --yes.");
    client.confirm_restore().await?;
    println!("Confirmed. These credentials are valid again.");
    Ok(ExitCode::SUCCESS)
}
