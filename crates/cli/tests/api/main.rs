//! The HTTP APIs and the crew commands, against director and host processes.

mod access;
mod alert_rules;
mod apply;
mod crew_commands;
mod fixture;
mod follow;
#[cfg(target_os = "linux")]
mod host_access;
#[cfg(target_os = "linux")]
mod host_exit;
mod invalid_input;
#[cfg(target_os = "linux")]
mod invitation_file;
mod large_snapshot;
mod load;
mod logging;
mod media;
mod memory;
mod monitor;
mod output_files;
#[cfg(target_os = "linux")]
mod pool;
#[cfg(unix)]
mod release_documents;
mod replica_image;
mod replica_moves;
mod replicas;
mod request_limits;
mod service_unit;
mod slots;
mod stored_data;
