//! Scenario files, the built-in scenarios, and their expansion into a workload.
//!
//! `docs/scenarios.md` describes every parameter. The defaults are the reference load.

mod clips;
mod demand;
mod expansion;
mod format;
mod generator;
mod layouts;
mod shard;
mod timeline;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use trackmesh_protocol::units::Bitrate;
use trackmesh_support::read_text_file;

pub use self::format::*;

macro_rules! embed_scenarios {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../scenarios/", $name, ".toml")))),*]
    };
}

/// The name and TOML text of each built-in scenario.
pub const BUILT_IN_SCENARIOS: &[(&str, &str)] = embed_scenarios![
    "relay-failure",
    "steady",
    "stampede",
    "version-skew",
    "director-delay",
    "late-edits",
    "clock-steps",
    "director-outage",
    "global",
    "lossy",
    "stalls",
    "slow-downlink",
    "heavy",
    "overload",
    "overload-renditions",
    "overload-relays",
    "home-networks",
    "large-session",
    "fleet",
    "fleet-headroom",
    "fleet-surges",
    "fleet-replica-loss",
    "fleet-regions",
    "agency-peak",
    "mixed-faults",
    "disk-faults",
    "real-show",
    "real-show-wifi",
    "real-show-small",
    "real-show-global",
    "bufferbloat",
    "peering-failure",
    "peering-failure-relays",
    "regional-outage",
    "gallery",
    "shared-uplink",
    "uneven-uplinks",
];

/// Resizes a scenario without editing it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// Replaces `host_count` in every generator.
    pub host_count: Option<usize>,
    /// Replaces `duration`, and scales the times of timed entries with it.
    pub duration: Option<Duration>,
    /// Gives each host without `uplink_limit` a limit of its uplink less this.
    pub uplink_reserve: Option<Bitrate>,
}

impl Scenario {
    /// Loads a built-in scenario, or a file: JSON if its name ends in `.json`, otherwise TOML.
    pub fn load(name_or_path: &str) -> Result<Self> {
        let mut built_ins = BUILT_IN_SCENARIOS.iter();
        if let Some((name, text)) =
            built_ins.find(|(name, _)| name.eq_ignore_ascii_case(name_or_path))
        {
            return Self::parse_toml(name, text);
        }
        let path = Path::new(name_or_path);
        ensure!(
            path.exists(),
            "scenario={name_or_path:?} is neither a file nor one of: {}",
            BUILT_IN_SCENARIOS.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", ")
        );
        let text = read_text_file(path)?;
        if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("json")) {
            Self::attach_name(name_or_path, serde_json::from_str(&text).map_err(Into::into))
        } else {
            Self::parse_toml(name_or_path, &text)
        }
    }

    pub fn parse_toml(name: &str, text: &str) -> Result<Self> {
        Self::attach_name(name, toml::from_str(text).map_err(Into::into))
    }

    fn attach_name(name: &str, parsed: Result<Self>) -> Result<Self> {
        let scenario = parsed.with_context(|| format!("invalid scenario {name:?}"))?;
        Ok(Self { name: name.to_owned(), ..scenario })
    }
}

#[cfg(test)]
mod tests;
