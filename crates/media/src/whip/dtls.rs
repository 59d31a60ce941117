//! DTLS for str0m by `rtc-dtls`. Of str0m's own backends, only OpenSSL and that of Windows accept
//! the RSA certificates of GStreamer. See journal/whip.md.
//!
//! A connection emits its `close_notify` alert as soon as it is established. The caller must
//! withhold that datagram until the connection ends; see [`is_close_notification`].

use std::collections::VecDeque;
use std::error::Error;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rtc_dtls::config::{ClientAuthType, ConfigBuilder, HandshakeConfig};
use rtc_dtls::crypto::{Certificate, CryptoPrivateKey};
use rtc_dtls::crypto_provider::{RTCCryptoProvider, SignatureScheme, default_provider};
use rtc_dtls::endpoint::{Endpoint, EndpointEvent};
use rtc_dtls::extension::extension_use_srtp::SrtpProtectionProfile;
use rtc_dtls::state::State;
use str0m::crypto::dtls::{
    DtlsCert, DtlsImplError, DtlsInstance, DtlsOutput, DtlsProvider, DtlsVersion, KeyingMaterial,
    ProtocolVersion, SrtpProfile,
};
use str0m::crypto::{CryptoError, CryptoProvider, from_feature_flags};

/// The key of an endpoint's only connection. str0m chooses the real addresses.
const PEER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
const SRTP_EXPORTER_LABEL: &str = "EXTRACTOR-dtls_srtp";
const SRTP_PROFILES: [(SrtpProtectionProfile, SrtpProfile); 3] = [
    (SrtpProtectionProfile::Srtp_Aead_Aes_128_Gcm, SrtpProfile::AEAD_AES_128_GCM),
    (SrtpProtectionProfile::Srtp_Aead_Aes_256_Gcm, SrtpProfile::AEAD_AES_256_GCM),
    (SrtpProtectionProfile::Srtp_Aes128_Cm_Hmac_Sha1_80, SrtpProfile::AES128_CM_SHA1_80),
];
/// The sequence numbers before the alert, for retransmissions of the last handshake flight.
const RESERVED_RECORD_COUNT: usize = 256;
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) fn create_crypto_provider() -> CryptoProvider {
    CryptoProvider { dtls_provider: &Provider, ..from_feature_flags() }
}

/// Returns whether an outgoing `datagram` is an encrypted alert record.
pub(super) fn is_close_notification(datagram: &[u8]) -> bool {
    const ALERT_CONTENT_TYPE: u8 = 21;
    matches!(datagram, [ALERT_CONTENT_TYPE, _, _, 0, 1, ..])
}

#[derive(Debug)]
struct Provider;

impl DtlsProvider for Provider {
    fn generate_certificate(&self) -> Option<DtlsCert> {
        from_feature_flags().dtls_provider.generate_certificate()
    }

    fn new_dtls(
        &self,
        certificate: &DtlsCert,
        now: Instant,
        _: DtlsVersion,
        mtu: Option<usize>,
    ) -> Result<Box<dyn DtlsInstance>, CryptoError> {
        match Connection::new(certificate, now, mtu.unwrap_or_default()) {
            Ok(connection) => Ok(Box::new(connection)),
            Err(error) => Err(CryptoError::Other(error.to_string())),
        }
    }
}

enum PendingOutput {
    Packet(Vec<u8>),
    PeerCertificate(Vec<u8>),
    Event(DtlsOutput<'static>),
}

struct Connection {
    crypto: Arc<dyn RTCCryptoProvider>,
    config: Arc<HandshakeConfig>,
    /// The mutex only provides `Sync`, which str0m requires.
    endpoint: Mutex<Endpoint>,
    outputs: VecDeque<PendingOutput>,
    now: Instant,
    is_client: bool,
    is_established: bool,
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Connection").finish_non_exhaustive()
    }
}

impl Connection {
    fn new(certificate: &DtlsCert, now: Instant, mtu: usize) -> Result<Self, Box<dyn Error>> {
        let crypto = default_provider()?;
        let key = (crypto.crypto())
            .import_signing_key(SignatureScheme::EcdsaP256Sha256, &certificate.private_key)?;
        // str0m compares the peer's self-signed certificate with the fingerprint in the offer.
        let config = ConfigBuilder::default()
            .with_crypto_provider(crypto.clone())
            .with_certificates(vec![Certificate {
                certificate: vec![certificate.certificate.clone().into()],
                private_key: CryptoPrivateKey::from_signing_key(key),
            }])
            .with_client_auth(ClientAuthType::RequireAnyClientCert)
            .with_insecure_skip_verify(true)
            .with_srtp_protection_profiles(SRTP_PROFILES.map(|(profile, _)| profile).into())
            .with_mtu(mtu);
        let config = Arc::new(config.build(true, Some(PEER))?);
        let endpoint = Endpoint::new(PEER, Default::default(), Some(config.clone())).into();
        let outputs = VecDeque::new();
        Ok(Self { crypto, config, endpoint, outputs, now, is_client: false, is_established: false })
    }

