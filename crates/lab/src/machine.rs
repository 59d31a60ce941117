//! The clock and disk of a node that runs as `trackmesh lab run-node`.
//!
//! The launcher writes a [`MachineCondition`] to the node's standard input, as a line of JSON, when
//! the node starts and after each change.

mod disk;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trackmesh_director::platform::{Platform, SystemPlatform};
use trackmesh_host::ClockSkew;

use crate::cluster::operating_system::stop_current_process;

/// The longest that a power loss waits for a sync to interrupt.
const POWER_LOSS_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MachineCondition {
    /// Added to a host's monotonic clock or to a replica's system clock.
    pub clock_offset_us: i64,
    /// Of a host's monotonic clock.
    pub clock_drift_ppm: i16,
    pub is_disk_full: bool,
    /// The process stops during its next sync, which stores only some of the written sectors.
    pub is_losing_power: bool,
}

#[derive(Clone, Debug, Default)]
pub struct EmulatedMachine {
    condition: Arc<Mutex<MachineCondition>>,
}

impl EmulatedMachine {
    /// Returns after the first condition. A thread reads the later ones.
    pub fn follow_standard_input() -> anyhow::Result<&'static Self> {
        let mut conditions = serde_json::Deserializer::from_reader(std::io::stdin()).into_iter();
        let first = conditions.next().context("standard input holds no machine condition")??;
        let machine: &Self = Box::leak(Box::new(Self { condition: Arc::new(Mutex::new(first)) }));
        std::thread::Builder::new().name("machine".into()).spawn(move || {
            for condition in std::iter::once(Ok(first)).chain(conditions) {
                machine.apply_condition(condition.expect("the launcher writes valid JSON"));
            }
        })?;
        Ok(machine)
    }

    fn apply_condition(&self, condition: MachineCondition) {
        *self.condition.lock() = condition;
        tracing::info!(?condition, "emulating the machine");
        if condition.is_losing_power {
            std::thread::sleep(POWER_LOSS_TIMEOUT);
            stop_current_process();
        }
    }

    fn get_condition(&self) -> MachineCondition {
        *self.condition.lock()
    }
}

impl ClockSkew for EmulatedMachine {
    fn compute_skew_us(&self, elapsed_us: i64) -> i64 {
        let condition = self.get_condition();
        condition.clock_offset_us + elapsed_us * i64::from(condition.clock_drift_ppm) / 1_000_000
    }
}

impl Platform for EmulatedMachine {
    fn read_unix_time_us(&self) -> i64 {
        SystemPlatform.read_unix_time_us() + self.get_condition().clock_offset_us
    }

    fn open_database(
        &self,
        builder: &redb::Builder,
        path: &Path,
    ) -> anyhow::Result<redb::Database> {
        Ok(builder.create_with_backend(disk::open_file(self.clone(), path)?)?)
    }
}
