import { setTimeout as sleep } from "node:timers/promises";

const TIMEOUT_MS = 60_000;
const POLL_INTERVAL_MS = 100;

/** Calls `check` until it does not throw, and returns its result. Rethrows after the timeout. */
export async function retryAssertion(check) {
  const deadline = performance.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > deadline) throw error;
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

/** Returns the first truthy result of `getValue`. */
export function waitUntil(description, getValue) {
  return retryAssertion(async () => {
    const value = await getValue();
    if (!value) throw new Error(`timeout after ${TIMEOUT_MS} ms waiting until ${description}`);
    return value;
  });
}
