//! Reduces partitions and replacements to what they mean for each host.

use std::collections::BTreeSet;

use crate::event::FaultScope;
use crate::interval::Interval;
use crate::run::FaultPeriod;

/// Returns the scope and interval of each fault, in order of start, with these changes:
///
/// - A host that one fault cuts from the directors and from other hosts has a `Host` fault.
/// - A replacement is a `Host` fault that ends at once. It also ends the host's earlier faults,
///   which affect only the old process.
pub fn derive_scopes(faults: &[FaultPeriod]) -> Vec<(FaultScope, Interval)> {
    let collect_indices = |is_selected: fn(FaultScope) -> bool| -> BTreeSet<_> {
        let selected = faults.iter().filter(|period| is_selected(period.fault.scope));
        selected.map(|period| period.fault.fault).collect()
    };
    let partitions = &collect_indices(|scope| matches!(scope, FaultScope::Link(..)))
        & &collect_indices(|scope| matches!(scope, FaultScope::ControlLink(_)));

    let mut scopes: Vec<(FaultScope, Interval)> = Vec::new();
    for &FaultPeriod { fault, interval } in faults {
        let is_partition = partitions.contains(&fault.fault);
        match fault.scope {
            FaultScope::Link(..) if is_partition => {}
            FaultScope::ControlLink(host) if is_partition => {
                scopes.push((FaultScope::Host(host), interval))
            }
            FaultScope::Replacement(host) => {
                let start_us = interval.start_us;
                for (scope, earlier) in &mut scopes {
                    if scope.list_hosts().contains(&host) {
                        earlier.end_us = earlier.end_us.min(start_us);
                    }
                }
                scopes.push((FaultScope::Host(host), Interval::new(start_us, start_us)));
            }
            scope => scopes.push((scope, interval)),
        }
    }
    scopes
}
