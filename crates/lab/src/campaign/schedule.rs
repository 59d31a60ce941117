//! Draws the scenario of one campaign seed.
//!
//! A change to the draws gives every seed another schedule, including those in `failed-seeds.txt`.

use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::random::{Random, derive_random};

const VIDEO_BITRATE_BPS: u64 = 300_000;
const AUDIO_BITRATE_BPS: u64 = 32_000;
const VIDEO_SUBSCRIPTION_COUNT: u64 = 4;
const AUDIO_SUBSCRIPTION_COUNT: u64 = 2;
/// What one host receives, with the nominal headers of the checker's `demand_ratio`.
const HOST_DEMAND_BPS: u64 = VIDEO_SUBSCRIPTION_COUNT * VIDEO_BITRATE_BPS * 106 / 100
    + AUDIO_SUBSCRIPTION_COUNT * (AUDIO_BITRATE_BPS + 24_000);
const REFERENCE_DEMAND_RATIO: f64 = 0.67;
/// The reference demand exceeds this share of the working uplinks only while one of them is lost.
const MAX_FITTING_DEMAND_RATIO: f64 = 0.7;
/// One video copy takes up to 40% of an overloaded uplink, so rounding and reserves cost much.
const MIN_DEMAND_RATIO_AFTER_SHEDDING: f64 = 0.5;
const UPLINK_QUEUE_MS: u64 = 100;
/// Every fault has ended by this time.
const FAULT_PERIOD_MS: u64 = 8000;
/// This long after the last director fault, there is a leader and every replica has caught up.
const CATCH_UP_MS: u64 = 1000;
/// The multiples of this number draw a rolled-back majority.
pub(super) const MAJORITY_ROLLBACK_PERIOD: u64 = 70;
const RECOVERY_MS: u64 = 5000;
/// How long the recovered session is checked.
const OBSERVATION_MS: u64 = 2500;

/// Returns the text of the scenario file for `seed`.
pub fn generate_schedule(seed: u64) -> String {
    let scenario = ScheduleGenerator::new(seed).draw_scenario();
    let text = toml::to_string(&scenario).expect("the scenario contains no null value");
    format!("# Run with: trackmesh lab run FILE --engine sim --seed {seed}\n{text}")
}

fn format_duration(milliseconds: u64) -> String {
    format!("{milliseconds}ms")
}

fn loses_synced_data(kind: &Value) -> bool {
    kind == "director_disk_loss" || kind == "director_disk_rollback"
}

struct ScheduleGenerator {
    random: Random,
    replica_count: u64,
    rolls_back_majority: bool,
    faults: Vec<Value>,
    last_fault_end_ms: u64,
    /// When every replica has recovered from the director faults that were drawn so far.
    catch_up_end_ms: u64,
    /// The disks that were emptied or rolled back since every replica last held all data.
    lost_disk_count: u64,
}

