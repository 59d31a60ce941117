//! Draws the faults of a schedule.

use rand::RngExt;
use serde_json::{Value, json};

use super::{Draw, FAULT_PERIOD_MS, ScheduleClass, format_duration};
use crate::random::Random;

/// This long after the last director fault, there is a leader and every replica has caught up.
const CATCH_UP_MS: u64 = 1000;
const MIN_FAILURE_START_MS: u64 = 1000;
/// Exceeds the freeze limit of P3, so that the end of a fault cannot hide a failed repair.
const MIN_LONG_DURATION_MS: u64 = 3000;
/// The faults that make a replica unavailable at once, and keep its synced data.
const OUTAGE_KINDS: [&str; 4] =
    ["director_crash", "director_pause", "director_partition", "director_power_loss"];

fn loses_synced_data(kind: &Value) -> bool {
    kind == "director_disk_loss" || kind == "director_disk_rollback"
}

pub(super) struct FaultGenerator<'a> {
    random: &'a mut Random,
    replica_count: u64,
    /// The scenario's time from which all other times here count.
    origin_ms: u64,
    faults: Vec<Value>,
    last_fault_end_ms: u64,
    /// When every replica has recovered from the director faults that were drawn so far.
    catch_up_end_ms: u64,
    /// The disks that were emptied or rolled back since every replica last held all data.
    lost_disk_count: u64,
}

impl<'a> FaultGenerator<'a> {
    pub fn new(random: &'a mut Random, replica_count: u64, origin_ms: u64) -> Self {
        Self {
            random,
            replica_count,
            origin_ms,
            faults: Vec::new(),
            last_fault_end_ms: 0,
            catch_up_end_ms: 0,
            lost_disk_count: 0,
        }
    }

    /// Returns the faults, and the time in milliseconds at which the last one ends.
    pub fn draw_faults(mut self, class: ScheduleClass) -> (Vec<Value>, u64) {
        match class {
            ScheduleClass::SingleFailure => {
                self.draw_single_failure();
                self.draw_independent_director_fault();
                self.draw_control_link_faults();
            }
            ScheduleClass::GroupPartition => self.draw_group_partition(),
            ScheduleClass::Restore => self.draw_restore(),
            ScheduleClass::Overlapping => self.draw_overlapping_faults(true),
            ScheduleClass::MajorityRollback => {
                self.draw_overlapping_faults(false);
                self.draw_majority_rollback();
            }
        }
        (self.faults, self.last_fault_end_ms)
    }

    /// Draws a long duration with probability `long_share`, and otherwise one of any magnitude.
    fn draw_duration_ms(&mut self, start_ms: u64, long_share: f64) -> u64 {
        if self.random.random_bool(long_share) {
            self.random.random_range(MIN_LONG_DURATION_MS..FAULT_PERIOD_MS - start_ms)
        } else {
            self.random.draw_log_uniform(100..FAULT_PERIOD_MS - start_ms)
        }
    }

    fn draw_single_failure(&mut self) {
        let fault = match self.random.random_range(0..5) {
            0 => self.draw_link_failure(),
            _ => self.draw_host_failure(),
        };
        let start_ms = self.random.random_range(MIN_FAILURE_START_MS..3000);
        let duration_ms = self.draw_duration_ms(start_ms, 0.6);
        self.add_fault(fault, start_ms, duration_ms);
    }

    /// The times of the fault do not depend on those of any other one.
    fn draw_independent_director_fault(&mut self) {
        // A fault that precedes the failure tests repair without directors.
        let max_start_ms = if self.random.random_bool(0.3) { MIN_FAILURE_START_MS } else { 3500 };
        let start_ms = self.random.random_range(0..max_start_ms);
        match self.random.random_range(0..10) {
            0..6 => {
                let outage = json!({ "kind": self.random.choose_value(&OUTAGE_KINDS), "victim": "all_replicas" });
                let end_ms = self.random.random_range(FAULT_PERIOD_MS - 2000..FAULT_PERIOD_MS);
                self.add_fault(outage, start_ms, end_ms - start_ms);
            }
            6..8 => {
                let (fault, duration_ms) =
                    (self.draw_director_fault(), self.draw_duration_ms(start_ms, 0.3));
                self.add_fault(fault, start_ms, duration_ms);
            }
            _ => {}
        }
    }

    fn draw_control_link_faults(&mut self) {
        for _ in 0..self.random.choose_value(&[0, 0, 0, 0, 0, 0, 1, 2, 3]) {
            let fault =
                json!({ "kind": self.draw_control_link_kind(), "victim": self.draw_host_role() });
            let start_ms = self.random.random_range(0..4000);
            let duration_ms = self.draw_duration_ms(start_ms, 0.6);
            self.add_fault(fault, start_ms, duration_ms);
        }
    }

    /// Isolates a host and one of its children. Their control links may return later than their
    /// media links, and the first host may be replaced meanwhile.
    fn draw_group_partition(&mut self) {
        let parent = json!({ "host": format!("host-{:02}", self.random.random_range(0..6)) });
        let mut victims = vec![parent.clone(), json!("child_of_previous")];
        victims.extend(self.draw_partitioned_replica());
        let start_ms = self.random.random_range(MIN_FAILURE_START_MS..3000);
        let duration_ms = self.draw_duration_ms(start_ms, 0.6);
        self.add_fault(json!({ "kind": "partition", "victims": victims }), start_ms, duration_ms);
        if self.random.random_bool(0.5) {
            for victim in [json!("previous"), parent.clone()] {
                let cut_ms = self.random.random_range(duration_ms..=FAULT_PERIOD_MS - start_ms);
                self.add_fault(
                    json!({ "kind": "director_cut", "victim": victim }),
                    start_ms,
                    cut_ms,
                );
            }
        }
        if self.random.random_bool(0.4) {
            let start_ms = start_ms + self.random.random_range(0..duration_ms.min(2000));
            let duration_ms = self.random.random_range(100..FAULT_PERIOD_MS - start_ms);
            self.add_fault(
                json!({ "kind": "replace_process", "victim": parent }),
                start_ms,
                duration_ms,
            );
        }
    }

