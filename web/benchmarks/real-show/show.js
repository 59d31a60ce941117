// The hosts and scenes of the show.

export const HOST_NAMES = ["aoi", "ren", "luna", "sora", "mika", "yuki", "hana", "kai"];
export const CANVAS_SIZE = { width: 1920, height: 1080 };
/** A picture's barcode is its host's index times this, plus its frame number. */
export const FRAME_NUMBER_RANGE = 1024;

/** `size`, `x` and `y` are in sixths of the canvas. */
const createSlot = (host, size, x, y) => ({ host, size: size / 6, x: x / 6, y: y / 6 });

/** By scene, a function from the other hosts, in order after the viewer, to the viewer's slots. */
const SCENES = {
  talk: (others) =>
    others.map((host, index) => createSlot(host, 2, (index % 3) * 2, Math.floor(index / 3) * 2)),
  featured: (others) =>
    others
      .toSorted()
      .map((host, index) =>
        index === 0 ? createSlot(host, 4, 0, 0) : createSlot(host, 1, index - 1, 5),
      ),
  // The next two replace each other's subscriptions.
  solo: (others) => [createSlot(others[0], 6, 0, 0)],
  game: (others) => [
    createSlot(others[1], 4, 0, 0),
    ...others.slice(2, 5).map((host, index) => createSlot(host, 2, 4, index * 2)),
    ...others.slice(5).map((host, index) => createSlot(host, 1, index, 5)),
  ],
};
export const SCENE_NAMES = Object.keys(SCENES);

export function listSlots(scene, viewer) {
  const index = HOST_NAMES.indexOf(viewer);
  return SCENES[scene]([...HOST_NAMES.slice(index + 1), ...HOST_NAMES.slice(0, index)]);
}

function buildSceneHost(scene, viewer) {
  const slots = listSlots(scene, viewer);
  const tracks = slots.flatMap(({ host }) => [`${host}/camera`, `${host}/voice`]);
  const slotTables = slots.map(
    ({ host, size, x, y }) =>
      `{ name = "${host}", label = "${host}", source = "${host}/camera", ` +
      `region = { x = ${x}, y = ${y}, width = ${size}, height = ${size} } }`,
  );
  return `[scenes.${scene}.${viewer}]
subscriptions = ${JSON.stringify(tracks)}
layout.slots = [${slotTables.join(", ")}]`;
}

export function buildShowFile() {
  const hosts = HOST_NAMES.map(
    (host) => `[hosts.${host}.tracks]
camera = { kind = "video", bitrate = "3 Mbps" }
voice = { kind = "audio", bitrate = "64 kbps" }`,
  );
  const scenes = SCENE_NAMES.flatMap((scene) =>
    HOST_NAMES.map((viewer) => buildSceneHost(scene, viewer)),
  );
  return [...hosts, ...scenes].join("\n");
}