impl ScheduleGenerator {
    fn new(seed: u64) -> Self {
        let mut random = derive_random(seed, "campaign schedule", 0);
        let replica_count = if random.random_bool(0.3) { 5 } else { 3 };
        Self {
            random,
            replica_count,
            rolls_back_majority: seed.is_multiple_of(MAJORITY_ROLLBACK_PERIOD),
            faults: Vec::new(),
            last_fault_end_ms: 0,
            catch_up_end_ms: 0,
            lost_disk_count: 0,
        }
    }

    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.random).expect("values is not empty").clone()
    }

    /// Draws from `range` so that each order of magnitude is equally likely.
    fn draw_log_uniform(&mut self, range: Range<u64>) -> u64 {
        self.random.random_range((range.start as f64).ln()..(range.end as f64).ln()).exp() as u64
    }

    fn draw_scenario(mut self) -> Value {
        let has_single_failure = self.random.random_bool(0.3) && !self.rolls_back_majority;
        if has_single_failure {
            self.draw_single_failure();
        } else {
            self.draw_overlapping_faults();
        }
        if self.rolls_back_majority {
            self.draw_majority_rollback();
        }
        let demand_ratio = self.choose_value(&[0.5, 0.67, 0.67, 0.67, 0.85, 1.2]);
        let session = self.draw_session(demand_ratio);
        let allow_shedding = demand_ratio > REFERENCE_DEMAND_RATIO;
        // Such a host's uplink is lost, while its subscriptions remain.
        let drops_all_media =
            |fault: &Value| fault["kind"] == "drop_media" && fault["peer"].is_null();
        let loses_uplink = has_single_failure && self.faults.iter().any(drops_all_media);
        let min_demand_ratio =
            if allow_shedding { MIN_DEMAND_RATIO_AFTER_SHEDDING } else { MAX_FITTING_DEMAND_RATIO };
        json!({
            "warm_up": "1s",
            "duration": format_duration(self.last_fault_end_ms + RECOVERY_MS + OBSERVATION_MS),
            "replica_count": self.replica_count,
            "sessions": [session],
            "faults": self.faults,
            "criteria": {
                // Admission keeps saturation too short for the 100 ms of excess that P6 tolerates.
                "gates": [{ "metric": "max_uplink_utilization", "max": 1.0 }],
                "exclude_shed": allow_shedding || loses_uplink,
                "min_demand_ratio_after_shedding": min_demand_ratio,
                "clock_offset_error_ms": self.compute_clock_offset_error_ms(),
                "recovery": {
                    "time_ms": RECOVERY_MS,
                    "exclude_fault_period": !has_single_failure,
                    "allow_shedding": allow_shedding,
                },
            },
        })
    }

    /// A link measures its clock offset again after a step or a restart. It cannot distinguish a
    /// step from the time that a datagram waited for a paused process, or in a full uplink queue.
    fn compute_clock_offset_error_ms(&self) -> u64 {
        let kinds = || self.faults.iter().map(|fault| &fault["kind"]);
        let has_kind = |name: &str| kinds().any(|kind| kind == name || kind.get(name).is_some());
        let step_ms: u64 = kinds().filter_map(|kind| kind["clock_step_ms"].as_u64()).sum();
        let resets_offset = ["clock_step_ms", "crash", "hang", "leave"].into_iter().any(has_kind);
        u64::from(has_kind("pause")) * step_ms
            + u64::from(has_kind("uplink_factor") && resets_offset) * UPLINK_QUEUE_MS
    }

    fn draw_session(&mut self, demand_ratio: f64) -> Value {
        let uplink_bps = HOST_DEMAND_BPS as f64 / demand_ratio;
        let uplink_factors = self.choose_value(&[[1.0, 1.0], [1.0, 1.0], [1.3, 0.7]]);
        let relay_node_count = self.choose_value(&[0, 0, 0, 0, 1, 2]);
        let rendition = json!({ "name": "low", "bitrate_bps": VIDEO_BITRATE_BPS / 3 });
        let renditions = Vec::from_iter(self.random.random_bool(0.3).then_some(rendition));
        json!({
            "generator": {
                "host_count": self.random.random_range(6..=8),
                "relay_node_count": relay_node_count,
                "private_host_count": relay_node_count / 2,
                "relay_node_uplink": 3 * HOST_DEMAND_BPS,
                "uplinks": uplink_factors.map(|factor| (factor * uplink_bps) as u64),
                "tracks_per_host": { "video": 1, "audio": 1 },
                "subscriptions_per_host": {
                    "video": VIDEO_SUBSCRIPTION_COUNT,
                    "audio": AUDIO_SUBSCRIPTION_COUNT,
                },
                // A keyframe takes about as long on these uplinks as at the reference load.
                "video": {
                    "bitrate": VIDEO_BITRATE_BPS,
                    "frames_per_second": 20,
                    "keyframe_interval": "1s",
                    "keyframe_ratio": 2.5,
                    "aligned_keyframes": self.random.random_bool(0.2),
                    "answers_keyframe_requests": self.random.random_bool(0.3),
                    "renditions": renditions,
                },
                "audio": { "bitrate": AUDIO_BITRATE_BPS, "frames_per_second": 25 },
                "change_interval": format_duration(self.draw_log_uniform(300..4000)),
                "edit_interval": format_duration(self.draw_log_uniform(40..600)),
                "min_edit_lead_ms": -200,
                "max_edit_lead_ms": self.choose_value(&[200, 700, 2500]),
            },
            "tracks": {
                "host-00/extra": { "kind": "audio", "bitrate": 16_000, "frames_per_second": 10 },
            },
            "subscriptions": { "host-01": ["host-00/extra"], "host-02": ["host-00/extra"] },
            "changes": self.draw_track_changes(),
        })
    }

    /// Raises the declared bitrate of one track, removes the track, and adds it again.
    fn draw_track_changes(&mut self) -> Vec<Value> {
        let track = "host-00/extra";
        let changes = [
            json!([{ "op": "update_track", "track": track, "bitrate_bps": 32_000 }]),
            json!([{ "op": "remove_track", "track": track }]),
            json!([
                { "op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 16_000 },
                { "op": "subscribe", "track": track, "host": "host-02" },
                { "op": "subscribe", "track": track, "host": "host-03", "priority": 1 },
            ]),
        ];
        let mut time_ms = 0;
        let schedule_change = |operations| {
            time_ms += self.draw_log_uniform(10..2500);
            json!({ "at": format_duration(time_ms), "operations": operations })
        };
        changes.map(schedule_change).into()
    }

    /// Draws what P3 and P5 cover: one failed host or link, with or without a director outage.
    fn draw_single_failure(&mut self) {
        let fault = match self.random.random_range(0..5) {
            0 => self.draw_link_failure(),
            _ => self.draw_host_failure(),
        };
        let start_ms = self.random.random_range(1000..3000);
        let duration_ms = self.draw_log_uniform(100..FAULT_PERIOD_MS - start_ms);
        if self.random.random_bool(0.4) {
            let outage = self.draw_director_fault();
            let lead_ms = self.random.random_range(0..start_ms);
            self.add_fault(outage, start_ms - lead_ms, lead_ms + duration_ms);
        }
        self.add_fault(fault, start_ms, duration_ms);
    }

    fn draw_overlapping_faults(&mut self) {
        let mut start_ms = self.random.random_range(0..1000);
        let (mut has_host_victim, mut host_failure_count) = (false, 0);
        for _ in 0..self.random.random_range(2..=10) {
            let mut fault = match self.random.random_range(0..10) {
                0..4 if host_failure_count < 4 => {
                    host_failure_count += 1;
                    self.draw_host_failure()
                }
                0..5 => self.draw_link_failure(),
                5..8 => self.draw_degradation(),
                _ if self.rolls_back_majority => self.draw_degradation(),
                _ => Value::Null,
            };
            let targets_director = fault.is_null();
            if targets_director {
                fault = self.draw_director_fault();
            } else if std::mem::replace(&mut has_host_victim, true) && self.random.random_bool(0.4)
            {
                fault["victim"] = self.choose_value(&["previous", "backup_of_previous"]).into();
            }
            let duration_ms = self.draw_log_uniform(50..FAULT_PERIOD_MS - start_ms);
            let duration_ms =
                duration_ms.max(self.draw_log_uniform(50..FAULT_PERIOD_MS - start_ms));
            if targets_director {
                self.limit_data_loss(&mut fault["kind"], start_ms, duration_ms);
            }
            self.add_fault(fault, start_ms, duration_ms);
            start_ms = (start_ms + self.draw_log_uniform(10..2500)).min(FAULT_PERIOD_MS - 1000);
        }
    }

    /// Replaces `kind` with a crash if a majority could otherwise lack data at one time. P7 then
    /// holds only if another replica has each saved change, which independent faults do not ensure.
    /// Must be called for each director fault, in order of `start_ms`.
    fn limit_data_loss(&mut self, kind: &mut Value, start_ms: u64, duration_ms: u64) {
        if start_ms >= self.catch_up_end_ms {
            self.lost_disk_count = 0;
        }
        self.catch_up_end_ms = self.catch_up_end_ms.max(start_ms + duration_ms + CATCH_UP_MS);
        if !loses_synced_data(kind) {
            return;
        }
        if self.lost_disk_count < self.replica_count / 2 {
            self.lost_disk_count += 1;
        } else {
            *kind = json!("director_crash");
        }
    }

    /// Rolls back a majority at one time. No director fault precedes that, so each other replica
    /// holds every saved change. Those may be unavailable for longer than the majority.
    fn draw_majority_rollback(&mut self) {
        let start_ms = self.random.random_range(500..4000);
        let rollback_count =
            self.random.random_range(self.replica_count / 2 + 1..self.replica_count);
        let first_replica = self.random.random_range(0..self.replica_count);
        let outages =
            ["director_crash", "director_pause", "director_partition", "director_power_loss"];
        for offset in 0..self.replica_count {
            let kind = if offset < rollback_count {
                "director_disk_rollback"
            } else {
                self.choose_value(&outages)
            };
            let victim = json!({ "replica": (first_replica + offset) % self.replica_count });
            let duration_ms = self.draw_log_uniform(50..FAULT_PERIOD_MS - start_ms);
            self.add_fault(json!({ "kind": kind, "victim": victim }), start_ms, duration_ms);
        }
    }

    fn add_fault(&mut self, mut fault: Value, start_ms: u64, duration_ms: u64) {
        fault["at"] = format_duration(start_ms).into();
        fault["duration"] = format_duration(duration_ms).into();
        self.faults.push(fault);
        self.last_fault_end_ms = self.last_fault_end_ms.max(start_ms + duration_ms);
    }

    fn draw_host_role(&mut self) -> &'static str {
        self.choose_value(&["random", "random", "most_dependents", "most_bytes_sent"])
    }

    fn draw_host_failure(&mut self) -> Value {
        let kinds =
            ["crash", "hang", "pause", "leave", "cut", "cut_outbound", "cut_inbound", "drop_media"];
        json!({ "kind": self.choose_value(&kinds), "victim": self.draw_host_role() })
    }

    fn draw_link_failure(&mut self) -> Value {
        json!({
            "kind": self.choose_value(&["cut", "cut_outbound", "cut_inbound", "drop_media"]),
            "victim": self.draw_host_role(),
            "peer": self.draw_host_role(),
        })
    }

    fn draw_degradation(&mut self) -> Value {
        let kinds = [
            json!("stalled_reader"),
            json!("address_change"),
            json!({ "director_delay": format_duration(self.draw_log_uniform(200..5000)) }),
            json!({ "clock_step_ms": self.draw_log_uniform(10..2000) }),
            json!({ "uplink_factor": self.choose_value(&[0.1, 0.33, 0.6]) }),
            json!({ "loss": self.choose_value(&[0.02, 0.1, 0.4]) }),
            json!({ "duplication": self.choose_value(&[0.05, 0.5]) }),
            json!({ "reordering": self.choose_value(&[0.05, 0.5]) }),
        ];
        json!({ "kind": self.choose_value(&kinds), "victim": self.draw_host_role() })
    }

    fn draw_director_fault(&mut self) -> Value {
        let kinds = [
            json!("director_crash"),
            json!("director_pause"),
            json!("director_partition"),
            json!("director_power_loss"),
            json!("director_disk_full"),
            json!("director_disk_loss"),
            json!("director_disk_rollback"),
            json!({ "director_clock_step_ms": self.random.random_range(-2000..2000) }),
        ];
        let kind = self.choose_value(&kinds);
        let replica = json!({ "replica": self.random.random_range(0..self.replica_count) });
        let victims = [json!("leader"), replica, json!("all_replicas")];
        // No promise covers the loss of every replica's data.
        let loses_data = loses_synced_data(&kind);
        let victim = self.choose_value(&victims[..victims.len() - usize::from(loses_data)]);
        json!({ "kind": kind, "victim": victim })
    }
}
