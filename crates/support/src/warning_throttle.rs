//! Limits how often a recurring condition is logged.

use std::time::Duration;

use tokio::time::Instant;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct WarningThrottle {
    admitted_at: Option<Instant>,
}

impl WarningThrottle {
    /// Returns true at the first call, and then at most once every 10 s.
    pub fn admit_warning(&mut self) -> bool {
        let is_due = self.admitted_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL);
        if is_due {
            self.admitted_at = Some(Instant::now());
        }
        is_due
    }
}
