//! Validates a scenario and builds the hosts, tracks and network of its workload.

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use trackmesh_checker::{HostIndex, TrackIndex};
use trackmesh_protocol::limits::{MAX_FRAME_BYTES, POOL_UPLINK_RANGE_BPS};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::to_microseconds;
use trackmesh_protocol::units::{Bitrate, HumanDuration};
use trackmesh_protocol::validation::{validate_name, validate_range};

use super::clips::attach_clips;
use super::demand::compute_peak_demand_ratio;
use super::format::from_millis;
use super::timeline::{TimeScale, Timeline};
use super::{HostSettings, Overrides, Scenario, SessionSettings, TrackSettings};
use crate::network::{AccessLink, NetworkConfig};
use crate::random::derive_random;
use crate::workload::{
    Broadcast, Clock, FrameSchedule, FrameSizes, Host, PoolMachine, Session, Track, Workload,
};

const MAX_SESSION_COUNT: usize = 10_000;
const MAX_DRAW_COUNT: u32 = 2000;
const MAX_DURATION: HumanDuration = from_millis(24 * 3600 * 1000);

/// Returns `duration` in microseconds, or an error if it exceeds one day.
pub(super) fn convert_duration(parameter: &str, duration: HumanDuration) -> Result<i64> {
    ensure!(duration <= MAX_DURATION, "{parameter}={duration} exceeds {MAX_DURATION}");
    Ok(to_microseconds(duration.0))
}

pub(super) fn validate_share(parameter: &str, share: f64) -> Result<f64> {
    validate_range(parameter, share, 0.0..=1.0)?;
    Ok(share)
}

pub(super) fn convert_bitrate(parameter: &str, bitrate: Bitrate) -> Result<u64> {
    validate_range(parameter, bitrate.0, 1000..=1_000_000_000_000)?;
    Ok(bitrate.0)
}

impl Session {
    pub(super) fn require_host(&self, name: &str) -> Result<HostIndex> {
        self.hosts.get(name).copied().with_context(|| format!("host={name:?} is not declared"))
    }

    pub(super) fn require_track(&self, name: &str) -> Result<TrackIndex> {
        self.tracks.get(name).copied().with_context(|| format!("track={name:?} is not declared"))
    }
}

impl Scenario {
    /// Returns the same workload for the same arguments, or the first invalid parameter.
    pub fn expand(&self, seed: u64, overrides: &Overrides) -> Result<Workload> {
        self.draw_workload(seed, overrides)
            .with_context(|| format!("invalid scenario {:?}", self.name))
    }

    fn draw_workload(&self, seed: u64, overrides: &Overrides) -> Result<Workload> {
        let Some(max_ratio) = self.max_demand_ratio else {
            return self.build_workload(seed, 0, overrides);
        };
        let mut min_ratio = f64::INFINITY;
        for draw_index in 0..MAX_DRAW_COUNT {
            let workload = self.build_workload(seed, draw_index, overrides)?;
            min_ratio = min_ratio.min(compute_peak_demand_ratio(&workload));
            if min_ratio <= max_ratio {
                return Ok(workload);
            }
        }
        bail!(
            "max_demand_ratio={max_ratio} is below {min_ratio:.2}, the lowest of {MAX_DRAW_COUNT} draws"
        )
    }

    fn build_workload(
        &self,
        seed: u64,
        draw_index: u32,
        overrides: &Overrides,
    ) -> Result<Workload> {
        ensure!(self.version == 1, "version={} is not supported; expected 1", self.version);
        validate_range("replica_count", self.replica_count, 1..=9)?;
        ensure!(!self.sessions.is_empty(), "sessions must not be empty");
        self.criteria.validate()?;
        let scale = TimeScale::new(self, overrides)?;
        let mut workload = Workload {
            name: self.name.clone(),
            seed,
            warm_up_us: scale.warm_up_us,
            end_us: scale.end_us,
            replica_count: self.replica_count,
            replica_sites: self.list_replica_sites()?,
            sessions: Vec::new(),
            hosts: Vec::new(),
            tracks: Vec::new(),
            pool_machines: self.expand_pool_machines(scale)?,
            network: NetworkConfig { site_delays_us: self.convert_delays()?, ..Default::default() },
            timeline: Vec::new(),
            criteria: self.criteria.clone(),
        };
        let mut timeline = Timeline::new(scale);
        for settings in &self.sessions {
            let count = settings.count.unwrap_or(1);
            validate_range(
                "sessions.count",
                count,
                1..=MAX_SESSION_COUNT - workload.sessions.len(),
            )?;
            for name in settings.list_names() {
                self.add_session(
                    &mut workload,
                    &mut timeline,
                    (&name, draw_index),
                    settings.clone(),
                    overrides,
                )
                .with_context(|| format!("session {name:?}"))?;
            }
        }
        for Session { name, start_us, .. } in &workload.sessions[..workload.count_daemon_sessions()]
        {
            ensure!(
                start_us.is_none(),
                "session={name:?} has start_at, so it must follow all sessions that carry media"
            );
        }
        for (index, fault) in self.faults.iter().enumerate() {
            timeline.add_faults(&workload, fault).with_context(|| format!("faults[{index}]"))?;
        }
        workload.timeline = timeline.into_actions();
        Ok(workload)
    }

