/** Leaves 50 ms of the 400 ms deadline for the display. */
const DEFAULT_DELAY_MS = 350;
const MAX_DELAY_MS = 2000;
const PARAMETER_NAMES = ["token", "slot", "media", "bus", "delay_ms", "status", "preview"];

/**
 * Returns the token, and moves it from the page's URL to its history entry, where a reload still
 * finds it. A browser attaches the page's URL to console messages, which OBS copies into its log.
 *
 * @returns {string}
 */
export function takeToken() {
  const url = new URL(location.href);
  const fragment = new URLSearchParams(url.hash.slice(1));
  const token =
    (url.searchParams.get("token") ?? fragment.get("token"))?.trim() ?? history.state?.token;
  url.searchParams.delete("token");
  url.hash = "";
  history.replaceState({ token }, "", url);
  if (!token) {
    throw new Error(
      "token is missing: append ?token= and the content of the host's API token file",
    );
  }
  return token;
}

/**
 * Reads the page's other options from its query string, or throws an error that names the bad parameter.
 *
 * @param {string} query
 */
export function parseOptions(query) {
  const parameters = new URLSearchParams(query);
  for (const name of parameters.keys()) {
    if (!PARAMETER_NAMES.includes(name)) {
      throw new Error(
        `parameter "${name}" is unknown, expected one of ${PARAMETER_NAMES.join(", ")}`,
      );
    }
  }
  const slot = parameters.get("slot")?.trim() ?? null;
  if (slot === "") throw new Error('slot="" must name a slot; omit it for the whole layout');
  const isMonitor = parseChoice(parameters, "bus", ["program", "monitor"]) === "monitor";
  const defaultMedia = slot !== null ? "video" : isMonitor ? "audio" : "all";
  const media = parseChoice(parameters, "media", ["all", "video", "audio"]) ?? defaultMedia;
  return {
    slotName: slot,
    playsVideo: media !== "audio",
    playsAudio: media !== "video",
    isMonitor,
    delayMs: parseDelay(parameters.get("delay_ms")),
    showsStatus: parseChoice(parameters, "status", ["true", "false"]) === "true",
    isOffAir: parseChoice(parameters, "preview", ["true", "false"]) === "true",
  };
}

/**
 * @param {URLSearchParams} parameters
 * @param {string} name
 * @param {string[]} choices
 */
function parseChoice(parameters, name, choices) {
  const value = parameters.get(name)?.trim().toLowerCase();
  if (value !== undefined && !choices.includes(value)) {
    throw new Error(`${name}="${value}" must be one of ${choices.join(", ")}`);
  }
  return value;
}

/** @param {string | null} text */
function parseDelay(text) {
  if (text === null) return DEFAULT_DELAY_MS;
  if (!/^\d+$/.test(text.trim()) || Number(text) > MAX_DELAY_MS) {
    throw new Error(`delay_ms="${text}" must be an integer from 0 to ${MAX_DELAY_MS}`);
  }
  return Number(text);
}
