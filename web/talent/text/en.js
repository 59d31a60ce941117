export const ENGLISH = {
  otherLanguage: "日本語",

  insecureTitle: "This address is not secure",
  insecureHelp: "Your browser allows a camera only on https:// links. Ask the crew for one.",
  browserTitle: "Open this page in Chrome or Edge",
  browserHelp:
    "This browser cannot send to the show reliably. On a computer, use Chrome or Edge. On a phone, update the system and the browser.",
  tokenTitle: "Open your invitation",
  tokenHelp:
    "This page is not signed in. Open your invitation file again, or the complete link that the crew sent you.",
  tabTitle: "Already open in another tab",
  tabHelp:
    "Keep using that tab. If you use this one instead, you go off air until you start again.",
  useThisTab: "Use this tab instead",
  connectingTitle: "Connecting to the show…",
  notJoined: "trackmesh is joining the show. If this takes long, check your internet connection.",
  unreachable:
    "No connection to trackmesh, so nothing is being sent. This page reconnects by itself. If you closed trackmesh, open your invitation again.",
  guestUnreachable:
    "No connection to the show, so nothing is being sent. This page reconnects by itself. If it lasts, check your internet connection, then ask the crew whether your link is still valid.",
  guestTokenTitle: "This link is not valid",
  guestTokenHelp: "Open the complete link that the crew sent you, or ask them for a new one.",

  onAir: "ON AIR",
  standby: "STANDBY",
  noConnection: "NO CONNECTION",
  nothingSent: "NOT SENDING",
  offAir: "OFF AIR",
  goOnAir: "Go on air",
  goOffAir: "Go off air",
  recording: "● REC",
  recordingActive: (/** @type {string} */ directory) =>
    `The crew is recording what you send. The files are in ${directory}`,
  recordingStopped: (/** @type {string} */ directory) =>
    `The recording has stopped. The files are in ${directory}`,
  recordingFailed: (/** @type {string} */ cause) =>
    `The recording cannot be saved, but the show is not affected. Check that the disk has free space. (${cause})`,
  expired: "You were taken off air, because the show changed or was gone for over 10 minutes.",
  keepInFront: "Keep this page in front. In the background, this browser stops your picture.",
  noTracks: "The crew has not set up a camera or microphone for you yet.",
  noDirector: "The crew's server is out of reach. The show goes on, and your own mute still works.",
  /** @type {(names: string[], otherCount: number) => string} */
  unreachablePeers: (names, otherCount) =>
    `No connection to ${names.join(", ")}${otherCount ? ` and ${otherCount} more` : ""}. If it lasts, tell the crew.`,

  notSending: "Not sending",
  previewOnly: "Preview only",
  connecting: "Connecting…",
  ready: "Ready, not on air",
  possiblyOnAir: "May be on air",
  hidden: "Hidden",
  muted: "Muted",
  hiddenByCrew: "Hidden by the crew",
  mutedByCrew: "Muted by the crew",
  /** @type {(count: number) => string} */
  onAirIn: (count) => `On air in ${count} ${count === 1 ? "broadcast" : "broadcasts"}`,
  /** @type {(count: number) => string} */
  inHeadphones: (count) => `Headphones only: ${count} listening`,

  useCamera: "Use a camera",
  useMicrophone: "Use a microphone",
  shareWindow: "Share a window",
  device: "Device",
  noDevice: "None",
  camera: "Camera",
  microphone: "Microphone",
  sharedWindow: "Shared window",
  chooseWindow: "Choose a window…",
  windowSound: "Sound of the shared window",
  cancelEcho: "Cancel echo",
  level: "Level",
  hide: "Hide",
  show: "Show",
  mute: "Mute",
  unmute: "Unmute",
  coverHidden: "Only you can see this",
  coverOpaque: "Covered, in case your shared window shows this page. Press and hold to look.",

  denied:
    "The browser blocks this device. Allow it with the icon left of the address, then try again.",
  missing: "The device is not connected. Plug it in, or choose another.",
  busy: "The device did not start. Close other programs that use it, then try again.",
  unshared: "No window is being shared for this. Share one to continue.",
  replaced: "Another program or browser took over. Choose a device to take it back.",
  noSignal: "The device sends nothing. Check its cable, or choose another.",
  encoderFailed: "The browser cannot encode this. Choose another device.",
  refused:
    "This is not reaching the show. Close other programs, or use Chrome. If it lasts, tell the crew.",
  congested: "Your connection or computer is too slow, so the picture quality was lowered.",
  tooDetailed: "This picture has too much moving detail for its bitrate, so it is less smooth.",
  /** @type {(kbps: number) => string} */
  overBitrate: (kbps) => `The bitrate is too high. Set it to ${kbps} kbps.`,
  /** @type {(count: number) => string} */
  unserved: (count) =>
    `This does not reach ${count} ${count === 1 ? "broadcast" : "broadcasts"}, probably because a connection is too slow. Tell the crew.`,
  otherEncoder:
    "Another program, such as OBS, or another browser sends this. Hide or mute it there.",
  crewBlank: "The crew has hidden this picture. Only they can bring it back.",
  crewMute: "The crew has muted this. Only they can bring it back.",
  crewMask: "The crew covers the striped area.",
  crewCrop: "The crew shows only the framed area.",
  /** @type {(decibels: string) => string} */
  crewGain: (decibels) => `The crew changed the volume by ${decibels} dB.`,

  headphones: "Headphones",
  headphonesHelp: "You hear the others here. These volumes are for you alone.",
  headphonesOff:
    "Your headphones are off, because this browser may add them to the sound of the shared window. To hear the others, share a tab instead, or choose another sound.",
  defaultOutput: "Default output",
  startSound: "Turn on sound",
  noVoices: "Nobody to hear yet.",
  notOnAir: "not on air",

  broadcast: "Your broadcast",
  theShow: "The show",
  openPreview: "Preview",
  closePreview: "Close",
  copyUrl: "Copy the URL for OBS",
  copied: "Copied",
  obsHelp:
    "Paste it into a Browser Source, and turn on “Control audio via OBS”. Turn off OBS's Desktop Audio and Mic/Aux. Keep the URL secret.",
};
