const RECONNECT_DELAY_MS = 500;

/** A WebSocket to the host that reconnects until it is closed, so that a page outlives a restart. */
export class HostSocket {
  #url;
  #onMessage;
  /** @type {WebSocket | undefined} */
  #socket;
  #isClosed = false;

  /**
   * @param {string} url
   * @param {(data: string | ArrayBuffer) => void} onMessage
   */
  constructor(url, onMessage) {
    this.#url = url;
    this.#onMessage = onMessage;
    this.#openSocket();
  }

  get isConnected() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  /**
   * Drops `message` while disconnected.
   *
   * @param {object} message
   */
  sendMessage(message) {
    if (this.isConnected) this.#socket?.send(JSON.stringify(message));
  }

  close() {
    this.#isClosed = true;
    this.#socket?.close();
  }

  #openSocket() {
    if (this.#isClosed) return;
    this.#socket = new WebSocket(this.#url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onmessage = ({ data }) => this.#onMessage(data);
    this.#socket.onclose = () => setTimeout(() => this.#openSocket(), RECONNECT_DELAY_MS);
  }
}

/**
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
export function buildSocketUrl(path, parameters) {
  return `${location.origin.replace(/^http/, "ws")}${path}?${new URLSearchParams(parameters)}`;
}
