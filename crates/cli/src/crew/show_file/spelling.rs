//! Gives the names in a show file the spellings of the manifest, so that they compare equal.

use std::collections::BTreeMap;

use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::name::{NameIndex, resolve_keys};
use trackmesh_protocol::validation::InvalidValue;

use super::{ShowFile, Subscriptions};

impl ShowFile {
    pub(super) fn adopt_spellings(&mut self, current: &ShowFile) -> Result<(), InvalidValue> {
        let names = index_names(&[current]);
        if let Some(hosts) = &mut self.hosts {
            resolve_keys("hosts", hosts, |host| names.resolve_host(host))?;
        }
        for (name, host) in self.hosts.iter_mut().flatten() {
            resolve_keys("tracks", &mut host.tracks, |local_name| {
                let mut track = format!("{name}/{local_name}");
                names.resolve_track(&mut track);
                *local_name = track.split_once('/').unwrap_or_default().1.to_owned();
            })?;
        }
        // A new name has the spelling with which the file declares it.
        let scene_names = names;
        let names = index_names(&[current, self]);
        let resolve_host = |host: &mut String| names.resolve_host(host);
        for host in self.hosts.iter_mut().flat_map(BTreeMap::values_mut) {
            resolve_composition(&names, &mut host.subscriptions, &mut host.layout)?;
        }
        self.current_scene.iter_mut().for_each(|name| scene_names.resolve_scene_name(name));
        resolve_keys("scenes", &mut self.scenes, |name| scene_names.resolve_scene_name(name))?;
        for hosts in self.scenes.values_mut() {
            resolve_keys("host", hosts, resolve_host)?;
            for host in hosts.values_mut() {
                resolve_composition(&names, &mut host.subscriptions, &mut host.layout)?;
            }
        }
        Ok(())
    }
}

fn index_names(shows: &[&ShowFile]) -> NameIndex {
    let hosts = shows.iter().flat_map(|show| show.hosts.iter().flatten());
    let tracks =
        Vec::from_iter(hosts.clone().flat_map(|(name, host)| {
            host.tracks.keys().map(move |track| format!("{name}/{track}"))
        }));
    let scenes = shows.iter().flat_map(|show| show.scenes.keys());
    NameIndex::new(hosts.map(|(name, _)| name), &tracks, scenes)
}

fn resolve_composition(
    names: &NameIndex,
    Subscriptions(subscriptions): &mut Subscriptions,
    layout: &mut Layout,
) -> Result<(), InvalidValue> {
    resolve_keys("subscriptions", subscriptions, |track| names.resolve_track(track))?;
    subscriptions.iter_mut().for_each(|(track, entry)| entry.track.clone_from(track));
    names.resolve_sources(layout);
    Ok(())
}
