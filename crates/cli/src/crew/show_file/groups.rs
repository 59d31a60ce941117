//! Seats and groups: `@NAME` stands for one host or for several.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use trackmesh_protocol::limits::MAX_HOSTS_PER_SESSION;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::validation::validate_name;

pub(super) const GROUP_PREFIX: char = '@';
const MAX_GROUPS: usize = 10_000;
const MAX_DEPTH: usize = 16;

/// The hosts of each seat and group, in order, by its folded name.
pub(super) struct Groups(BTreeMap<String, Vec<String>>);

impl Groups {
    pub fn resolve(
        seats: BTreeMap<String, String>,
        groups: BTreeMap<String, Vec<String>>,
    ) -> anyhow::Result<Self> {
        let mut definitions = BTreeMap::new();
        for (name, host) in &seats {
            ensure!(!host.starts_with(GROUP_PREFIX), "seats.{name}={host:?} must be a host");
        }
        for (name, members) in
            seats.into_iter().map(|(name, host)| (name, vec![host])).chain(groups)
        {
            validate_name("group", &name)?;
            let previous = definitions.insert(fold_name(&name), members);
            ensure!(previous.is_none(), "group={name:?} is defined twice");
        }
        let group_count = definitions.len();
        ensure!(group_count <= MAX_GROUPS, "group_count={group_count} exceeds {MAX_GROUPS}");
        let mut groups = Self(BTreeMap::new());
        for name in definitions.keys() {
            groups.resolve_group(name, &definitions, 0)?;
        }
        Ok(groups)
    }

    fn resolve_group(
        &mut self,
        name: &str,
        definitions: &BTreeMap<String, Vec<String>>,
        depth: usize,
    ) -> anyhow::Result<Vec<String>> {
        let key = fold_name(name);
        if let Some(hosts) = self.0.get(&key) {
            return Ok(hosts.clone());
        }
        ensure!(depth < MAX_DEPTH, "group={name:?} contains itself, or over {MAX_DEPTH} levels");
        let (mut hosts, mut folded_names) = (Vec::new(), BTreeSet::new());
        for member in definitions.get(&key).with_context(|| describe_unknown_group(name))? {
            let members = match member.strip_prefix(GROUP_PREFIX) {
                Some(group) => self.resolve_group(group, definitions, depth + 1)?,
                None => vec![member.clone()],
            };
            hosts.extend(members.into_iter().filter(|host| folded_names.insert(fold_name(host))));
            if hosts.len() > MAX_HOSTS_PER_SESSION {
                bail!("group={name:?} has over {MAX_HOSTS_PER_SESSION} hosts");
            }
        }
        self.0.insert(key, hosts.clone());
        Ok(hosts)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A host's name may start with the prefix in a file without seats and groups.
    pub fn is_group(&self, name: &str) -> bool {
        name.starts_with(GROUP_PREFIX) && !self.is_empty()
    }

    /// Returns the hosts of `@GROUP`, or else the host `name`.
    pub fn list_hosts(&self, name: &str) -> anyhow::Result<Vec<String>> {
        match name.strip_prefix(GROUP_PREFIX).filter(|_| self.is_group(name)) {
            Some(group) => self
                .0
                .get(&fold_name(group))
                .cloned()
                .with_context(|| describe_unknown_group(group)),
            None => Ok(vec![name.to_owned()]),
        }
    }

    /// Returns the tracks of `@GROUP/TRACK`, or else the track `name`.
    pub fn list_tracks(&self, name: &str) -> anyhow::Result<Vec<String>> {
        let (publisher, suffix) = name.split_at(name.find('/').unwrap_or(name.len()));
        Ok(self.list_hosts(publisher)?.into_iter().map(|host| host + suffix).collect())
    }
}

fn describe_unknown_group(name: &str) -> String {
    format!("group={name:?} is in neither [seats] nor [groups]")
}

/// Returns the `HOST` of `HOST/TRACK`.
pub(super) fn get_publisher(track: &str) -> &str {
    track.split_once('/').map_or(track, |(host, _)| host)
}
