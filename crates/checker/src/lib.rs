//! Recording format, promise checks and metrics.
//!
//! This crate depends on no other trackmesh crate, so it shares no logic with what it checks.

mod criteria;
mod event;
mod recording;
mod report;

pub use criteria::{Criteria, CriteriaError, Threshold};
pub use event::*;
pub use recording::{FORMAT_VERSION, Recording, RecordingError, RecordingWriter};
pub use report::*;
