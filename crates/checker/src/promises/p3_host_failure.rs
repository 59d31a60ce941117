//! P3: after a host fails, every surviving subscriber resumes its other tracks within 2 s.

use super::freeze_limit::check_freezes;
use crate::Analysis;
use crate::findings::Findings;
use crate::interval::{DEADLINE_US, Interval, RECOVERY_US};
use crate::report::Rule;

pub fn check_host_failures(analysis: &Analysis, findings: &mut Findings) {
    for (_, fault) in analysis.run.host_faults() {
        let recovery = Interval::new(fault.start_us - DEADLINE_US, fault.start_us + RECOVERY_US);
        check_freezes(analysis, Rule::P3, recovery, findings);
    }
}
