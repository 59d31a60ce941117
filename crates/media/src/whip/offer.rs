//! Checks an encoder's SDP offer and lists what it sends.

use str0m::change::SdpOffer;
use str0m::format::CodecSpec;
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

/// Returns the ID and the codec names of each media line on which the encoder sends.
pub(super) fn list_offered_streams(offer: &SdpOffer) -> Vec<(Mid, String)> {
    let lines = offer.media_lines.iter().filter(|line| line.typ.is_media());
    lines
        .filter(|line| line.direction().is_sending())
        .map(|line| {
            let parameters = line.rtp_params();
            let mut names: Vec<_> =
                parameters.iter().map(|entry| describe_codec(entry.spec())).collect();
            names.dedup();
            (line.mid(), names.join(", "))
        })
        .collect()
}

fn describe_codec(specification: CodecSpec) -> String {
    match specification.format.profile_level_id {
        Some(profile) => format!("{} with profile-level-id={profile:06x}", specification.codec),
        None => specification.codec.to_string(),
    }
}
