//! Challenge-response proof that both ends hold the group key, which is never sent.

use std::time::Duration;

use anyhow::Context;
use ring::hmac;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use trackmesh_protocol::keys::Secret;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct GroupKey(hmac::Key);

/// Part of each proof, so that a proof cannot be reflected to its sender.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Initiator,
    Responder,
}

impl GroupKey {
    pub fn new(secret: &Secret) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret.0.as_bytes()))
    }

    pub(super) async fn authenticate_peer(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        role: Role,
    ) -> anyhow::Result<()> {
        let own_nonce: [u8; 32] = rand::random();
        let peer_nonce = exchange_values(stream, &own_nonce).await?;
        let (peer_role, nonces) = match role {
            Role::Initiator => (Role::Responder, [own_nonce, peer_nonce]),
            Role::Responder => (Role::Initiator, [peer_nonce, own_nonce]),
        };
        let create_transcript = |role: Role| [&[role as u8], nonces.as_flattened()].concat();
        let own_proof = hmac::sign(&self.0, &create_transcript(role));
        let peer_proof = exchange_values(stream, own_proof.as_ref()).await?;
        let verification = hmac::verify(&self.0, &create_transcript(peer_role), &peer_proof);
        verification.ok().context("the peer has a different group key")
    }
}

async fn exchange_values(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    own_value: &[u8],
) -> anyhow::Result<[u8; 32]> {
    stream.write_all(own_value).await?;
    stream.flush().await?;
    let mut peer_value = [0; 32];
    stream.read_exact(&mut peer_value).await.context("the peer ended the handshake")?;
    Ok(peer_value)
}
