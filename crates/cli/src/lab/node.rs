//! `trackmesh lab run-node`.

use std::process::ExitCode;

use clap::Subcommand;
use trackmesh_lab::machine::EmulatedMachine;

use crate::director::DirectorArguments;
use crate::host::{HostArguments, run_host};

#[derive(Subcommand)]
pub enum NodeCommand {
    Director(Box<DirectorArguments>),
    Host(Box<HostArguments>),
}

pub(super) fn run_node(command: NodeCommand) -> anyhow::Result<ExitCode> {
    crate::allocator::disable_huge_pages();
    crate::logging::start_background_log()?;
    let machine = EmulatedMachine::follow_standard_input()?;
    match command {
        NodeCommand::Director(arguments) => arguments.run_command(machine),
        NodeCommand::Host(arguments) => run_host(*arguments, Some(machine)),
    }
}
