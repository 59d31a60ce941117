//! Scenarios, process launcher, network emulator and simulator.

pub mod cluster;
pub mod emulator;
pub mod recorder;
