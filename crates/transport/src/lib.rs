//! Encrypted links, feedback, clock offsets and the uplink scheduler.
