//! The STUN binding exchange with which a host discovers its address and measures its path.
//!
//! The server is stateless. The USERNAME of a request is a random token, which is also the
//! integrity key of both messages, so that only a party on the path can forge a response. DATA
//! holds padding in a request, and the server's time in a response.

use std::net::SocketAddr;

use is::Sha1HmacProvider;
use is::stun::{StunMessage, StunMessageBuilder, TransId};
use ring::hmac;

use crate::read_unix_time_us;

/// A WebSocket that carries the same messages, for a host whose UDP is blocked. It echoes a text
/// message, with which a host tests full-size TCP segments in both directions.
pub const STUN_PATH: &str = "/v1/stun";
pub const MAX_MESSAGE_BYTES: usize = 1500;
/// The size of a request without padding, which exceeds that of every response.
pub const MIN_REQUEST_BYTES: usize = 100;

/// The MAC that STUN prescribes.
#[derive(Debug)]
pub struct Sha1Hmac;

impl Sha1HmacProvider for Sha1Hmac {
    fn sha1_hmac(&self, key: &[u8], parts: &[&[u8]]) -> [u8; 20] {
        compute_hmac(key, parts)
    }
}

pub fn compute_hmac(key: &[u8], parts: &[&[u8]]) -> [u8; 20] {
    let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, key);
    let mut context = hmac::Context::with_key(&key);
    parts.iter().for_each(|part| context.update(part));
    context.sign().as_ref().try_into().expect("SHA-1 has 20 bytes")
}

/// Distinguishes binding messages from link datagrams, whose first 4 bits are a nonzero version.
#[inline]
pub fn is_stun_datagram(datagram: &[u8]) -> bool {
    matches!(datagram, [0 | 1, ..])
}

#[derive(Clone, Copy, Debug)]
pub struct BindingResponse {
    pub transaction_id: TransId,
    /// The source address of the request, as the server saw it.
    pub mapped_address: SocketAddr,
    /// The server's [`read_unix_time_us`] when it handled the request.
    pub server_time_us: i64,
}

pub struct BindingClient {
    token: String,
}

impl Default for BindingClient {
    fn default() -> Self {
        // The parser requires a colon, as in ICE. The part before it is the version.
        Self { token: format!("1:{}", hex::encode(rand::random::<[u8; 15]>())) }
    }
}

impl BindingClient {
    /// Pads the request to `length` bytes, rounded down to a multiple of 4.
    pub fn create_request(&self, transaction_id: TransId, length: usize) -> Vec<u8> {
        let padding_bytes = length.clamp(MIN_REQUEST_BYTES, MAX_MESSAGE_BYTES) - MIN_REQUEST_BYTES;
        let request = StunMessageBuilder::new().binding().request().username(&self.token).prio(1);
        let request = request.data(&[0; MAX_MESSAGE_BYTES][..padding_bytes / 4 * 4]);
        encode_message(request.build(transaction_id), &self.token)
    }

    pub fn read_response(&self, message: &StunMessage) -> Option<BindingResponse> {
        let response = BindingResponse {
            transaction_id: message.trans_id(),
            mapped_address: message.mapped_address()?,
            server_time_us: i64::from_be_bytes(message.data()?.try_into().ok()?),
        };
        let is_authentic = message.verify(self.token.as_bytes(), compute_hmac);
        (message.is_successful_binding_response() && is_authentic).then_some(response)
    }
}

/// Returns the response to `datagram`, if it is a binding request at least as long.
pub fn answer_request(datagram: &[u8], source: SocketAddr) -> Option<Vec<u8>> {
    let request = StunMessage::parse(datagram).ok().filter(StunMessage::is_binding_request)?;
    let source = SocketAddr::new(source.ip().to_canonical(), source.port());
    let time = read_unix_time_us().to_be_bytes();
    let response = StunMessageBuilder::new().binding().success().xor_mapped_address(source);
    Some(encode_message(response.data(&time).build(request.trans_id()), request.username()?))
        .filter(|response| response.len() <= datagram.len())
}

fn encode_message(message: StunMessage, key: &str) -> Vec<u8> {
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    let length = (message.to_bytes(Some(key.as_bytes()), &mut buffer, compute_hmac))
        .expect("no message exceeds MAX_MESSAGE_BYTES");
    buffer[..length].to_vec()
}

#[cfg(test)]
mod tests;
