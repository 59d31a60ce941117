//! Starts and stops the isolated recordings of hosts.

use super::draft::{Draft, Result};
use crate::ids::HostId;
use crate::manifest::{HostRole, TrackKind};
use crate::validation::InvalidValue;

impl Draft<'_> {
    pub(super) fn start_recording(&mut self, name: Option<&str>) -> Result {
        let ids = match name {
            Some(name) => vec![self.resolve_performer(name)?],
            None => {
                let tracks = self.manifest.tracks.values();
                let shown = tracks.filter(|track| {
                    track.kind == TrackKind::Video || self.manifest.is_part_of_show(track)
                });
                shown.map(|track| track.publisher).collect()
            }
        };
        for id in ids {
            let version = self.manifest.version;
            self.manifest
                .hosts
                .entry(id)
                .and_modify(|host| _ = host.take_number.get_or_insert(version));
        }
        Ok(())
    }

    pub(super) fn stop_recording(&mut self, name: Option<&str>) -> Result {
        let ids = match name {
            Some(name) => vec![self.resolve_host(name)?],
            None => self.manifest.hosts.keys().copied().collect(),
        };
        for id in ids {
            self.manifest.hosts.entry(id).and_modify(|host| host.take_number = None);
        }
        Ok(())
    }

    fn resolve_performer(&self, name: &str) -> Result<HostId> {
        let id = self.resolve_host(name)?;
        match self.manifest.hosts[&id].role {
            HostRole::Performer => Ok(id),
            _ => Err(InvalidValue::new("host", name, "is no performer, and has nothing to record")),
        }
    }
}
