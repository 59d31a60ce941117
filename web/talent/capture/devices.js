// Opens capture devices with the constraints that a show needs.

export const FRAME_RATE = 30;
const MIN_FULL_HD_BITRATE_BPS = 4_000_000;

/** Returns whether the browser has the interfaces that `TrackPublisher` uses. */
export function isCaptureSupported() {
  return "VideoEncoder" in globalThis && "AudioEncoder" in globalThis;
}

/** @param {{deviceId?: string, cancelsEcho: boolean}} options */
export async function openMicrophone({ deviceId, cancelsEcho }) {
  const media = await navigator.mediaDevices.getUserMedia({
    audio: { ...selectDevice(deviceId), ...buildAudioConstraints(cancelsEcho) },
  });
  return media.getAudioTracks()[0];
}

/** @param {{deviceId?: string, bitrateBps: number}} options */
export async function openCamera({ deviceId, bitrateBps }) {
  const media = await navigator.mediaDevices.getUserMedia({
    video: { ...selectDevice(deviceId), ...choosePictureSize(bitrateBps), frameRate: FRAME_RATE },
  });
  return media.getVideoTracks()[0];
}

/**
 * Lets the user choose a window, a tab or a screen. The audio of the whole system and this page
 * are not offered, because they contain the monitor mix and its talkback.
 *
 * @param {{bitrateBps: number}} options
 */
export function openDisplay({ bitrateBps }) {
  const { width, height } = choosePictureSize(bitrateBps);
  const options = {
    video: {
      displaySurface: "window",
      width: { max: width },
      height: { max: height },
      frameRate: { max: FRAME_RATE },
    },
    audio: buildAudioConstraints(false),
    systemAudio: "exclude",
    windowAudio: "window",
    selfBrowserSurface: "exclude",
  };
  return navigator.mediaDevices.getDisplayMedia(options);
}

/**
 * A missing device is an error, so that no other one goes on air in its place.
 *
 * @param {string | undefined} deviceId
 */
function selectDevice(deviceId) {
  return deviceId ? { deviceId: { exact: deviceId } } : {};
}

/**
 * Noise suppression and gain control would cut singing and music.
 *
 * @param {boolean} cancelsEcho
 */
function buildAudioConstraints(cancelsEcho) {
  return {
    echoCancellation: cancelsEcho,
    noiseSuppression: false,
    autoGainControl: false,
    sampleRate: 48_000,
    latency: 0,
  };
}

/** @param {number} bitrateBps */
function choosePictureSize(bitrateBps) {
  return bitrateBps >= MIN_FULL_HD_BITRATE_BPS
    ? { width: 1920, height: 1080 }
    : { width: 1280, height: 720 };
}
