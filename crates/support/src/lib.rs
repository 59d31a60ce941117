//! Text files, secret files, listeners and signals for the processes.

mod secret_file;
mod service;
mod text_file;

#[cfg(test)]
mod tests;

pub use secret_file::{
    generate_secret, load_or_create_secret, read_secret_file, write_secret_file,
};
pub use service::{bind_tcp_listener, wait_for_shutdown_signal};
pub use text_file::read_text_file;
