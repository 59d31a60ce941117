//! Writes the frames of a clip again, with random timestamps, packet boundaries, parameter set
//! positions and stalls.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::codec::Codec;
use crate::mpegts::opus;

const WRAP_US: i64 = (1 << 33) * 100 / 9;

#[derive(Clone, Copy, Debug)]
enum Boundaries {
    Frames,
    /// Audio has a packet for each frame.
    NalUnits,
    /// Packets of up to this size, whatever their frames.
    Bytes(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ParameterSets {
    Repeated,
    SentOnce,
    /// Only the second picture has a PPS with another ID, and only the first the one in use.
    SentInParts,
}

#[derive(Debug)]
struct Perturbation {
    /// By stream.
    boundaries: [Boundaries; 2],
    /// By stream.
    offsets_us: [i64; 2],
    parameter_sets: ParameterSets,
    /// The probability that a time moves to just before its predecessor.
    backward_probability: f64,
    missing_time_probability: f64,
    omits_decode_times: bool,
    omits_delimiters: bool,
    has_packet_lengths: bool,
    /// The input stalls once for this long, at a random packet.
    stall_us: i64,
    /// The PMT lists audio only after the first packets.
    adds_audio_later: bool,
}

struct PesPacket {
    stream_index: usize,
    send_at_us: i64,
    times_us: Option<[i64; 2]>,
    payload: Vec<u8>,
}

impl Perturbation {
    fn generate(random: &mut ChaCha8Rng) -> Self {
        use {Boundaries::*, ParameterSets::*};
        let origin_us = *[0, 3_600_000_000, WRAP_US - 3_000_000].choose(random).unwrap();
        let audio_offset_us = *[0, 0, 0, -30_000_000, 7_000_000].choose(random).unwrap();
        Self {
            boundaries: [
                *[Frames, NalUnits, Bytes(40), Bytes(1_000)].choose(random).unwrap(),
                *[Frames, Bytes(40), Bytes(1_000), Bytes(6_000)].choose(random).unwrap(),
            ],
            offsets_us: [origin_us, origin_us + audio_offset_us],
            parameter_sets: *[Repeated, SentOnce, SentInParts].choose(random).unwrap(),
            backward_probability: *[0.0, 0.05].choose(random).unwrap(),
            missing_time_probability: *[0.0, 0.3, 0.9].choose(random).unwrap(),
            omits_decode_times: random.random_bool(0.3),
            omits_delimiters: random.random_bool(0.3),
            has_packet_lengths: random.random_bool(0.5),
            stall_us: *[0, 120_000].choose(random).unwrap(),
            adds_audio_later: random.random_bool(0.3),
        }
    }

    fn rewrite_picture(&self, picture_index: usize, payload: &[u8]) -> Vec<Vec<u8>> {
        let mut units = split_units(payload);
        units.retain(|unit| match unit[0] & 0x1f {
            7 | 8 => picture_index == 0 || self.parameter_sets == ParameterSets::Repeated,
            9 => !self.omits_delimiters,
            _ => true,
        });
        if picture_index == 1 && self.parameter_sets == ParameterSets::SentInParts {
            units.insert(usize::from(!self.omits_delimiters), SECOND_PPS);
        }
        units.iter().map(|unit| join_units(&[unit]).into()).collect()
    }

    fn build_packets(
        &self,
        random: &mut ChaCha8Rng,
        codec: Codec,
        frames: &[&SourceFrame],
    ) -> Vec<PesPacket> {
        let stream_index = frames[0].stream_index;
        let (mut packets, mut free_bytes) = (Vec::<PesPacket>::new(), 0);
        let mut has_frame_start = false;
        for (index, frame) in frames.iter().enumerate() {
            let mut times_us = [frame.decode_time_us, frame.presentation_time_us];
            if index > 0 && random.random_bool(self.backward_probability) {
                let time_us = frames[index - 1].decode_time_us - random.random_range(300..3_000);
                times_us = [time_us, time_us + times_us[1] - times_us[0]];
            }
            if self.omits_decode_times {
                times_us[0] = times_us[1];
            }
            let has_times = index == 0 || !random.random_bool(self.missing_time_probability);
            let mut frame_times_us = Some(
                has_times.then_some(times_us.map(|time| time + self.offsets_us[stream_index])),
            );
            let parts = match codec {
                Codec::H264 => self.rewrite_picture(index, &frame.payload),
                Codec::Aac => vec![frame.payload.to_vec()],
                Codec::Opus => vec![opus::build_access_unit(&frame.payload)],
            };
            let bytes = parts.iter().flat_map(|part| part.iter().enumerate());
            for (offset, byte) in bytes {
                free_bytes = match self.boundaries[stream_index] {
                    Boundaries::Frames => usize::from(frame_times_us.is_none()),
                    Boundaries::NalUnits => offset,
                    Boundaries::Bytes(_) => free_bytes,
                };
                if free_bytes == 0 {
                    packets.push(PesPacket {
                        stream_index,
                        send_at_us: 0,
                        times_us: None,
                        payload: Vec::new(),
                    });
                    has_frame_start = false;
                    free_bytes = match self.boundaries[stream_index] {
                        Boundaries::Bytes(limit) => random.random_range(1..limit),
                        _ => 1,
                    };
                }
                free_bytes -= 1;
                let packet = packets.last_mut().unwrap();
                packet.payload.push(*byte);
                packet.send_at_us = frame.decode_time_us;
                // A packet has the times of the first frame that starts in it.
                if let Some(times_us) = frame_times_us.take()
                    && !std::mem::replace(&mut has_frame_start, true)
                {
                    packet.times_us = times_us;
                }
            }
        }
        // A delimiter proves that the last picture is complete.
        if codec == Codec::H264 {
            packets.last_mut().unwrap().payload.extend(join_units(&[DELIMITER]));
        }
        packets
    }

    fn send_clip(&self, random: &mut ChaCha8Rng, clip: &[u8]) -> Ingest {
        let events = demux_frames(clip);
        let SourceEvent::Streams(streams) = events[0].clone() else { panic!("no streams") };
        let codecs = [0, 1].map(|index| streams[index].codec.clone().unwrap());
        let frames = select_frames(events);
        let mut packets = Vec::new();
        for (index, codec) in codecs.into_iter().enumerate() {
            let frames: Vec<_> =
                frames.iter().filter(|frame| frame.stream_index == index).collect();
            packets.extend(self.build_packets(random, codec, &frames));
        }
        packets.sort_by_key(|packet| packet.send_at_us);

        let (mut muxer, mut writer) = (Muxer::default(), PesWriter::default());
        let (mut demuxer, mut ingest) = (Demuxer::new(Framing::ByteStream), Ingest::default());
        let stall_start_us = packets.choose(random).unwrap().send_at_us;
        let mut elapsed_us = 0;
        for packet in &packets {
            let mut input = Vec::new();
            let stream_count = if self.adds_audio_later { packet.stream_index + 1 } else { 2 };
            if stream_count > muxer.stream_count() {
                (0..stream_count).for_each(|index| _ = muxer.set_codec(index, codecs[index]));
                muxer.write_tables(&mut input);
            }
            let has_length = self.has_packet_lengths || packet.stream_index == 1;
            input.extend(writer.write_packet(
                packet.stream_index,
                packet.times_us,
                has_length,
                &packet.payload,
            ));
            elapsed_us = elapsed_us.max(packet.send_at_us);
            for chunk in input.chunks(random.random_range(1..2_000)) {
                let events = demuxer.handle_input(chunk).unwrap();
                events.into_iter().for_each(|event| ingest.handle_event(elapsed_us, event));
            }
            if packet.send_at_us == stall_start_us {
                elapsed_us = stall_start_us + self.stall_us;
            }
        }
        ingest
    }
}

/// `PERTURBATION_SEEDS` sets the count of seeds.
fn check_perturbations(clip_options: &str, first_seed: u64) {
    require_program!("ffmpeg");
    let seed_count = std::env::var("PERTURBATION_SEEDS").map_or(10, |count| count.parse().unwrap());
    let clip = encode_clip(clip_options);
    let expected = decode_frames(&clip);
    for seed in first_seed..first_seed + seed_count {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let perturbation = Perturbation::generate(&mut random);
        eprintln!("seed={seed} {perturbation:?}");
        assert_intact(&perturbation.send_clip(&mut random, &clip).published, &expected);
    }
}

#[test]
fn perturbed_slices_and_opus_decode_to_the_same_frames() {
    check_perturbations("-tune zerolatency -slices 2 -c:a libopus -ac 2", 0);
}

#[test]
fn perturbed_b_frames_and_aac_decode_to_the_same_frames() {
    check_perturbations("-bf 3 -b_strategy 0 -ac 2", 10_000);
}

#[test]
fn perturbed_aac_with_a_channel_layout_decodes_to_the_same_frames() {
    check_perturbations("-bf 2 -af aformat=channel_layouts=2.1", 20_000);
}
