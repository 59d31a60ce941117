//! Simulates populations of scenarios, and compares the distributions of their metrics with a
//! baseline. See `docs/populations.md`.

mod comparison;
mod metric;
mod runner;
mod statistics;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trackmesh_support::read_text_file;

pub use self::comparison::{Comparison, Verdict, compare_results};
pub use self::runner::{Role, Runner};

/// One scenario with consecutive seeds.
#[derive(Clone, Debug)]
pub struct Population {
    pub name: String,
    pub seed_count: u32,
    scenario: toml::Table,
    allow_freezes: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IndexEntry {
    /// Relative to the index file.
    scenario: PathBuf,
    seed_count: NonZeroU32,
    /// Absent if the population is not in the subset.
    subset_seed_count: Option<NonZeroU32>,
    /// Whether a freeze over 2 s is only compared with the baseline, instead of failing its run.
    #[serde(default)]
    allow_freezes: bool,
}

/// The metrics of one population.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sample {
    scenario_checksum: u32,
    first_seed: u32,
    /// The value of each seed, by the metric's name.
    metrics: BTreeMap<String, Vec<f64>>,
}

/// Samples by the name of their population.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Results(pub BTreeMap<String, Sample>);

/// Loads the populations with `names`, or all if that is empty. With `is_subset`, they have their
/// `subset_seed_count`, and those without one are omitted.
pub fn load_populations(
    index_path: &Path,
    names: &[String],
    is_subset: bool,
) -> Result<Vec<Population>> {
    let mut index: BTreeMap<String, IndexEntry> = read_toml_file(index_path)?;
    for name in names {
        let mut known_names = index.keys();
        ensure!(
            index.contains_key(name),
            "population={name:?} is not one of: {}",
            known_names.join(", ")
        );
    }
    index.retain(|name, _| names.is_empty() || names.contains(name));
    let mut populations = Vec::new();
    for (name, IndexEntry { scenario, seed_count, subset_seed_count, allow_freezes }) in index {
        let scenario = read_toml_file(&index_path.with_file_name(scenario))?;
        if let Some(seed_count) = if is_subset { subset_seed_count } else { Some(seed_count) } {
            let seed_count = seed_count.get();
            populations.push(Population { name, seed_count, scenario, allow_freezes });
        }
    }
    ensure!(!populations.is_empty(), "no population of index={index_path:?} is selected");
    Ok(populations)
}

fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text_file(path)?).with_context(|| format!("invalid file {path:?}"))
}

impl Population {
    /// Returns the scenario without its gates and goals. They affect no metric, and may name one
    /// that an older executable lacks.
    fn format_scenario_without_thresholds(&self) -> String {
        let mut scenario = self.scenario.clone();
        let criteria = scenario.entry("criteria").or_insert(toml::Table::new().into());
        if let Some(criteria) = criteria.as_table_mut() {
            criteria.retain(|key, _| !matches!(key, "gates" | "goals"));
        }
        scenario.to_string()
    }
}

impl Results {
    pub fn read(path: &Path) -> Result<Self> {
        read_toml_file(path)
    }

    /// Replaces these populations in the file at `path`, and keeps its others.
    pub fn merge_into_file(&self, path: &Path) -> Result<()> {
        let mut stored = if path.exists() { Self::read(path)? } else { Self::default() };
        stored.0.extend(self.0.clone());
        let text =
            format!("# Written by `trackmesh lab population`.\n\n{}", toml::to_string(&stored)?);
        std::fs::write(path, text).with_context(|| format!("cannot write to path={path:?}"))
    }
}

#[cfg(test)]
mod tests;
