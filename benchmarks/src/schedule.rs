//! Turns a workload's manifest changes into each host's epochs, so no system needs a director.

use std::collections::BTreeSet;

use trackmesh_checker::{Change, HostIndex, Subscription};
use trackmesh_lab::workload::{Action, Workload};

use crate::config::Epoch;

/// The first subscriptions start this long before the first frame, so that overlays can form.
pub const SETUP_LEAD_US: i64 = 3_000_000;

/// Returns each change with its workload time, the sessions' set-up first.
pub fn list_changes(workload: &Workload) -> impl Iterator<Item = (i64, &Change)> {
    let setup = workload.sessions.iter().map(|session| (-SETUP_LEAD_US, &session.setup.effect));
    setup.chain(workload.timeline.iter().filter_map(|timed_action| match &timed_action.action {
        Action::Change(change) => Some((timed_action.time_us, &change.effect)),
        _ => None,
    }))
}

/// Returns the epochs by host index.
pub fn compute_epochs(workload: &Workload, start_unix_us: i64) -> Vec<Vec<Epoch>> {
    let mut epochs_by_host = vec![Vec::new(); workload.hosts.len()];
    let mut subscriptions = BTreeSet::<Subscription>::new();
    for (time_us, change) in list_changes(workload) {
        subscriptions.retain(|subscription| {
            !change.cleared_hosts.contains(&subscription.host)
                && !change.unsubscribed.contains(subscription)
        });
        subscriptions.extend(&change.subscribed);
        for (epochs, epoch) in epochs_by_host.iter_mut().zip(build_trees(workload, &subscriptions))
        {
            epochs.push(Epoch { start_unix_us: start_unix_us + time_us, ..epoch });
        }
    }
    epochs_by_host
}

/// Attaches each subscriber to the least loaded host in its track's tree. Small trees have the
/// fewest choices, so they are built first.
fn build_trees(workload: &Workload, subscriptions: &BTreeSet<Subscription>) -> Vec<Epoch> {
    let mut epochs = vec![Epoch::default(); workload.hosts.len()];
    let mut trees: Vec<(_, Vec<HostIndex>)> =
        (0..workload.tracks.len() as u32).map(|track| (track, Vec::new())).collect();
    for &Subscription { host, track } in subscriptions {
        epochs[host as usize].subscriptions.insert(track);
        trees[track as usize].1.push(host);
    }
    trees.sort_by_key(|(_, subscribers)| subscribers.len());
    let mut loads_bps = vec![0; workload.hosts.len()];
    for (index, mut subscribers) in trees {
        let track = &workload.tracks[index as usize];
        subscribers.sort_by_key(|&host| loads_bps[host as usize]);
        for (member_count, &child) in subscribers.iter().enumerate() {
            let members = [&track.publisher].into_iter().chain(&subscribers[..member_count]);
            let parent = (members.map(|&host| host as usize).min_by_key(|&host| loads_bps[host]))
                .expect("the publisher is a member");
            loads_bps[parent] += track.bitrate_bps;
            epochs[parent].children.entry(index).or_default().push(child);
        }
    }
    epochs
}
