//! The machine's wall clock.

use std::time::UNIX_EPOCH;

use trackmesh_protocol::time::to_microseconds;

/// Returns 0 if the clock is set to a time before 1970.
pub fn read_unix_time_us() -> i64 {
    to_microseconds(UNIX_EPOCH.elapsed().unwrap_or_default())
}
