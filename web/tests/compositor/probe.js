// Runs in the page before its own scripts, and observes what it passes to the browser's outputs.

/** Defines `window.probe`. */
export function installProbe(barcodeBitCount) {
  const ROW_COUNT = 8;
  const context = new OffscreenCanvas(barcodeBitCount, ROW_COUNT).getContext("2d", {
    willReadFrequently: true,
  });
  context.imageSmoothingEnabled = false;
  context.globalCompositeOperation = "copy";

  /** Returns the barcode of a test picture, and the color in the middle of its left half. */
  function readPicture(image) {
    // An empty canvas draws nothing at all.
    context.clearRect(0, 0, barcodeBitCount, ROW_COUNT);
    context.drawImage(image, 0, 0, barcodeBitCount, ROW_COUNT);
    const bars = context
      .getImageData(0, 0, barcodeBitCount, 1)
      .data.filter((_, index) => index % 4 === 0);
    return {
      barcode: bars.reduce((sum, level, bit) => sum + (level > 128 ? 2 ** bit : 0), 0),
      pixel: [...context.getImageData(barcodeBitCount / 4, ROW_COUNT / 2, 1, 1).data],
    };
  }

  const probe = (window.probe = { pictures: [], analyser: null, readPicture });

  /** From now on, counts the display frames without a slot or with an empty one, and lists labels. */
  probe.watchSlots = () => {
    Object.assign(probe, { incompleteFrameCount: 0, labelChanges: [] });
    const inspectFrame = () => {
      const canvases = [...document.querySelectorAll("canvas")];
      const isEmpty = (canvas) => readPicture(canvas).pixel[3] === 0;
      if (canvases.length === 0 || canvases.some(isEmpty)) probe.incompleteFrameCount += 1;
      const labels = document.querySelector("main").textContent;
      if (labels !== probe.labelChanges.at(-1)) probe.labelChanges.push(labels);
      requestAnimationFrame(inspectFrame);
    };
    inspectFrame();
  };

  const { transferFromImageBitmap } = ImageBitmapRenderingContext.prototype;
  ImageBitmapRenderingContext.prototype.transferFromImageBitmap = function (bitmap) {
    probe.pictures.push({
      unixTimeMs: Date.now(),
      ...(bitmap ? readPicture(bitmap) : { barcode: null, pixel: [0, 0, 0, 0] }),
    });
    transferFromImageBitmap.call(this, bitmap);
  };

  const { connect } = AudioNode.prototype;
  AudioNode.prototype.connect = function (destination) {
    if (destination === this.context.destination) {
      if (probe.analyser?.context !== this.context) {
        const options = { fftSize: 16_384, smoothingTimeConstant: 0 };
        probe.analyser = new AnalyserNode(this.context, options);
      }
      connect.call(this, probe.analyser);
    }
    return connect.call(this, destination);
  };
}
