//! Experiment: forwards each video track as several stripes, each with its own tree.
//!
//! The hosts and the planner see each stripe as a track. The checker sees whole frames, each
//! delivered when its last stripe is. `journal/stripes.md` has the results.

use std::collections::BTreeMap;

use trackmesh_checker::{DeliveredFrame, Event, Payload, Recording, TrackIndex};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;

use crate::workload::{Action, FrameSizes, Workload};

const STRIPE_SEPARATOR: &str = "-stripe-";

/// Returns the track of which `track` is a stripe. Stripe 0 keeps the name and index of its track.
pub fn find_whole_track(workload: &Workload, track: TrackIndex) -> TrackIndex {
    let stripe = &workload.tracks[track as usize];
    let name = stripe.name.split_once(STRIPE_SEPARATOR);
    name.map_or(track, |(name, _)| workload.get_host_session(stripe.publisher).tracks[name])
}

/// Returns `whole`, which has one session, with `stripe_count` stripes a video track and no edits.
pub fn split_workload(whole: &Workload, stripe_count: u32) -> Workload {
    let mut striped = whole.clone();
    let suffixes = Vec::from_iter((1..stripe_count).map(|n| format!("{STRIPE_SEPARATOR}{n}")));
    for index in 0..whole.tracks.len() {
        let track = &mut striped.tracks[index];
        if track.kind == TrackKind::Audio {
            continue;
        }
        track.bitrate_bps /= u64::from(stripe_count);
        if let FrameSizes::Generated { delta_bytes, keyframe_bytes, .. } = &mut track.schedule.sizes
        {
            *delta_bytes /= f64::from(stripe_count);
            *keyframe_bytes /= f64::from(stripe_count);
        }
        for suffix in &suffixes {
            let mut stripe = striped.tracks[index].clone();
            stripe.name += suffix;
            stripe.local_name += suffix;
            striped.sessions[0].tracks.insert(stripe.name.clone(), striped.tracks.len() as u32);
            striped.tracks.push(stripe);
        }
    }
    striped.timeline.retain(|timed| !matches!(timed.action, Action::Edit(_)));
    let changes = striped.timeline.iter_mut().filter_map(|timed| match &mut timed.action {
        Action::Change(change) => Some(change),
        _ => None,
    });
    let is_video =
        |name: &str| whole.tracks[whole.sessions[0].tracks[name] as usize].kind == TrackKind::Video;
    for change in changes.chain([&mut striped.sessions[0].setup]) {
        for mut operation in std::mem::take(&mut change.operations) {
            if let Operation::AddTrack { kind: TrackKind::Video, bitrate_bps, .. } = &mut operation
            {
                *bitrate_bps /= u64::from(stripe_count);
            }
            change.operations.push(operation.clone());
            for suffix in &suffixes {
                let mut copy = operation.clone();
                if let Operation::AddTrack { track, .. }
                | Operation::Subscribe { track, .. }
                | Operation::Unsubscribe { track, .. } = &mut copy
                    && is_video(track)
                {
                    *track += suffix;
                    change.operations.push(copy);
                }
            }
        }
    }
    striped
}

/// Converts a recording of `striped` into one of whole tracks.
pub fn merge_recording(striped: &Workload, stripe_count: u32, recording: &mut Recording) {
    let tracks = 0..striped.tracks.len() as TrackIndex;
    let whole_tracks = Vec::from_iter(tracks.map(|track| find_whole_track(striped, track)));
    let to_whole = |track: TrackIndex| whole_tracks[track as usize];
    let mut partial_frames = BTreeMap::<_, Vec<DeliveredFrame>>::new();
    let mut last_sequences = BTreeMap::new();
    recording.records.retain_mut(|record| match &mut record.event {
        Event::TrackDeclared(declaration) => {
            if striped.tracks[declaration.track as usize].kind == TrackKind::Video {
                declaration.bitrate_bps *= u64::from(stripe_count);
            }
            to_whole(declaration.track) == declaration.track
        }
        Event::FramePublished(frame) => {
            if striped.tracks[frame.track as usize].kind == TrackKind::Video {
                frame.payload_bytes *= stripe_count;
            }
            to_whole(frame.track) == frame.track
        }
        Event::FrameDelivered(frame)
            if striped.tracks[frame.track as usize].kind == TrackKind::Video =>
        {
            let Payload::Valid { frame: number } = frame.payload else { return true };
            let key = (frame.host, to_whole(frame.track), number);
            let stripes = partial_frames.entry(key).or_default();
            stripes.push(frame.clone());
            if stripes.len() < stripe_count as usize {
                return false;
            }
            stripes.sort_by_key(|stripe| stripe.track);
            let payload_bytes = stripes.iter().map(|stripe| stripe.payload_bytes).sum();
            *frame = DeliveredFrame { payload_bytes, ..stripes[0].clone() };
            let last_sequence = last_sequences.insert((frame.host, frame.track), frame.sequence);
            frame.gap |= last_sequence.is_none_or(|last| last + 1 != frame.sequence);
            partial_frames.remove(&key);
            true
        }
        Event::MediaReceived { track, .. } => {
            *track = to_whole(*track);
            true
        }
        Event::ManifestRead(read) => {
            read.subscriptions.retain(|entry| to_whole(entry.track) == entry.track);
            true
        }
        Event::PlanObserved(plan) => {
            plan.routes.iter_mut().for_each(|route| route.track = to_whole(route.track));
            for entries in [&mut plan.shed, &mut plan.unprotected, &mut plan.staged] {
                entries.iter_mut().for_each(|entry| entry.track = to_whole(entry.track));
                entries.sort();
                entries.dedup();
            }
            true
        }
        _ => true,
    });
}