    fn read_packet(&mut self, packet: &[u8]) -> Result<(), Box<dyn Error>> {
        let events = self.endpoint.get_mut().read(self.now, PEER, None, packet.into());
        self.queue_packets();
        for event in events? {
            match event {
                EndpointEvent::HandshakeComplete => self.complete_handshake()?,
                EndpointEvent::PeerClosed => {
                    self.outputs.push_back(PendingOutput::Event(DtlsOutput::CloseNotify));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn queue_packets(&mut self) {
        let transmits = std::iter::from_fn(|| self.endpoint.get_mut().poll_transmit());
        self.outputs
            .extend(transmits.map(|transmit| PendingOutput::Packet(transmit.message.into())));
    }

    fn complete_handshake(&mut self) -> Result<(), Box<dyn Error>> {
        let endpoint = self.endpoint.lock();
        let state = endpoint.get_connection_state(PEER).ok_or("the connection is closed")?;
        let certificate = state.peer_certificates.first().ok_or("the peer has no certificate")?;
        let (_, profile) = (SRTP_PROFILES.into_iter())
            .find(|(profile, _)| *profile == state.srtp_protection_profile())
            .ok_or("the peer supports no SRTP profile of this host")?;
        let keys = state.export_keying_material(
            SRTP_EXPORTER_LABEL,
            &[],
            profile.keying_material_len(),
        )?;
        let keys = KeyingMaterial::new(keys.as_ref());
        let notification = self.create_close_notification(state)?;
        self.outputs.extend([
            PendingOutput::PeerCertificate(certificate.clone()),
            PendingOutput::Event(DtlsOutput::KeyingMaterial(keys, profile)),
            PendingOutput::Event(DtlsOutput::Connected),
            PendingOutput::Packet(notification),
        ]);
        self.is_established = true;
        Ok(())
    }

    /// Closes a copy of the connection.
    fn create_close_notification(&self, state: &State) -> Result<Vec<u8>, Box<dyn Error>> {
        let mut state_copy = State::new(self.crypto.clone(), self.is_client);
        state_copy.unmarshal_binary(&state.marshal_binary()?)?;
        let mut endpoint = Endpoint::new(PEER, Default::default(), None);
        endpoint.connect(self.now, PEER, self.config.clone(), Some(state_copy))?;
        for _ in 0..RESERVED_RECORD_COUNT {
            endpoint.write(self.now, PEER, &[])?;
        }
        endpoint.close(self.now)?;
        let transmit = std::iter::from_fn(|| endpoint.poll_transmit()).last();
        Ok(transmit.ok_or("the copy sent no alert")?.message.into())
    }

    /// An invalid record does not end an established connection (RFC 6347, section 4.1.2.7).
    fn convert_error(&self, error: &dyn Error) -> Result<(), DtlsImplError> {
        if self.is_established {
            return Ok(());
        }
        // `DtlsImplError` cannot carry the cause.
        tracing::warn!(%error, "the DTLS handshake with a WHIP encoder failed");
        Err(DtlsImplError::ConnectionClosed)
    }
}

impl DtlsInstance for Connection {
    fn set_active(&mut self, active: bool) {
        self.is_client = active;
    }

    fn is_active(&self) -> bool {
        self.is_client
    }

    fn handle_packet(&mut self, packet: &[u8]) -> Result<(), DtlsImplError> {
        self.read_packet(packet).or_else(|error| self.convert_error(&*error))
    }

    fn handle_timeout(&mut self, now: Instant) -> Result<(), DtlsImplError> {
        self.now = now;
        let endpoint = self.endpoint.get_mut();
        let result = match endpoint.get_connection_state(PEER) {
            Some(_) => endpoint.handle_timeout(PEER, now),
            None if self.is_client && !self.is_established => {
                endpoint.connect(now, PEER, self.config.clone(), None)
            }
            None => Ok(()),
        };
        self.queue_packets();
        result.or_else(|error| self.convert_error(&error))
    }

    fn poll_output<'a>(&mut self, buffer: &'a mut [u8]) -> DtlsOutput<'a> {
        let (bytes, create_output): (_, fn(_) -> _) = match self.outputs.pop_front() {
            Some(PendingOutput::Packet(bytes)) => (bytes, DtlsOutput::Packet),
            Some(PendingOutput::PeerCertificate(bytes)) => (bytes, DtlsOutput::PeerCert),
            Some(PendingOutput::Event(output)) => return output,
            None => {
                let timeout = self.endpoint.get_mut().poll_timeout(&PEER);
                return DtlsOutput::Timeout(timeout.unwrap_or(self.now + IDLE_POLL_INTERVAL));
            }
        };
        let Some(output) = buffer.get_mut(..bytes.len()) else {
            return DtlsOutput::BufferTooSmall { needed: bytes.len() };
        };
        output.copy_from_slice(&bytes);
        create_output(output)
    }

    /// Discards `data`, because WHIP has no data channels.
    fn send_application_data(&mut self, data: &[u8]) -> Result<usize, DtlsImplError> {
        Ok(data.len())
    }

    fn protocol_version(&self) -> Option<ProtocolVersion> {
        Some(ProtocolVersion::DTLS1_2)
    }

    /// The caller already holds the alert.
    fn close(&mut self) -> Result<(), DtlsImplError> {
        Ok(())
    }
}
