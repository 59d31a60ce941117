/** @import { HostOutage, HostSnapshot, Notice, Show, Track } from "./types.js" */
import { createElement } from "../common/dom.js";
import { watchHost } from "../compositor/host-connection.js";
import { IS_GUEST, createBroadcastPanel } from "./broadcast.js";
import { canCaptureInBackground } from "./capture/frame-source.js";
import { renderNotices } from "./elements.js";
import { HeadphonesPanel } from "./headphones.js";
import { canResume, createContact } from "./host-api.js";
import { createLabel, createLanguageButton, setLabel, setText, text } from "./language.js";
import { listRecordingNotices } from "./recording.js";
import { findAirOwner, loadSetting, saveAirContact } from "./settings.js";
import { SourceCard } from "./source-card.js";
import { describePageTally } from "./source-state.js";
import { Source } from "./source.js";
import { reachesDirector } from "./tally.js";

const RENDER_INTERVAL_MS = 100;
const MAX_LISTED_PEER_COUNT = 3;
/** Links and the connection to the directors need this long after a start. */
const PROBLEM_REPORT_DELAY_MS = 3000;

/** The page of a host that has joined: its sources, its headphones and its broadcast. */
export class Studio {
  element;
  #token;
  /** @type {Show} */
  #show;
  /** @type {HostOutage | null} */
  #outage = null;
  #isOnAir = false;
  #hasExpired = false;
  /** @type {Map<string, SourceCard>} By session, kind and track. */
  #cards = new Map();
  /** @type {MediaDeviceInfo[]} */
  #devices = [];
  /** @type {Map<string | null, number>} When each peer, or as null the directors, became unreachable. */
  #unreachableSinceMs = new Map();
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
    this.#show = { ...snapshot, composition: undefined, edits: new Map() };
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
    this.#updateSources();
    this.setOnAir(wasOnAirBeforeReload(snapshot));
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
    saveAirContact(isOnAir ? createContact(this.#show.status) : null);
  }

  /** @param {HostSnapshot} snapshot */
  applySnapshot(snapshot) {
    Object.assign(this.#show, snapshot);
    this.#outage = null;
    if (this.#isOnAir) {
      const contact = createContact(snapshot.status);
      const isResumable = canResume(loadSetting("onAir", sessionStorage), contact);
      if (isResumable) saveAirContact(contact);
      else this.#handleExpiry();
    }
    const { links } = snapshot.status;
    const peers = links.filter(({ reachable }) => !reachable).map(({ peer }) => peer);
    this.#unreachableSinceMs = new Map(
      (reachesDirector(snapshot.status) ? peers : [null, ...peers]).map((name) => [
        name,
        this.#unreachableSinceMs.get(name) ?? performance.now(),
      ]),
    );
    this.#updateSources();
    this.#render();
  }

  /** @param {HostOutage} outage */
  applyOutage(outage) {
    this.#outage = outage;
    this.#show.connections = [];
    this.#show.status.tracks_with_source = [];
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
    await this.#headphones.start();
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

  #findDisplayAudio() {
    const pictures = this.#listSources().filter(({ track }) => track.kind === "video");
    return pictures.flatMap(({ media }) => media?.getAudioTracks() ?? []).at(0);
  }

  /** Keeps one card for each of this host's tracks, video first. */
  #updateSources() {
    const { manifest, status } = this.#show;
    const ownTracks = manifest.tracks.filter(({ track }) => track.startsWith(`${status.name}/`));
    const tracks = new Map(
      ownTracks.map((track) => [`${status.session}/${track.kind}/${track.track}`, track]),
    );
    for (const [key, { source, element }] of this.#cards) {
      if (tracks.has(key)) continue;
      this.#cards.delete(key);
      source.close();
      element.remove();
    }
    for (const [key, track] of tracks) {
      const card = this.#cards.get(key);
      if (card) card.source.updateTrack(track);
      else this.#addCard(key, track);
    }
  }

  /**
   * @param {string} key
   * @param {Track} track
   */
  #addCard(key, track) {
    const source = new Source(this.#token, createContact(this.#show.status), track, {
      findDisplayAudio: () => this.#findDisplayAudio(),
      onDeviceChange: () => {
        this.#listDevices();
        if (track.kind === "video") this.#listSources().forEach((it) => it.updateDisplayAudio());
      },
      onExpired: () => this.#isOnAir && this.#handleExpiry(),
    });
    const card = new SourceCard(source);
    this.#cards.set(key, card);
    const firstAudioCard = this.#sources.querySelector(".audio");
    this.#sources.insertBefore(card.element, track.kind === "video" ? firstAudioCard : null);
    // The crew must not put a device on air by adding a track whose name the page remembers.
    if (this.#isOnAir && source.settings.choice) source.setHidden(true);
    source.setOnAir(this.#isOnAir);
    source.restoreDevice();
  }

  #render() {
    const { status, manifest } = this.#show;
    const page = {
      isOnAir: this.#isOnAir,
      devices: this.#devices,
      hasDisplayAudio: this.#findDisplayAudio() !== undefined,
    };
    const tones = [...this.#cards.values()].map((card) => card.render(this.#show, page).tone);
    const tally = describePageTally(tones, this.#isOnAir, this.#outage !== null);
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
    if (this.#outage) {
      const causes = {
        unreachable: text.unreachable,
        not_joined: text.notJoined,
        unauthorized: text.tokenHelp,
      };
      return [{ severity: "error", text: causes[this.#outage] }];
    }
    const unreachable = [...this.#unreachableSinceMs]
      .filter(([, sinceMs]) => performance.now() - sinceMs > PROBLEM_REPORT_DELAY_MS)
      .map(([name]) => name);
    const absentHosts = this.#show.composition?.absent_hosts ?? [];
    const peers = unreachable.flatMap((name) => (name && !absentHosts.includes(name) ? name : []));
    const listedPeers = peers.slice(0, MAX_LISTED_PEER_COUNT);
    const warnings = [
      this.#hasExpired && text.expired,
      !canCaptureInBackground() && text.keepInFront,
      this.#cards.size === 0 && text.noTracks,
      unreachable.includes(null) && text.noDirector,
      peers.length > 0 && text.unreachablePeers(listedPeers, peers.length - listedPeers.length),
    ];
    return warnings.flatMap((it) => (it ? [{ severity: "warning", text: it }] : []));
  }
}

/** A phone stops its camera when its screen locks. The lock ends whenever the page is hidden. */
function keepScreenOn() {
  const requestLock = () => document.hidden || navigator.wakeLock?.request().catch(console.warn);
  document.addEventListener("visibilitychange", requestLock);
  requestLock();
}

/**
 * A tab that is new, duplicated or restored starts off air, as does one after which another has run.
 *
 * @param {HostSnapshot} snapshot
 */
function wasOnAirBeforeReload({ status }) {
  const [entry] = performance.getEntriesByType("navigation");
  const contact = loadSetting("onAir", sessionStorage);
  const isReload = /** @type {PerformanceNavigationTiming} */ (entry).type === "reload";
  return isReload && findAirOwner() === "this_tab" && canResume(contact, createContact(status));
}
