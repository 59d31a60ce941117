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

/**
 * Records for this tab and for the others that this one is on air, or with null that none is.
 *
 * @param {import("./host-api.js").Contact | null} contact
 */
export function saveAirContact(contact) {
  for (const storage of [sessionStorage, localStorage]) saveSetting("onAir", contact, storage);
}

/** Returns which tab ran last, if it was on air. */
export function findAirOwner() {
  const [own, latest] = [sessionStorage, localStorage].map((it) => loadSetting("onAir", it));
  if (!latest) return null;
  return own?.unixTimeMs === latest.unixTimeMs ? "this_tab" : "other_tab";
}
