//! Logging to standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write, stderr};
use std::panic::PanicHookInfo;
use std::sync::OnceLock;

use clap::{Args, ValueEnum};
use tracing::{Level, Metadata};
use tracing_subscriber::filter::{Targets, filter_fn};
use tracing_subscriber::fmt::writer::EitherWriter;
use tracing_subscriber::prelude::*;
use trackmesh_support::BackgroundWriter;

/// What may wait for a blocked standard error before later lines are dropped.
const MAX_QUEUED_BYTES: usize = 1 << 20;

static BACKGROUND_STDERR: OnceLock<BackgroundWriter> = OnceLock::new();

/// Omits openraft's warnings for each retry to an unreachable replica, which its heartbeat log
/// summarizes, and its errors for requests that a shutdown interrupts. Also omits the media,
/// STUN and DTLS parsers' messages for each corrupt packet, whose rate has no limit.
const DEFAULT_FILTER: &str = "warn,trackmesh=info,mpeg2ts_reader=off,h264_reader=off,is::stun=off,\
    rtc_dtls=off,openraft::replication=error,\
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
        let registry = tracing_subscriber::registry()
            .with(self.log_filter.clone())
            .with(filter_fn(is_free_of_payloads));
        let layer = tracing_subscriber::fmt::layer().with_writer(open_log);
        match self.log_format {
            LogFormat::Text => registry.with(layer.with_ansi(stderr().is_terminal())).init(),
            LogFormat::Json => registry.with(layer.json()).init(),
        }
    }

    /// Prints the error that ends the process in `log_format`, regardless of `log_filter`.
    pub fn print_fatal_error(&self, error: &anyhow::Error) {
        match self.log_format {
            LogFormat::Text => write_text(&format!("error: {error:#}\n")),
            LogFormat::Json => {
                let _guard = tracing_subscriber::fmt().json().with_writer(open_log).set_default();
                tracing::error!(target: "trackmesh", "{error:#}");
            }
        }
    }
}

/// Libraries dump whole messages at `trace`, with the credentials and the media in them.
fn is_free_of_payloads(metadata: &Metadata) -> bool {
    *metadata.level() != Level::TRACE || metadata.target().starts_with("trackmesh")
}

/// From now on, neither the log nor a panic message blocks its thread. Call [`drain_log`] before
/// the process exits.
pub fn start_background_log() -> io::Result<()> {
    let writer = BackgroundWriter::start("log", stderr(), MAX_QUEUED_BYTES)?;
    BACKGROUND_STDERR.get_or_init(|| writer);
    Ok(())
}

pub fn write_panic(panic: &PanicHookInfo) {
    let backtrace = Backtrace::capture();
    write_text(&match backtrace.status() {
        BacktraceStatus::Captured => format!("{panic}\n{backtrace}\n"),
        _ => format!("{panic}\n"),
    });
}

pub fn drain_log() {
    BACKGROUND_STDERR.get().inspect(|writer| writer.wait_until_drained());
}

fn open_log() -> impl Write {
    BACKGROUND_STDERR.get().map_or_else(|| EitherWriter::B(stderr()), EitherWriter::A)
}

/// A failure of standard error cannot be reported.
fn write_text(text: &str) {
    open_log().write_all(text.as_bytes()).ok();
}
