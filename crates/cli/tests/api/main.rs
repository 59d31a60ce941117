//! The HTTP APIs and the crew commands, against director and host processes.

mod access;
mod apply;
mod crew_commands;
mod fixture;
mod follow;
#[cfg(target_os = "linux")]
mod host_access;
#[cfg(target_os = "linux")]
mod host_exit;
mod invalid_input;
mod large_snapshot;
mod load;
mod logging;
mod media;
mod memory;
mod output_files;
#[cfg(unix)]
mod release_documents;
mod replica_moves;
mod replicas;
mod request_limits;
mod service_unit;
mod stored_data;
