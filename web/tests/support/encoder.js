import { startProcess } from "./process.js";

export const BARCODE_BIT_COUNT = 16;

/** Returns ffmpeg filters that draw the expression `value` as white and black bars, low bit first. */
export function buildBarcodeFilter(value, width, height) {
  return (
    `scale=${BARCODE_BIT_COUNT}:2,format=gray,geq='255*mod(floor((${value})/pow(2,X)),2)',` +
    `scale=${width}:${height}:flags=neighbor`
  );
}

/**
 * Returns the filter graph of a test picture: `color` on the left and pure green on the right, the
 * frame number as a barcode along the top, and as moving text along the bottom.
 */
export function buildTestPicture(color, height = 180) {
  const width = (height * 16) / 9;
  return (
    `color=${color}:size=${width}x${height}:rate=30,realtime,split[base][counter];` +
    `[counter]${buildBarcodeFilter("N", width, height / 6)}[barcode];` +
    `[base]drawbox=x=iw/2:color=0x00ff00:thickness=fill,` +
    `drawtext=text=%{n}:fontsize=h/9:fontcolor=white:x='mod(2*n,w)':y=h*0.88[picture];` +
    `[picture][barcode]overlay`
  );
}

/** Starts an ffmpeg that sends `camera` and `voice` of `host` to its MPEG-TS ingest. */
export function startEncoder(
  host,
  { picture, toneHz, audioCodec = "libopus", sampleRate = 48_000, videoOptions = "" },
) {
  const options = `-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -g 30 -pix_fmt yuv420p
    -colorspace smpte170m -color_primaries bt709 -color_trc iec61966-2-1 -color_range tv ${videoOptions}
    -c:a ${audioCodec} -b:a 64k -muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts`;
  return startProcess("ffmpeg", [
    ...["-nostdin", "-loglevel", "error", "-filter_complex_threads", "1"],
    ...["-filter_complex", `${picture};sine=frequency=${toneHz}:sample_rate=${sampleRate}`],
    ...options.split(/\s+/),
    `${host.api_url}/v1/ingest?token=${host.token}&video=camera&audio=voice`,
  ]);
}

/** Returns the operations that add the tracks of `startEncoder`. */
export function buildTrackOperations(hostName, videoBitrateBps) {
  return [
    { op: "add_track", track: `${hostName}/camera`, kind: "video", bitrate_bps: videoBitrateBps },
    { op: "add_track", track: `${hostName}/voice`, kind: "audio", bitrate_bps: 128_000 },
  ];
}
