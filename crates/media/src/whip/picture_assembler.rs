//! Joins the parts of a picture, because some encoders set the RTP marker on each NAL unit.

use std::time::{Duration, Instant};

use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use crate::codec::h264::UnitPosition;
use crate::ingest::LossCause;

/// How long a picture that may be split waits for further slices.
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
/// The same for any other picture. An encoder that starts to split them sends the slices together.
const MARKER_TIMEOUT: Duration = Duration::from_millis(2);

/// A payload with the time of its first part, or a loss.
pub(super) type AssembledFrame = Result<(i64, Vec<u8>), LossCause>;

struct PendingPicture {
    rtp_timestamp: u32,
    time_us: i64,
    received_at: Instant,
}

#[derive(Default)]
pub(super) struct PictureAssembler {
    /// The units of `pending`, or those that precede the next picture.
    payload: Vec<u8>,
    pending: Option<PendingPicture>,
    /// Whether a slice may follow the marker, so that only its successor completes a picture.
    /// `None` until a picture has shown it.
    splits_pictures: Option<bool>,
    /// Of the latest picture.
    has_several_slices: bool,
    /// Whether no picture has started since a loss.
    follows_loss: bool,
    pub frames: Vec<AssembledFrame>,
}

impl PictureAssembler {
    /// `part` has the NAL units up to a marker, in Annex B.
    pub fn handle_part(&mut self, now: Instant, rtp_timestamp: u32, time_us: i64, part: &[u8]) {
        let position = iter_slices(part).next();
        if position == Some(UnitPosition::FirstSlice)
            || self.pending.as_ref().is_some_and(|it| it.rtp_timestamp != rtp_timestamp)
        {
            self.finish_picture();
        }
        if position == Some(UnitPosition::LaterSlice) {
            // str0m takes any NAL unit for the start of a frame, so it emits the rest of a damaged
            // picture.
            self.splits_pictures =
                Some(true).filter(|_| !self.follows_loss).or(self.splits_pictures);
            if self.pending.is_none() {
                let cause = if self.follows_loss {
                    LossCause::MissingPackets
                } else {
                    LossCause::LateRemainder
                };
                return self.handle_loss(cause);
            }
        }
        if self.payload.len() + part.len() > MAX_FRAME_BYTES {
            return self.handle_loss(LossCause::OversizedFrame);
        }
        self.payload.extend_from_slice(part);
        if position == Some(UnitPosition::FirstSlice) {
            self.follows_loss = false;
            self.pending = Some(PendingPicture { rtp_timestamp, time_us, received_at: now });
            // One slice after a picture with several may be the first with a marker of its own.
            if self.splits_pictures == Some(false)
                && self.has_several_slices
                && iter_slices(part).nth(1).is_none()
            {
                self.splits_pictures = None;
            }
        }
    }

    /// Discards the pending picture if it may lack its last slices.
    pub fn handle_loss(&mut self, cause: LossCause) {
        if self.splits_pictures == Some(false) {
            self.finish_picture();
        }
        (self.pending, self.follows_loss) = (None, true);
        self.payload.clear();
        self.frames.push(Err(cause));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let timeout = match self.splits_pictures {
            Some(true) => return None,
            Some(false) => MARKER_TIMEOUT,
            None => PROBE_TIMEOUT,
        };
        Some(self.pending.as_ref()?.received_at + timeout)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.poll_timeout().is_some_and(|timeout| now >= timeout) {
            self.finish_picture();
        }
    }

    fn finish_picture(&mut self) {
        if let Some(picture) = self.pending.take() {
            self.splits_pictures.get_or_insert(false);
            self.has_several_slices = iter_slices(&self.payload).nth(1).is_some();
            self.frames.push(Ok((picture.time_us, std::mem::take(&mut self.payload))));
        }
    }
}

fn iter_slices(annex_b: &[u8]) -> impl Iterator<Item = UnitPosition> {
    let units = annex_b.windows(5).filter_map(|bytes| bytes.strip_prefix(&[0, 0, 1]));
    units
        .map(UnitPosition::from_unit)
        .filter(|position| matches!(position, UnitPosition::FirstSlice | UnitPosition::LaterSlice))
}
