//! `trackmesh host --open-page`: shows the host's page in the user's browser.

use std::fs::{File, OpenOptions, TryLockError};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::Context;
use tokio::net::TcpListener;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::{bind_tcp_listener, write_secret_file};
use url::{Url, form_urlencoded};

/// Returns the API's listener and a lock to hold while it is open, or `None` if another process
/// with `key_file` holds that lock and serves the page.
pub fn bind_and_open_page(
    address: SocketAddr,
    token: &Secret,
    key_file: &Path,
) -> anyhow::Result<Option<(TcpListener, File)>> {
    let lock_path = key_file.with_added_extension("page");
    let lock = (OpenOptions::new().create(true).write(true).truncate(false).open(&lock_path))
        .with_context(|| format!("cannot open {lock_path:?}"))?;
    if let Err(TryLockError::WouldBlock) = lock.try_lock() {
        tracing::info!("this host is already running");
        open_page(build_page_url(address, token), key_file)?;
        return Ok(None);
    }
    let listener = bind_tcp_listener(address)
        .context("if trackmesh is running for another invitation, close its window first")?;
    tracing::info!("keep this window open during the show; close it to leave");
    if let Err(error) = open_page(build_page_url(listener.local_addr()?, token), key_file) {
        tracing::warn!("{error:#}");
    }
    Ok(Some((listener, lock)))
}

pub fn build_page_url(mut address: SocketAddr, token: &Secret) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let token = String::from_iter(form_urlencoded::byte_serialize(token.0.as_bytes()));
    format!("http://{address}/#token={token}")
}

/// Except on Windows, all users can read a browser's arguments, so a private file redirects to the
/// page. The error omits the token, because the window may be on air.
pub fn open_page(mut url: String, key_file: &Path) -> anyhow::Result<()> {
    if !cfg!(windows) {
        let path = std::path::absolute(key_file.with_added_extension("html"))?;
        let html =
            format!("<!doctype html><meta http-equiv=\"refresh\" content=\"0;url={url}\">\n");
        write_secret_file(&path, &html)?;
        url = Url::from_file_path(&path).expect("the path is absolute").into();
    }
    webbrowser::open(&url).context("cannot open a browser; set a default one and try again")
}
