//! Generates the hosts, tracks, subscriptions, changes and edits of a session.

use anyhow::Result;
use itertools::Itertools;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::limits::MAX_HOSTS_PER_SESSION;
use trackmesh_protocol::manifest::{HostRole, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::units::HumanDuration;
use trackmesh_protocol::validation::validate_range;

use super::expansion::{convert_duration, create_subscribe_operation, validate_share};
use super::layouts::LayoutGenerator;
use super::timeline::{Activity, PlannedEdit, TimeScale};
use super::{Generator, HostSettings, PerKind, SessionSettings, TrackSettings};
use crate::random::{Random, derive_random};
use crate::workload::EditTarget;

/// The generated tracks of one kind, and who subscribes to them.
struct TrackPool {
    kind: TrackKind,
    /// The publisher's position and the track name, most popular first.
    tracks: Vec<(usize, String)>,
    /// Indices in `tracks`, by the subscriber's position.
    subscriptions: Vec<Vec<usize>>,
}

impl TrackPool {
    fn list_track_names(&self, host: usize) -> Vec<String> {
        self.subscriptions[host].iter().map(|&rank| self.tracks[rank].1.clone()).collect()
    }
}

impl PerKind {
    fn get_count(self, kind: TrackKind) -> usize {
        usize::from(if kind == TrackKind::Video { self.video } else { self.audio })
    }
}

fn format_host_name(position: usize) -> String {
    format!("host-{position:02}")
}

/// Returns times `interval_us` apart within the measurement, or none if `interval_us` is 0.
fn list_periodic_times(scale: TimeScale, interval_us: i64, random: &mut Random) -> Vec<i64> {
    if interval_us == 0 {
        return Vec::new();
    }
    let first_us = scale.warm_up_us + random.random_range(0..interval_us);
    (first_us..scale.end_us).step_by(interval_us as usize).collect()
}

fn convert_interval(parameter: &str, interval: HumanDuration) -> Result<i64> {
    let interval_us = convert_duration(parameter, interval)?;
    anyhow::ensure!(
        !(1..10_000).contains(&interval_us),
        "{parameter}={interval} must be 0s or at least 10ms"
    );
    Ok(interval_us)
}

impl Generator {
    pub(super) fn select_host_count(&self, seed: u64) -> Result<usize> {
        let Some(max_count) = self.max_host_count else { return Ok(self.host_count) };
        validate_range("max_host_count", max_count, self.host_count..=MAX_HOSTS_PER_SESSION)?;
        Ok(self.host_count + (seed % (max_count - self.host_count + 1) as u64) as usize)
    }

    /// Adds the generated entries of the session with index `session` to the explicit ones. Each
    /// `draw_index` gives other subscriptions and layouts on the same hosts.
    pub(super) fn generate_session(
        &self,
        seed: u64,
        (session, draw_index): (u32, u32),
        scale: TimeScale,
        settings: &mut SessionSettings,
        activity: &mut Activity,
    ) -> Result<()> {
        validate_range("host_count", self.host_count, 2..=MAX_HOSTS_PER_SESSION)?;
        validate_range("relay_node_count", self.relay_node_count, 0..=MAX_HOSTS_PER_SESSION)?;
        validate_range("zipf_exponent", self.zipf_exponent, 0.0..=10.0)?;
        validate_range("min_edit_lead_ms", self.min_edit_lead_ms, -60_000..=self.max_edit_lead_ms)?;
        validate_share("unreachable_pair_share", self.unreachable_pair_share)?;
        validate_share("scene_change_share", self.scene_change_share)?;
        validate_share("late_broadcast_share", self.late_broadcast_share)?;
        validate_share("degraded_host_share", self.degraded_host_share)?;
        let degraded_count = self.degraded_host_count.unwrap_or(0);
        validate_range("degraded_host_count", degraded_count, 0..=self.host_count)?;
        convert_duration("max_director_delay", self.max_director_delay)?;

        let hosts = self.draw_host_settings(scale, &mut derive_random(seed, "homes", session));
        self.generate_hosts(hosts, settings, &mut derive_random(seed, "hosts", session));
        let stream = draw_index << 16 | session;
        let random = &mut derive_random(seed, "subscriptions", stream);
        let mut pools = [TrackKind::Video, TrackKind::Audio]
            .map(|kind| self.generate_tracks(kind, settings, random));
        let mut layouts =
            LayoutGenerator::new(&self.slots, derive_random(seed, "layouts", stream))?;
        activity.setup.extend((0..self.host_count).filter_map(|host| {
            layouts.update_layout(format_host_name(host), pools[0].list_track_names(host), false)
        }));
        self.generate_changes(&mut pools, &mut layouts, scale, activity, random)?;
        self.generate_edits(&pools, scale, activity, &mut derive_random(seed, "edits", session))
    }

    /// Selects the degraded hosts and those that go live late. Returns the settings by position.
    fn draw_host_settings(&self, scale: TimeScale, random: &mut Random) -> Vec<HostSettings> {
        let mut hosts = vec![HostSettings::default(); self.host_count];
        let count_hosts = |share: f64| (self.host_count as f64 * share).round() as usize;
        let degraded_count =
            self.degraded_host_count.unwrap_or(count_hosts(self.degraded_host_share));
        hosts[..degraded_count].fill(self.degraded_host);
        hosts.shuffle(random);
        for host in &mut hosts[..count_hosts(self.late_broadcast_share)] {
            let start_at = scale.declared_duration.0.mul_f64(random.random_range(0.25..0.75));
            host.broadcast_start_at = Some(HumanDuration(start_at));
        }
        hosts.shuffle(random);
        hosts
    }

    fn generate_hosts(
        &self,
        hosts: Vec<HostSettings>,
        settings: &mut SessionSettings,
        random: &mut Random,
    ) {
        let max_offset_ms = i32::from(self.max_clock_offset_ms);
        let max_drift_ppm = i16::from(self.max_clock_drift_ppm);
        let mut uplinks = self.uplinks.iter().copied().cycle();
        for (position, mut host) in hosts.into_iter().enumerate() {
            let delay = self.max_director_delay.0.mul_f64(random.random());
            host.private = host.private.or((position < self.private_host_count).then_some(true));
            host.uplink = host.uplink.or(uplinks.next());
            host.clock_offset_ms.get_or_insert(random.random_range(-max_offset_ms..=max_offset_ms));
            host.clock_drift_ppm.get_or_insert(random.random_range(-max_drift_ppm..=max_drift_ppm));
            host.director_delay =
                host.director_delay.or((!delay.is_zero()).then_some(HumanDuration(delay)));
            settings.hosts.entry(format_host_name(position)).or_insert(host);
        }
        for position in 0..self.relay_node_count {
            settings.hosts.entry(format!("relay-{position}")).or_insert(HostSettings {
                role: Some(HostRole::Relay),
                private: Some(false),
                uplink: Some(self.relay_node_uplink),
                ..HostSettings::default()
            });
        }
        let pairs: Vec<_> = (0..self.host_count)
            .flat_map(|second| (0..second).map(move |first| [first, second]))
            .collect();
        let pair_count = (pairs.len() as f64 * self.unreachable_pair_share).round() as usize;
        let unreachable_pairs = pairs.sample(random, pair_count);
        settings.unreachable_pairs.extend(unreachable_pairs.map(|pair| pair.map(format_host_name)));
    }

    /// Adds the tracks of `kind` and the first subscriptions to them.
    fn generate_tracks(
        &self,
        kind: TrackKind,
        settings: &mut SessionSettings,
        random: &mut Random,
    ) -> TrackPool {
        let (prefix, template) = match kind {
            TrackKind::Video => ("video", &self.video),
            TrackKind::Audio => ("audio", &self.audio),
        };
        let mut tracks = Vec::new();
        for host in 0..self.host_count {
            for index in 0..self.tracks_per_host.get_count(kind) {
                let name = format!("{}/{prefix}-{index}", format_host_name(host));
                let track = TrackSettings { kind: Some(kind), ..template.clone() };
                settings.tracks.entry(name.clone()).or_insert(track);
                tracks.push((host, name));
            }
        }
        tracks.shuffle(random);
        let mut pool = TrackPool { kind, tracks, subscriptions: vec![Vec::new(); self.host_count] };
        for host in 0..self.host_count {
            let ranks = self.draw_tracks(
                &pool,
                host,
                self.subscriptions_per_host.get_count(kind),
                &[],
                random,
            );
            pool.subscriptions[host] = ranks;
            let names = settings.subscriptions.entry(format_host_name(host)).or_default();
            names.extend(pool.list_track_names(host));
        }
        pool
    }

    /// Draws by Zipf popularity up to `count` tracks that `host` neither publishes nor receives.
    fn draw_tracks(
        &self,
        pool: &TrackPool,
        host: usize,
        count: usize,
        excluded_ranks: &[usize],
        random: &mut Random,
    ) -> Vec<usize> {
        let received = &pool.subscriptions[host];
        let get_publisher = |rank: &usize| pool.tracks[*rank].0;
        let mut candidates: Vec<_> = (0..pool.tracks.len())
            .filter(|rank| get_publisher(rank) != host && !received.contains(rank))
            .filter(|rank| !excluded_ranks.contains(rank))
            .collect();
        let compute_weight = |rank: &usize| (*rank as f64 + 1.0).powf(-self.zipf_exponent);
        if self.distinct_publishers {
            let mut tracks_by_publisher = candidates.into_iter().into_group_map_by(get_publisher);
            received.iter().for_each(|rank| _ = tracks_by_publisher.remove(&get_publisher(rank)));
            candidates = (tracks_by_publisher.into_values().sorted())
                .filter_map(|ranks| ranks.choose_weighted(random, compute_weight).ok().copied())
                .collect();
        }
        let ranks = candidates.sample_weighted(random, count.min(candidates.len()), compute_weight);
        ranks.expect("Zipf weights are positive").copied().collect()
    }

    /// Removes random subscriptions of `host` and adds others, as far as other tracks exist.
    fn replace_subscriptions(
        &self,
        pool: &mut TrackPool,
        host: usize,
        removed_count: usize,
        added_count: usize,
        random: &mut Random,
    ) -> Vec<Operation> {
        let added = (!self.distinct_publishers)
            .then(|| self.draw_tracks(pool, host, added_count, &[], random));
        let ranks = &mut pool.subscriptions[host];
        ranks.shuffle(random);
        let removed = ranks.split_off(ranks.len().saturating_sub(removed_count));
        // With distinct publishers, a removal frees its publisher's other tracks.
        let added =
            added.unwrap_or_else(|| self.draw_tracks(pool, host, added_count, &removed, random));
        pool.subscriptions[host].extend(&added);
        let host = format_host_name(host);
        let removals = removed.iter().map(|&rank| Operation::Unsubscribe {
            host: host.clone(),
            track: pool.tracks[rank].1.clone(),
        });
        let additions =
            added.iter().map(|&rank| create_subscribe_operation(&host, &pool.tracks[rank].1));
        removals.chain(additions).collect()
    }

    fn generate_changes(
        &self,
        pools: &mut [TrackPool],
        layouts: &mut LayoutGenerator,
        scale: TimeScale,
        activity: &mut Activity,
        random: &mut Random,
    ) -> Result<()> {
        enum Trigger {
            OneHost(usize),
            Scene,
            Step(PerKind),
        }
        let interval_us = convert_interval("change_interval", self.change_interval)?;
        let first_number = random.random_range(1..=u64::from(self.scene_change_period.max(1)));
        let mut triggers = Vec::new();
        for (time_us, number) in
            list_periodic_times(scale, interval_us, random).into_iter().zip(first_number..)
        {
            let is_scene = number.is_multiple_of(self.scene_change_period.into());
            let host = random.random_range(0..self.host_count);
            triggers
                .push((time_us, if is_scene { Trigger::Scene } else { Trigger::OneHost(host) }));
        }
        for step in &self.subscription_steps {
            triggers
                .push((scale.convert_time(step.at)?, Trigger::Step(step.subscriptions_per_host)));
        }
        for at in &self.scene_changes_at {
            triggers.push((scale.convert_time(*at)?, Trigger::Scene));
        }
        triggers.sort_by_key(|(time_us, _)| *time_us);

        let mut target = self.subscriptions_per_host;
        for (time_us, trigger) in triggers {
            if let Trigger::Step(step) = trigger {
                target = step;
            }
            let mut operations = Vec::new();
            for pool in pools.iter_mut() {
                let target_count = target.get_count(pool.kind);
                let scene_count = (target_count as f64 * self.scene_change_share).ceil() as usize;
                let (hosts, replaced_count) = match trigger {
                    Trigger::OneHost(host) => (host..host + 1, 1),
                    Trigger::Scene => (0..self.host_count, scene_count),
                    Trigger::Step(_) => (0..self.host_count, 0),
                };
                for host in hosts {
                    let count = pool.subscriptions[host].len();
                    let kept_count = count.min(target_count).saturating_sub(replaced_count);
                    operations.extend(self.replace_subscriptions(
                        pool,
                        host,
                        count - kept_count,
                        target_count - kept_count,
                        random,
                    ));
                    if pool.kind == TrackKind::Video {
                        operations.extend(layouts.update_layout(
                            format_host_name(host),
                            pool.list_track_names(host),
                            matches!(trigger, Trigger::Scene),
                        ));
                    }
                }
            }
            if !operations.is_empty() {
                activity.changes.push((time_us, operations));
            }
        }
        Ok(())
    }

    /// Commands alternate between an edit, with each operation in turn, and its `clear`.
    fn generate_edits(
        &self,
        [video, audio]: &[TrackPool; 2],
        scale: TimeScale,
        activity: &mut Activity,
        random: &mut Random,
    ) -> Result<()> {
        let region = Region { x: 0.25, y: 0.25, width: 0.5, height: 0.5 };
        let operations = [
            (video, EditOperation::Mask(region)),
            (audio, EditOperation::Mute),
            (video, EditOperation::Blank),
            (audio, EditOperation::Gain { gain_db: -6.0 }),
            (video, EditOperation::Crop(region)),
        ];
        let interval_us = convert_interval("edit_interval", self.edit_interval)?;
        let times = list_periodic_times(scale, 2 * interval_us, random);
        for (time_us, &(pool, operation)) in times.into_iter().zip(operations.iter().cycle()) {
            // Drawing a subscription favors the tracks that many hosts receive.
            let ranks = pool.subscriptions.choose(random);
            let Some(&rank) = ranks.and_then(|ranks| ranks.choose(random)) else { continue };
            let lead_ms = random.random_range(self.min_edit_lead_ms..=self.max_edit_lead_ms);
            activity.edits.push(PlannedEdit {
                time_us,
                track: pool.tracks[rank].1.clone(),
                operation,
                target: EditTarget::LeadUs(i64::from(lead_ms) * 1000),
                clear_after_us: Some(interval_us),
            });
        }
        Ok(())
    }
}
