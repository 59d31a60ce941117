import { createHash } from "node:crypto";

/** A sequence of draws that depends only on `seed`. */
export class Random {
  #seed;
  #drawCount = 0;

  constructor(seed) {
    this.#seed = seed;
  }

  /** Returns an integer from `minimum` to `maximum`, both included. */
  drawInteger(minimum, maximum) {
    const digest = createHash("sha256").update(`${this.#seed}:${this.#drawCount++}`).digest();
    return minimum + (digest.readUInt32BE() % (maximum - minimum + 1));
  }

  drawItem(items) {
    return items[this.drawInteger(0, items.length - 1)];
  }

  shuffleItems(items) {
    const remaining = [...items];
    return items.map(() => remaining.splice(this.drawInteger(0, remaining.length - 1), 1)[0]);
  }
}
