//! The cleartext header of a datagram.

use std::net::SocketAddr;

use bytes::{Buf, BufMut, TryGetError};
use trackmesh_protocol::ids::HostId;

use crate::DatagramError;
use crate::path::{TUNNEL_HEADER_BYTES, decode_tunnel_address};

pub const WIRE_VERSION: u8 = 8;
/// The UDP payload that fits MTU 1,280 over IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1232;
pub const MAX_IP_PACKET_BYTES: usize = 1280;
pub const TAG_BYTES: usize = 16;
/// Cleartext header and authentication tag of a data packet.
pub const DATA_OVERHEAD_BYTES: usize = 6 + TAG_BYTES;
pub const MAX_PLAINTEXT_BYTES: usize = MAX_DATAGRAM_BYTES - DATA_OVERHEAD_BYTES;
/// Packet numbers and byte counts are truncated to this width on the wire.
pub const COUNTER_BITS: u32 = 24;

const INITIATION: u8 = 1;
const RESPONSE: u8 = 2;
const DATA: u8 = 3;

/// Selects a link and one of its keys at the receiver, which chose the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(pub u16);

impl LinkId {
    pub const KEY_COUNT: usize = 64;
    pub const LINK_COUNT: usize = 1024;

    pub fn new(link_index: usize, key_index: usize) -> Self {
        Self((link_index * Self::KEY_COUNT + key_index % Self::KEY_COUNT) as u16)
    }

    pub fn get_link_index(self) -> usize {
        usize::from(self.0) / Self::KEY_COUNT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Initiation { sender: HostId },
    Response { link_id: LinkId },
    Data { link_id: LinkId, truncated_number: u32 },
}

impl Header {
    pub fn encode(self, buffer: &mut Vec<u8>) {
        match self {
            Self::Initiation { sender } => {
                buffer.put_u8(WIRE_VERSION << 4 | INITIATION);
                buffer.put_u32(sender.0);
            }
            Self::Response { link_id } => {
                buffer.put_u8(WIRE_VERSION << 4 | RESPONSE);
                buffer.put_u16(link_id.0);
            }
            Self::Data { link_id, truncated_number } => {
                buffer.put_u8(WIRE_VERSION << 4 | DATA);
                buffer.put_u16(link_id.0);
                write_counter(buffer, truncated_number);
            }
        }
    }

    /// Returns the header of `datagram` and the bytes after it.
    pub fn decode(datagram: &[u8]) -> Result<(Self, &[u8]), DatagramError> {
        let malformed = DatagramError::Malformed { length: datagram.len() };
        let Some((&first, mut rest)) = datagram.split_first() else { return Err(malformed) };
        let (version, kind) = (first >> 4, first & 0xf);
        if version != WIRE_VERSION {
            // Another release sends only initiations, because it receives no response.
            return Err(if kind == INITIATION {
                DatagramError::UnsupportedVersion { version }
            } else {
                malformed
            });
        }
        match Self::decode_fields(kind, &mut rest) {
            Ok(Some(header)) if datagram.len() <= MAX_DATAGRAM_BYTES => Ok((header, rest)),
            _ => Err(malformed),
        }
    }

    fn decode_fields(kind: u8, input: &mut &[u8]) -> Result<Option<Self>, TryGetError> {
        Ok(Some(match kind {
            INITIATION => Self::Initiation { sender: HostId(input.try_get_u32()?) },
            RESPONSE => Self::Response { link_id: LinkId(input.try_get_u16()?) },
            DATA => Self::Data {
                link_id: LinkId(input.try_get_u16()?),
                truncated_number: read_counter(input)?,
            },
            _ => return Ok(None),
        }))
    }
}

pub fn write_counter(buffer: &mut Vec<u8>, value: u32) {
    buffer.extend_from_slice(&value.to_be_bytes()[1..]);
}

pub fn read_counter(input: &mut &[u8]) -> Result<u32, TryGetError> {
    Ok(input.try_get_uint(3)? as u32)
}

/// Returns the value nearest to `expected` whose low `bit_count` bits equal those of `truncated`.
pub fn expand_truncated(truncated: u32, bit_count: u32, expected: i64) -> i64 {
    let shift = 64 - bit_count;
    expected + (i64::from(truncated).wrapping_sub(expected) << shift >> shift)
}

/// Returns the size of the IP packet that carries `datagram_bytes` to or from `address`.
pub fn compute_ip_bytes(address: SocketAddr, datagram_bytes: usize) -> usize {
    let header_bytes = if address.ip().to_canonical().is_ipv4() {
        28
    } else if decode_tunnel_address(address).is_some() {
        TUNNEL_HEADER_BYTES
    } else {
        48
    };
    header_bytes + datagram_bytes
}
