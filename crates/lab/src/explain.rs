//! Explains slow frames, skipped frames and delivery gaps hop by hop, from the hosts' traces.

mod attribution;
mod text;
mod trace_index;

use std::collections::BTreeMap;
use std::path::PathBuf;

use itertools::Itertools;
use serde::Serialize;
use trackmesh_protocol::ids::HostId;

use self::attribution::Receipt;
use self::trace_index::{FrameKey, TraceIndex};

/// The summary of a class covers one in this many of its frames, the slowest ones.
const TAIL_DIVISOR: usize = 100;

/// The typical delay omits one in this many frames, the slowest ones.
const ATYPICAL_DIVISOR: usize = 10;

/// Selects the frames to explain.
pub struct FrameFilter {
    /// The name of the receiving host.
    pub host: Option<String>,
    /// `HOST/TRACK`.
    pub track: Option<String>,
    /// The number of slowest frames to list, of longest skips and of longest gaps.
    pub count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum DelayCause {
    /// From the capture until the publisher had the frame to send, mostly in its media stage.
    Stage,
    /// Waiting for the sender's uplink, including the time to send the frame's other fragments.
    Queue,
    /// From the sender's socket to the receiver's, including queues outside the hosts.
    Path,
    Retransmission,
    /// From the time at which the supplier had the frame until the receiver asked it for a repair.
    Detection,
    /// From a repair request until the supplier sent the frame's last fragment.
    Backfill,
    /// Waiting at the receiver for earlier frames or for the frame's segment.
    Reordering,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum FrameClass {
    Audio,
    DeltaFrame,
    Keyframe,
}

/// Milliseconds by cause.
pub type DelayBreakdown = BTreeMap<DelayCause, f64>;

#[derive(Debug, Serialize)]
pub struct Explanation {
    pub classes: BTreeMap<FrameClass, ClassSummary>,
    pub repair: RepairCounts,
    pub slowest_frames: Vec<FrameExplanation>,
    /// The first frame of each of the longest runs of skipped frames.
    pub skipped_frames: Vec<FrameExplanation>,
    pub longest_gaps: Vec<GapExplanation>,
}

/// The time between two frames that a host released in order.
#[derive(Debug, Serialize)]
pub struct GapExplanation {
    pub gap_ms: f64,
    pub next_frame: FrameExplanation,
}

#[derive(Debug, Default, Serialize)]
pub struct ClassSummary {
    pub received_frames: usize,
    /// The mean over the fastest 90% of the received frames.
    pub typical_delay_ms: DelayBreakdown,
    pub typical_hop_count: f64,
    /// The part of the typical `Path` that even the fastest frames on the same hops took.
    pub typical_propagation_ms: f64,
    /// The mean over the slowest 1% of the received frames.
    pub tail_delay_ms: DelayBreakdown,
}

/// Totals over all hosts. The filter does not apply.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RepairCounts {
    pub lease_requests: u64,
    /// Leases that their holder ended, mostly because the parent had not failed.
    pub lease_releases: u64,
    pub hole_requests: u64,
    pub declined_copies: u64,
    pub duplicate_fragments: u64,
    pub skipped_frames: u64,
}

#[derive(Debug, Serialize)]
pub struct FrameExplanation {
    pub host: String,
    pub track: String,
    pub class: FrameClass,
    pub frame: u64,
    /// Seconds from the first trace record to the frame's publication.
    pub published_s: f64,
    /// The length of the run of skipped frames that this one starts; 0 if it arrived.
    pub skipped_count: u64,
    /// From the publisher to `host`.
    pub hops: Vec<Hop>,
}

#[derive(Debug, Serialize)]
pub struct Hop {
    pub sender: String,
    pub receiver: String,
    /// Empty if the receiver never had the whole frame.
    pub delay_ms: DelayBreakdown,
    /// Suspicions, repairs and declines on this hop while the frame was in transit.
    pub events: Vec<HopEvent>,
}

#[derive(Debug, Serialize)]
pub struct HopEvent {
    /// Time since the frame's publication.
    pub age_ms: f64,
    pub description: String,
}

/// Reads the `.trace` files in or below `paths`, which must belong to one run of one session.
pub fn explain_frames(paths: &[PathBuf], filter: &FrameFilter) -> anyhow::Result<Explanation> {
    let index = TraceIndex::read_traces(paths)?;
    let is_selected = |host: HostId, key: &FrameKey| {
        filter.host.as_ref().is_none_or(|name| *name == index.hosts[&host].name)
            && index.publications.contains_key(key)
            && filter.track.as_ref().is_none_or(|name| *name == index.track_names[&key.stream])
    };
    let mut receipts = index.list_receipts();
    receipts.retain(|receipt| is_selected(receipt.host, &receipt.key));
    receipts.sort_by_key(|receipt| std::cmp::Reverse(receipt.delay_us));
    let mut skips = index.list_skips();
    skips.retain(|(host, skip)| is_selected(*host, &skip.first));
    skips.sort_by_key(|(_, skip)| std::cmp::Reverse(skip.count));
    anyhow::ensure!(
        !receipts.is_empty() || !skips.is_empty(),
        "the traces have no frame for host={} and track={}",
        filter.host.as_deref().unwrap_or("any"),
        filter.track.as_deref().unwrap_or("any"),
    );

    let mut receipts_by_class = BTreeMap::<_, Vec<_>>::new();
    for receipt in &receipts {
        receipts_by_class.entry(index.publications[&receipt.key].class).or_default().push(receipt);
    }
    let propagation_ms = index.estimate_propagation_ms();
    let classes = (receipts_by_class.into_iter())
        .map(|(class, receipts)| (class, summarize_class(&index, &propagation_ms, &receipts)));

    // All descendants of a slow hop share its delay, so each frame is listed once.
    let slowest = receipts.iter().unique_by(|receipt| receipt.key).take(filter.count);
    let longest = skips.iter().unique_by(|(_, skip)| skip.first).take(filter.count);
    let gaps = receipts.iter().filter(|receipt| receipt.gap_us > 0);
    let gaps = gaps.sorted_by_key(|receipt| std::cmp::Reverse(receipt.gap_us));
    let gaps = gaps.unique_by(|receipt| receipt.key).take(filter.count);
    Ok(Explanation {
        classes: classes.collect(),
        repair: index.repair_counts,
        slowest_frames: slowest.map(|receipt| index.explain_receipt(receipt)).collect(),
        skipped_frames: longest.map(|(host, skip)| index.explain_skip(*host, skip)).collect(),
        longest_gaps: gaps.map(|receipt| index.explain_gap(receipt)).collect(),
    })
}

/// `receipts` are in order of decreasing delay.
fn summarize_class(
    index: &TraceIndex,
    propagation_ms: &BTreeMap<(String, String), f64>,
    receipts: &[&Receipt],
) -> ClassSummary {
    let add_hop = |breakdown: &mut DelayBreakdown, hop: &Hop, frame_count: usize| {
        for (cause, delay_ms) in &hop.delay_ms {
            *breakdown.entry(*cause).or_default() += delay_ms / frame_count as f64;
        }
    };
    let mut summary = ClassSummary { received_frames: receipts.len(), ..ClassSummary::default() };
    let tail = &receipts[..receipts.len().div_ceil(TAIL_DIVISOR)];
    for hop in tail.iter().flat_map(|receipt| index.explain_receipt(receipt).hops) {
        add_hop(&mut summary.tail_delay_ms, &hop, tail.len());
    }
    let typical = &receipts[receipts.len() / ATYPICAL_DIVISOR..];
    for hop in typical.iter().flat_map(|receipt| index.explain_receipt(receipt).hops) {
        add_hop(&mut summary.typical_delay_ms, &hop, typical.len());
        summary.typical_hop_count += 1.0 / typical.len() as f64;
        let hop_ms = propagation_ms.get(&(hop.sender, hop.receiver));
        summary.typical_propagation_ms += hop_ms.unwrap_or(&0.0) / typical.len() as f64;
    }
    summary
}

#[cfg(test)]
mod tests;
