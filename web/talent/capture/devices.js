// Opens capture devices with the constraints that a show needs.

export const FRAME_RATE = 30;
const MIN_FULL_HD_BITRATE_BPS = 4_000_000;
/** Makes the browser capture a still display again, so that each picture has a true capture time. */
const MIN_DISPLAY_FRAME_RATE = 10;
/** These IDs stand for whichever device the system prefers at the moment. */
const DEVICE_ALIASES = ["default", "communications"];

/** Returns whether the browser has the interfaces that `TrackPublisher` uses. */
export function isCaptureSupported() {
  return "VideoEncoder" in globalThis && "AudioEncoder" in globalThis;
}

/**
 * Prefers the device's own ID to an alias, under which another microphone would replace it.
 *
 * @param {{deviceId?: string, cancelsEcho: boolean}} options
 * @returns {Promise<MediaStreamTrack>}
 */
export async function openMicrophone({ deviceId, cancelsEcho }) {
  const media = await navigator.mediaDevices.getUserMedia({
    audio: { ...selectDevice(deviceId), ...buildAudioConstraints(cancelsEcho) },
  });
  const [track] = media.getAudioTracks();
  const { deviceId: openedId = "", groupId } = track.getSettings();
  if (!DEVICE_ALIASES.includes(openedId)) return track;
  const devices = (await navigator.mediaDevices.enumerateDevices()).filter(
    (it) =>
      it.kind === "audioinput" &&
      it.groupId === groupId &&
      it.deviceId &&
      !DEVICE_ALIASES.includes(it.deviceId),
  );
  // The inputs of one sound card share a group, and an alias's label contains that of its device.
  const device =
    devices.length === 1 ? devices[0] : devices.find((it) => track.label.endsWith(it.label));
  if (!device) return track;
  track.stop();
  return openMicrophone({ deviceId: device.deviceId, cancelsEcho });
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
export async function openDisplay({ bitrateBps }) {
  const { width, height } = choosePictureSize(bitrateBps);
  const options = {
    video: {
      displaySurface: "window",
      width: { max: width },
      height: { max: height },
      frameRate: { max: FRAME_RATE },
    },
    audio: { ...buildAudioConstraints(false), restrictOwnAudio: true },
    systemAudio: "exclude",
    windowAudio: "window",
    selfBrowserSurface: "exclude",
    // "Share this tab instead" would change the picture without hiding it first.
    surfaceSwitching: "exclude",
  };
  const media = await navigator.mediaDevices.getDisplayMedia(options);
  const [picture] = media.getVideoTracks();
  // The options are hints. Where a browser cannot capture one application, it may take the system.
  for (const track of media.getAudioTracks()) {
    if (picture.getSettings().displaySurface !== "monitor" && track.label !== "System Audio")
      continue;
    track.stop();
    media.removeTrack(track);
  }
  // `getDisplayMedia` accepts no minimum. Without one, the pipeline repeats the last picture.
  const frameRate = { min: MIN_DISPLAY_FRAME_RATE, max: FRAME_RATE };
  await picture.applyConstraints({ ...picture.getConstraints(), frameRate }).catch(console.warn);
  return media;
}

/**
 * Returns whether the sound of a shared window may include what this page plays. It is that of
 * the window's whole application, which may be this browser.
 *
 * @param {MediaStream | null} media
 */
export function mayCaptureOwnSound(media) {
  const [sound] = media?.getAudioTracks() ?? [];
  const surface = media?.getVideoTracks()[0]?.getSettings().displaySurface;
  return sound !== undefined && surface !== "browser" && !sound.getSettings().restrictOwnAudio;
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
