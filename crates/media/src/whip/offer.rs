//! Checks an encoder's SDP offer and lists what it sends.

use std::collections::BTreeMap;
use std::ops::Range;

use str0m::change::SdpOffer;
use str0m::format::{Codec, CodecConfig, CodecSpec, PayloadParams};
use str0m::media::{Mid, Pt, Rid};
use trackmesh_protocol::limits::{MAX_RENDITIONS_PER_TRACK, MAX_TRACKS_PER_HOST};

const MAX_OFFER_BYTES: usize = 256 << 10;
const DYNAMIC_PAYLOAD_TYPES: Range<u8> = 96..128;
/// The least bitrate of a video encoder in libwebrtc, and the most that fits its 32-bit rates.
const MIN_LIMIT_KBPS: u64 = 30;
const MAX_LIMIT_KBPS: u64 = 2_000_000;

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
    for line in &offer.media_lines {
        let layer_count = line.simulcast().map_or(0, |simulcast| simulcast.send.len());
        let max_count =
            if line.typ.to_string() == "video" { MAX_RENDITIONS_PER_TRACK + 1 } else { 1 };
        if layer_count > max_count {
            let mid = line.mid();
            return Err(format!("layer_count={layer_count} of mid={mid} exceeds {max_count}"));
        }
    }
    Ok(offer)
}

/// A media line on which the encoder sends, or one of its simulcast layers.
pub(super) struct OfferedStream {
    pub mid: Mid,
    pub rid: Option<Rid>,
    pub layer_index: usize,
    pub codec_names: String,
    pub answers_nacks: bool,
}

/// Returns whether the encoder's sender reports are known to have the capture time. That holds for
/// libwebrtc, as in Chromium, which this header extension identifies.
pub(super) fn reports_capture_time(offer_text: &str) -> bool {
    offer_text.contains("http://www.webrtc.org/experiments/rtp-hdrext/video-timing")
}

/// Returns whether the encoder is libwebrtc or Firefox. A page can stop each of their tracks.
pub(super) fn is_browser(offer_text: &str) -> bool {
    reports_capture_time(offer_text) || offer_text.contains("\no=mozilla")
}

pub(super) fn list_offered_streams(offer: &SdpOffer) -> Vec<OfferedStream> {
    let lines = offer.media_lines.iter().filter(|line| line.typ.is_media());
    // OBS, which has no RTX, also resends audio without offering that. ffmpeg has RTX, and ignores
    // the NACK for its video if the datagram also has one for its audio.
    let has_rtx = lines.clone().flat_map(|line| line.rtp_params()).any(|it| it.resend().is_some());
    lines
        .filter(|line| line.direction().is_sending())
        .flat_map(|line| {
            let parameters = line.rtp_params();
            let mut names: Vec<_> =
                parameters.iter().map(|entry| describe_codec(entry.spec())).collect();
            names.dedup();
            let answers_nacks = parameters
                .iter()
                .any(|entry| entry.fb_nack() || entry.spec().codec == Codec::Opus && !has_rtx);
            let layers = line.simulcast().into_iter().flat_map(|simulcast| simulcast.send.0);
            let mut rids = Vec::from_iter(layers.map(|it| Some(it.restriction_id.0[..].into())));
            rids.resize(rids.len().max(1), None);
            rids.into_iter().enumerate().map(move |(layer_index, rid)| OfferedStream {
                mid: line.mid(),
                rid,
                layer_index,
                codec_names: names.join(", "),
                answers_nacks,
            })
        })
        .collect()
}

/// Accepts Opus and each H.264 format, whatever its profile and level, because the host does not
/// decode. The exception is the interleaved packetization mode, which str0m cannot reassemble.
fn is_supported(entry: &PayloadParams) -> bool {
    const INTERLEAVED_MODE: u8 = 2;
    let CodecSpec { codec, format, .. } = entry.spec();
    codec == Codec::Opus
        || codec == Codec::H264 && format.packetization_mode != Some(INTERLEAVED_MODE)
}

