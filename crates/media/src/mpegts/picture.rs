//! Joins the PES packets of one H.264 stream into pictures. See `journal/encoder-ingest.md`.
//!
//! Only the start of the next picture proves that a picture is complete, and waiting for it adds a
//! frame of delay. Only the pictures of a muxer that is known never to split them are not held.

use bytes::Bytes;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use super::pes::{DataLoss, PesPacket};
use super::program::Packetization;
use crate::codec::h264::{find_delimiter, is_continuation_slice, strip_start_code};

pub(super) struct Picture {
    /// The decode time and the presentation time.
    pub times_us: [i64; 2],
    pub payload: Bytes,
}

struct HeldPicture {
    times_us: [i64; 2],
    payload: Vec<u8>,
    /// Whether `handle_timeout` was called since the picture's last packet.
    is_idle: bool,
}

#[derive(Default)]
pub(super) struct PictureAssembler {
    held: Option<HeldPicture>,
    latest_times_us: Option<[i64; 2]>,
    has_split_pictures: bool,
    has_delimiters: bool,
}

impl PictureAssembler {
    /// Appends the pictures that `pes` completes. After an error, call `discard_picture`.
    pub fn handle_packet(
        &mut self,
        pes: &PesPacket,
        times_us: Option<[i64; 2]>,
        packetization: Packetization,
        pictures: &mut Vec<Picture>,
    ) -> Result<(), DataLoss> {
        let new_times_us = times_us.filter(|_| times_us != self.latest_times_us);
        self.latest_times_us = times_us.or(self.latest_times_us);
        let start = self.find_picture_start(&pes.payload, new_times_us.is_some())?;
        let (continuation, payload) = pes.payload.split_at(start);
        if continuation.iter().any(|byte| *byte != 0) || self.has_split_pictures && start > 0 {
            self.extend_picture(continuation)?;
        }
        if payload.is_empty() {
            return Ok(());
        }
        pictures.extend(self.release_picture());
        let times_us = times_us.ok_or(DataLoss)?;
        self.held = Some(HeldPicture { times_us, payload: payload.into(), is_idle: false });
        if packetization == Packetization::WholePictures {
            pictures.extend(self.flush_picture());
        }
        Ok(())
    }

    /// Returns the count of the leading bytes of `payload` that belong to the previous picture.
    fn find_picture_start(
        &mut self,
        payload: &[u8],
        has_new_time: bool,
    ) -> Result<usize, DataLoss> {
        let delimiter_offset = find_delimiter(payload);
        self.has_delimiters |= delimiter_offset.is_some();
        let first_unit = strip_start_code(payload);
        // GStreamer gives the later slices of a picture the time of the next picture.
        if !has_new_time || payload.is_empty() || first_unit.is_some_and(is_continuation_slice) {
            return Ok(delimiter_offset.unwrap_or(payload.len()));
        }
        let lacks_first_part =
            self.has_split_pictures && self.has_delimiters && delimiter_offset.is_none();
        // Some encoders omit the delimiter, or put parameter sets before it.
        if first_unit.is_some() && !lacks_first_part {
            return Ok(0);
        }
        delimiter_offset.ok_or(DataLoss)
    }

    fn extend_picture(&mut self, continuation: &[u8]) -> Result<(), DataLoss> {
        let was_split = std::mem::replace(&mut self.has_split_pictures, true);
        match &mut self.held {
            Some(held) if held.payload.len() + continuation.len() <= MAX_FRAME_BYTES => {
                held.payload.extend_from_slice(continuation);
                Ok(())
            }
            // The loss of the first part is already reported.
            None if was_split => Ok(()),
            _ => Err(DataLoss),
        }
    }

    fn release_picture(&mut self) -> Option<Picture> {
        let HeldPicture { times_us, payload, .. } = self.held.take()?;
        Some(Picture { times_us, payload: payload.into() })
    }

    pub fn discard_picture(&mut self) {
        self.held = None;
    }

    /// Returns the held picture, unless the muxer is known to split pictures.
    pub fn flush_picture(&mut self) -> Option<Picture> {
        if self.has_split_pictures { None } else { self.release_picture() }
    }

    /// Flushes a picture that was already held at the previous call, such as a still slide.
    pub fn handle_timeout(&mut self) -> Option<Picture> {
        let was_idle = std::mem::replace(&mut self.held.as_mut()?.is_idle, true);
        if was_idle { self.flush_picture() } else { None }
    }
}
