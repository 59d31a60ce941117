/** @import { Source } from "./source.js" */
/** @import { Show } from "./types.js" */
import { createElement, positionElement } from "../common/dom.js";
import {
  createMeter,
  renderList,
  renderNotices,
  renderOptions,
  setMeterLevel,
} from "./elements.js";
import { createLabel, setLabel, setText, text } from "./language.js";
import {
  describeTally,
  isRemovedByCrew,
  listOperations,
  listSourceNotices,
} from "./source-state.js";
import { ANY_DEVICE, DISPLAY, NO_DEVICE } from "./source.js";

/** The value of the menu while it shows a shared window, so that choosing `DISPLAY` is a change. */
const CURRENT_DISPLAY = ":current-display";

/** The preview or level, the tally and the controls of one source. */
export class SourceCard {
  element;
  source;
  #badge = createElement("span", { className: "badge" });
  #video = createElement("video", { muted: true, autoplay: true, playsInline: true });
  #regions = createElement("div", { className: "regions" });
  #picture = createElement("div", { className: "picture" }, this.#video, this.#regions);
  #cover = createLabel("p", "coverHidden", { className: "cover" });
  #meter = createMeter();
  #menu = createElement("select");
  #hideButton = createElement("button", { className: "toggle" });
  #echoInput = createElement("input", { type: "checkbox" });
  #echoField = createElement("label", {}, this.#echoInput, createLabel("span", "cancelEcho"));
  #startButtons;
  #notices = createElement("div", { className: "notices", role: "status" });

  /** @param {Source} source */
  constructor(source) {
    this.source = source;
    const { kind } = source.track;
    this.#menu.onchange = () => source.chooseDevice(this.#menu.value);
    // The action is the one that the button showed, whatever the state is by now.
    this.#hideButton.onclick = () => source.setHidden(this.#hideButton.ariaPressed !== "true");
    this.#echoInput.checked = source.settings.cancelsEcho;
    this.#echoInput.onchange = () => source.setEchoCancellation(this.#echoInput.checked);
    const startDevice = () => {
      const { choice } = source.settings;
      source.chooseDevice(choice === NO_DEVICE || choice === DISPLAY ? ANY_DEVICE : choice);
    };
    this.#startButtons = createElement(
      "div",
      { className: "row start" },
      createLabel("button", kind === "video" ? "useCamera" : "useMicrophone", {
        onclick: startDevice,
      }),
    );
    if (kind === "video" && canShareDisplay()) {
      const onclick = () => source.chooseDevice(DISPLAY);
      this.#startButtons.append(createLabel("button", "shareWindow", { onclick }));
    }
    // Notices overlay a picture, so that they do not move the buttons of the cards below it.
    const contents =
      kind === "video"
        ? [this.#picture, this.#cover, this.#notices]
        : [this.#meter, this.#echoField];
    this.element = createElement(
      "section",
      { className: `card source ${kind}`, ariaLabel: source.name },
      createElement("header", {}, createElement("h2", {}, source.name), this.#badge),
      createElement("div", { className: "preview" }, ...contents, this.#startButtons),
      createElement("div", { className: "row" }, this.#menu, this.#hideButton),
    );
    if (kind === "audio") this.element.append(this.#notices);
  }

  /**
   * Returns the tally that it shows.
   *
   * @param {Show} show
   * @param {{isOnAir: boolean, devices: MediaDeviceInfo[], hasDisplayAudio: boolean, mayBeCaptured: boolean}} page
   */
  render(show, { isOnAir, devices, hasDisplayAudio, mayBeCaptured }) {
    const { media, settings, track, status } = this.source;
    const tally = describeTally(this.source, show, isOnAir);
    this.element.dataset.tone = tally.tone;
    setText(this.#badge, tally.label);
    this.#startButtons.hidden = media !== null;
    this.#hideButton.hidden = settings.choice === NO_DEVICE;
    this.#hideButton.ariaPressed = String(settings.isHidden);
    this.#renderMenu(devices, hasDisplayAudio);
    renderNotices(this.#notices, listSourceNotices(this.source, show));
    if (track.kind === "video") {
      setLabel(this.#hideButton, settings.isHidden ? "show" : "hide");
      this.#renderPicture(show, mayBeCaptured);
    } else {
      setLabel(this.#hideButton, settings.isHidden ? "unmute" : "mute");
      this.#meter.hidden = !media;
      this.#meter.ariaLabel = text.level;
      this.#echoField.hidden = !media || settings.choice === DISPLAY;
      setMeterLevel(this.#meter, status.peak);
    }
    return tally;
  }

  /**
   * @param {Show} show
   * @param {boolean} mayBeCaptured Whether a window or screen that is on air may hold this page.
   */
  #renderPicture(show, mayBeCaptured) {
    const { media, settings } = this.source;
    if (this.#video.srcObject !== media) this.#video.srcObject = media;
    const { videoWidth, videoHeight } = this.#video;
    this.#picture.style.setProperty("--aspect-ratio", String(videoWidth / videoHeight || 16 / 9));
    this.#picture.hidden = !media;
    const regions = listOperations(this.source, show).filter(
      (operation) => operation.type === "mask" || operation.type === "crop",
    );
    const isRemoved = settings.isHidden || isRemovedByCrew(this.source, show);
    const isOpaque = mayBeCaptured && (isRemoved || regions.length > 0);
    this.#cover.hidden = !media || !(isRemoved || isOpaque);
    this.#cover.classList.toggle("opaque", isOpaque);
    setLabel(this.#cover, isOpaque ? "coverOpaque" : "coverHidden");
    renderList(this.#regions, regions, (operation) => {
      const element = createElement("div", { className: operation.type });
      positionElement(element, operation);
      return element;
    });
  }

  /**
   * @param {MediaDeviceInfo[]} devices
   * @param {boolean} hasDisplayAudio
   */
  #renderMenu(devices, hasDisplayAudio) {
    const { settings, track } = this.source;
    const isVideo = track.kind === "video";
    const options = devices
      .filter(({ kind, label }) => kind === `${track.kind}input` && label)
      .map(({ deviceId, label }) => ({ value: deviceId, label }));
    const defaultLabel = isVideo ? text.camera : text.microphone;
    // A browser names its devices only after the first permission.
    if (options.length === 0) options.push({ value: ANY_DEVICE, label: defaultLabel });
    let selectedValue = settings.choice;
    if (isVideo && selectedValue === DISPLAY) {
      options.push({ value: (selectedValue = CURRENT_DISPLAY), label: text.sharedWindow });
    }
    if (isVideo ? canShareDisplay() : hasDisplayAudio || selectedValue === DISPLAY) {
      options.push({ value: DISPLAY, label: isVideo ? text.chooseWindow : text.windowSound });
    }
    options.unshift({ value: NO_DEVICE, label: text.noDevice });
    if (!options.some(({ value }) => value === selectedValue)) {
      options.push({ value: selectedValue, label: defaultLabel });
    }
    this.#menu.ariaLabel = text.device;
    renderOptions(this.#menu, options, selectedValue);
  }
}

/** Phones cannot. */
function canShareDisplay() {
  return "getDisplayMedia" in navigator.mediaDevices;
}
