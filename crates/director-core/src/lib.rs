//! The director without I/O: replicated state machine, host gateway and leader logic.
//!
//! Every replica applies [`Command`]s to its [`DirectorState`] and serves hosts from it through
//! [`HostConnection`]s. The leader also runs a [`Leader`], which turns host reports into proposals.

mod clock;
mod command;
mod floor;
mod gateway;
mod group_clock;
mod incidents;
mod leader;
mod loss_attribution;
mod placement;
mod preview;
mod rate_limit;
mod request_bounds;
mod rollback_guard;
mod rules;
mod state;
#[cfg(test)]
mod test_harness;

pub use clock::SessionClock;
pub use command::*;
pub use floor::{Floor, FloorState, StorageSummary};
pub use gateway::*;
pub use group_clock::{ClockReport, GroupClock, GroupStatus};
pub use incidents::{assess_health, list_incidents, list_recordings};
pub use leader::*;
pub use loss_attribution::{LossSource, attribute_packet_loss};
pub use placement::{CommandCounter, LeaderPlacement, Position, compute_quorum_round_trip};
pub use preview::{Preview, preview_change, preview_session};
pub use rate_limit::{RateLimit, RateLimiter};
pub use rollback_guard::{AwaitedReport, RollbackGuard};
pub use rules::RulesVersion;
pub use state::*;

/// What a driver reports if [`Leader::handle_plan_outcome`] fails. The lab searches logs for it.
pub const PLAN_REJECTION_MESSAGE: &str = "a planner run failed";