    fn expand_pool_machines(&self, scale: TimeScale) -> Result<Vec<PoolMachine>> {
        let machines = self.pool_machines.iter().map(|settings| {
            let (site, uplink_bps) =
                (settings.site, settings.uplink.map_or(1_000_000_000, |it| it.0));
            let last_site = self.site_delays_ms.len().saturating_sub(1);
            validate_range("pool_machines.site", site, 0..=last_site)?;
            validate_range("pool_machines.uplink", uplink_bps, POOL_UPLINK_RANGE_BPS)?;
            let link = AccessLink {
                site,
                uplink_bps,
                downlink_bps: None,
                queue_us: 100_000,
                mtu: 1500,
                jitter_us: 2000,
                loss: 0.001,
                loss_burst_length: 3.0,
                duplication: 0.0,
                reordering: 0.0,
                stall_share: 0.0,
            };
            let hang_us = settings.hang_at.map(|at| scale.convert_time(at)).transpose();
            Ok(PoolMachine { link, hang_us: hang_us.context("pool_machines.hang_at")? })
        });
        machines.collect()
    }

    fn list_replica_sites(&self) -> Result<Vec<usize>> {
        let (sites, count) = (&self.replica_sites, self.replica_count);
        if sites.is_empty() {
            return Ok(vec![0; count]);
        }
        ensure!(
            sites.len() == count,
            "replica_sites={sites:?} must have replica_count={count} values"
        );
        for site in sites {
            validate_range(
                "replica_sites",
                *site,
                0..=self.site_delays_ms.len().saturating_sub(1),
            )?;
        }
        Ok(sites.clone())
    }

    fn convert_delays(&self) -> Result<Vec<Vec<i64>>> {
        let site_count = self.site_delays_ms.len();
        ensure!(site_count > 0, "site_delays_ms must not be empty");
        let convert_delay = |&delay_ms: &f64| {
            validate_range("site_delays_ms", delay_ms, 0.0..=10_000.0)?;
            Ok((delay_ms * 1000.0) as i64)
        };
        let rows = self.site_delays_ms.iter().enumerate().map(|(index, row)| {
            let length = row.len();
            ensure!(
                length == site_count,
                "site_delays_ms[{index}] has {length} values, expected {site_count}"
            );
            row.iter().map(convert_delay).collect()
        });
        rows.collect()
    }

    fn add_session(
        &self,
        workload: &mut Workload,
        timeline: &mut Timeline,
        (name, draw_index): (&str, u32),
        mut settings: SessionSettings,
        overrides: &Overrides,
    ) -> Result<()> {
        validate_name("name", name)?;
        ensure!(workload.sessions.iter().all(|other| other.name != name), "name is not unique");
        let index = workload.sessions.len() as u32;
        let mut activity = timeline.convert_activity(&settings)?;
        if let Some(mut generator) = settings.generator.take() {
            generator.host_count =
                overrides.host_count.unwrap_or(generator.select_host_count(workload.seed)?);
            (generator.generate_session(
                workload.seed,
                (index, draw_index),
                timeline.scale,
                &mut settings,
                &mut activity,
            ))
            .context("generator")?;
        }

        let start_us = settings.start_at.map(|at| timeline.scale.convert_time(at));
        let start_us = start_us.transpose().context("start_at")?;
        let mut session = Session { name: name.to_owned(), start_us, ..Session::default() };
        let mut setup = Vec::new();
        for (name, host) in &settings.hosts {
            session.hosts.insert(name.clone(), workload.hosts.len() as HostIndex);
            let host = HostSettings {
                carries_media: host.carries_media.or(settings.carries_media),
                ..*host
            };
            setup.push(
                self.add_host(workload, timeline.scale, name, host, overrides)
                    .with_context(|| format!("host {name:?}"))?,
            );
        }
        let first_track_index = workload.tracks.len();
        for (name, track) in &settings.tracks {
            session.tracks.insert(name.clone(), workload.tracks.len() as TrackIndex);
            setup.push(
                add_track(workload, &session, name, track)
                    .with_context(|| format!("track {name:?}"))?,
            );
        }
        for (host, tracks) in &settings.subscriptions {
            for track in tracks {
                let Some(local_name) = track.strip_prefix("*/") else {
                    setup.push(create_subscribe_operation(host, track));
                    continue;
                };
                let publishers = settings.hosts.keys().filter(|publisher| *publisher != host);
                setup.extend(publishers.map(|publisher| {
                    create_subscribe_operation(host, &format!("{publisher}/{local_name}"))
                }));
            }
        }
        for [first, second] in &settings.unreachable_pairs {
            let find_host = |name| session.require_host(name).context("unreachable_pairs");
            let (first, second) = (find_host(first)?, find_host(second)?);
            workload.network.unreachable_pairs.insert((first.min(second), first.max(second)));
        }
        setup.extend(activity.setup);
        let layouts = settings.layouts.into_iter();
        setup.extend(layouts.map(|(host, layout)| Operation::SetLayout { host, layout }));
        session.setup = timeline.add_changes(index, &session, setup, activity.changes)?;
        for edit in activity.edits {
            timeline.add_edit(workload, &session, &edit).context("edits")?;
        }
        let has_slots = timeline.has_slots(&session.setup);
        for track in &mut workload.tracks[first_track_index..] {
            track.has_pictures = has_slots && track.kind == TrackKind::Video;
        }
        if let Some(size) = settings.test_pattern {
            attach_clips(&mut workload.tracks[first_track_index..], size)
                .context("test_pattern")?;
        }
        workload.sessions.push(session);
        Ok(())
    }

