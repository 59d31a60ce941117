//! The HTTP APIs and the crew commands, against director and host processes.

mod access;
mod crew_commands;
mod fixture;
mod invalid_input;
mod media;
mod replicas;
