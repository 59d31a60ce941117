//! Finds what hosts have in common, and states it once, as groups and shared layouts.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_protocol::layout::{Layout, Region, Slot};
use trackmesh_protocol::manifest::SceneSubscription;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::stage::PictureSize;

use super::groups::{EXPORTED_GROUP_STEM, GROUP_PREFIX, get_publisher, strip_group_prefix};
use super::shared_layout::{HOST_PLACEHOLDER, LayoutEntry, SharedLayout, SharedSlot};
use super::{ShowFile, ShowHost, ShowSceneHost, Subscriptions, WrittenHost, WrittenShow};

/// Fewer hosts are easier to read one by one.
const MIN_GROUP_SIZE: usize = 3;
/// The regions of grids are recognized if their fractions are multiples of the inverse.
const GRID_RESOLUTION: f64 = 1e3;

#[derive(Default)]
struct Compaction {
    /// The group `group-N` is at index `N - 1`, and likewise the layout `layout-N`.
    groups: Vec<Vec<String>>,
    layouts: Vec<(Layout, SharedLayout)>,
    /// The indexes of the groups that have these hosts, in any order.
    group_indexes: BTreeMap<BTreeSet<String>, Vec<usize>>,
}

/// Returns the names that have each value, in the order of the values' first occurrences.
fn partition_names<T: PartialEq>(
    entries: impl IntoIterator<Item = (String, T)>,
) -> Vec<(T, Vec<String>)> {
    let mut classes: Vec<(T, Vec<String>)> = Vec::new();
    for (name, value) in entries {
        match classes.iter_mut().find(|(other, _)| *other == value) {
            Some((_, names)) => names.push(name),
            None => classes.push((value, vec![name])),
        }
    }
    classes
}

impl ShowFile {
    /// Returns a file that expands to this one. Without `is_compact`, it has no groups.
    pub(super) fn factor_groups(&self, is_compact: bool) -> WrittenShow {
        // A manifest of release 0.1.3 may have two spellings of a name, and exceed the limits.
        let mut folded_names = BTreeSet::new();
        let is_compact = is_compact
            && self.hosts.iter().flat_map(BTreeMap::keys).all(|name| {
                strip_group_prefix(name).is_none() && folded_names.insert(fold_name(name))
            })
            && self.fits_expansion_limits();
        let mut compaction = Compaction::default();
        let mut factor_hosts = |hosts: &BTreeMap<String, ShowHost>| match is_compact {
            true => compaction.factor_hosts(hosts),
            false => hosts.iter().map(|(name, host)| (name.clone(), host.clone().into())).collect(),
        };
        // Grids determine the order of a group's hosts, and scenes have most grids.
        let scenes = BTreeMap::from_iter(self.scenes.iter().map(|(name, hosts)| {
            let hosts = hosts.clone().into_iter().map(|(name, host)| {
                let ShowSceneHost { subscriptions, layout } = host;
                (name, ShowHost { subscriptions, layout, ..ShowHost::default() })
            });
            let tables = factor_hosts(&hosts.collect()).into_iter().map(|(key, table)| {
                (key, ShowSceneHost { subscriptions: table.subscriptions, layout: table.layout })
            });
            (name.clone(), tables.collect())
        }));
        let hosts = self.hosts.as_ref().map(factor_hosts);
        let groups =
            (1..).map(|number| format!("{EXPORTED_GROUP_STEM}{number}")).zip(compaction.groups);
        let layouts = compaction.layouts.into_iter().map(|(_, shared)| shared);
        WrittenShow {
            format_version: self.format_version,
            current_scene: self.current_scene.clone(),
            hosts_on_scene: self.hosts_on_scene.clone(),
            composition_digests: self.composition_digests.clone(),
            seats: BTreeMap::new(),
            groups: groups.collect(),
            layouts: (1..).map(|number| format!("layout-{number}")).zip(layouts).collect(),
            hosts,
            scenes,
        }
    }
}

impl From<ShowHost> for WrittenHost {
    fn from(ShowHost { role, private, uplink, tracks, subscriptions, layout }: ShowHost) -> Self {
        let layout = (layout != Layout::default()).then_some(LayoutEntry::Own(layout));
        Self { role, private, uplink, tracks, subscriptions, layout }
    }
}

