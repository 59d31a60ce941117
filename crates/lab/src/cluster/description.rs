//! The contents of `cluster.json`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::keys::Secret;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub session: String,
    /// The administrator token.
    pub token: Secret,
    pub directors: Vec<DirectorDescription>,
    pub hosts: Vec<HostDescription>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectorDescription {
    pub api_url: String,
    pub pid: u32,
    pub data_directory: PathBuf,
    pub argv: Vec<String>,
    pub log_file: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostDescription {
    pub name: String,
    pub api_url: String,
    pub token: Secret,
    pub pid: u32,
    pub argv: Vec<String>,
    pub log_file: PathBuf,
}
