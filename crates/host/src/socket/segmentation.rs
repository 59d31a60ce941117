//! Falls back to single datagrams if a driver offers segmentation offload and then refuses it.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

#[derive(Default)]
pub(super) struct Segmentation {
    is_disabled: AtomicBool,
}

impl Segmentation {
    /// Passes `contents` to `try_send` whole, or else in datagrams of `segment_size` bytes.
    ///
    /// Drivers report the failure with various error codes. Segmentation is therefore disabled if
    /// the same datagrams pass singly, which is not so while the network is unreachable.
    pub fn send_datagrams(
        &self,
        contents: &[u8],
        segment_size: usize,
        mut try_send: impl FnMut(&[u8]) -> io::Result<()>,
    ) {
        let mut segmentation_error = None;
        if contents.len() > segment_size && !self.is_disabled.load(Ordering::Relaxed) {
            match try_send(contents) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    segmentation_error = Some(error);
                }
                _ => return,
            }
        }
        let results = contents.chunks(segment_size).map(try_send);
        let failure_count = results.filter(Result::is_err).count();
        if let Some(error) = segmentation_error.filter(|_| failure_count == 0) {
            self.is_disabled.store(true, Ordering::Relaxed);
            tracing::info!(%error, "UDP segmentation offload failed; sending datagrams singly");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 5 bytes in segments of 2 to a driver that fails above `max_bytes`, and returns the
    /// length of each attempt.
    fn list_attempts(
        segmentation: &Segmentation,
        max_bytes: usize,
        error: io::ErrorKind,
    ) -> Vec<usize> {
        let mut lengths = Vec::new();
        segmentation.send_datagrams(&[0; 5], 2, |contents| {
            lengths.push(contents.len());
            if contents.len() > max_bytes { Err(error.into()) } else { Ok(()) }
        });
        lengths
    }

    #[test]
    fn a_refused_segmented_send_is_repeated_singly_and_not_tried_again() {
        for error in [io::ErrorKind::InvalidInput, io::ErrorKind::Unsupported] {
            let segmentation = Segmentation::default();
            assert_eq!(list_attempts(&segmentation, 2, error), [5, 2, 2, 1]);
            assert_eq!(list_attempts(&segmentation, 2, error), [2, 2, 1]);
        }
    }

    #[test]
    fn an_unreachable_network_or_a_full_buffer_keeps_segmentation_enabled() {
        let segmentation = Segmentation::default();
        assert_eq!(
            list_attempts(&segmentation, 0, io::ErrorKind::NetworkUnreachable),
            [5, 2, 2, 1]
        );
        assert_eq!(list_attempts(&segmentation, 2, io::ErrorKind::WouldBlock), [5]);
        assert_eq!(list_attempts(&segmentation, 5, io::ErrorKind::Other), [5]);
    }
}
