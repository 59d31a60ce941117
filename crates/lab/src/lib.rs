//! Scenarios, process launcher, network emulator and simulator.

pub mod campaign;
pub mod cluster;
pub mod codec_model;
pub mod control_hosts;
pub mod distributed;
pub mod emulator;
pub mod explain;
pub mod fault;
pub mod machine;
pub mod network;
pub mod playback;
pub mod population;
pub mod process;
mod random;
pub mod recorder;
pub mod scenario;
pub mod simulator;
pub mod test_pattern;
#[cfg(test)]
mod test_support;
pub mod workload;
