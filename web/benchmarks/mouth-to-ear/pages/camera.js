/** Returns a 720p30 track: a panning texture below the barcode that screen-probe.c reads. */
globalThis.createCamera = () => {
  const [WIDTH, HEIGHT, PAN_PIXELS, BAR_COUNT, BAR_HEIGHT] = [1280, 720, 256, 24, 120];
  const FRAME_INTERVAL_MS = 1000 / 30;
  const textureWidth = WIDTH + PAN_PIXELS;
  const texture = new Uint8Array(textureWidth * (HEIGHT + PAN_PIXELS)).map((_, index) => {
    const [x, y] = [index % textureWidth, Math.floor(index / textureWidth)];
    const waves =
      50 * Math.sin(x / 31 + 3 * Math.sin(y / 47)) + 30 * Math.sin(y / 9 + 2 * Math.sin(x / 23));
    return 128 + waves + 12 * Math.random();
  });
  const pixels = new Uint8Array(WIDTH * HEIGHT * 1.5).fill(128);
  const track = new MediaStreamTrackGenerator({ kind: "video" });
  const writer = track.writable.getWriter();
  const startMs = performance.now();

  /** @param {number} frameIndex */
  function writeFrame(frameIndex) {
    const [left, top] = [Math.cos, Math.sin].map((wave) =>
      Math.floor((PAN_PIXELS / 2) * (1 + wave(frameIndex / 40))),
    );
    for (let y = BAR_HEIGHT; y < HEIGHT; y++) {
      const offset = (top + y) * textureWidth + left;
      pixels.set(texture.subarray(offset, offset + WIDTH), y * WIDTH);
    }
    const value = Date.now() % 2 ** 20;
    const code = value + ((value % 13) + 1) * 2 ** 20;
    for (let x = 0; x < WIDTH; x++)
      pixels[x] = (code >> Math.floor((x * BAR_COUNT) / WIDTH)) & 1 ? 235 : 16;
    for (let y = 1; y < BAR_HEIGHT; y++) pixels.copyWithin(y * WIDTH, 0, WIDTH);
    const size = { codedWidth: WIDTH, codedHeight: HEIGHT };
    writer.write(
      new VideoFrame(pixels, { format: "I420", ...size, timestamp: performance.now() * 1000 }),
    );
    const nextIndex = Math.max(
      frameIndex + 1,
      Math.ceil((performance.now() - startMs) / FRAME_INTERVAL_MS),
    );
    setTimeout(writeFrame, startMs + nextIndex * FRAME_INTERVAL_MS - performance.now(), nextIndex);
  }

  writeFrame(0);
  return track;
};