impl Compaction {
    /// Returns `@GROUP`. The order of `hosts` counts only if `is_ordered`.
    fn intern_group(&mut self, hosts: &[String], is_ordered: bool) -> String {
        let indexes = self.group_indexes.entry(hosts.iter().cloned().collect()).or_default();
        let is_equal = |index: &usize| !is_ordered || self.groups[*index] == hosts;
        let index = indexes.iter().copied().find(is_equal).unwrap_or_else(|| {
            indexes.push(self.groups.len());
            self.groups.push(hosts.to_vec());
            self.groups.len() - 1
        });
        format!("{GROUP_PREFIX}{EXPORTED_GROUP_STEM}{}", index + 1)
    }

    /// Returns the keys that cover `hosts`: one group, or else each host.
    fn list_keys(&mut self, hosts: Vec<String>, is_ordered: bool) -> Vec<String> {
        let is_group =
            hosts.len() >= MIN_GROUP_SIZE && BTreeSet::from_iter(&hosts).len() == hosts.len();
        if is_group { vec![self.intern_group(&hosts, is_ordered)] } else { hosts }
    }

    fn factor_hosts(
        &mut self,
        hosts: &BTreeMap<String, ShowHost>,
    ) -> BTreeMap<String, WrittenHost> {
        let mut tables = BTreeMap::<String, WrittenHost>::new();
        let mut remaining = hosts.clone();
        let layouts = hosts.iter().filter(|(name, host)| can_share_layout(name, host));
        for (layout, names) in partition_names(layouts.map(|(name, it)| (name.clone(), &it.layout)))
        {
            if names.len() < MIN_GROUP_SIZE {
                continue;
            }
            let entry = LayoutEntry::Shared(self.intern_layout(layout));
            tables.entry(self.intern_group(&names, false)).or_default().layout = Some(entry);
            for (_, host) in remaining.iter_mut().filter(|(name, _)| names.contains(name)) {
                host.layout = Layout::default();
                host.subscriptions.0.retain(|track, subscription| {
                    let implied = SceneSubscription { track: track.clone(), ..Default::default() };
                    *subscription != implied || layout.find_slot_area(track).is_none()
                });
            }
        }
        for (key, subscriptions) in self.factor_subscriptions(&remaining) {
            tables.entry(key).or_default().subscriptions = subscriptions;
        }
        let tracks = hosts
            .iter()
            .flat_map(|(name, host)| host.tracks.iter().map(move |track| (name.clone(), track)));
        for ((name, track), publishers) in partition_names(tracks) {
            for key in self.list_keys(publishers, false) {
                tables.entry(key).or_default().tracks.insert(name.clone(), track.clone());
            }
        }
        let settings =
            hosts.iter().map(|(name, it)| (name.clone(), (it.role, it.private, it.uplink)));
        for (settings, names) in partition_names(settings.filter(|it| it.1 != Default::default())) {
            for key in self.list_keys(names, false) {
                let table = tables.entry(key).or_default();
                (table.role, table.private, table.uplink) = settings;
            }
        }
        for (name, host) in remaining {
            let is_listed = |key: &String| match key.strip_prefix(GROUP_PREFIX) {
                Some(group) => self.find_group(group).is_some_and(|hosts| hosts.contains(&name)),
                None => *key == name,
            };
            let layout = WrittenHost::from(host).layout;
            if layout.is_some() || !tables.keys().any(is_listed) {
                tables.entry(name).or_default().layout = layout;
            }
        }
        tables
    }

    fn find_group(&self, name: &str) -> Option<&Vec<String>> {
        self.groups.get(name.strip_prefix("group-")?.parse::<usize>().ok()? - 1)
    }

    /// Returns the subscriptions of each host or group. Tracks with the same audience share a table.
    fn factor_subscriptions(
        &mut self,
        hosts: &BTreeMap<String, ShowHost>,
    ) -> BTreeMap<String, Subscriptions> {
        let mut audiences = BTreeMap::<_, Vec<_>>::new();
        for (name, host) in hosts {
            for (track, subscription) in &host.subscriptions.0 {
                audiences.entry(track).or_default().push((name.clone(), subscription));
            }
        }
        let (mut entries, mut tracks_with_publisher) = (Vec::new(), BTreeSet::new());
        for (subscription, mut audience) in audiences.into_values().flat_map(partition_names) {
            let (publisher, local_name) = subscription.track.split_once('/').unwrap_or_default();
            // A publisher gets no subscription to its own track, so it may be in one audience.
            // Two audiences of equal size would give it conflicting values.
            if audience.len() >= MIN_GROUP_SIZE
                && hosts.contains_key(publisher)
                && tracks_with_publisher.insert(&subscription.track)
            {
                audience.push(publisher.to_owned());
                audience.sort();
            }
            let template = SceneSubscription { track: local_name.to_owned(), ..*subscription };
            entries.push((publisher.to_owned(), (audience, template)));
        }
        let mut tables = BTreeMap::<_, Subscriptions>::new();
        for ((audience, template), publishers) in partition_names(entries) {
            let publishers = match audience.len() {
                ..MIN_GROUP_SIZE => publishers,
                _ => self.list_keys(publishers, false),
            };
            for key in self.list_keys(audience, false) {
                let table = tables.entry(key).or_default();
                for publisher in &publishers {
                    let track = format!("{publisher}/{}", template.track);
                    table.insert(SceneSubscription { track, ..template });
                }
            }
        }
        tables
    }

