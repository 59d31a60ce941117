const LENGTH_PREFIX_BYTES = 4;
const textDecoder = new TextDecoder();

/**
 * Splits a message of `/v1/frames`: a big-endian metadata length, JSON metadata, then the payload.
 *
 * @param {ArrayBuffer} message
 * @returns {import("./messages.js").EncodedFrame}
 */
export function decodeFrameMessage(message) {
  const metadataLength = new DataView(message).getUint32(0);
  const metadata = textDecoder.decode(new Uint8Array(message, LENGTH_PREFIX_BYTES, metadataLength));
  return {
    ...JSON.parse(metadata),
    payload: new Uint8Array(message, LENGTH_PREFIX_BYTES + metadataLength),
  };
}
