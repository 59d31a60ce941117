//! The HTTP APIs and the crew commands, against director and host processes.

mod access;
mod crew_commands;
mod fixture;
#[cfg(target_os = "linux")]
mod host_access;
mod invalid_input;
mod load;
mod logging;
mod media;
mod memory;
mod replicas;
mod stored_data;
