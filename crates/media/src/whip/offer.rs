//! Checks an encoder's SDP offer and lists what it sends.

use str0m::change::SdpOffer;
use str0m::format::{Codec, CodecConfig, CodecSpec};
use str0m::media::Mid;
use trackmesh_protocol::limits::MAX_TRACKS_PER_HOST;

const MAX_OFFER_BYTES: usize = 256 << 10;

pub(super) fn parse_offer(text: &str) -> Result<SdpOffer, String> {
    if text.len() > MAX_OFFER_BYTES {
        return Err(format!("offer_bytes={} exceeds {MAX_OFFER_BYTES}", text.len()));
    }
    // str0m mirrors the direction, and WHIP requires a `recvonly` answer.
    let text = text.replace("\na=sendrecv", "\na=sendonly");
    let offer = SdpOffer::from_sdp_string(&text).map_err(|error| error.to_string())?;
    let line_count = offer.media_lines.len();
    if line_count > MAX_TRACKS_PER_HOST {
        return Err(format!("media_line_count={line_count} exceeds {MAX_TRACKS_PER_HOST}"));
    }
    if let Some(line) = offer.media_lines.iter().find(|line| line.simulcast().is_some()) {
        return Err(format!("mid={} uses simulcast; set the encoder to 1 layer", line.mid()));
    }
    Ok(offer)
}

/// A media line on which the encoder sends.
pub(super) struct OfferedStream {
    pub mid: Mid,
    pub codec_names: String,
    pub offers_nack: bool,
}

pub(super) fn list_offered_streams(offer: &SdpOffer) -> Vec<OfferedStream> {
    let lines = offer.media_lines.iter().filter(|line| line.typ.is_media());
    lines
        .filter(|line| line.direction().is_sending())
        .map(|line| {
            let parameters = line.rtp_params();
            let mut names: Vec<_> =
                parameters.iter().map(|entry| describe_codec(entry.spec())).collect();
            names.dedup();
            let offers_nack = parameters.iter().any(|entry| entry.fb_nack());
            OfferedStream { mid: line.mid(), codec_names: names.join(", "), offers_nack }
        })
        .collect()
}

/// Accepts each offered H.264 format, whatever its profile and level, because the host does not
/// decode. The exception is the interleaved packetization mode, which str0m cannot reassemble.
pub(super) fn add_offered_h264_formats(codecs: &mut CodecConfig, offer: &SdpOffer) {
    const INTERLEAVED_MODE: u8 = 2;
    for entry in offer.media_lines.iter().flat_map(|line| line.rtp_params()) {
        let CodecSpec { codec, clock_rate, channels, format } = entry.spec();
        let is_known = codecs.params().iter().any(|known| known.spec() == entry.spec());
        if codec == Codec::H264 && format.packetization_mode != Some(INTERLEAVED_MODE) && !is_known
        {
            codecs.add_config(entry.pt(), entry.resend(), codec, clock_rate, channels, format);
        }
    }
}

fn describe_codec(specification: CodecSpec) -> String {
    match specification.format.profile_level_id {
        Some(profile) => format!("{} with profile-level-id={profile:06x}", specification.codec),
        None => specification.codec.to_string(),
    }
}
