//! Scenarios, process launcher, network emulator and simulator.

pub mod cluster;
pub mod emulator;
pub mod playback;
pub mod process;
pub mod recorder;