    fn draw_partitioned_replica(&mut self) -> Option<Value> {
        let replica = json!({ "replica": self.random.random_range(0..self.replica_count) });
        self.random.choose_value(&[None, None, Some(json!("leader")), Some(replica)])
    }

    /// Some hosts may restart meanwhile, so that their joins advance the older state.
    fn draw_restore(&mut self) {
        let kind = self.random.choose_value(&["director_restore", "director_disk_rollback"]);
        let start_ms = self.random.random_range(500..4000);
        let duration_ms = self.random.draw_log_uniform(100..FAULT_PERIOD_MS - start_ms);
        self.add_fault(json!({ "kind": kind, "victim": "all_replicas" }), start_ms, duration_ms);
        if self.random.random_bool(0.5) {
            self.draw_single_failure();
        }
    }

    fn draw_overlapping_faults(&mut self, includes_directors: bool) {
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
                _ if !includes_directors => self.draw_degradation(),
                _ => Value::Null,
            };
            let targets_director = fault.is_null();
            if targets_director {
                fault = self.draw_director_fault();
            } else if std::mem::replace(&mut has_host_victim, true) && self.random.random_bool(0.4)
            {
                fault["victims"][0] = self
                    .random
                    .choose_value(&["previous", "backup_of_previous", "child_of_previous"])
                    .into();
            }
            let duration_ms = self.random.draw_log_uniform(50..FAULT_PERIOD_MS - start_ms);
            let duration_ms =
                duration_ms.max(self.random.draw_log_uniform(50..FAULT_PERIOD_MS - start_ms));
            if targets_director {
                self.limit_data_loss(&mut fault["kind"], start_ms, duration_ms);
            }
            self.add_fault(fault, start_ms, duration_ms);
            start_ms =
                (start_ms + self.random.draw_log_uniform(10..2500)).min(FAULT_PERIOD_MS - 1000);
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
        for offset in 0..self.replica_count {
            let kind = if offset < rollback_count {
                "director_disk_rollback"
            } else {
                self.random.choose_value(&OUTAGE_KINDS)
            };
            let victim = json!({ "replica": (first_replica + offset) % self.replica_count });
            let duration_ms = self.random.draw_log_uniform(50..FAULT_PERIOD_MS - start_ms);
            self.add_fault(json!({ "kind": kind, "victim": victim }), start_ms, duration_ms);
        }
    }

    fn add_fault(&mut self, mut fault: Value, start_ms: u64, duration_ms: u64) {
        fault["at"] = format_duration(self.origin_ms + start_ms).into();
        fault["duration"] = format_duration(duration_ms).into();
        self.faults.push(fault);
        self.last_fault_end_ms = self.last_fault_end_ms.max(start_ms + duration_ms);
    }

    fn draw_host_role(&mut self) -> &'static str {
        self.random.choose_value(&["random", "random", "most_dependents", "most_bytes_sent"])
    }

    fn draw_host_failure(&mut self) -> Value {
        let kinds = [
            "crash",
            "hang",
            "pause",
            "leave",
            "cut",
            "cut_outbound",
            "cut_inbound",
            "drop_media",
            "partition",
            "replace_process",
        ];
        json!({ "kind": self.random.choose_value(&kinds), "victims": [self.draw_host_role()] })
    }

    fn draw_link_failure(&mut self) -> Value {
        json!({
            "kind": self.random.choose_value(&["cut", "cut_outbound", "cut_inbound", "drop_media"]),
            "victims": [self.draw_host_role()],
            "peer": self.draw_host_role(),
        })
    }

    fn draw_degradation(&mut self) -> Value {
        let kinds = [
            json!("stalled_reader"),
            json!("address_change"),
            self.draw_control_link_kind(),
            json!({ "clock_step_ms": self.random.draw_log_uniform(10..2000) }),
            json!({ "uplink_factor": self.random.choose_value(&[0.1, 0.33, 0.6]) }),
            json!({ "loss": self.random.choose_value(&[0.02, 0.1, 0.4]) }),
            json!({ "duplication": self.random.choose_value(&[0.05, 0.5]) }),
            json!({ "reordering": self.random.choose_value(&[0.05, 0.5]) }),
        ];
        json!({ "kind": self.random.choose_value(&kinds), "victims": [self.draw_host_role()] })
    }

    fn draw_control_link_kind(&mut self) -> Value {
        let delay =
            json!({ "director_delay": format_duration(self.random.draw_log_uniform(200..5000)) });
        self.random.choose_value(&[json!("director_cut"), delay])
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
        let kind = self.random.choose_value(&kinds);
        let replica = json!({ "replica": self.random.random_range(0..self.replica_count) });
        let victims = [json!("leader"), replica, json!("all_replicas")];
        // The loss of every replica's data is a restore, which has its own class.
        let loses_data = loses_synced_data(&kind);
        let victim = self.random.choose_value(&victims[..victims.len() - usize::from(loses_data)]);
        json!({ "kind": kind, "victim": victim })
    }
}