    fn intern_layout(&mut self, layout: &Layout) -> String {
        let index =
            self.layouts.iter().position(|(other, _)| other == layout).unwrap_or_else(|| {
                let (mut slots, mut remaining) = (Vec::new(), &layout.slots[..]);
                while let Some(first) = remaining.first() {
                    let grid = find_grid(remaining, layout.get_canvas_size());
                    let mut slot = grid.unwrap_or_else(|| first.clone().into());
                    remaining = &remaining[slot.grid.as_ref().map_or(1, Vec::len)..];
                    slot.grid = slot.grid.map(|sources| self.factor_sources(&sources));
                    slots.push(slot);
                }
                let (background, canvas_size) = (layout.background.clone(), layout.canvas_size);
                self.layouts
                    .push((layout.clone(), SharedLayout { background, canvas_size, slots }));
                self.layouts.len() - 1
            });
        format!("layout-{}", index + 1)
    }

    fn factor_sources(&mut self, sources: &[String]) -> Vec<String> {
        let sources = Vec::from_iter(sources.iter().filter_map(|source| source.split_once('/')));
        let factor_run = |run: &[(&str, &str)]| {
            let keys =
                self.list_keys(run.iter().map(|(host, _)| (*host).to_owned()).collect(), true);
            Vec::from_iter(keys.into_iter().map(|key| format!("{key}/{}", run[0].1)))
        };
        sources.chunk_by(|first, second| first.1 == second.1).flat_map(factor_run).collect()
    }
}

/// A shared layout would add missing subscriptions, and replace the placeholder in a label.
fn can_share_layout(name: &str, host: &ShowHost) -> bool {
    let is_unchanged = |slot: &Slot| {
        let is_received =
            |it: &String| get_publisher(it) == name || host.subscriptions.0.contains_key(it);
        slot.source.iter().all(is_received)
            && !slot.label.iter().any(|it| it.contains(HOST_PLACEHOLDER))
    };
    host.layout != Layout::default() && host.layout.slots.iter().all(is_unchanged)
}

/// Returns the grid whose tiles are exactly the first of `slots`.
fn find_grid(slots: &[Slot], canvas_size: PictureSize) -> Option<SharedSlot> {
    let first = slots.first()?;
    let name = first.name.strip_suffix("-1")?;
    let is_tile = |(slot, number): &(&Slot, usize)| slot.name == format!("{name}-{number}");
    let tiles = &slots[..slots.iter().zip(1..).take_while(is_tile).count()];
    let sources = tiles.iter().map(|tile| tile.source.clone()).collect::<Option<Vec<_>>>()?;
    let columns = tiles.iter().take_while(|tile| tile.region.y == first.region.y).count();
    let round = |value: f64| (value * GRID_RESOLUTION).round() / GRID_RESOLUTION;
    let region = Region {
        x: round(first.region.x),
        y: round(first.region.y),
        width: round(first.region.width * columns as f64),
        height: round(first.region.height * tiles.len().div_ceil(columns) as f64),
    };
    let template =
        first.label.as_ref().map(|it| it.replace(get_publisher(&sources[0]), HOST_PLACEHOLDER));
    let grid = SharedSlot {
        name: name.to_owned(),
        source: None,
        grid: Some(sources.clone()),
        region,
        ..first.clone().into()
    };
    let columns = [None, Some(columns)].into_iter();
    columns
        .flat_map(|columns| {
            [&first.label, &template].map(|label| SharedSlot {
                columns,
                label: label.clone(),
                ..grid.clone()
            })
        })
        .find(|grid| grid.build_tiles(sources.clone(), canvas_size) == tiles)
}
