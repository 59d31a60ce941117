//! Runs directors and hosts as child processes on loopback.

mod data_loss;
mod description;
mod director;
mod host;
mod idle;
mod node;
pub(crate) mod operating_system;
mod pool;
mod port;

use std::path::{Path, PathBuf};

use anyhow::Context;

pub use description::{ClusterDescription, DirectorDescription, HostDescription};
pub use director::{DirectorGroup, DirectorNode};
pub use host::{HostNode, HostSettings};
pub use idle::{IdleCluster, IdleClusterOptions};
pub use node::Node;
pub use operating_system::Signal;
#[cfg(target_os = "linux")]
pub use operating_system::execute_as_child;
pub use pool::PoolNode;
pub use port::{ReservedPort, reserve_port};

/// The binary that the nodes run, and the directory for their data, secrets and logs.
#[derive(Clone)]
pub struct Launcher {
    executable: String,
    directory: PathBuf,
    emulates_machines: bool,
}

impl Launcher {
    /// Creates the first missing one of `parent_directory/nodes-1`, `nodes-2` and so on, so the
    /// files of an earlier cluster are neither reused nor deleted.
    pub fn create(executable: &Path, parent_directory: &Path) -> anyhow::Result<Self> {
        trackmesh_support::raise_open_file_limit();
        let parent_directory = std::path::absolute(parent_directory)?;
        let directory = (1..)
            .map(|number| parent_directory.join(format!("nodes-{number}")))
            .find(|directory| !directory.exists())
            .expect("the range is unbounded");
        format_path(&directory)?;
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create directory={directory:?}"))?;
        Ok(Self { executable: format_path(executable)?, directory, emulates_machines: false })
    }

    /// If `emulates_machines` is true, the nodes of the returned launcher accept the clock and
    /// disk faults of [`crate::machine`].
    pub fn with_emulation(&self, emulates_machines: bool) -> Self {
        Self { emulates_machines, ..self.clone() }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    fn join_path(&self, file_name: &str) -> String {
        self.directory.join(file_name).display().to_string()
    }

    /// `options` are the names and values of command-line options.
    pub(crate) fn create_node(
        &self,
        name: &str,
        command: &[&str],
        options: &[(&str, String)],
    ) -> Node {
        let mut argv = vec![self.executable.clone()];
        if self.emulates_machines {
            argv.extend(node::EMULATION_COMMAND.map(str::to_owned));
        }
        argv.extend(command.iter().map(ToString::to_string));
        argv.extend(options.iter().flat_map(|(name, value)| [format!("--{name}"), value.clone()]));
        let mut node = Node::new(name, argv, &self.directory);
        node.uses_exec_command = cfg!(target_os = "linux");
        node
    }
}

fn format_path(path: &Path) -> anyhow::Result<String> {
    path.to_str().map(str::to_owned).with_context(|| format!("path={path:?} is not valid UTF-8"))
}
