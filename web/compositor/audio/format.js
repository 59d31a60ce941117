/** Indexed by `sampling_frequency_index` of an ADTS header. */
const ADTS_SAMPLE_RATES = [
  96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350,
];
/** 120 dB raises the faintest sound to the limiter's threshold, so more would change nothing. */
const MAX_GAIN = 1e6;
/** Only a corrupt frame decodes to more, or to NaN. Either could make the whole mix NaN for good. */
const MAX_SAMPLE = 1e6;

/**
 * Returns the decoder configuration for one ADTS frame of AAC or, otherwise, one Opus packet.
 *
 * The ADTS sync word cannot start an Opus packet, where it would declare more than 120 ms.
 *
 * @param {Uint8Array} payload
 * @returns {AudioDecoderConfig}
 */
export function readDecoderConfig(payload) {
  if (payload[0] !== 0xff || (payload[1] & 0xf6) !== 0xf0) {
    return { codec: "opus", sampleRate: 48_000, numberOfChannels: 2 };
  }
  const channelConfiguration = ((payload[2] & 1) << 2) | (payload[3] >> 6);
  return {
    // Chromium refuses the names of the Main and LTP profiles, but follows the ADTS header.
    codec: "mp4a.40.2",
    sampleRate: ADTS_SAMPLE_RATES[(payload[2] >> 2) & 0xf],
    // With 0, the decoder takes the layout from the frame and needs only a valid count.
    numberOfChannels: channelConfiguration === 7 ? 8 : channelConfiguration || 2,
  };
}

/**
 * Returns the left and right channel of `audio`, multiplied by `gain`. Further channels, such as
 * the center one, go to both sides at half their level.
 *
 * @param {AudioData} audio
 * @param {number} gain
 */
export function convertToStereo(audio, gain) {
  const [left, right = left.slice(), ...others] = Array.from(
    { length: audio.numberOfChannels },
    (_, planeIndex) => {
      const samples = new Float32Array(audio.numberOfFrames);
      audio.copyTo(samples, { planeIndex, format: "f32-planar" });
      return samples;
    },
  );
  /** @param {number} sample */
  const scaleSample = (sample) =>
    Math.abs(sample) <= MAX_SAMPLE ? sample * Math.min(gain, MAX_GAIN) : 0;
  for (let index = 0; index < left.length; index++) {
    let shared = 0;
    for (const samples of others) shared += samples[index] / 2;
    left[index] = scaleSample(left[index] + shared);
    right[index] = scaleSample(right[index] + shared);
  }
  return [left, right];
}
