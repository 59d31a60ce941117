//! `trackmesh status --follow`, which also reports what happened while it had no feed.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use trackmesh_client::ClientError;
use trackmesh_protocol::api::{EditView, SessionEvent};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;

use super::{format_event, format_status};
use crate::crew::connection::Connection;

pub(super) struct Follower<'a> {
    pub connection: &'a Connection,
    pub session: &'a str,
    pub list_links: bool,
}

/// The state of the session up to which the output is complete.
struct ReportedState {
    created_at: SessionTimestamp,
    version: u64,
    edits: BTreeMap<EditId, EditView>,
}

impl Follower<'_> {
    /// Prints the status and each event, on one replica after another, until the session ends.
    pub async fn follow_session(&self) -> anyhow::Result<()> {
        let mut reported = None;
        if let Err(error) = self.follow_feeds(&mut reported).await {
            let has_ended = matches!(
                error.downcast_ref(),
                Some(ClientError::Problem(problem)) if problem.code == "not_found"
            );
            if !has_ended || reported.is_none() {
                return Err(error);
            }
        }
        self.print_event(&SessionEvent::SessionEnded)
    }

    async fn follow_feeds(&self, reported: &mut Option<ReportedState>) -> anyhow::Result<()> {
        loop {
            let mut events = self.connection.client.watch_events(self.session).await?;
            while let Some(event) = events.next().await {
                let event = match event {
                    Err(ClientError::Http(_)) => break,
                    event => event?,
                };
                match (&event, reported.as_mut()) {
                    (SessionEvent::SessionEnded, _) => return Ok(()),
                    (SessionEvent::Synchronized { manifest_version, .. }, _) => {
                        let is_same_session = self.report_gap(reported, *manifest_version).await?;
                        if !is_same_session {
                            return Ok(());
                        }
                    }
                    (SessionEvent::ManifestChanged(change), Some(state)) => {
                        state.version = change.version
                    }
                    (SessionEvent::EditChanged(edit), Some(state)) => {
                        _ = state.edits.insert(edit.id, edit.clone())
                    }
                    _ => {}
                }
                self.print_event(&event)?;
            }
        }
    }

    /// Prints the missed changes up to `version`, the missed edits and the current status.
    /// Returns false if another session has taken the name.
    async fn report_gap(
        &self,
        reported: &mut Option<ReportedState>,
        version: u64,
    ) -> anyhow::Result<bool> {
        let Connection { client, output, .. } = self.connection;
        let status = client.get_status(self.session).await?;
        let edits = client.list_edits(self.session).await?.edits;
        if let Some(previous) = reported {
            if previous.created_at != status.created_at_us {
                return Ok(false);
            }
            let after_version = Some(previous.version.saturating_sub(1));
            let changes =
                client.get_history(self.session, after_version, usize::MAX).await?.changes;
            if let Some(oldest) =
                changes.first().filter(|oldest| oldest.version > previous.version + 1)
            {
                eprintln!(
                    "the history has no change from version={} until version={}; changes may be missing",
                    previous.version, oldest.version
                );
            }
            let missed_versions = previous.version + 1..=version;
            let changes =
                changes.into_iter().filter(|change| missed_versions.contains(&change.version));
            let edits = edits.iter().filter(|edit| previous.edits.get(&edit.id) != Some(edit));
            (changes.map(SessionEvent::ManifestChanged))
                .chain(edits.cloned().map(SessionEvent::EditChanged))
                .try_for_each(|event| self.print_event(&event))?;
        }
        output.print_result(&status, |status| format_status(status, self.list_links))?;
        let edits = edits.into_iter().map(|edit| (edit.id, edit)).collect();
        *reported = Some(ReportedState { created_at: status.created_at_us, version, edits });
        Ok(true)
    }

    fn print_event(&self, event: &SessionEvent) -> anyhow::Result<()> {
        self.connection.output.print_result(event, format_event).map(drop)
    }
}