    /// Adds a host to the session under construction, and returns the operation that declares it.
    fn add_host(
        &self,
        workload: &mut Workload,
        scale: TimeScale,
        name: &str,
        settings: HostSettings,
        overrides: &Overrides,
    ) -> Result<Operation> {
        macro_rules! get_setting {
            ($field:ident) => {
                settings.$field.or(self.host_defaults.$field)
            };
        }
        let site_count = self.site_delays_ms.len();
        let mut random = derive_random(workload.seed, "site", workload.hosts.len() as u32);
        let uplink = get_setting!(uplink).unwrap_or(Bitrate(25_000_000));
        let link = AccessLink {
            site: get_setting!(site).unwrap_or(random.random_range(0..site_count)),
            uplink_bps: convert_bitrate("uplink", uplink)?,
            downlink_bps: get_setting!(downlink)
                .map(|rate| convert_bitrate("downlink", rate))
                .transpose()?,
            queue_us: convert_duration("queue", get_setting!(queue).unwrap_or(from_millis(100)))?,
            mtu: get_setting!(mtu).unwrap_or(1500),
            jitter_us: convert_duration("jitter", get_setting!(jitter).unwrap_or(from_millis(2)))?,
            loss: validate_share("loss", get_setting!(loss).unwrap_or(0.001))?,
            loss_burst_length: get_setting!(loss_burst_length).unwrap_or(3.0),
            duplication: validate_share("duplication", get_setting!(duplication).unwrap_or(0.0))?,
            reordering: validate_share("reordering", get_setting!(reordering).unwrap_or(0.0))?,
            stall_share: get_setting!(uplink_stall_share).unwrap_or(0.0),
        };
        validate_range("uplink_stall_share", link.stall_share, 0.0..=0.9)?;
        validate_range("site", link.site, 0..=site_count - 1)?;
        validate_range("mtu", link.mtu, 576..=65_535)?;
        validate_range("loss_burst_length", link.loss_burst_length, 1.0..=1000.0)?;
        let role = get_setting!(role).unwrap_or_default();
        let private = get_setting!(private).unwrap_or(false);
        let start_us = get_setting!(broadcast_start_at).map(|at| scale.convert_time(at));
        let start_us = start_us.transpose().context("broadcast_start_at")?;
        let broadcast =
            get_setting!(broadcast).map(|Bitrate(bitrate_bps)| Broadcast { bitrate_bps, start_us });
        let broadcast_bps = broadcast.map_or(0, |broadcast| broadcast.bitrate_bps);
        validate_range("broadcast", broadcast_bps, 0..=link.uplink_bps - 1)?;
        let mut uplink_limit = get_setting!(uplink_limit);
        if let (None, Some(Bitrate(reserve_bps))) = (uplink_limit, overrides.uplink_reserve) {
            validate_range("uplink_reserve", reserve_bps, 0..=link.uplink_bps - 1)?;
            uplink_limit = Some(Bitrate(link.uplink_bps - reserve_bps));
        }
        workload.network.access_links.push(link);
        workload.hosts.push(Host {
            name: name.to_owned(),
            session: workload.sessions.len() as u32,
            role,
            private,
            carries_media: get_setting!(carries_media).unwrap_or(true),
            uplink_limit_bps: convert_bitrate(
                "uplink_limit",
                uplink_limit.unwrap_or(Bitrate(link.uplink_bps - broadcast_bps)),
            )?,
            measures_uplink: uplink_limit.is_none() && get_setting!(measures_uplink) == Some(true),
            broadcast,
            clock: Clock {
                offset_ms: get_setting!(clock_offset_ms).unwrap_or(0),
                drift_ppm: get_setting!(clock_drift_ppm).unwrap_or(0),
            },
            director_delay_us: convert_duration(
                "director_delay",
                get_setting!(director_delay).unwrap_or_default(),
            )?,
        });
        Ok(Operation::AddHost { host: name.to_owned(), role, private })
    }
}

