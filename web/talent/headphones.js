/** @import { Composition, VoiceStatus } from "../compositor/messages.js" */
import { createElement } from "../common/dom.js";
import { MonitorMix } from "../compositor/audio/monitor-mix.js";
import { createMeter, renderList, renderOptions, setMeterLevel } from "./elements.js";
import { createLabel, text } from "./language.js";
import { loadSetting, saveSetting } from "./settings.js";

/** Plays the monitor mix, with a level and a volume for each voice. */
export class HeadphonesPanel {
  element;
  /** Whether the mix is stopped, because a source could capture it. */
  isSuppressed = false;
  #mix;
  /** @type {Composition | undefined} */
  #composition;
  #outputMenu = createElement("select");
  #voices = createElement("ul", { className: "voices" });
  #emptyNote = createLabel("p", "noVoices", { className: "help" });
  #startButton = createLabel("button", "startSound", { className: "attention" });
  /** @type {Map<string, HTMLElement>} By track. */
  #meters = new Map();

  /** @param {string} token */
  constructor(token) {
    this.#mix = new MonitorMix(token, (voices) => this.#showLevels(voices));
    // A browser plays sound only after a click.
    document.addEventListener("click", () => this.#mix.context.resume());
    this.#outputMenu.onchange = () => this.#setOutput(this.#outputMenu.value);
    this.element = createElement(
      "section",
      { className: "card headphones" },
      createElement("header", {}, createLabel("h2", "headphones"), this.#outputMenu),
      createLabel("p", "headphonesHelp", { className: "help" }),
      this.#startButton,
      this.#emptyNote,
      this.#voices,
    );
  }

  async start() {
    await this.#mix.start();
    const outputId = loadSetting("output");
    if (outputId) this.#setOutput(outputId);
  }

  /** @param {boolean} isSuppressed */
  setSuppressed(isSuppressed) {
    if (isSuppressed === this.isSuppressed) return;
    this.isSuppressed = isSuppressed;
    this.applyComposition(this.#composition);
  }

  /** @param {Composition | undefined} composition */
  applyComposition(composition) {
    this.#composition = composition;
    this.#mix.applyComposition(this.isSuppressed ? undefined : composition);
    /** @type {(subscriptions: Composition["subscriptions"] | undefined, isPrivate: boolean) => {track: string, isPrivate: boolean}[]} */
    const listVoices = (subscriptions, isPrivate) =>
      (subscriptions ?? [])
        .filter(({ kind, standby }) => kind === "audio" && !standby)
        .map(({ track }) => ({ track, isPrivate }));
    const voices = [
      ...listVoices(composition?.monitor_subscriptions, true),
      ...listVoices(composition?.subscriptions, false),
    ];
    this.#emptyNote.hidden = voices.length > 0;
    renderList(this.#voices, voices, (voice) => this.#createRow(voice));
  }

  /** @param {MediaDeviceInfo[]} devices */
  render(devices) {
    const { context } = this.#mix;
    this.#startButton.hidden = context.state !== "suspended";
    const outputs = devices
      .filter(
        ({ kind, label, deviceId }) => kind === "audiooutput" && label && deviceId !== "default",
      )
      .map(({ deviceId, label }) => ({ value: deviceId, label }));
    this.#outputMenu.hidden = outputs.length === 0;
    this.#outputMenu.ariaLabel = text.device;
    const options = [{ value: "", label: text.defaultOutput }, ...outputs];
    renderOptions(this.#outputMenu, options, context.sinkId ?? "");
  }

  /**
   * Keeps the current output if the device is missing.
   *
   * @param {string} deviceId
   */
  #setOutput(deviceId) {
    this.#mix.context
      .setSinkId?.(deviceId)
      .then(() => saveSetting("output", deviceId), console.warn);
  }

  /** @param {{track: string, isPrivate: boolean}} voice */
  #createRow({ track, isPrivate }) {
    const [hostName, trackName] = track.split("/");
    const meter = createMeter();
    this.#meters.set(track, meter);
    const volume = createElement("input", { type: "range", min: "0", max: "2", step: "0.05" });
    volume.ariaLabel = meter.ariaLabel = track;
    volume.valueAsNumber = loadSetting(`volume.${track}`, sessionStorage) ?? 1;
    this.#mix.setGain(track, volume.valueAsNumber);
    volume.oninput = () => {
      this.#mix.setGain(track, volume.valueAsNumber);
      saveSetting(`volume.${track}`, volume.valueAsNumber, sessionStorage);
    };
    const detail = isPrivate
      ? createLabel("small", "notOnAir", { className: "private" })
      : createElement("small", {}, trackName);
    const name = createElement("span", { title: track }, hostName, detail);
    return createElement("li", {}, name, meter, volume);
  }

  /** @param {VoiceStatus[]} voices */
  #showLevels(voices) {
    const peaks = new Map(voices.map(({ track, peak }) => [track, peak]));
    for (const [track, meter] of this.#meters) {
      if (meter.isConnected) setMeterLevel(meter, peaks.get(track) ?? 0);
      else this.#meters.delete(track);
    }
  }
}
