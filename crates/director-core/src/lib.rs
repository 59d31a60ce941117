//! Replicated state machine, host liveness and plan scheduling.

mod command;
mod state;

pub use command::*;
pub use state::*;
