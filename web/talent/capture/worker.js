/** @import { CaptureRequest } from "./messages.js" */
import { CapturePipeline } from "./pipeline.js";

const TICK_INTERVAL_MS = 100;

/** @type {CapturePipeline} */
let pipeline;

/** @param {MessageEvent<CaptureRequest>} event */
self.onmessage = ({ data: request }) => {
  if (request.type === "open") {
    pipeline = new CapturePipeline(request.settings);
    setInterval(() => {
      pipeline.handleTick();
      self.postMessage(pipeline.takeStatus());
    }, TICK_INTERVAL_MS);
  } else if (request.type === "source") {
    pipeline.setSource(request.source);
  } else if (request.type === "mode") {
    pipeline.setMode(request.mode, request.contact);
  } else {
    pipeline.bitrateBps = request.bitrateBps;
  }
};
