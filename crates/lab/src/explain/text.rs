//! The explanation as text.

use std::fmt::{Display, Formatter, Result};

use itertools::Itertools;

use super::{DelayBreakdown, Explanation, FrameClass, FrameExplanation};

impl Display for Explanation {
    fn fmt(&self, output: &mut Formatter) -> Result {
        writeln!(output, "Mean delay of the fastest 90%, in ms")?;
        for (class, summary) in &self.classes {
            let total = format_total(*class, &summary.typical_delay_ms);
            let (hop_count, path_ms) = (summary.typical_hop_count, summary.typical_propagation_ms);
            writeln!(output, "  {total}; {hop_count:.1} hops with {path_ms:.0} of propagation")?;
        }
        writeln!(output, "Mean delay of the slowest 1%, in ms")?;
        for (class, summary) in &self.classes {
            writeln!(output, "  {}", format_total(*class, &summary.tail_delay_ms))?;
        }
        let repair = &self.repair;
        writeln!(
            output,
            "\n{} leases ({} released), {} hole requests, {} declined copies, \
             {} duplicate fragments, {} skipped frames",
            repair.lease_requests,
            repair.lease_releases,
            repair.hole_requests,
            repair.declined_copies,
            repair.duplicate_fragments,
            repair.skipped_frames,
        )?;
        let mut frames = self.skipped_frames.iter().chain(&self.slowest_frames);
        frames.try_for_each(|frame| write!(output, "\n{frame}"))?;
        (self.longest_gaps.iter()).try_for_each(|gap| {
            write!(output, "\nGap of {:.0} ms, then {}", gap.gap_ms, gap.next_frame)
        })
    }
}

impl Display for FrameExplanation {
    fn fmt(&self, output: &mut Formatter) -> Result {
        let Self { host, track, class, frame, published_s, .. } = self;
        let delay_ms: f64 = self.hops.iter().flat_map(|hop| hop.delay_ms.values()).sum();
        match self.skipped_count {
            0 => write!(output, "{delay_ms:.0} ms at {host}:")?,
            count => write!(output, "{count} skipped at {host}: from")?,
        }
        writeln!(output, " {class} {frame} of {track}, published at {published_s:.3} s")?;
        for hop in &self.hops {
            let causes = format_breakdown(&hop.delay_ms);
            writeln!(output, "  {} -> {}: {causes}", hop.sender, hop.receiver)?;
            for event in &hop.events {
                writeln!(output, "      at {:.0} ms {}", event.age_ms, event.description)?;
            }
        }
        Ok(())
    }
}

fn format_total(class: FrameClass, breakdown: &DelayBreakdown) -> String {
    let total_ms: f64 = breakdown.values().sum();
    format!("{:11} {total_ms:4.0} = {}", class.to_string(), format_breakdown(breakdown))
}

fn format_breakdown(breakdown: &DelayBreakdown) -> String {
    if breakdown.is_empty() {
        return "incomplete".into();
    }
    breakdown.iter().map(|(cause, delay_ms)| format!("{cause} {delay_ms:.0}")).join(" + ")
}
