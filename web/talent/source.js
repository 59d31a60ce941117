/** @import { PublisherStatus } from "./capture/messages.js" */
/** @import { Track, TrackRecord } from "./types.js" */
import { sleep } from "../common/sleep.js";
import { openCamera, openDisplay, openMicrophone } from "./capture/devices.js";
import { TrackPublisher } from "./capture/publisher.js";
import { estimateSessionUs, fetchFromHost } from "./host-api.js";
import { TrackRecordClient } from "./record-client.js";
import { PAGE_ID, loadSetting, saveSetting } from "./settings.js";

/** The choices that are no device ID. For audio, `DISPLAY` is the sound of a shared window. */
export const [NO_DEVICE, ANY_DEVICE, DISPLAY] = ["", ":any", ":display"];
const INACTIVE_STATES = ["off", "no_signal", "replaced", "expired"];
/** A browser restarts a capture service that has crashed, without a `devicechange` event. */
const REOPEN_INTERVAL_MS = 1000;
const MAX_REOPEN_COUNT = 10;

/**
 * @typedef {object} SourceOwner
 * @property {() => import("./host-api.js").Contact} getContact
 * @property {() => MediaStreamTrack | undefined} findDisplayAudio
 * @property {(source: Source) => void} onDeviceChange
 * @property {() => void} onExpired
 */

/** One of the host's tracks: the device that the talent chose for it, and its own mute or blank. */
export class Source {
  /** @type {{choice: string, label?: string, cancelsEcho: boolean, isHidden: boolean}} */
  settings = { choice: NO_DEVICE, cancelsEcho: true, isHidden: false };
  /** @type {MediaStream | null} A shared window's stream may also have its sound. */
  media = null;
  /** @type {"denied" | "missing" | "busy" | "unshared" | "replaced" | null} */
  fault = null;
  /** @type {PublisherStatus} */
  status = { state: "off", detail: null, isCongested: false, isOverBitrate: false, peak: 0 };
  /** The value of `performance.now()` when `media` last changed. */
  openedAtMs = 0;
  /** The value of `performance.now()` when this page last sent the track, or tried to. */
  activeAtMs = -Infinity;
  track;
  /** Without the host prefix. */
  name;
  #owner;
  #publisher;
  #record;
  #isOnAir = false;
  /** Whether the track was last owned or claimed by this page. */
  #hasTrack = true;
  #openCount = 0;
  /** @type {MediaStreamTrack | undefined} The track of which `media` has a clone. */
  #displayAudio;

  /**
   * @param {string} token
   * @param {Track} track
   * @param {SourceOwner} owner
   */
  constructor(token, track, owner) {
    this.track = track;
    this.#owner = owner;
    this.name = track.track.slice(track.track.indexOf("/") + 1);
    Object.assign(this.settings, loadSetting(this.#settingName));
    const settings = {
      token,
      pageId: PAGE_ID,
      trackName: this.name,
      kind: track.kind,
      bitrateBps: track.bitrate_bps,
    };
    this.#publisher = new TrackPublisher(
      settings,
      (status) => this.#handleStatus(status),
      owner.getContact,
    );
    const path = `/v1/page/${encodeURIComponent(this.name)}`;
    this.#record = new TrackRecordClient(
      PAGE_ID,
      (change) => fetchFromHost(token, path, change),
      () => this.#followRecord(),
    );
  }

