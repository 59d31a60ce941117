//! The `trackmesh` binary.

use clap::Parser;

/// Peer network for live co-streams.
#[derive(Parser)]
#[command(name = "trackmesh", version)]
struct Arguments {}

fn main() {
    Arguments::parse();
}
