// Sends the crew's requests from a worker thread. A flood of them would otherwise stall the thread
// that publishes and reads the frames.
import { Worker, isMainThread, parentPort } from "node:worker_threads";

import { sendRequest } from "./processes.js";

if (!isMainThread) {
  parentPort.on("message", async ({ id, requestArguments }) => {
    parentPort.postMessage({ id, response: await sendRequest(...requestArguments) });
  });
}

export class RequestThread {
  #worker = new Worker(new URL(import.meta.url));
  #resolvers = new Map();
  #requestCount = 0;

  constructor() {
    this.#worker.on("message", ({ id, response }) => {
      this.#resolvers.get(id)(response);
      this.#resolvers.delete(id);
    });
  }

  /** Has the parameters and the result of `sendRequest` in processes.js. */
  sendRequest(...requestArguments) {
    const id = this.#requestCount++;
    this.#worker.postMessage({ id, requestArguments });
    return new Promise((resolve) => this.#resolvers.set(id, resolve));
  }
}
