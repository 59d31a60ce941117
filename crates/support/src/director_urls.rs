//! The URLs to which a client may send its credentials.

use anyhow::{Context, ensure};
use url::{Host, Url};

use crate::tls::KeyPin;

const EXPECTED_FORM: &str =
    "use https://HOST:PORT#sha256//PIN, as `trackmesh director urls` prints it";

/// The base URLs of one group: `https` with a key pin in the fragment, or `http` on loopback.
#[derive(Clone, Debug)]
pub struct DirectorUrls {
    /// Not empty, and without fragments.
    pub urls: Vec<Url>,
    pub pin: Option<KeyPin>,
}

impl DirectorUrls {
    /// All replicas have the same key, so the pin of one URL applies to all.
    pub fn parse_list(texts: impl IntoIterator<Item = impl AsRef<str>>) -> anyhow::Result<Self> {
        let (mut urls, mut pin) = (Vec::new(), None);
        for text in texts {
            let text = text.as_ref();
            let mut url = parse_url(text)?;
            if let Some(url_pin) = url.fragment().map(str::parse).transpose()? {
                ensure!(
                    *pin.get_or_insert(url_pin) == url_pin,
                    "director_url={text:?} has a different key pin than the URLs before it"
                );
            }
            url.set_fragment(None);
            urls.push(url);
        }
        ensure!(!urls.is_empty(), "director_urls is empty");
        if let Some(url) = urls.iter().find(|url| url.scheme() == "https") {
            ensure!(pin.is_some(), "director_url=\"{url}\" has no key pin; {EXPECTED_FORM}");
        }
        Ok(Self { urls, pin })
    }
}

fn parse_url(text: &str) -> anyhow::Result<Url> {
    let url = (Url::parse(text).ok())
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .with_context(|| format!("director_url={text:?} is not an HTTP URL; {EXPECTED_FORM}"))?;
    let is_loopback = url.host().is_some_and(|host| match host {
        Host::Domain(name) => name == "localhost",
        Host::Ipv4(address) => address.is_loopback(),
        Host::Ipv6(address) => address.is_loopback(),
    });
    ensure!(
        url.scheme() == "https" || is_loopback,
        "director_url={text:?} would send credentials unencrypted; {EXPECTED_FORM}"
    );
    Ok(url)
}
