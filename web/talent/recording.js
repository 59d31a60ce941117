/** @import { HostStatus, Notice } from "./types.js" */
import { text } from "./language.js";

/**
 * Tells the talent that they are being recorded, and where the files are.
 *
 * @param {HostStatus["recording"]} recording
 * @returns {Notice[]}
 */
export function listRecordingNotices({ state, directory, error }) {
  if (directory === null) return [];
  if (error) return [{ severity: "error", text: text.recordingFailed(error) }];
  const describeState = state === "stopped" ? text.recordingStopped : text.recordingActive;
  return [{ severity: "info", text: describeState(directory) }];
}
