//! One check per promise.

mod edit_timeline;
mod freeze_limit;
mod p1_manifest;
mod p2_order;
mod p3_host_failure;
mod p4_edits;
mod p5_director_failure;
mod p6_uplink;
mod p7_restart;
mod p8_access;
mod recovery;
mod versions;

use crate::Analysis;
use crate::findings::Findings;
use crate::report::{Metrics, Rule};

/// Checks all promises and the freeze limit, and sets `metrics.wrong_edit_frames`.
pub fn check_promises(analysis: &Analysis, findings: &mut Findings, metrics: &mut Metrics) {
    let observations = versions::collect_observations(analysis);
    p1_manifest::check_manifest(analysis, &observations, findings);
    p2_order::check_delivery_order(analysis, findings);
    p3_host_failure::check_host_failures(analysis, findings);
    metrics.wrong_edit_frames = p4_edits::check_edits(analysis, findings);
    p5_director_failure::check_director_failures(analysis, findings);
    p6_uplink::check_uplinks(analysis.run, findings);
    p7_restart::check_restarts(analysis.run, &observations, findings);
    p8_access::check_access(analysis, findings);
    recovery::check_recovery(analysis, findings);
    freeze_limit::check_freezes(analysis, Rule::Gate, analysis.run.measurement, findings);
}
