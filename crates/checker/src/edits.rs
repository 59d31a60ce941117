//! The edit commands of a run, joined with their replies.

use std::collections::BTreeMap;

use crate::event::{EditCommand, EditEffect, EditVerdict, Event, FaultScope, HostIndex};
use crate::findings::Findings;
use crate::interval::INFINITY_US;
use crate::run::Run;

pub struct EditHistory<'a> {
    pub results: Vec<EditResult<'a>>,
}

pub struct EditResult<'a> {
    pub command: &'a EditCommand,
    pub submitted_us: i64,
    /// When a restore discarded the command, or [`INFINITY_US`]. A publisher that keeps running
    /// retains each accepted edit other than a `clear`.
    pub discarded_us: i64,
    /// `None` unless the recording lists them.
    pub exposed_hosts: Option<&'a [HostIndex]>,
    /// In order of time.
    pub replies: Vec<EditReply>,
}

#[derive(Clone, Copy)]
pub struct EditReply {
    pub time_us: i64,
    pub edit_id: u64,
    pub verdict: EditVerdict,
}

impl EditResult<'_> {
    pub fn edit_id(&self) -> Option<u64> {
        self.replies.first().map(|reply| reply.edit_id)
    }

    /// Returns the first final verdict, or `Pending`.
    pub fn verdict(&self) -> EditVerdict {
        let mut verdicts = self.replies.iter().map(|reply| reply.verdict);
        verdicts.find(|verdict| *verdict != EditVerdict::Pending).unwrap_or(EditVerdict::Pending)
    }
}

impl<'a> EditHistory<'a> {
    pub fn new(run: &Run<'a>, findings: &mut Findings) -> Self {
        let mut results = BTreeMap::new();
        for (submitted_us, event) in run.events() {
            if let Event::EditSubmitted(command) = event {
                let publisher = run.get_track_declaration(command.track).publisher;
                let discarded_us = (run.find_restores(run.hosts[&publisher].session))
                    .find(|restore| restore.lost_period.contains(submitted_us))
                    .map_or(INFINITY_US, |restore| restore.completed_us);
                let result = EditResult {
                    command,
                    submitted_us,
                    discarded_us,
                    exposed_hosts: None,
                    replies: vec![],
                };
                results.entry(command.command).or_insert(result);
            }
        }
        for (time_us, event) in run.events() {
            if let Event::ExposedHostsListed { command, hosts } = event
                && let Some(result) = results.get_mut(command)
            {
                result.exposed_hosts = Some(hosts);
            }
            let Event::EditAnswered { command, edit_id, verdict } = *event else { continue };
            match results.get_mut(&command) {
                Some(result) => result.replies.push(EditReply { time_us, edit_id, verdict }),
                None => findings.reject_recording(time_us, || {
                    format!("edit command={command} was never submitted")
                }),
            }
        }
        for result in results.values_mut().filter(|result| result.discarded_us < INFINITY_US) {
            let publisher = run.get_track_declaration(result.command.track).publisher;
            if matches!(result.verdict(), EditVerdict::Accepted { .. })
                && !matches!(result.command.effect, EditEffect::Clear { .. })
                && run
                    .find_faults(FaultScope::Host(publisher))
                    .all(|fault| fault.end_us < result.submitted_us)
            {
                result.discarded_us = INFINITY_US;
            }
        }
        Self { results: results.into_values().collect() }
    }
}
