//! `trackmesh demo`.

use std::ops::RangeInclusive;
use std::process::ExitCode;

use clap::Args;
use clap::builder::RangedU64ValueParser;
use trackmesh_checker::PictureSize;
use trackmesh_lab::scenario::{Overrides, PerKind, Scenario, SlotGroup};
use trackmesh_protocol::limits::MAX_HOSTS_PER_SESSION;
use trackmesh_protocol::units::Bitrate;

use super::print_progress;
use super::run::{Engine, OutputArguments, run_and_check};

/// For the largest source: a host's stage, and the lab's decoding of what the host receives.
const CORES_PER_HOST: usize = 3;
const DEFAULT_HOST_COUNTS: RangeInclusive<usize> = 5..=16;
const SMALL: (PictureSize, u64) = (PictureSize { width: 320, height: 180 }, 300_000);
const MEDIUM: (PictureSize, u64) = (PictureSize { width: 640, height: 360 }, 800_000);
const LARGE: (PictureSize, u64) = (PictureSize { width: 1280, height: 720 }, 2_000_000);
/// The cores that a host needs with the slowest codecs, and then the format and frame rate of its source.
const SOURCE_FORMATS: [(f64, (PictureSize, u64), f64); 4] = [
    (CORES_PER_HOST as f64, LARGE, 30.0),
    (1.0, MEDIUM, 30.0),
    (0.5, MEDIUM, 15.0),
    (0.0, MEDIUM, 10.0),
];
/// Of one voice, with its packet headers.
const AUDIO_BPS: u64 = 90_000;
/// A host's uplink over what it receives, as in a real show. Popular tracks then need relays.
const UPLINK_FACTOR: f64 = 2.5;

#[derive(Args)]
pub struct DemoArguments {
    /// Number of hosts [default: one for every 3 CPU cores, from 5 to 16]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(3..=MAX_HOSTS_PER_SESSION as u64))]
    hosts: Option<usize>,
    /// Seed of the show and the network
    #[arg(long, default_value_t = 1, value_name = "N")]
    seed: u64,
    /// Continue the show until Ctrl-C, to watch a host's picture and try the crew console
    #[arg(long, conflicts_with = "trace")]
    keep_running: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_demo(arguments: DemoArguments) -> anyhow::Result<ExitCode> {
    let core_count = std::thread::available_parallelism()?.get();
    let host_count = (arguments.hosts).unwrap_or(
        (core_count / CORES_PER_HOST)
            .clamp(*DEFAULT_HOST_COUNTS.start(), *DEFAULT_HOST_COUNTS.end()),
    );
    let (scenario, description) = build_scenario(host_count, core_count)?;
    eprintln!(
        "{description}\nThe crew edits the show, and halfway through the busiest relay is killed.\n"
    );
    let workload = scenario.expand(arguments.seed, &Overrides::default())?;
    run_and_check(
        &workload,
        Engine::Process,
        &arguments.output,
        arguments.keep_running,
        None,
        print_progress,
    )
}

/// Returns the show that `core_count` cores can play, and a sentence about it.
fn build_scenario(host_count: usize, core_count: usize) -> anyhow::Result<(Scenario, String)> {
    let cores_per_host = core_count as f64 / host_count as f64;
    let (_, (size, bitrate_bps), frame_rate) = (SOURCE_FORMATS.into_iter())
        .find(|(min_cores, ..)| cores_per_host >= *min_cores)
        .expect("the last format needs no core");
    // One other host stays off screen, so that the crew can cut to it.
    let slot_count = (host_count - 2).min(10) as u8;
    let medium_count = (slot_count - 1) / 3;
    let groups = [(LARGE, 1), (MEDIUM, medium_count), (SMALL, slot_count - 1 - medium_count)];
    let rates =
        groups.map(|((_, bps), count)| (bps.min(bitrate_bps) + AUDIO_BPS) * u64::from(count));
    let uplink_mbps = (rates.iter().sum::<u64>() as f64 * UPLINK_FACTOR / 1e6).ceil() as u64;

    let mut scenario = Scenario::parse_toml("demo", include_str!("demo.toml"))?;
    scenario.host_defaults.uplink = Some(Bitrate(uplink_mbps * 1_000_000));
    scenario.sessions[0].test_pattern = Some(size);
    let generator = scenario.sessions[0].generator.get_or_insert_default();
    generator.host_count = host_count;
    generator.video.bitrate = Some(Bitrate(bitrate_bps));
    generator.video.frames_per_second = Some(frame_rate);
    generator.subscriptions_per_host = PerKind { video: slot_count, audio: slot_count };
    generator.slots =
        Vec::from(groups.map(|((PictureSize { width, height }, _), count)| SlotGroup {
            width,
            height,
            count,
        }));
    let description = format!(
        "Each host publishes {}p{frame_rate} H.264 and audio through an emulated {uplink_mbps} Mbit/s \
         uplink, and draws {slot_count} others in slots.",
        size.height
    );
    Ok((scenario, description))
}
