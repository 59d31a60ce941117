/** @import { PublisherStatus } from "./capture/messages.js" */
/** @import { Track } from "./types.js" */
import { openCamera, openDisplay, openMicrophone } from "./capture/devices.js";
import { TrackPublisher } from "./capture/publisher.js";
import { loadSetting, saveSetting } from "./settings.js";

/** The choices that are no device ID. For audio, `DISPLAY` is the sound of a shared window. */
export const [NO_DEVICE, ANY_DEVICE, DISPLAY] = ["", ":any", ":display"];
const INACTIVE_STATES = ["off", "no_signal", "replaced", "expired"];

/**
 * @typedef {object} SourceOwner
 * @property {() => MediaStreamTrack | undefined} findDisplayAudio
 * @property {(source: Source) => void} onDeviceChange
 * @property {() => void} onExpired
 */

/** One of the host's tracks: the device that the talent chose for it, and its own mute or blank. */
export class Source {
  /** @type {{choice: string, cancelsEcho: boolean, isHidden: boolean}} */
  settings = { choice: NO_DEVICE, cancelsEcho: true, isHidden: false };
  /** @type {MediaStream | null} A shared window's stream may also have its sound. */
  media = null;
  /** @type {"denied" | "missing" | "busy" | "unshared" | "replaced" | null} */
  fault = null;
  /** @type {PublisherStatus} */
  status = { state: "off", detail: null, isCongested: false, peak: 0 };
  /** The value of `performance.now()` when `media` last changed. */
  openedAtMs = 0;
  /** The value of `performance.now()` when this page last sent the track, or tried to. */
  activeAtMs = -Infinity;
  track;
  /** Without the host prefix. */
  name;
  #owner;
  #publisher;
  #isOnAir = false;
  #openCount = 0;
  /** @type {MediaStreamTrack | undefined} The track of which `media` has a clone. */
  #displayAudio;

