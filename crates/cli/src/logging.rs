//! Logging to standard error.

use std::io::{IsTerminal, stderr};

use clap::{Args, ValueEnum};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Omits openraft's warnings for each retry to an unreachable replica, which its heartbeat log
/// summarizes, and its errors for requests that a shutdown interrupts. Also omits the media
/// and STUN parsers' messages for each corrupt packet, whose rate has no limit.
const DEFAULT_FILTER: &str = "warn,trackmesh=info,mpeg2ts_reader=off,h264_reader=off,is::stun=off,\
    openraft::replication=error,\
    openraft::engine::handler::replication_handler=error,openraft::raft::raft_inner=off";

#[derive(Args)]
#[command(next_help_heading = "Logging")]
pub struct LoggingArguments {
    /// Format of the log on standard error
    #[arg(long, global = true, env = "TRACKMESH_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Log level, or levels per module such as `warn,trackmesh_host=debug`
    #[arg(long, global = true, env = "TRACKMESH_LOG", default_value = DEFAULT_FILTER)]
    #[arg(hide_default_value = true)]
    log_filter: Targets,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LoggingArguments {
    pub fn install_subscriber(&self) {
        let registry = tracing_subscriber::registry().with(self.log_filter.clone());
        let layer = tracing_subscriber::fmt::layer().with_writer(stderr);
        match self.log_format {
            LogFormat::Text => registry.with(layer.with_ansi(stderr().is_terminal())).init(),
            LogFormat::Json => registry.with(layer.json()).init(),
        }
    }

    /// Prints the error that ends the process in `log_format`, regardless of `log_filter`.
    pub fn print_fatal_error(&self, error: &anyhow::Error) {
        match self.log_format {
            LogFormat::Text => eprintln!("error: {error:#}"),
            LogFormat::Json => {
                let _guard = tracing_subscriber::fmt().json().with_writer(stderr).set_default();
                tracing::error!(target: "trackmesh", "{error:#}");
            }
        }
    }
}