  get #settingName() {
    return `source.${this.track.kind}.${this.name}`;
  }

  /**
   * @param {Track} track
   * @param {TrackRecord | undefined} record
   */
  updateTrack(track, record) {
    this.#record.applyRecord(record);
    if (track.bitrate_bps !== this.track.bitrate_bps) this.#publisher.setBitrate(track.bitrate_bps);
    this.track = track;
  }

  /** @param {boolean} isOnAir Only the talent's click may set it to true. */
  setOnAir(isOnAir) {
    this.#isOnAir = isOnAir;
    if (!isOnAir) this.#record.cancelClaim();
    else if (this.settings.choice !== NO_DEVICE && this.fault !== "unshared") this.#claimTrack();
    this.#followRecord();
  }

  /**
   * Goes on air without a click, and so takes the track from no other page.
   *
   * @param {boolean} wasOnAir False for a track that the crew has added since the talent's click.
   * Its device starts hidden, although the page remembers it from another show.
   */
  resumeOnAir(wasOnAir) {
    this.#isOnAir = true;
    if (this.settings.choice !== NO_DEVICE && !(wasOnAir && this.#hasTrack))
      this.#saveSettings({ isHidden: true });
    this.#followRecord();
  }

  /** @param {boolean} isHidden */
  setHidden(isHidden) {
    this.settings.isHidden = isHidden;
    this.#saveHidden(isHidden);
    if (!isHidden && !this.#hasTrack) this.#claimTrack();
    this.#followRecord();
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
    this.#saveChoice(choice);
    await this.#openDevice({ isChosen: true });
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
    this.#record.close();
  }

  /** @param {boolean} isHidden */
  #saveHidden(isHidden) {
    this.#record.setHidden(isHidden, estimateSessionUs(this.#owner.getContact()));
  }

  #claimTrack() {
    if (!this.#isOnAir) return;
    if (this.settings.isHidden && !this.#record.isHidden) this.#saveHidden(true);
    this.#record.claimTrack();
  }

  /** A Mute or Hide on any device applies here. Only a click on this page undoes it here. */
  #followRecord() {
    const { isHidden, ownership } = this.#record;
    const isReplaced = this.#isOnAir && this.#hasTrack && ownership === "foreign";
    this.#hasTrack = ownership !== "foreign";
    const mode = isHidden || this.settings.isHidden ? "hidden" : "live";
    this.#publisher.setMode(this.#isOnAir && ownership === "owned" ? mode : "off");
    if (isHidden && !this.settings.isHidden) this.#saveSettings({ isHidden });
    if (isReplaced && this.settings.choice !== NO_DEVICE) this.#handleReplacement();
  }

  #handleReplacement() {
    this.#closeDevice();
    this.#saveSettings({ choice: NO_DEVICE });
    this.fault = "replaced";
  }

  /** @param {Partial<Source["settings"]>} settings */
  #saveSettings(settings) {
    saveSetting(this.#settingName, Object.assign(this.settings, settings));
  }

  /** @param {string} choice */
  #saveChoice(choice) {
    this.#saveSettings({ choice, label: undefined });
    if (this.track.kind === "video" && this.#isOnAir && choice !== NO_DEVICE) this.setHidden(true);
    if (choice !== NO_DEVICE) this.#claimTrack();
    this.#followRecord();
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
    this.#saveChoice(DISPLAY);
    this.#attachMedia(media);
  }

  /** Unless the device `isChosen` by this click, another one than the last starts hidden. */
  async #openDevice({ isChosen = false } = {}) {
    this.#closeDevice();
    const openCount = this.#openCount;
    const { choice, label, cancelsEcho } = this.settings;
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
      const isKnown = choice !== ANY_DEVICE && track.label === (label ?? track.label);
      // The host is not told, because another device may be on air with this track.
      if (!isChosen && !isKnown) this.settings.isHidden = true;
      this.#followRecord();
      this.#saveSettings({ choice: track.getSettings().deviceId, label: track.label });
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
      this.#reopenDevice();
    };
    this.#publisher.setSource(track);
    this.#owner.onDeviceChange(this);
  }

  /** Ends when anything else opens or closes the device. */
  async #reopenDevice() {
    for (let count = 0; count < MAX_REOPEN_COUNT; count++) {
      const openCount = this.#openCount;
      await sleep(REOPEN_INTERVAL_MS);
      if (openCount !== this.#openCount || (this.fault !== "missing" && this.fault !== "busy"))
        return;
      await this.#openDevice();
    }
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
    if (hasChanged && status.state === "replaced") this.#handleReplacement();
  }
}

/** @param {MediaStream} media */
function stopMedia(media) {
  for (const track of media.getTracks()) track.stop();
}
