//! Seats and groups: `@NAME` stands for one host or for several.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use trackmesh_protocol::limits::MAX_HOSTS_PER_SESSION;
use trackmesh_protocol::name::{fold_name, validate_spelling_length, validate_track_length};
use trackmesh_protocol::validation::validate_name;

pub(super) const GROUP_PREFIX: char = '@';
const MAX_GROUPS: usize = 10_000;
const MAX_DEPTH: usize = 16;

/// An export names its groups with this and a number.
pub(super) const EXPORTED_GROUP_STEM: &str = "group-";

#[derive(Default)]
pub(super) struct Groups {
    /// The hosts of each seat and group, in order, by its folded name.
    hosts: BTreeMap<String, Vec<String>>,
    /// The first spelling of each member, by its folded name.
    spellings: BTreeMap<String, String>,
    /// Whether all groups have the names of an export.
    is_exported: bool,
}

/// Returns the folded `NAME` of `@NAME`, whose prefix may also be full-width.
pub(super) fn strip_group_prefix(name: &str) -> Option<String> {
    fold_name(name).strip_prefix(GROUP_PREFIX).map(|name| name.trim_start().to_owned())
}

impl Groups {
    pub fn resolve(
        seats: BTreeMap<String, String>,
        groups: BTreeMap<String, Vec<String>>,
    ) -> anyhow::Result<Self> {
        let mut definitions = BTreeMap::new();
        for (name, host) in &seats {
            ensure!(strip_group_prefix(host).is_none(), "seats.{name}={host:?} must be a host");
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
        let is_exported = definitions.keys().all(|name| name.starts_with(EXPORTED_GROUP_STEM));
        let mut groups = Self { is_exported, ..Self::default() };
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
        if let Some(hosts) = self.hosts.get(&key) {
            return Ok(hosts.clone());
        }
        ensure!(depth < MAX_DEPTH, "group={name:?} contains itself, or over {MAX_DEPTH} levels");
        let (mut hosts, mut folded_names) = (Vec::new(), BTreeSet::new());
        for member in definitions.get(&key).with_context(|| describe_unknown_group(name))? {
            let members = match self.find_group_name(member) {
                Some(group) => self.resolve_group(&group, definitions, depth + 1)?,
                None => {
                    validate_spelling_length("host", member)?;
                    vec![self.spellings.entry(fold_name(member)).or_insert(member.clone()).clone()]
                }
            };
            hosts.extend(members.into_iter().filter(|host| folded_names.insert(fold_name(host))));
            if hosts.len() > MAX_HOSTS_PER_SESSION {
                bail!("group={name:?} has over {MAX_HOSTS_PER_SESSION} hosts");
            }
        }
        self.hosts.insert(key, hosts.clone());
        Ok(hosts)
    }

    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// Release 0.3.0 exported groups beside hosts whose names start with another form of the prefix.
    fn find_group_name(&self, name: &str) -> Option<String> {
        strip_group_prefix(name).filter(|group| {
            !self.is_exported
                || name.starts_with(GROUP_PREFIX)
                || group.starts_with(EXPORTED_GROUP_STEM)
        })
    }

    /// A host's name may start with the prefix in a file without seats and groups.
    pub fn is_group(&self, name: &str) -> bool {
        !self.is_empty() && self.find_group_name(name).is_some()
    }

    /// Returns the hosts of `@GROUP`, or else the host `name` as the groups spell it.
    pub fn list_hosts(&self, name: &str) -> anyhow::Result<Vec<String>> {
        if self.is_empty() {
            return Ok(vec![name.to_owned()]);
        }
        match self.find_group_name(name) {
            Some(group) => {
                self.hosts.get(&group).cloned().with_context(|| describe_unknown_group(&group))
            }
            None => Ok(vec![self.spellings.get(&fold_name(name)).map_or(name, |it| it).to_owned()]),
        }
    }

    /// Returns the tracks of `@GROUP/TRACK`, or else the track `name`.
    pub fn list_tracks(&self, name: &str) -> anyhow::Result<Vec<String>> {
        validate_track_length("track", name)?;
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
