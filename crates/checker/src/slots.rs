//! The size at which each subscriber draws each track, and the bitrate that a size needs.

use std::collections::BTreeMap;

use crate::changes::{ChangeHistory, ChangeTiming};
use crate::event::{Event, MediaKind, PictureSize, Subscription};
use crate::run::Run;

/// Ascending.
const NOMINAL_BITRATES_BPS: [(PictureSize, u64); 3] = [
    (PictureSize { width: 320, height: 180 }, 300_000),
    (PictureSize { width: 640, height: 360 }, 800_000),
    (PictureSize { width: 1280, height: 720 }, 2_000_000),
];
const VIDEO_HEADER_PERCENT: u64 = 6;
const AUDIO_HEADER_BPS: u64 = 24_000;

/// A change, and the size of the slot after it.
pub type SlotChange = (ChangeTiming, Option<PictureSize>);

pub struct SlotHistory {
    /// In order.
    changes: BTreeMap<Subscription, Vec<SlotChange>>,
}

impl SlotHistory {
    pub fn new(run: &Run, history: &ChangeHistory) -> Self {
        let mut slots_by_change = BTreeMap::<u32, Vec<_>>::new();
        for (_, event) in run.events() {
            if let Event::SlotSizeChanged { change, subscription, size } = *event {
                slots_by_change.entry(change).or_default().push((subscription, size));
            }
        }
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for result in history.results() {
            let slots = slots_by_change.get(&result.change.change).into_iter().flatten();
            for &(subscription, size) in slots {
                changes.entry(subscription).or_default().push((result.timing, size));
            }
        }
        Self { changes }
    }

    pub fn list_changes(&self, subscription: Subscription) -> &[SlotChange] {
        self.changes.get(&subscription).map_or(&[], Vec::as_slice)
    }

    /// A size counts from the submission of its change.
    pub fn find_size(&self, subscription: Subscription, time_us: i64) -> Option<PictureSize> {
        let mut changes = self.list_changes(subscription).iter();
        changes.rfind(|(timing, _)| timing.submitted_us <= time_us)?.1
    }

    pub fn compute_demand_bps(&self, run: &Run, subscription: Subscription, time_us: i64) -> i64 {
        let track = run.get_track_declaration(subscription.track);
        compute_slot_demand_bps(
            track.kind,
            track.bitrate_bps,
            self.find_size(subscription, time_us),
        ) as i64
    }
}

/// Returns the bitrate of the smallest picture that covers `slot`, or else of the source, with
/// nominal packet headers.
pub fn compute_slot_demand_bps(kind: MediaKind, source_bps: u64, slot: Option<PictureSize>) -> u64 {
    let nominal =
        slot.and_then(|slot| NOMINAL_BITRATES_BPS.iter().find(|(size, _)| size.covers(slot)));
    let bitrate_bps = nominal.map_or(u64::MAX, |nominal| nominal.1).min(source_bps);
    let header_bps = match kind {
        MediaKind::Audio => AUDIO_HEADER_BPS,
        MediaKind::Video => bitrate_bps / 100 * VIDEO_HEADER_PERCENT,
    };
    bitrate_bps + header_bps
}

/// Returns the nominal bitrate of the largest size that fits in `slot`, or else of the smallest.
pub fn find_min_bitrate_bps(slot: PictureSize) -> u64 {
    let nominal = NOMINAL_BITRATES_BPS.iter().rfind(|(size, _)| slot.covers(*size));
    nominal.unwrap_or(&NOMINAL_BITRATES_BPS[0]).1
}