/// Returns the supported formats, once for each payload type under which a media line offers them.
pub(super) fn select_formats(offer: &SdpOffer) -> Result<CodecConfig, String> {
    let (mut codecs, mut opus) = (CodecConfig::empty(), CodecConfig::empty());
    opus.enable_opus(true, false);
    let offered = Vec::from_iter(offer.media_lines.iter().flat_map(|line| line.rtp_params()));
    let mut unused_types = DYNAMIC_PAYLOAD_TYPES.map(Pt::from).filter(|payload_type| {
        offered.iter().all(|it| it.pt() != *payload_type && it.resend() != Some(*payload_type))
    });
    for line in offer.media_lines.iter().filter(|line| line.direction().is_sending()) {
        let mut line_formats = Vec::new();
        for entry in line.rtp_params().into_iter().filter(is_supported) {
            let known = codecs.find(|known| known.pt() == entry.pt());
            if known.is_some_and(|known| known.spec().codec != entry.spec().codec) {
                return Err(format!(
                    "audio and video both have payload_type={}; give each its own (GStreamer: rtpopuspay pt=111)",
                    entry.pt()
                ));
            }
            if known.is_none() && !line_formats.contains(&entry.spec()) {
                let CodecSpec { codec, clock_rate, channels, format } =
                    opus.match_params(entry).unwrap_or(&entry).spec();
                codecs.add_config(entry.pt(), entry.resend(), codec, clock_rate, channels, format);
            } else if codecs.match_params(entry).is_none()
                && let Some(unused_type) = unused_types.next()
            {
                // The payload type has another profile elsewhere. See `restore_payload_types`.
                let CodecSpec { codec, clock_rate, channels, format } = entry.spec();
                codecs.add_config(unused_type, None, codec, clock_rate, channels, format);
            }
            line_formats.push(entry.spec());
        }
    }
    Ok(codecs)
}

/// Gives each media line of `answer` the payload types that it has in `offer`. str0m receives all
/// types of `codecs`, but answers equal formats with the same one.
pub(super) fn restore_payload_types(
    answer: &str,
    offer: &SdpOffer,
    codecs: &CodecConfig,
) -> String {
    let mut offered_lines = offer.media_lines.iter();
    let mut replacements = BTreeMap::new();
    let restore_line = |line: &str| {
        if line.starts_with("m=") {
            replacements.clear();
            let offered = offered_lines.next().map(|line| line.rtp_params()).unwrap_or_default();
            for entry in &offered {
                let answered = codecs.match_params(*entry);
                if let Some(answered) =
                    answered.filter(|it| offered.iter().all(|own| own.pt() != it.pt()))
                {
                    let pairs =
                        [Some((answered.pt(), entry.pt())), answered.resend().zip(entry.resend())];
                    for (old, new) in pairs.into_iter().flatten() {
                        replacements.entry(old.to_string()).or_insert(new.to_string());
                    }
                }
            }
        }
        let restore_word = |(index, word): (usize, &str)| {
            let is_format_list = line.starts_with("m=") && index > 2;
            let prefixes = ["a=rtpmap:", "a=rtcp-fb:", "a=fmtp:", "apt="];
            let restored =
                prefixes.into_iter().chain(is_format_list.then_some("")).find_map(|prefix| {
                    Some(format!("{prefix}{}", replacements.get(word.strip_prefix(prefix)?)?))
                });
            restored.unwrap_or_else(|| word.to_owned())
        };
        Vec::from_iter(line.split(' ').enumerate().map(restore_word)).join(" ") + "\r\n"
    };
    answer.lines().map(restore_line).collect()
}

/// Adds to each media line of `answer` its limit from `limits_bps`, in the form that libwebrtc reads.
/// It applies `b=AS`, or else `x-google-max-bitrate`, to the whole connection too. `b=AS:0` removes
/// that limit, and leaves the stream's own.
pub(super) fn insert_bitrate_limits(answer: &str, limits_bps: &[(Mid, u64)]) -> String {
    let limit_section = |section: &str| {
        let has_mid = |mid: &Mid| section.lines().any(|line| line == format!("a=mid:{mid}"));
        let Some((_, limit_bps)) = limits_bps.iter().find(|(mid, _)| has_mid(mid)) else {
            return section.to_owned();
        };
        let limit_kbps = (limit_bps / 1000).clamp(MIN_LIMIT_KBPS, MAX_LIMIT_KBPS);
        let limit_line = |line: &str| {
            if line.starts_with("c=") {
                format!("{line}\r\nb=AS:0")
            } else if line.starts_with("a=fmtp:") && !line.contains("apt=") {
                format!("{line};x-google-max-bitrate={limit_kbps}")
            } else {
                line.to_owned()
            }
        };
        Vec::from_iter(section.split("\r\n").map(limit_line)).join("\r\n")
    };
    Vec::from_iter(answer.split("\r\nm=").map(limit_section)).join("\r\nm=")
}

fn describe_codec(specification: CodecSpec) -> String {
    match specification.format.profile_level_id {
        Some(profile) => format!("{} with profile-level-id={profile:06x}", specification.codec),
        None => specification.codec.to_string(),
    }
}
