//! Separates what a simulated run must keep on every seed from what has a failure rate.

use anyhow::{Result, bail};
use trackmesh_checker::{Report, Rule};

/// Returns an error for a freeze, a slow recovery or a missed gate. Panics for any other violation.
pub fn ensure_passed(report: &Report) -> Result<()> {
    for violation in &report.violations {
        let is_timing = matches!(violation.rule, Rule::P3 | Rule::P5 | Rule::Gate | Rule::Recovery);
        assert!(is_timing, "{violation:?}");
    }
    match report.violations.first() {
        Some(violation) => bail!("{violation:?}"),
        None => Ok(()),
    }
}
