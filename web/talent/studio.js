/** @import { HostOutage, HostSnapshot, Notice, Show, Track } from "./types.js" */
import { createElement } from "../common/dom.js";
import { watchHost } from "../compositor/host-connection.js";
import { IS_GUEST, OUTAGE_LABELS, createBroadcastPanel } from "./broadcast.js";
import { mayCaptureOwnSound } from "./capture/devices.js";
import { canCaptureInBackground } from "./capture/frame-source.js";
import { renderNotices } from "./elements.js";
import { HeadphonesPanel } from "./headphones.js";
import { canResume, createContact } from "./host-api.js";
import { createLabel, createLanguageButton, setLabel, setText, text } from "./language.js";
import { listRecordingNotices } from "./recording.js";
import { findAirOwner, loadSetting, saveAirOwner, saveSetting } from "./settings.js";
import { SourceCard } from "./source-card.js";
import { describePageTally } from "./source-state.js";
import { DISPLAY, Source } from "./source.js";
import { reachesDirector } from "./tally.js";

const RENDER_INTERVAL_MS = 100;
const MAX_LISTED_PEER_COUNT = 3;
/** Links, routes and the connection to the directors need this long after a start. */
const PROBLEM_REPORT_DELAY_MS = 3000;

/** The page of a host that has joined: its sources, its headphones and its broadcast. */
export class Studio {
  element;
  #token;
  /** @type {Show} */
  #show;
  #isOnAir = false;
  #hasExpired = false;
  /** Of the latest snapshot. */
  #contact;
  /** @type {Map<string, SourceCard>} By invitation, kind and track. */
  #cards = new Map();
  /** @type {MediaDeviceInfo[]} */
  #devices = [];
  /** @type {Map<string | null, number>} When each peer, or as null the directors, became unreachable. */
  #unreachableSinceMs = new Map();
  /** @type {Map<string, number>} When each subscription lost its route, by `SUBSCRIBER/HOST/TRACK`. */
  #unservedSinceMs = new Map();
  #headphones;
  #title = createElement("h1");
  #subtitle = createElement("span", { className: "subtitle" });
  #tally = createElement("span", { className: "tally", role: "status" });
  #recordingBadge = createLabel("span", "recording", {
    className: "badge recording",
    hidden: true,
  });
  #airButton = createElement("button", { className: "air" });
  #notices = createElement("div", { className: "notices", role: "alert" });
  #sources = createElement("div", { className: "sources" });

  /**
   * @param {string} token
   * @param {HostSnapshot} snapshot
   */
  constructor(token, snapshot) {
    this.#token = token;
    this.#show = { ...snapshot, composition: undefined, edits: new Map(), isGuest: IS_GUEST };
    this.#contact = createContact(snapshot.pageState);
    this.#headphones = new HeadphonesPanel(token);
    this.#airButton.onclick = () => this.setOnAir(this.#airButton.ariaPressed !== "true");
    const identity = createElement("div", { className: "identity" }, this.#title, this.#subtitle);
    const brand = createElement("span", { className: "brand" }, "trackmesh");
    const controls = [this.#recordingBadge, this.#tally, this.#airButton, createLanguageButton()];
    this.element = createElement(
      "div",
      { className: IS_GUEST ? "studio guest" : "studio" },
      createElement("header", { className: "bar" }, brand, identity, ...controls),
      this.#sources,
      createElement(
        "aside",
        {},
        this.#notices,
        createBroadcastPanel(token),
        this.#headphones.element,
      ),
    );
    const resumedKeys = loadResumedKeys(this.#contact);
    this.#isOnAir = resumedKeys !== null;
    saveAirOwner(this.#isOnAir);
    this.#updateSources(resumedKeys ?? []);
    this.#followComposition();
    this.#listDevices();
    if (IS_GUEST) keepScreenOn();
    navigator.mediaDevices.ondevicechange = () => {
      this.#listDevices();
      for (const source of this.#listSources())
        if (source.fault === "missing") source.restoreDevice();
    };
    addEventListener("beforeunload", (event) => this.#isOnAir && event.preventDefault());
    document.addEventListener("click", () => this.#render());
    setInterval(() => this.#render(), RENDER_INTERVAL_MS);
  }

  /** @param {boolean} isOnAir */
  setOnAir(isOnAir) {
    [this.#isOnAir, this.#hasExpired] = [isOnAir, false];
    for (const source of this.#listSources()) source.setOnAir(isOnAir);
    saveAirOwner(isOnAir);
    this.#saveAirState();
  }

  /** @param {HostSnapshot} snapshot */
  applySnapshot(snapshot) {
    Object.assign(this.#show, snapshot);
    this.#show.outage = null;
    const contact = createContact(snapshot.pageState);
    if (this.#isOnAir && !canResume(this.#contact, contact)) this.#handleExpiry();
    this.#contact = contact;
    const { links } = snapshot.status;
    const peers = links.filter(({ reachable }) => !reachable).map(({ peer }) => peer);
    const unreachable = reachesDirector(snapshot.status) ? peers : [null, ...peers];
    this.#unreachableSinceMs = updateProblems(this.#unreachableSinceMs, unreachable);
    const unserved = Object.entries(snapshot.status.unserved_subscribers).flatMap(
      ([track, hosts]) => hosts.map((host) => `${host}/${track}`),
    );
    this.#unservedSinceMs = updateProblems(this.#unservedSinceMs, unserved);
    this.#show.unservedKeys = new Set(listLastingProblems(this.#unservedSinceMs));
    this.#updateSources();
    this.#render();
  }

  /** @param {HostOutage} outage */
  applyOutage(outage) {
    this.#show.outage = outage;
    this.#show.connections = [];
    this.#show.status.tracks_with_source = [];
  }

  #saveAirState() {
    const state = { contact: this.#contact, keys: [...this.#cards.keys()] };
    saveSetting("airState", this.#isOnAir ? state : null, sessionStorage);
  }

  #handleExpiry() {
    this.setOnAir(false);
    this.#hasExpired = true;
  }

  async #followComposition() {
    /** @param {Show["composition"]} composition */
    const applyComposition = (composition) => {
      this.#show.composition = composition;
      this.#headphones.applyComposition(composition);
    };
    // The tally must not wait for the sound.
    this.#headphones.start();
    await watchHost(this.#token, {
      onMessage: (message) => message.type === "composition" && applyComposition(message),
      onEdits: ({ track, edits }) => this.#show.edits.set(track, edits),
      onDisconnected: () => {
        applyComposition(undefined);
        this.#show.edits.clear();
      },
      // `applyOutage` receives the same failures.
      onError() {},
    });
  }

  async #listDevices() {
    this.#devices = await navigator.mediaDevices.enumerateDevices();
  }

  #listSources() {
    return [...this.#cards.values()].map(({ source }) => source);
  }

  #findDisplayWithAudio() {
    const pictures = this.#listSources().filter(({ track }) => track.kind === "video");
    return pictures.find(({ media }) => media?.getAudioTracks().length)?.media ?? null;
  }

  #findDisplayAudio() {
    return this.#findDisplayWithAudio()?.getAudioTracks()[0];
  }

  /** Keeps the talkback and the other voices out of a shared window's sound. */
  #updateHeadphones() {
    const usesDisplayAudio = this.#listSources().some(
      ({ track, media, settings }) =>
        track.kind === "audio" && media && settings.choice === DISPLAY,
    );
    this.#headphones.setSuppressed(
      usesDisplayAudio && mayCaptureOwnSound(this.#findDisplayWithAudio()),
    );
  }

  /**
   * Keeps one card for each of this host's tracks, video first.
   *
   * @param {string[]} resumedKeys The cards that were on air before a reload.
   */
  #updateSources(resumedKeys = []) {
    const { manifest, status, pageState } = this.#show;
    const ownTracks = manifest.tracks.filter(({ track }) => track.startsWith(`${status.name}/`));
    const tracks = new Map(
      ownTracks.map((track) => [`${pageState.invitation_id}/${track.kind}/${track.track}`, track]),
    );
    for (const [key, { source, element }] of this.#cards) {
      if (tracks.has(key)) continue;
      this.#cards.delete(key);
      source.close();
      element.remove();
    }
    for (const [key, track] of tracks) {
      const isNew = !this.#cards.has(key);
      const { source } = this.#cards.get(key) ?? this.#addCard(key, track);
      source.updateTrack(track, pageState.tracks[source.name]);
      if (isNew && this.#isOnAir) source.resumeOnAir(resumedKeys.includes(key));
      if (isNew) source.restoreDevice();
    }
    this.#saveAirState();
  }

  /**
   * @param {string} key
   * @param {Track} track
   */
  #addCard(key, track) {
    const source = new Source(this.#token, track, {
      getContact: () => this.#contact,
      findDisplayAudio: () => this.#findDisplayAudio(),
      onDeviceChange: () => {
        this.#listDevices();
        if (track.kind === "video") this.#listSources().forEach((it) => it.updateDisplayAudio());
        this.#updateHeadphones();
      },
      onExpired: () => this.#isOnAir && this.#handleExpiry(),
    });
    const card = new SourceCard(source);
    this.#cards.set(key, card);
    const firstAudioCard = this.#sources.querySelector(".audio");
    this.#sources.insertBefore(card.element, track.kind === "video" ? firstAudioCard : null);
    return card;
  }

  #render() {
    const { status, manifest, outage } = this.#show;
    const page = {
      isOnAir: this.#isOnAir,
      devices: this.#devices,
      hasDisplayAudio: this.#findDisplayAudio() !== undefined,
      mayBeCaptured: this.#isOnAir && this.#listSources().some(mayCaptureThisPage),
    };
    const tones = [...this.#cards.values()].map((card) => card.render(this.#show, page).tone);
    const tally = describePageTally(tones, this.#isOnAir, Boolean(outage));
    this.element.classList.toggle("disconnected", Boolean(outage));
    this.#tally.dataset.tone = tally.tone;
    setText(this.#tally, tally.label);
    const title = `${tally.label} · ${status.name} · trackmesh`;
    if (document.title !== title) document.title = title;
    setText(this.#title, status.name);
    setText(this.#subtitle, [status.session, manifest.current_scene].filter(Boolean).join(" · "));
    setLabel(this.#airButton, this.#isOnAir ? "goOffAir" : "goOnAir");
    this.#airButton.ariaPressed = String(this.#isOnAir);
    this.#airButton.disabled = !this.#isOnAir && !this.#listSources().some(({ media }) => media);
    this.#headphones.render(this.#devices);
    this.#recordingBadge.hidden = status.recording.state === "stopped";
    renderNotices(this.#notices, [
      ...this.#listNotices(),
      ...listRecordingNotices(status.recording),
    ]);
  }

  /** @returns {Notice[]} */
  #listNotices() {
    const { outage } = this.#show;
    if (outage) return [{ severity: "error", text: text[OUTAGE_LABELS[outage]] }];
    const unreachable = listLastingProblems(this.#unreachableSinceMs);
    const absentHosts = this.#show.composition?.absent_hosts ?? [];
    const peers = unreachable.flatMap((name) => (name && !absentHosts.includes(name) ? name : []));
    const listedPeers = peers.slice(0, MAX_LISTED_PEER_COUNT);
    const warnings = [
      this.#hasExpired && text.expired,
      this.#headphones.isSuppressed && text.headphonesOff,
      !canCaptureInBackground() && text.keepInFront,
      this.#cards.size === 0 && text.noTracks,
      unreachable.includes(null) && text.noDirector,
      peers.length > 0 && text.unreachablePeers(listedPeers, peers.length - listedPeers.length),
    ];
    return warnings.flatMap((it) => (it ? [{ severity: "warning", text: it }] : []));
  }
}

/**
 * Returns when each of the current problems began.
 *
 * @template Key
 * @param {Map<Key, number>} startsMs The previous result.
 * @param {Key[]} keys
 */
function updateProblems(startsMs, keys) {
  return new Map(keys.map((key) => [key, startsMs.get(key) ?? performance.now()]));
}

/**
 * @template Key
 * @param {Map<Key, number>} startsMs
 */
function listLastingProblems(startsMs) {
  return [...startsMs]
    .filter(([, startMs]) => performance.now() - startMs > PROBLEM_REPORT_DELAY_MS)
    .map(([key]) => key);
}

/** A phone stops its camera when its screen locks. The lock ends whenever the page is hidden. */
function keepScreenOn() {
  const requestLock = () => document.hidden || navigator.wakeLock?.request().catch(console.warn);
  document.addEventListener("visibilitychange", requestLock);
  requestLock();
}

/**
 * A shared tab is never this one, but a window or a screen may hold it.
 *
 * @param {Source} source
 */
function mayCaptureThisPage({ media, settings }) {
  const surface = media?.getVideoTracks()[0]?.getSettings().displaySurface;
  return !settings.isHidden && surface !== undefined && surface !== "browser";
}

/**
 * Returns the cards that were on air before a reload, or null if the page starts off air: in a tab
 * that is new, duplicated or restored, or after which another has run.
 *
 * @param {import("./host-api.js").Contact} contact
 * @returns {string[] | null}
 */
function loadResumedKeys(contact) {
  const state = findAirOwner() === "this_tab" && loadSetting("airState", sessionStorage);
  return state && canResume(state.contact, contact) ? state.keys : null;
}
