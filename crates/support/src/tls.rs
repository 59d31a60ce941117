//! TLS 1.3 with a pinned public key in place of certificate authorities.

use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use anyhow::Context;
use base64::prelude::{BASE64_STANDARD, Engine};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::kx_group;
use rustls::crypto::{CryptoProvider, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, PeerIncompatible, ServerConfig, SignatureScheme,
};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::keys::Secret;

const PIN_PREFIX: &str = "sha256//";

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, and neither have the media links"
)]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    // By default a client offers P-384 first, which takes most of the CPU time of a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
});

/// SHA-256 of a SubjectPublicKeyInfo. Its text form is that of `curl --pinnedpubkey`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyPin([u8; 32]);

impl KeyPin {
    fn from_certificate(certificate: &CertificateDer) -> Result<Self, rustls::Error> {
        let public_key = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
        let digest = ring::digest::digest(&ring::digest::SHA256, &public_key);
        Ok(Self(digest.as_ref().try_into().expect("SHA-256 has 32 bytes")))
    }
}

impl fmt::Display for KeyPin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PIN_PREFIX}{}", BASE64_STANDARD.encode(self.0))
    }
}

impl FromStr for KeyPin {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        (text.strip_prefix(PIN_PREFIX))
            .and_then(|encoded| BASE64_STANDARD.decode(encoded).ok()?.try_into().ok())
            .map(Self)
            .with_context(|| {
                format!("key_pin={text:?} must be {PIN_PREFIX} and 32 bytes in base64")
            })
    }
}

/// A self-signed certificate and its key, both in PEM form.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsIdentity {
    certificate: String,
    private_key: Secret,
}

impl TlsIdentity {
    pub fn get_private_key(&self) -> &Secret {
        &self.private_key
    }

    /// Only browsers compare `host_names` with the URL; pinning clients ignore them.
    pub fn generate_self_signed(host_names: Vec<String>) -> anyhow::Result<Self> {
        // The default curve, P-384, would take most of the CPU time of a handshake.
        let key_pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut parameters = rcgen::CertificateParams::new(host_names)?;
        parameters.distinguished_name.push(rcgen::DnType::CommonName, "trackmesh director");
        let certificate = parameters.self_signed(&key_pair)?.pem();
        Ok(Self { certificate, private_key: Secret(key_pair.serialize_pem()) })
    }

    pub fn compute_pin(&self) -> anyhow::Result<KeyPin> {
        Ok(KeyPin::from_certificate(&self.parse_certificate()?)?)
    }

    pub fn create_server_config(&self) -> anyhow::Result<Arc<ServerConfig>> {
        // The parser's error can quote a line of the key.
        let private_key = (PrivateKeyDer::from_pem_slice(self.private_key.0.as_bytes()).ok())
            .context("tls.private_key is not a private key in PEM form")?;
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![self.parse_certificate()?], private_key)
            .context("tls.private_key does not suit tls.certificate")?;
        // Session resumption would store state for clients that never authenticate.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    fn parse_certificate(&self) -> anyhow::Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.certificate.as_bytes())
            .ok()
            .context("tls.certificate is not a certificate in PEM form")
    }
}

/// Accepts only a server with the key `pin`, and without one no server.
pub fn create_client_config(pin: Option<KeyPin>) -> ClientConfig {
    build_client_config(KeyVerifier::Pinned(pin))
}

/// Accepts any key. Before it sends data, the caller must authenticate the server with a proof
/// over the connection's exported keying material.
pub fn create_channel_binding_client_config() -> ClientConfig {
    build_client_config(KeyVerifier::Deferred)
}

fn build_client_config(verifier: KeyVerifier) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("ring supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    config
}

/// The client uses no proxy and follows no redirect, so a credential goes only to the given URL.
pub fn create_http_client_builder(pin: Option<KeyPin>) -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .tls_backend_preconfigured(create_client_config(pin))
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy()
        .pool_idle_timeout(crate::http_server::HEADER_TIMEOUT / 2)
        .tcp_nodelay(true)
}

#[derive(Debug)]
enum KeyVerifier {
    Pinned(Option<KeyPin>),
    Deferred,
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Self::Pinned(pin) = self
            && *pin != Some(KeyPin::from_certificate(certificate)?)
        {
            return Err(rustls::Error::General("the server's key does not match the pin".into()));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
