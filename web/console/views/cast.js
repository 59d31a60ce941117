// Invites a guest, and lets two hosts exchange their seats.

import { createElement } from "../../common/dom.js";
import { createForm, createWriteButton } from "../buttons.js";
import { isSeatChange } from "../conflicts.js";
import { createBox, createField, setOptions } from "../elements.js";
import { buildSeatSwap, listAmbiguousTracks } from "../seats.js";
import { getTallies } from "../tally.js";

/** @import { Manifest, View } from "../types.js" */

/** The tracks of a new guest, which can thus test its devices before it has a seat. */
const GUEST_TRACKS = [
  { name: "camera", kind: "video", bitrate_bps: 3_000_000 },
  { name: "voice", kind: "audio", bitrate_bps: 64_000 },
];
/** This tab shows no seats, so a producer may not know of another's swap for this long. */
const SEAT_CONFLICT_AGE_US = 60_000_000;

/**
 * @param {import("../session.js").Session} session
 * @returns {View}
 */
export function createCastView(session) {
  const nameInput = createElement("input", { required: true });
  const [incoming, outgoing] = [0, 1].map(() => createElement("select", { required: true }));
  const downloads = createBox("toolbar");

  function inviteGuest() {
    const host = nameInput.value.trim();
    return session.enqueueWrite(async () => {
      const isSaved = await session.saveChange((manifest) => buildGuestChange(manifest, host));
      if (!isSaved) return;
      const file = new Blob([`${await session.createInvitation(host)}\n`]);
      const download = `${host}.trackmesh`;
      const link = createElement("a", { href: URL.createObjectURL(file), download }, download);
      downloads.replaceChildren("Send this secret file to the guest:", link);
      link.click();
    });
  }

  function swapSeats() {
    const [first, second] = [incoming.value, outgoing.value];
    if (first === second) throw new Error(`Choose two different hosts, not ${first} twice`);
    const hasChanged = session.watchValue(({ hosts, subscriptions }) => [
      hosts.filter(({ host }) => host === first || host === second),
      subscriptions.filter(({ host }) => host === first || host === second),
    ]);
    return session.enqueueWrite(() =>
      session.saveChange(async (manifest) => {
        const missing = [first, second].find((it) => !listPerformers(manifest).includes(it));
        if (missing) throw new Error(`Not saved: ${missing} is no longer a performer`);
        const hasConflict = await session.hasRecentConflict(manifest, SEAT_CONFLICT_AGE_US, (it) =>
          isSeatChange(it, [first, second]),
        );
        const operations = buildSeatSwap(manifest, first, second);
        const tallies = getTallies(session.state);
        const sentences = [
          ...(hasConflict || hasChanged(manifest)
            ? [`Someone else has just changed what ${first} or ${second} shows.`]
            : []),
          ...listAmbiguousTracks(manifest, operations)
            .filter(({ existing }) => !tallies.get(existing)?.sourceFault)
            .map(
              ({ added, existing }) =>
                `This adds ${added}. If OBS or ffmpeg sends ${existing}, its URL must name that track, or it is refused when it reconnects.`,
            ),
        ];
        return {
          operations,
          question: sentences.length > 0 && `${sentences.join(" ")} Swap their seats?`,
        };
      }),
    );
  }

  return {
    element: createBox(
      "",
      createElement("h2", {}, "Invite"),
      createForm(createWriteButton(session, "Invite", inviteGuest), createField("Name", nameInput)),
      downloads,
      createElement("h2", {}, "Seats"),
      createForm(
        createWriteButton(session, "Swap seats", swapSeats),
        createField("Put", incoming),
        createField("In the seat of", outgoing),
      ),
      createBox("hint", "The two exchange their slots, voices and layouts, now and in all scenes."),
    ),
    update() {
      const performers = listPerformers(session.state.manifest);
      for (const select of [incoming, outgoing]) setOptions(select, performers);
    },
  };
}

/** @param {Manifest} manifest */
function listPerformers(manifest) {
  return manifest.hosts.filter(({ role }) => role === "performer").map(({ host }) => host);
}

/**
 * @param {Manifest} manifest
 * @param {string} host
 */
function buildGuestChange(manifest, host) {
  if (manifest.hosts.some((entry) => entry.host === host)) {
    const question = `${host} exists. A new invitation revokes the earlier one and disconnects ${host}. Continue?`;
    return { operations: [], question };
  }
  const tracks = GUEST_TRACKS.map(({ name, ...track }) => {
    return { op: "add_track", track: `${host}/${name}`, ...track };
  });
  return { operations: [{ op: "add_host", host }, ...tracks] };
}
