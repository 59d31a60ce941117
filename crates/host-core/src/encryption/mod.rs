//! End-to-end protection of tracks. See `journal/track-encryption.md`.
//!
//! Each segment has its own random key, which it carries wrapped for each subscriber. The publisher
//! signs its segments and the heads of its edit logs, so any host can verify and pass on both.

mod frame_cipher;
mod keyring;

pub use self::frame_cipher::{FrameDecryptor, FrameEncryptor};
pub use self::keyring::{Keyring, SignedContent, WrappedKeys};
