//! Scenarios, process launcher, network emulator and simulator.
