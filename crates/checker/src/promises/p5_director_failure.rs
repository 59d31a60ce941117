//! P5: media keeps flowing, and P3 holds, while directors are down.

use super::freeze_limit::check_freezes;
use crate::Analysis;
use crate::event::FaultScope;
use crate::findings::Findings;
use crate::report::Rule;

pub fn check_director_failures(analysis: &Analysis, findings: &mut Findings) {
    for outage in analysis.run.find_faults(FaultScope::Director) {
        check_freezes(analysis, Rule::P5, outage, findings);
    }
}
