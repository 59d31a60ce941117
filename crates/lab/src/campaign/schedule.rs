//! Draws the scenario of one campaign seed. A change to the draws gives every seed another one.

mod faults;
mod session;

use std::fmt::Write;
use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use self::faults::FaultGenerator;
use crate::random::{Random, derive_random};

const REFERENCE_DEMAND_RATIO: f64 = 0.67;
/// The reference demand exceeds this share of the working uplinks only while one of them is lost.
const MAX_FITTING_DEMAND_RATIO: f64 = 0.7;
/// One video copy takes up to 40% of an overloaded uplink, so rounding and reserves cost much.
const MIN_DEMAND_RATIO_AFTER_SHEDDING: f64 = 0.5;
const UPLINK_QUEUE_MS: u64 = 100;
/// Every fault has ended this long after the first can start.
const FAULT_PERIOD_MS: u64 = 8000;
/// The faults of some schedules start this late, when one track has 2,000 edits.
const LONG_EDIT_LIST_MS: u64 = 40_000;
const RECOVERY_MS: u64 = 5000;
/// How long the recovered session is checked.
const OBSERVATION_MS: u64 = 2500;
/// The limit for a protected subscription after one host failure, if the demand fits.
const MAX_PROTECTED_FREEZE_MS: u64 = 500;

/// Decides which faults are drawn, and what is checked while they last.
#[derive(Clone, Copy, PartialEq)]
enum ScheduleClass {
    /// What P3 and P5 cover: one failed host or link, and any director and control link faults.
    SingleFailure,
    /// A partition of several hosts.
    GroupPartition,
    /// The directors return with an older state.
    Restore,
    /// More failures than P3 covers. No frame is expected until they have ended.
    Overlapping,
    /// As `Overlapping`, while a majority of the replicas is rolled back.
    MajorityRollback,
}

/// In percent.
const CLASS_WEIGHTS: [(ScheduleClass, u32); 5] = [
    (ScheduleClass::SingleFailure, 58),
    (ScheduleClass::GroupPartition, 12),
    (ScheduleClass::Restore, 5),
    (ScheduleClass::Overlapping, 23),
    (ScheduleClass::MajorityRollback, 2),
];

trait Draw {
    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T;
    /// Draws from `range` so that each order of magnitude is equally likely.
    fn draw_log_uniform(&mut self, range: Range<u64>) -> u64;
}

impl Draw for Random {
    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(self).expect("values is not empty").clone()
    }

    fn draw_log_uniform(&mut self, range: Range<u64>) -> u64 {
        self.random_range((range.start as f64).ln()..(range.end as f64).ln()).exp() as u64
    }
}

fn format_duration(milliseconds: u64) -> String {
    format!("{milliseconds}ms")
}

/// Returns the text of the scenario file for `seed`.
pub fn generate_schedule(seed: u64) -> String {
    let random = &mut derive_random(seed, "campaign schedule", 0);
    let classes = CLASS_WEIGHTS.choose_weighted(random, |(_, weight)| *weight);
    let (class, _) = *classes.expect("the weights are positive");
    let replica_count = if random.random_bool(0.3) { 5 } else { 3 };
    let demand_ratio = random.choose_value(&[0.5, 0.67, 0.67, 0.67, 0.85, 1.2]);
    let has_edit_list = class != ScheduleClass::Restore && random.random_bool(0.12);
    let start_ms = if has_edit_list && random.random_bool(0.2) { LONG_EDIT_LIST_MS } else { 0 };
    let (mut faults, end_ms) =
        FaultGenerator::new(random, replica_count, start_ms).draw_faults(class);
    if class == ScheduleClass::Restore {
        faults.extend(draw_restore_clock_step(seed, &faults[0]));
    }
    let scenario = json!({
        "warm_up": "1s",
        "duration": format_duration(start_ms + end_ms.max(FAULT_PERIOD_MS / 2) + RECOVERY_MS + OBSERVATION_MS),
        "replica_count": replica_count,
        "criteria": build_criteria(class, &faults, demand_ratio),
        "faults": faults,
    });
    let mut session = session::draw_session(random, class, demand_ratio);
    if has_edit_list {
        session::add_edit_list(random, &mut session, start_ms);
    }
    format!(
        "# Run with: trackmesh lab run FILE --engine sim --seed {seed}\n{}\n[[sessions]]\n{}",
        format_table(&scenario),
        format_table(&session)
    )
}

