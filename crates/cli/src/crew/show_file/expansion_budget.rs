//! Bounds the memory and the time that a small file can take through its groups and shared layouts.

use anyhow::ensure;
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::limits::MAX_CHANGE_COST;

use super::{ShowFile, ShowHost, Subscriptions};

/// Counts subscriptions, slots and tracks, and the bytes of their texts.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    max_entry_count: usize,
    max_text_bytes: usize,
    entry_count: usize,
    text_bytes: usize,
}

impl Budget {
    /// For the expanded file. It exceeds what the limits of a session admit.
    pub const RESULT: Self = Self::new(MAX_CHANGE_COST, 64 << 20);
    /// For all values that groups produce, of which more specific ones override many.
    pub const WORK: Self = Self::new(2_000_000, 256 << 20);
    /// For a file without groups and shared layouts, which its size bounds.
    pub const UNLIMITED: Self = Self::new(usize::MAX, usize::MAX);

    const fn new(max_entry_count: usize, max_text_bytes: usize) -> Self {
        Self { max_entry_count, max_text_bytes, entry_count: 0, text_bytes: 0 }
    }

    /// `entries` has the text bytes of each entry.
    pub fn add_entries(&mut self, entries: impl IntoIterator<Item = usize>) -> anyhow::Result<()> {
        for text_bytes in entries {
            self.entry_count += 1;
            self.text_bytes += text_bytes;
        }
        let Self { max_entry_count, max_text_bytes, entry_count, text_bytes } = *self;
        ensure!(
            entry_count <= max_entry_count,
            "the file expands to over {max_entry_count} subscriptions, slots and tracks, more \
             than a session can have"
        );
        ensure!(
            text_bytes <= max_text_bytes,
            "the file expands to over {max_text_bytes} bytes of names and labels, more than a \
             session can have"
        );
        Ok(())
    }

    pub fn add_layout(&mut self, layout: &Layout) -> anyhow::Result<()> {
        self.text_bytes += layout.background.as_ref().map_or(0, String::len);
        self.add_entries(layout.slots.iter().map(|slot| {
            let color = slot.chroma_key.as_ref().map(|key| &key.color);
            let texts = [Some(&slot.name), slot.source.as_ref(), slot.label.as_ref(), color];
            texts.into_iter().flatten().map(String::len).sum()
        }))
    }

    fn add_composition(
        &mut self,
        host: &str,
        subscriptions: &Subscriptions,
        layout: &Layout,
    ) -> anyhow::Result<()> {
        self.add_entries(subscriptions.0.keys().map(String::len).chain([host.len()]))?;
        self.add_layout(layout)
    }

    pub fn add_host(&mut self, name: &str, host: &ShowHost) -> anyhow::Result<()> {
        self.add_entries(host.tracks.iter().map(|(name, track)| {
            name.len() + track.renditions.keys().map(String::len).sum::<usize>()
        }))?;
        self.add_composition(name, &host.subscriptions, &host.layout)
    }
}

impl ShowFile {
    pub(super) fn fits_expansion_limits(&self) -> bool {
        let mut budget = Budget::RESULT;
        self.hosts.iter().flatten().all(|(name, host)| budget.add_host(name, host).is_ok())
            && self.scenes.values().flatten().all(|(name, host)| {
                budget.add_composition(name, &host.subscriptions, &host.layout).is_ok()
            })
    }
}
