//! Simulated clients, and the checks on what they sent and received.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

use super::SharedRng;
use super::value_list::ValueList;
use crate::consensus::{Applied, Consensus, ConsensusError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// A linearizable read lacks a write that was acknowledged or read before it began.
    LostWrite,
    /// Two replicas, or two starts of one, applied different values at one index.
    Divergence,
    DuplicateWrite,
    /// A write was applied although its error said that it had no effect.
    RefusedWriteApplied,
    /// A replica became ready without a write that was acknowledged before it started.
    ReadyWhileStale,
    UnexpectedExit,
    NoRecovery,
}

#[derive(Debug, Default, PartialEq)]
pub struct History {
    last_value: u64,
    /// Values by index, as acknowledged or read.
    pub acknowledged: BTreeMap<usize, u64>,
    applied: BTreeMap<usize, u64>,
    refused: BTreeSet<u64>,
    /// The first occurrence of each violation.
    pub violations: BTreeMap<Violation, String>,
}

pub type SharedHistory = Arc<Mutex<History>>;

impl History {
    pub fn record_violation(&mut self, violation: Violation, detail: String) {
        tracing::error!(?violation, detail);
        self.violations.entry(violation).or_insert(detail);
    }

    fn get_last_acknowledged(&self) -> Option<(usize, u64)> {
        self.acknowledged.last_key_value().map(|(index, value)| (*index, *value))
    }

    fn check_contains(
        &mut self,
        values: &[u64],
        expected: Option<(usize, u64)>,
        violation: Violation,
    ) {
        if let Some((index, value)) = expected
            && values.get(index) != Some(&value)
        {
            let detail = format!("index={index} holds {:?}, expected {value}", values.get(index));
            self.record_violation(violation, detail);
        }
    }

    fn record_acknowledgement(&mut self, index: usize, value: u64) {
        let first_value = *self.acknowledged.entry(index).or_insert(value);
        if first_value != value {
            let detail = format!("index={index} was acknowledged for {first_value} and {value}");
            self.record_violation(Violation::LostWrite, detail);
        }
    }

    pub fn check_final_values(&mut self, values: &[u64]) {
        for acknowledged in self.acknowledged.clone() {
            self.check_contains(values, Some(acknowledged), Violation::LostWrite);
        }
        let mut distinct_values = BTreeSet::new();
        for value in values {
            if !distinct_values.insert(value) {
                self.record_violation(Violation::DuplicateWrite, format!("value={value}"));
            }
            if self.refused.contains(value) {
                self.record_violation(Violation::RefusedWriteApplied, format!("value={value}"));
            }
        }
    }
}

pub async fn write_value(
    consensus: &Consensus<ValueList>,
    history: &SharedHistory,
) -> Result<usize, ConsensusError> {
    let value = {
        let mut history = history.lock();
        history.last_value += 1;
        history.last_value
    };
    let result = consensus.propose(&value).await;
    let mut history = history.lock();
    match result {
        Ok(index) => {
            history.record_acknowledgement(index, value);
            consensus.read_local(|list| {
                history.check_contains(&list.0, Some((index, value)), Violation::LostWrite)
            });
        }
        Err(ConsensusError::Unavailable(_)) => history.refused.extend([value]),
        Err(ConsensusError::Indeterminate(_)) => {}
    }
    result
}

async fn read_values(consensus: &Consensus<ValueList>, history: &SharedHistory) {
    let expected = history.lock().get_last_acknowledged();
    let check_values = |ValueList(values): &ValueList| {
        let mut history = history.lock();
        history.check_contains(values, expected, Violation::LostWrite);
        if let Some(value) = values.last() {
            history.record_acknowledgement(values.len() - 1, *value);
        }
    };
    consensus.read_linearizable(check_values).await.ok();
}

pub async fn run_client(consensus: Consensus<ValueList>, history: SharedHistory, rng: SharedRng) {
    loop {
        rng.sleep_up_to(150).await;
        if rng.sample_event(0.6) {
            write_value(&consensus, &history).await.ok();
        } else {
            read_values(&consensus, &history).await;
        }
    }
}

/// Checks the readiness and the update feed of a replica that has just started.
pub async fn monitor_replica(consensus: Consensus<ValueList>, history: SharedHistory) {
    let expected = history.lock().get_last_acknowledged();
    let mut updates = consensus.subscribe_updates();
    let check_readiness = async {
        drop(consensus.watch_leadership().wait_for(|leadership| leadership.is_ready).await);
        consensus.read_local(|list| {
            history.lock().check_contains(&list.0, expected, Violation::ReadyWhileStale)
        });
    };
    let check_updates = async {
        while let Ok(applied) = updates.recv().await {
            let Applied::Update((index, value)) = applied else { continue };
            let mut history = history.lock();
            let first_value = *history.applied.entry(index).or_insert(value);
            if first_value != value {
                let detail = format!("index={index} was applied as {first_value} and as {value}");
                history.record_violation(Violation::Divergence, detail);
            }
        }
    };
    tokio::join!(check_readiness, check_updates);
}