/// Advances the clock of every replica while `restore` keeps them stopped. The draws are independent
/// of the schedule's other ones. After a backward step the version jumps twice, which P1 rejects.
fn draw_restore_clock_step(seed: u64, restore: &Value) -> Option<Value> {
    let random = &mut derive_random(seed, "campaign restore clock", 0);
    let step_ms = random.draw_log_uniform(1000..3_600_000);
    let mut fault = restore.clone();
    fault["kind"] = json!({ "director_clock_step_ms": step_ms });
    random.random_bool(0.5).then_some(fault)
}

/// Formats each key, and each element of a list, on one line.
pub(super) fn format_table(table: &Value) -> String {
    let mut text = String::new();
    for (key, value) in toml::Table::try_from(table).expect("the table contains no null value") {
        let value = match value {
            toml::Value::Array(values) => {
                format!(
                    "[\n{}]",
                    String::from_iter(values.iter().map(|value| format!("  {value},\n")))
                )
            }
            value => value.to_string(),
        };
        writeln!(text, "{key} = {value}").expect("writing to a string cannot fail");
    }
    text
}

fn build_criteria(class: ScheduleClass, faults: &[Value], demand_ratio: f64) -> Value {
    let exclude_fault_period =
        matches!(class, ScheduleClass::Overlapping | ScheduleClass::MajorityRollback);
    let allow_shedding = demand_ratio > REFERENCE_DEMAND_RATIO;
    // Such a host's uplink is lost, while its subscriptions remain.
    let drops_all_media = |fault: &Value| fault["kind"] == "drop_media" && fault["peer"].is_null();
    let loses_uplink = !exclude_fault_period && faults.iter().any(drops_all_media);
    let min_demand_ratio =
        if allow_shedding { MIN_DEMAND_RATIO_AFTER_SHEDDING } else { MAX_FITTING_DEMAND_RATIO };
    // Admission keeps saturation too short for the 100 ms of excess that P6 tolerates.
    let mut gates = vec![json!({ "metric": "max_uplink_utilization", "max": 1.0 })];
    // A plan has backups for failed hosts, but none for a publisher's link.
    let has_link_failure = faults.iter().any(|fault| !fault["peer"].is_null());
    if class == ScheduleClass::SingleFailure && !has_link_failure && !allow_shedding {
        gates.push(json!({ "metric": "max_protected_freeze_ms", "max": MAX_PROTECTED_FREEZE_MS }));
    }
    json!({
        "gates": gates,
        "exclude_shed": allow_shedding || loses_uplink,
        "min_demand_ratio_after_shedding": min_demand_ratio,
        "clock_offset_error_ms": compute_clock_offset_error_ms(faults),
        "recovery": {
            "time_ms": RECOVERY_MS,
            "exclude_fault_period": exclude_fault_period,
            "allow_shedding": allow_shedding,
        },
    })
}

/// A link measures its clock offset again after a step or a restart. It cannot distinguish a
/// step from the time that a datagram waited for a paused process, or in a full uplink queue.
fn compute_clock_offset_error_ms(faults: &[Value]) -> u64 {
    let kinds = || faults.iter().map(|fault| &fault["kind"]);
    let has_kind = |name: &str| kinds().any(|kind| kind == name || kind.get(name).is_some());
    let step_ms: u64 = kinds().filter_map(|kind| kind["clock_step_ms"].as_u64()).sum();
    let resets_offset =
        ["clock_step_ms", "crash", "hang", "leave", "replace_process"].into_iter().any(has_kind);
    u64::from(has_kind("pause")) * step_ms
        + u64::from(has_kind("uplink_factor") && resets_offset) * UPLINK_QUEUE_MS
}
