//! The `trackmesh` binary.

mod allocator;
mod crew;
mod desktop;
mod director;
mod host;
mod lab;
mod logging;
mod relay;
mod up;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use trackmesh_director::platform::SystemPlatform;
use trackmesh_protocol::panic_guard::install_panic_hook;

/// Peer network for live co-streams.
#[derive(Parser)]
#[command(name = "trackmesh", version)]
#[command(
    override_usage = "trackmesh [OPTIONS] <COMMAND>\n       trackmesh <INVITATION_FILE> [HOST_OPTIONS]"
)]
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
    #[command(subcommand, hide = !cfg!(feature = "lab"))]
    Lab(Box<lab::LabCommand>),
    /// Run an idle local cluster with one session
    Up(up::UpArguments),
    /// Run a director replica, or operate on the replica group
    Director(Box<director::DirectorArguments>),
    /// Join a session as a host
    Host(Box<host::HostArguments>),
    /// Serve many sessions as a machine of the relay pool, or manage the pool
    Relay(Box<relay::RelayArguments>),
    /// Make a double click on an invitation file, NAME.trackmesh, start this program for this user
    Register(desktop::RegisterArguments),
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
        Command::Register(arguments) => desktop::run_register(arguments),
        Command::Up(arguments) => up::run_cluster(arguments),
        Command::Director(arguments) => arguments.run_command(&SystemPlatform),
        Command::Host(arguments) => host::run_host(*arguments, None),
        Command::Relay(arguments) => relay::run_relay(*arguments),
    }
}

fn main() -> ExitCode {
    install_panic_hook(logging::write_panic, logging::drain_log);
    let launch = desktop::Launch::interpret(std::env::args_os().collect(), Arguments::command);
    let arguments = Arguments::parse_from(&launch.argv);
    arguments.logging.install_subscriber();
    let exit_code = run_command(arguments.command).unwrap_or_else(|error| {
        arguments.logging.print_fatal_error(&error);
        ExitCode::FAILURE
    });
    logging::drain_log();
    launch.keep_window_open(exit_code);
    exit_code
}
