//! End-to-end protection of tracks. See `journal/track-encryption.md`.
//!
//! Each change of a stream's readers gives it a new random key, which its segments carry wrapped. The
//! publisher signs its segments and the heads of its edit logs, so any host can verify and pass on both.

mod frame_cipher;
mod key_wrapping;
mod keyring;

pub use self::frame_cipher::{FrameDecryptor, FrameEncryptor};
pub use self::key_wrapping::{StreamKeys, WrappedKeys};
pub use self::keyring::{Keyring, SignedContent};
