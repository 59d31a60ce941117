//! The `trackmesh` binary.

mod allocator;
mod crew;
mod director;
mod host;
mod lab;
mod logging;
mod up;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use trackmesh_director::platform::SystemPlatform;

/// Peer network for live co-streams.
#[derive(Parser)]
#[command(name = "trackmesh", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::LoggingArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Play a show on a local cluster, kill the busiest relay and check every promise
    Demo(lab::DemoArguments),
    /// Run scenarios and check recordings
    #[command(subcommand)]
    Lab(Box<lab::LabCommand>),
    /// Run an idle local cluster with one session
    Up(up::UpArguments),
    /// Run a director replica, or operate on the replica group
    Director(Box<director::DirectorArguments>),
    /// Join a session as a host
    Host(Box<host::HostArguments>),
    #[command(flatten)]
    Crew(Box<crew::CrewCommand>),
    /// Run the media stage of a host, which starts this command itself
    #[command(hide = true)]
    Stage,
    /// Print the completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "trackmesh", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}

/// Each command builds the tokio runtime that suits it.
fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    if !matches!(&command, Command::Lab(command) if command.is_simulation()) {
        allocator::disable_huge_pages();
    }
    if matches!(&command, Command::Host(_) | Command::Director(_)) {
        logging::start_background_log()?;
    }
    match command {
        Command::Demo(arguments) => lab::run_demo(arguments),
        Command::Lab(command) => command.run_command(),
        Command::Crew(command) => crew::run_crew_command(*command),
        Command::Completions { shell } => print_completions(shell),
        Command::Stage => trackmesh_stage::run_stage().map(|()| ExitCode::SUCCESS),
        Command::Up(arguments) => up::run_cluster(arguments),
        Command::Director(arguments) => arguments.run_command(&SystemPlatform),
        Command::Host(arguments) => host::run_host(*arguments, None),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    arguments.logging.install_subscriber();
    let exit_code = run_command(arguments.command).unwrap_or_else(|error| {
        arguments.logging.print_fatal_error(&error);
        ExitCode::FAILURE
    });
    logging::drain_log();
    exit_code
}
