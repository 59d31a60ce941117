// The talent's choices, which outlast a reload.

const KEY_PREFIX = "trackmesh.";

/**
 * Returns undefined if the setting is absent.
 *
 * @param {string} name
 * @param {Storage} storage
 */
export function loadSetting(name, storage = localStorage) {
  return JSON.parse(storage.getItem(KEY_PREFIX + name) ?? "null") ?? undefined;
}

/**
 * @param {string} name
 * @param {unknown} value
 * @param {Storage} storage
 */
export function saveSetting(name, value, storage = localStorage) {
  storage.setItem(KEY_PREFIX + name, JSON.stringify(value));
}

const [navigation] = performance.getEntriesByType("navigation");
const IS_RELOAD = /** @type {PerformanceNavigationTiming} */ (navigation).type === "reload";

/**
 * Identifies this tab across its reloads. A duplicated or restored tab has another ID. The source
 * of randomness also exists on an insecure origin, where the page must still show its message.
 *
 * @type {string}
 */
export const PAGE_ID =
  (IS_RELOAD && loadSetting("pageId", sessionStorage)) ||
  String(crypto.getRandomValues(new BigUint64Array(1))[0]);
saveSetting("pageId", PAGE_ID, sessionStorage);

/**
 * Tells the other tabs that this one is on air, or that none is.
 *
 * @param {boolean} isOnAir
 */
export function saveAirOwner(isOnAir) {
  saveSetting("airOwner", isOnAir ? PAGE_ID : null);
}

/** Returns which tab ran last, if it was on air. */
export function findAirOwner() {
  const pageId = loadSetting("airOwner");
  if (!pageId) return null;
  return pageId === PAGE_ID ? "this_tab" : "other_tab";
}
