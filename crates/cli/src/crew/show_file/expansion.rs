//! Turns a file's seats, groups and shared layouts into what each host has.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::SceneSubscription;
use trackmesh_protocol::name::fold_name;

use super::groups::{Groups, get_publisher};
use super::shared_layout::LayoutEntry;
use super::{ShowFile, ShowHost, ShowSceneHost, Subscriptions, WrittenHost, WrittenShow};

/// The most subscriptions, slots and tracks that a file's groups and shared layouts may add.
const MAX_EXPANDED_COUNT: usize = 2_000_000;

struct Expansion {
    groups: Groups,
    /// By folded name.
    layouts: BTreeMap<String, Layout>,
    expanded_count: usize,
}

impl WrittenShow {
    pub(super) fn expand_groups(self) -> anyhow::Result<ShowFile> {
        let groups = Groups::resolve(self.seats, self.groups)?;
        let mut expansion = Expansion { groups, layouts: BTreeMap::new(), expanded_count: 0 };
        for (name, layout) in self.layouts {
            let layout = layout.expand_slots(&expansion.groups);
            let layout = layout.with_context(|| format!("invalid layouts.{name}"))?;
            expansion.add_to_count(layout.slots.len())?;
            let previous = expansion.layouts.insert(fold_name(&name), layout);
            ensure!(previous.is_none(), "layout={name:?} is defined twice");
        }
        let hosts = self.hosts.map(|tables| expansion.expand_tables(tables)).transpose();
        let hosts = hosts.context("invalid hosts")?;
        let mut scenes = BTreeMap::new();
        for (name, tables) in self.scenes {
            let tables =
                tables.into_iter().map(|(key, ShowSceneHost { subscriptions, layout })| {
                    (key, WrittenHost { subscriptions, layout, ..WrittenHost::default() })
                });
            let hosts = expansion.expand_tables(tables.collect());
            let hosts = hosts.with_context(|| format!("invalid scenes.{name}"))?.into_iter();
            let hosts = hosts.map(|(name, ShowHost { subscriptions, layout, .. })| {
                (name, ShowSceneHost { subscriptions, layout })
            });
            scenes.insert(name, hosts.collect());
        }
        Ok(ShowFile {
            format_version: self.format_version,
            current_scene: self.current_scene,
            hosts_on_scene: self.hosts_on_scene,
            composition_digests: self.composition_digests,
            hosts,
            scenes,
            ..ShowFile::default()
        })
    }
}

/// Orders values so that the more specific ones come later: a larger group, a smaller one, a host.
type Specificity = (Reverse<usize>, bool);

/// Applies `values` from the least specific to the most. Fails if the order of equally specific ones
/// matters.
fn merge_values<T, M: Default + PartialEq>(
    mut values: Vec<(Specificity, T)>,
    apply_value: impl Fn(&mut M, &T),
) -> Option<M> {
    let [merged, reversed] = [(); 2].map(|()| {
        values.reverse();
        values.sort_by_key(|(specificity, _)| *specificity);
        let mut merged = M::default();
        values.iter().for_each(|(_, value)| apply_value(&mut merged, value));
        merged
    });
    (merged == reversed).then_some(merged)
}

impl Expansion {
    fn add_to_count(&mut self, count: usize) -> anyhow::Result<()> {
        self.expanded_count += count;
        ensure!(
            self.expanded_count <= MAX_EXPANDED_COUNT,
            "groups and layouts add over {MAX_EXPANDED_COUNT} subscriptions, slots and tracks"
        );
        Ok(())
    }

    /// `tables` is by host or group.
    fn expand_tables(
        &mut self,
        mut tables: BTreeMap<String, WrittenHost>,
    ) -> anyhow::Result<BTreeMap<String, ShowHost>> {
        for table in tables.values_mut() {
            table.subscriptions = self.expand_subscriptions(&table.subscriptions)?;
        }
        let mut host_tables = BTreeMap::<_, Vec<_>>::new();
        for (key, table) in &tables {
            let (hosts, is_group) = (self.groups.list_hosts(key)?, self.groups.is_group(key));
            if is_group {
                let count = 1 + table.subscriptions.0.len() + table.tracks.len();
                self.add_to_count(hosts.len() * count)?;
            }
            let specificity = (Reverse(hosts.len()), !is_group);
            for host in hosts {
                host_tables.entry(host).or_default().push((specificity, table));
            }
        }
        let expand_host = |(name, tables): (String, Vec<(_, &WrittenHost)>)| {
            let host =
                merge_values(tables, |host: &mut WrittenHost, table| host.apply_table(table));
            let host = host.with_context(|| {
                format!("two groups of equal size give host={name:?} different values")
            })?;
            let host = self.complete_host(&name, host)?;
            Ok((name, host))
        };
        host_tables.into_iter().map(expand_host).collect()
    }

    fn expand_subscriptions(&mut self, written: &Subscriptions) -> anyhow::Result<Subscriptions> {
        let mut values = Vec::new();
        for (key, subscription) in &written.0 {
            let (tracks, is_group) = (self.groups.list_tracks(key)?, self.groups.is_group(key));
            self.add_to_count(if is_group { tracks.len() } else { 0 })?;
            let specificity = (Reverse(tracks.len()), !is_group);
            let build_value = |track| (specificity, SceneSubscription { track, ..*subscription });
            values.extend(tracks.into_iter().map(build_value));
        }
        merge_values(values, |merged: &mut Subscriptions, value| drop(merged.insert(value.clone())))
            .context("two groups of equal size give a track different subscriptions")
    }

    /// Adds the subscriptions that a shared layout implies, and removes those to the host's own
    /// tracks, which its groups include.
    fn complete_host(&mut self, name: &str, written: WrittenHost) -> anyhow::Result<ShowHost> {
        let WrittenHost { role, private, uplink, tracks, mut subscriptions, layout } = written;
        let folded_name = fold_name(name);
        let is_own = |track: &str| fold_name(get_publisher(track)) == folded_name;
        if !self.groups.is_empty() {
            subscriptions.0.retain(|track, _| !is_own(track));
        }
        let layout = match layout {
            None => Layout::default(),
            Some(LayoutEntry::Own(layout)) => layout,
            Some(LayoutEntry::Shared(key)) => {
                let layout = self.layouts.get(&fold_name(&key)).cloned();
                let layout =
                    layout.with_context(|| format!("layout={key:?} is not in [layouts]"))?;
                self.add_to_count(2 * layout.slots.len())?;
                for track in layout.slots.iter().flat_map(|slot| slot.source.clone()) {
                    if !is_own(&track) && !subscriptions.0.contains_key(&track) {
                        subscriptions.insert(SceneSubscription { track, ..Default::default() });
                    }
                }
                layout
            }
        };
        Ok(ShowHost { role, private, uplink, tracks, subscriptions, layout })
    }
}

impl WrittenHost {
    fn apply_table(&mut self, table: &Self) {
        self.role = table.role.or(self.role);
        self.private = table.private.or(self.private);
        self.uplink = table.uplink.or(self.uplink);
        self.layout = table.layout.clone().or(self.layout.take());
        self.tracks.extend(table.tracks.clone());
        self.subscriptions.0.extend(table.subscriptions.0.clone());
    }
}
