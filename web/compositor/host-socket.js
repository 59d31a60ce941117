/** @import { SocketAddress } from "./messages.js" */

/** Covers the 5 s by which Chromium may delay a handshake. */
export const HANDSHAKE_TIMEOUT_MS = 12_000;

/**
 * A WebSocket to the host. Browsers log the URL of a failed connection, and OBS copies that into
 * its own log, so the token travels as a subprotocol.
 *
 * Chromium delays a handshake by up to 5 s, exponentially in the number of pending and recently
 * failed ones (`WebSocketPerProcessThrottler`). So the handshakes of all threads run one at a
 * time, and a socket is opened only while the host is known to answer.
 */
export class HostSocket {
  /** @type {WebSocket | undefined} */
  #socket;
  #isClosed = false;

  /**
   * @param {SocketAddress} address
   * @param {(data: string | ArrayBuffer) => void} onMessage
   * @param {() => void} onDisconnected Not called after `close`.
   */
  constructor({ path, token }, onMessage, onDisconnected) {
    navigator.locks.request("trackmesh-handshake", async () => {
      if (this.#isClosed) return;
      const encodedToken = String(new URLSearchParams({ token })).slice("token=".length);
      const socket = new WebSocket(location.origin.replace(/^http/, "ws") + path, [
        "trackmesh",
        `bearer.${encodedToken}`,
      ]);
      this.#socket = socket;
      socket.binaryType = "arraybuffer";
      socket.onmessage = ({ data }) => onMessage(data);
      socket.onclose = () => this.#isClosed || onDisconnected();
      const timer = setTimeout(() => socket.close(), HANDSHAKE_TIMEOUT_MS);
      await new Promise((resolve) => (socket.onopen = socket.onerror = resolve));
      clearTimeout(timer);
    });
  }

  get isOpen() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  /**
   * Drops `bytes` while disconnected.
   *
   * @param {Uint8Array<ArrayBuffer>} bytes
   */
  sendBytes(bytes) {
    if (this.isOpen) this.#socket?.send(bytes);
  }

  /**
   * Drops `message` while disconnected.
   *
   * @param {object} message
   */
  sendMessage(message) {
    if (this.isOpen) this.#socket?.send(JSON.stringify(message));
  }

  close() {
    this.#isClosed = true;
    this.#socket?.close();
  }
}