  /**
   * @param {string} token
   * @param {import("./host-api.js").Contact} contact
   * @param {Track} track
   * @param {SourceOwner} owner
   */
  constructor(token, contact, track, owner) {
    this.track = track;
    this.#owner = owner;
    this.name = track.track.slice(track.track.indexOf("/") + 1);
    Object.assign(this.settings, loadSetting(this.#settingName));
    const settings = {
      token,
      contact,
      trackName: this.name,
      kind: track.kind,
      bitrateBps: track.bitrate_bps,
    };
    this.#publisher = new TrackPublisher(settings, (status) => this.#handleStatus(status));
  }

  get #settingName() {
    return `source.${this.track.kind}.${this.name}`;
  }

  /** @param {Track} track */
  updateTrack(track) {
    if (track.bitrate_bps !== this.track.bitrate_bps) this.#publisher.setBitrate(track.bitrate_bps);
    this.track = track;
  }

  /** @param {boolean} isOnAir */
  setOnAir(isOnAir) {
    this.#isOnAir = isOnAir;
    this.#sendMode();
  }

  /** @param {boolean} isHidden */
  setHidden(isHidden) {
    this.settings.isHidden = isHidden;
    this.#sendMode();
    saveSetting(this.#settingName, this.settings);
  }

  /** @param {boolean} cancelsEcho */
  setEchoCancellation(cancelsEcho) {
    this.#saveSettings({ cancelsEcho });
    this.#openDevice();
  }

  /**
   * While on air, a new picture starts hidden, so that the talent sees it before anyone else does.
   *
   * @param {string} choice
   */
  async chooseDevice(choice) {
    if (this.track.kind === "video" && choice === DISPLAY) return this.#shareDisplay();
    this.#closeDevice();
    this.#saveSettings({ choice });
    this.#hideNewPicture();
    await this.#openDevice();
  }

  /** Opens the chosen device if it is not open. A browser shares a window only after a click. */
  restoreDevice() {
    if (this.media) return;
    if (this.track.kind === "video" && this.settings.choice === DISPLAY) this.fault = "unshared";
    else this.#openDevice();
  }

  /** Follows a change of the shared windows. The sound of a new one starts hidden, as its picture does. */
  updateDisplayAudio() {
    if (this.track.kind === "video" || this.settings.choice !== DISPLAY) return;
    const track = this.#owner.findDisplayAudio();
    if (track === this.#displayAudio) return;
    if (track && this.#isOnAir) this.setHidden(true);
    this.#openDevice();
  }

  close() {
    this.#closeDevice();
    this.#publisher.close();
  }

  #sendMode() {
    this.#publisher.setMode(!this.#isOnAir ? "off" : this.settings.isHidden ? "hidden" : "live");
  }

  /** @param {Partial<Source["settings"]>} settings */
  #saveSettings(settings) {
    saveSetting(this.#settingName, Object.assign(this.settings, settings));
  }

  #hideNewPicture() {
    if (this.track.kind === "video" && this.#isOnAir) this.setHidden(true);
  }

  /** The previous device stays open while the browser's dialog is, and if it is cancelled. */
  async #shareDisplay() {
    const openCount = this.#openCount;
    const media = await openDisplay({ bitrateBps: this.track.bitrate_bps }).catch((error) => {
      if (!this.media) this.fault = error.name === "NotAllowedError" ? "unshared" : "busy";
    });
    if (!media) return;
    if (openCount !== this.#openCount) return stopMedia(media);
    this.#closeDevice();
    this.#saveSettings({ choice: DISPLAY });
    this.#hideNewPicture();
    this.#attachMedia(media);
  }

  async #openDevice() {
    this.#closeDevice();
    const openCount = this.#openCount;
    const { choice, cancelsEcho } = this.settings;
    if (choice === NO_DEVICE) return;
    if (choice === DISPLAY) {
      const track = (this.#displayAudio = this.#owner.findDisplayAudio());
      if (track) this.#attachMedia(new MediaStream([track.clone()]));
      else this.fault = "unshared";
      return;
    }
    const deviceId = choice === ANY_DEVICE ? undefined : choice;
    try {
      const track = await (this.track.kind === "video"
        ? openCamera({ deviceId, bitrateBps: this.track.bitrate_bps })
        : openMicrophone({ deviceId, cancelsEcho }));
      if (openCount !== this.#openCount) return track.stop();
      this.#saveSettings({ choice: track.getSettings().deviceId });
      this.#attachMedia(new MediaStream([track]));
    } catch (error) {
      if (openCount !== this.#openCount) return;
      const { name } = /** @type {Error} */ (error);
      const isMissing = name === "NotFoundError" || name === "OverconstrainedError";
      this.fault = name === "NotAllowedError" ? "denied" : isMissing ? "missing" : "busy";
    }
  }

  /** @param {MediaStream} media */
  #attachMedia(media) {
    const [track] = media.getTracks().filter(({ kind }) => kind === this.track.kind);
    [this.media, this.openedAtMs] = [media, performance.now()];
    track.onended = () => {
      this.#closeDevice();
      this.fault = this.settings.choice === DISPLAY ? "unshared" : "missing";
    };
    this.#publisher.setSource(track);
    this.#owner.onDeviceChange(this);
  }

  #closeDevice() {
    const { media } = this;
    this.#openCount += 1;
    [this.media, this.fault] = [null, null];
    if (!media) return;
    this.#publisher.setSource(null);
    stopMedia(media);
    this.#owner.onDeviceChange(this);
  }

  /** @param {PublisherStatus} status */
  #handleStatus(status) {
    const hasChanged = status.state !== this.status.state;
    this.status = status;
    if (!INACTIVE_STATES.includes(status.state)) this.activeAtMs = performance.now();
    if (hasChanged && status.state === "expired") this.#owner.onExpired();
    if (hasChanged && status.state === "replaced") {
      this.#closeDevice();
      this.#saveSettings({ choice: NO_DEVICE });
      this.fault = "replaced";
    }
  }
}

/** @param {MediaStream} media */
function stopMedia(media) {
  for (const track of media.getTracks()) track.stop();
}
