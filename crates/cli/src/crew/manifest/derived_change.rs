//! Saves operations that are computed from subscriptions, and so are valid only while those stay.

use std::time::Instant;

use serde::Serialize;
use trackmesh_protocol::api::{ChangeRequest, ManifestView};

use super::{ChangeOptions, ChangeReport, compute_fingerprint, has_code, submit_change};
use crate::crew::connection::Connection;

/// Repeats `derive_change` on the newer manifest while its `expected_subscriptions` are outdated,
/// until the timeout. `arguments` identifies the command to its idempotency key.
pub async fn submit_derived_change(
    connection: &Connection,
    session: &str,
    arguments: &impl Serialize,
    ChangeOptions { dry_run, expected_version }: ChangeOptions,
    mut derive_change: impl FnMut(&ManifestView) -> anyhow::Result<ChangeRequest>,
) -> anyhow::Result<ChangeReport> {
    let fingerprint = compute_fingerprint(&(arguments, expected_version))?;
    let start = Instant::now();
    let mut attempt = connection.clone();
    loop {
        let manifest = connection.client.get_manifest(session).await?;
        let change = ChangeRequest { expected_version, ..derive_change(&manifest)? };
        let unconditional = ChangeRequest { expected_subscriptions: Vec::new(), ..change.clone() };
        let change = ChangeRequest { fingerprint: Some(fingerprint.clone()), ..change };
        let result = match submit_change(&attempt, session, change, dry_run).await {
            // Earlier releases bound the key to the operations. A used key saves nothing.
            Err(error) if has_code(&error, "idempotency_key_reused") => {
                submit_change(&attempt, session, unconditional, dry_run).await
            }
            result => result,
        };
        match result {
            Err(error)
                if has_code(&error, "version_conflict")
                    && expected_version.is_none()
                    && start.elapsed() < connection.timeout =>
            {
                // The refusal is stored with its key. A repeated command derives the same keys.
                if let Some(key) = &attempt.idempotency_key {
                    let next_key = compute_fingerprint(key)?;
                    attempt.client = attempt.client.with_idempotency_key(&next_key);
                    attempt.idempotency_key = Some(next_key);
                }
            }
            result => return Ok(result?.compare_with_version(manifest.version)),
        }
    }
}
