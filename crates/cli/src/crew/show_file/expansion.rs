//! Turns a file's seats, groups and shared layouts into what each host has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use itertools::Itertools;
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::SceneSubscription;
use trackmesh_protocol::name::fold_name;

use super::expansion_budget::Budget;
use super::groups::{Groups, get_publisher};
use super::shared_layout::{LayoutEntry, resolve_seats};
use super::{ShowFile, ShowHost, ShowSceneHost, Subscriptions, WrittenHost, WrittenShow};

struct Expansion {
    groups: Groups,
    /// By folded name.
    layouts: BTreeMap<String, Layout>,
    work_budget: Budget,
    result_budget: Budget,
}

impl WrittenShow {
    pub(super) fn expand_groups(self) -> anyhow::Result<ShowFile> {
        let groups = Groups::resolve(self.seats, self.groups)?;
        let (work_budget, result_budget) = match groups.is_empty() && self.layouts.is_empty() {
            true => (Budget::UNLIMITED, Budget::UNLIMITED),
            false => (Budget::WORK, Budget::RESULT),
        };
        let mut expansion =
            Expansion { groups, layouts: BTreeMap::new(), work_budget, result_budget };
        for (name, layout) in self.layouts {
            let layout = layout.expand_slots(&expansion.groups);
            let layout = layout.with_context(|| format!("invalid layouts.{name}"))?;
            expansion.work_budget.add_layout(&layout)?;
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

/// Two equally specific values differ, and no more specific one overrides them.
struct Conflict;

fn select_value<T: PartialEq>(
    values: impl IntoIterator<Item = (Specificity, T)>,
) -> Result<Option<T>, Conflict> {
    let mut selected = values.into_iter().max_set_by_key(|(specificity, _)| *specificity);
    let last = selected.pop();
    match selected.iter().all(|value| Some(value) == last.as_ref()) {
        true => Ok(last.map(|(_, value)| value)),
        false => Err(Conflict),
    }
}

/// Selects a value for each name. A more specific one also overrides those of another spelling.
fn select_entries<'a, T: Clone + PartialEq + 'a>(
    entries: impl IntoIterator<Item = (Specificity, (&'a String, &'a T))>,
) -> Result<BTreeMap<String, T>, Conflict> {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for entry @ (_, (name, _)) in entries {
        by_name.entry(fold_name(name)).or_default().push(entry);
    }
    let mut selected = BTreeMap::new();
    for entries in by_name.into_values() {
        for (_, (name, value)) in entries.into_iter().max_set_by_key(|entry| entry.0) {
            if selected.insert(name.clone(), value.clone()).is_some_and(|other| other != *value) {
                return Err(Conflict);
            }
        }
    }
    Ok(selected)
}

fn merge_tables(tables: &[(Specificity, &WrittenHost)]) -> Result<WrittenHost, Conflict> {
    fn select_field<'a, T: Clone + PartialEq + 'a>(
        tables: &[(Specificity, &'a WrittenHost)],
        get_field: fn(&'a WrittenHost) -> &'a Option<T>,
    ) -> Result<Option<T>, Conflict> {
        let values = tables.iter().filter_map(|(key, it)| Some((*key, get_field(it).as_ref()?)));
        Ok(select_value(values)?.cloned())
    }
    let tracks = tables.iter().flat_map(|(key, it)| it.tracks.iter().map(|entry| (*key, entry)));
    let subscriptions =
        tables.iter().flat_map(|(key, it)| it.subscriptions.0.iter().map(|entry| (*key, entry)));
    Ok(WrittenHost {
        role: select_field(tables, |table| &table.role)?,
        private: select_field(tables, |table| &table.private)?,
        uplink: select_field(tables, |table| &table.uplink)?,
        layout: select_field(tables, |table| &table.layout)?,
        tracks: select_entries(tracks)?,
        subscriptions: Subscriptions(select_entries(subscriptions)?),
    })
}

impl Expansion {
    /// `tables` is by host or group.
    fn expand_tables(
        &mut self,
        mut tables: BTreeMap<String, WrittenHost>,
    ) -> anyhow::Result<BTreeMap<String, ShowHost>> {
        for table in tables.values_mut() {
            table.subscriptions = self.expand_subscriptions(&table.subscriptions)?;
            if let Some(LayoutEntry::Own(layout)) = &mut table.layout {
                resolve_seats(layout, &self.groups)?;
            }
        }
        let mut host_tables = BTreeMap::<_, Vec<_>>::new();
        for (key, table) in &tables {
            let hosts = self.groups.list_hosts(key)?;
            let specificity = (Reverse(hosts.len()), !self.groups.is_group(key));
            for host in hosts {
                let names = table.subscriptions.0.keys().chain(table.tracks.keys()).chain([&host]);
                self.work_budget.add_entries(names.map(String::len))?;
                host_tables.entry(host).or_default().push((specificity, table));
            }
        }
        let expand_host = |(name, tables): (String, Vec<(_, &WrittenHost)>)| {
            let host = merge_tables(&tables).ok().with_context(|| {
                format!("two groups of equal size give host={name:?} different values")
            })?;
            let host = self.complete_host(&name, host)?;
            self.result_budget.add_host(&name, &host)?;
            Ok((name, host))
        };
        host_tables.into_iter().map(expand_host).collect()
    }

    fn expand_subscriptions(&mut self, written: &Subscriptions) -> anyhow::Result<Subscriptions> {
        let mut values = Vec::new();
        for (key, subscription) in &written.0 {
            let tracks = self.groups.list_tracks(key)?;
            self.work_budget.add_entries(tracks.iter().map(String::len))?;
            let specificity = (Reverse(tracks.len()), !self.groups.is_group(get_publisher(key)));
            let build_value = |track| (specificity, SceneSubscription { track, ..*subscription });
            values.extend(tracks.into_iter().map(build_value));
        }
        let entries = values.iter().map(|(specificity, it)| (*specificity, (&it.track, it)));
        (select_entries(entries).ok().map(Subscriptions))
            .context("two groups of equal size give a track different subscriptions")
    }

    /// Adds the subscriptions that a shared layout implies, and removes those to the host's own
    /// tracks, which its groups include.
    fn complete_host(&self, name: &str, written: WrittenHost) -> anyhow::Result<ShowHost> {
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
                let mut folded_tracks =
                    BTreeSet::from_iter(subscriptions.0.keys().map(|track| fold_name(track)));
                for track in layout.slots.iter().flat_map(|slot| slot.source.clone()) {
                    if !is_own(&track) && folded_tracks.insert(fold_name(&track)) {
                        subscriptions.insert(SceneSubscription { track, ..Default::default() });
                    }
                }
                layout
            }
        };
        Ok(ShowHost { role, private, uplink, tracks, subscriptions, layout })
    }
}
