// The scripts of this directory run as classic scripts, and share these through `globalThis`.

declare function createCamera(): MediaStreamTrack;
declare class MediaStreamTrackGenerator extends MediaStreamTrack {
  constructor(options: { kind: "video" });
  readonly writable: WritableStream<VideoFrame>;
}
