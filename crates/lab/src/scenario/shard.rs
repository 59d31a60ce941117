//! Divides the sessions of a scenario among machines.

use std::cmp::Reverse;

use anyhow::{Result, ensure};

use super::{Scenario, SessionSettings};
use crate::control_hosts::Shard;
use crate::fault::{FaultKind, Victim};

impl SessionSettings {
    /// Returns the name of each session that these settings create.
    pub(super) fn list_names(&self) -> impl Iterator<Item = String> {
        let (prefix, count) = (self.name.as_deref().unwrap_or("show"), self.count.unwrap_or(1));
        (0..count).map(move |index| match count {
            1 => prefix.to_owned(),
            _ => format!("{prefix}-{index}"),
        })
    }

    fn count_hosts(&self) -> usize {
        self.hosts.len() + self.generator.as_ref().map_or(0, |generator| generator.host_count)
    }
}

impl Scenario {
    pub fn list_session_names(&self) -> Vec<String> {
        self.sessions.iter().flat_map(SessionSettings::list_names).collect()
    }

    /// Keeps the sessions of `shard`. Each session, the largest first, goes to the shard that has
    /// the fewest hosts.
    pub fn select_shard(mut self, shard: Shard) -> Result<Self> {
        ensure!(
            self.pool_machines.is_empty(),
            "pool_machines cannot be divided among machines, whose hosts listen on loopback"
        );
        for (index, fault) in self.faults.iter().enumerate() {
            let cuts_replicas =
                fault.kind == FaultKind::Partition && fault.victims.iter().all(Victim::is_replica);
            ensure!(
                fault.every_session || cuts_replicas,
                "faults[{index}] with kind={} cannot be divided among machines; expected \
                 every_session = true, or a partition of replicas",
                fault.kind
            );
        }
        let mut sessions = Vec::new();
        for settings in &self.sessions {
            let create_session =
                |name| SessionSettings { name: Some(name), count: None, ..settings.clone() };
            sessions.extend(settings.list_names().map(create_session));
        }
        ensure!(
            shard.count as usize <= sessions.len(),
            "shard_count={} exceeds the {} sessions of the scenario",
            shard.count,
            sessions.len()
        );
        sessions.sort_by_key(|session| Reverse(session.count_hosts()));
        let mut host_counts = vec![0; shard.count as usize];
        sessions.retain(|session| {
            let index = (0..shard.count).min_by_key(|index| host_counts[*index as usize]);
            host_counts[index.unwrap_or(0) as usize] += session.count_hosts();
            index == Some(shard.index)
        });
        self.sessions = sessions;
        Ok(self)
    }
}
