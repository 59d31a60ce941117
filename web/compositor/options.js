/** Leaves 50 ms of the 400 ms deadline for the display. */
const DEFAULT_DELAY_MS = 350;
const MAX_DELAY_MS = 2000;
const PARAMETER_NAMES = ["token", "slot", "media", "delay_ms", "status"];

/**
 * Reads the page's options from its query string, or throws an error that names the bad parameter.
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
  const token = parameters.get("token")?.trim();
  if (!token) {
    throw new Error(
      "token is missing: append ?token= and the content of the host's API token file",
    );
  }
  const slot = parameters.get("slot")?.trim() ?? null;
  const media =
    parseChoice(parameters, "media", ["all", "video", "audio"]) ??
    (slot === null ? "all" : "video");
  return {
    token,
    slot,
    playsVideo: media !== "audio",
    playsAudio: media !== "video",
    delayMs: parseDelay(parameters.get("delay_ms")),
    showsStatus: parseChoice(parameters, "status", ["true", "false"]) === "true",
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
