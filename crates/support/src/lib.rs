//! Files, secrets, TLS, HTTP serving and signals for the processes.

mod background_writer;
mod director_urls;
mod durable_directory;
mod http_server;
mod near_replicas;
mod permit_pool;
mod replaceable_file;
mod secret_file;
mod service;
pub mod stun;
mod text_file;
pub mod tls;
mod unix_time;
mod upgrade_client;
mod warning_throttle;

#[cfg(test)]
mod tests;

pub use background_writer::{BackgroundWriter, get_dropped_line_total};
pub use director_urls::DirectorUrls;
pub use durable_directory::create_durable_directory;
pub use http_server::{HttpServer, LocalIp, derive_source, move_to_current_runtime};
pub use near_replicas::race_probes;
pub use permit_pool::{Permit, PermitPool};
pub use replaceable_file::check_replaceable_file;
pub use secret_file::{
    create_secret_file, generate_secret, load_or_create_secret, read_secret_file, write_secret_file,
};
pub use service::{
    bind_tcp_listener, bind_udp_socket, connect_tcp_stream, create_udp_socket,
    raise_open_file_limit, wait_for_hangup, wait_for_shutdown_signal,
};
pub use text_file::{read_limited_text_file, read_text_file};
pub use unix_time::read_unix_time_us;
pub use upgrade_client::UpgradeClient;
pub use warning_throttle::WarningThrottle;