pub(super) fn create_subscribe_operation(host: &str, track: &str) -> Operation {
    Operation::Subscribe {
        host: host.into(),
        track: track.into(),
        priority: 0,
        standby: false,
        quality: Default::default(),
        bus: Default::default(),
    }
}

/// Adds a track to `workload`, and returns the operation that declares it.
fn add_track(
    workload: &mut Workload,
    session: &Session,
    name: &str,
    settings: &TrackSettings,
) -> Result<Operation> {
    let (host, local_name) = name.split_once('/').context("the name must be HOST/TRACK")?;
    let kind = settings.kind.context("kind is missing; expected \"video\" or \"audio\"")?;
    let default_bitrate = Bitrate(if kind == TrackKind::Video { 1_500_000 } else { 64_000 });
    let bitrate_bps = convert_bitrate("bitrate", settings.bitrate.unwrap_or(default_bitrate))?;
    let renditions = settings.renditions.clone();
    validate_range("rendition_sizes.length", settings.rendition_sizes.len(), 0..=renditions.len())?;
    workload.tracks.push(Track {
        name: name.to_owned(),
        local_name: local_name.to_owned(),
        publisher: session.require_host(host)?,
        kind,
        bitrate_bps,
        renditions: renditions.clone(),
        rendition_sizes: settings.rendition_sizes.clone(),
        has_pictures: false,
        clip: None,
        schedule: build_schedule(workload, settings, kind, bitrate_bps)?,
    });
    Ok(Operation::AddTrack { track: name.to_owned(), kind, bitrate_bps, renditions })
}

fn build_schedule(
    workload: &Workload,
    settings: &TrackSettings,
    kind: TrackKind,
    bitrate_bps: u64,
) -> Result<FrameSchedule> {
    let is_video = kind == TrackKind::Video;
    let frames_per_second =
        settings.frames_per_second.unwrap_or(if is_video { 30.0 } else { 50.0 });
    validate_range("frames_per_second", frames_per_second, 0.1..=1000.0)?;
    let variation = settings.size_variation.unwrap_or(if is_video { 0.3 } else { 0.0 });
    validate_share("size_variation", variation)?;
    let ratio = if is_video { settings.keyframe_ratio.unwrap_or(8.0) } else { 1.0 };
    validate_range("keyframe_ratio", ratio, 1.0..=1000.0)?;
    let output_ratio = settings.output_ratio.unwrap_or(1.0);
    validate_range("output_ratio", output_ratio, 0.01..=100.0)?;
    let interval = settings.keyframe_interval.unwrap_or(from_millis(2000));
    let interval_us = convert_duration("keyframe_interval", interval)?;
    for frame in &settings.trace {
        validate_range("trace.bytes", frame.bytes as usize, 1..=MAX_FRAME_BYTES)?;
    }

    let (sizes, period) = if settings.trace.is_empty() {
        let period = (interval_us as f64 * frames_per_second / 1e6).round().max(1.0);
        let mean_bytes = output_ratio * bitrate_bps as f64 / 8.0 / frames_per_second;
        let delta_bytes = mean_bytes * period / (period - 1.0 + ratio);
        let keyframe_bytes = delta_bytes * ratio;
        ensure!(
            keyframe_bytes * (1.0 + variation) <= MAX_FRAME_BYTES as f64,
            "bitrate={bitrate_bps} gives frames over the limit of {MAX_FRAME_BYTES} bytes"
        );
        let keyframe_interval = is_video.then_some(period as u32);
        (
            FrameSizes::Generated { delta_bytes, keyframe_bytes, keyframe_interval, variation },
            period as u32,
        )
    } else {
        (FrameSizes::Trace(settings.trace.as_slice().into()), settings.trace.len() as u32)
    };
    let mut random = derive_random(workload.seed, "frame phase", workload.tracks.len() as u32);
    let (first_capture_us, phase) = if settings.aligned_keyframes {
        (0, 0)
    } else {
        (random.random_range(0..(1e6 / frames_per_second) as i64), random.random_range(0..period))
    };
    let answers_keyframe_requests = settings.answers_keyframe_requests;
    Ok(FrameSchedule {
        frames_per_second,
        first_capture_us,
        phase,
        sizes,
        answers_keyframe_requests,
    })
}
