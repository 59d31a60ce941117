// The unsaved changes to one host's layout.

import { findSubscription, getPublisher } from "./analysis.js";
import { formatList } from "./format.js";
import {
  createSlotName,
  findSlot,
  isEqual,
  mergeLayouts,
  replaceSlotSource,
  SOURCE_FIELDS,
} from "./layout-merge.js";
import { findRegionError } from "./views/region-fields.js";

/** @import { Layout } from "../common/protocol.js" */
/** @import { Session } from "./session.js" */
/** @import { Manifest } from "./types.js" */
/** @typedef {{slotName: string, track: string, hasChanged: (manifest: Manifest) => boolean}} SourceChange */

export class LayoutDraft {
  /** @type {Layout} What the editor shows and changes. */
  layout = { slots: [], background: null };
  /** @type {string[]} The changed values that someone else has changed too. */
  conflicts = [];
  selectedName = "";
  /** The saved layout from which `layout` started. */
  #base = structuredClone(this.layout);
  /** @type {Set<{layout: Layout, sourceChange?: SourceChange}>} What `layout` was at each click whose save has not ended. */
  #pendingSaves = new Set();
  #session;
  #host;

  /**
   * @param {Session} session
   * @param {string} host
   */
  constructor(session, host) {
    this.#session = session;
    this.#host = host;
  }

  isModified() {
    return !isEqual(this.layout, this.#base);
  }

  /** @param {Manifest} [manifest] */
  findSavedLayout(manifest = this.#session.state.manifest) {
    return manifest.hosts.find(({ host }) => host === this.#host)?.layout;
  }

  /** Returns why the draft cannot be saved, if it cannot. */
  findError() {
    if (!this.findSavedLayout()) return `${this.#host} is no longer in the session`;
    const errors = this.layout.slots.flatMap(({ name, region, crop }) => {
      const [regionError, cropError] = [findRegionError(region), crop && findRegionError(crop)];
      return [
        regionError && `"${name}": ${regionError}`,
        cropError && `"${name}": crop ${cropError}`,
      ];
    });
    return errors.find(Boolean);
  }

  /** Takes in the changes of others, unless they conflict with the draft. */
  mergeSavedLayout() {
    const saved = this.findSavedLayout();
    if (!saved || this.#pendingSaves.size > 0) return;
    this.#renameNewSlots(this.layout, saved);
    const { layout, conflicts } = mergeLayouts(this.#base, this.layout, saved);
    this.conflicts = conflicts;
    if (conflicts.length === 0) [this.#base, this.layout] = [saved, layout];
  }

  /**
   * Renames each new slot of `draft` whose name someone else has given to another new slot.
   *
   * @param {Layout} draft
   * @param {Layout} saved
   */
  #renameNewSlots(draft, saved) {
    const layouts = [this, ...this.#pendingSaves].map(({ layout }) => layout);
    for (const slot of draft.slots) {
      const { name } = slot;
      if (findSlot(this.#base, name) || isEqual(findSlot(saved, name) ?? slot, slot)) continue;
      const newName = createSlotName(this.#base, saved, ...layouts);
      for (const layout of layouts) Object.assign(findSlot(layout, name) ?? {}, { name: newName });
      for (const { sourceChange } of this.#pendingSaves)
        if (sourceChange?.slotName === name) sourceChange.slotName = newName;
      if (this.selectedName === name) this.selectedName = newName;
    }
  }

  /**
   * Saves the changes made so far. Later ones stay in the draft, also if the save has to wait.
   *
   * @param {SourceChange} [sourceChange] Enters the draft only once it is saved.
   */
  async saveChanges(sourceChange) {
    const error = this.findError();
    if (error) throw new Error(`Not saved: ${error}`);
    const pendingSave = { layout: structuredClone(this.layout), sourceChange };
    this.#pendingSaves.add(pendingSave);
    try {
      await this.#session.enqueueWrite(() => this.#saveSnapshot(pendingSave.layout, sourceChange));
    } finally {
      this.#pendingSaves.delete(pendingSave);
    }
  }

  /**
   * @param {Layout} snapshot
   * @param {SourceChange} [sourceChange]
   */
  async #saveSnapshot(snapshot, sourceChange) {
    let sent = snapshot;
    const isSaved = await this.#session.saveChange((manifest) => {
      const change = this.#buildChange(manifest, snapshot, sourceChange);
      sent = change.layout;
      return change;
    });
    if (!isSaved) return;
    this.#base = sent;
    for (const copy of [this, ...this.#pendingSaves])
      copy.layout = mergeLayouts(snapshot, copy.layout, sent).layout;
  }

  /**
   * Call it at the click on `track`.
   *
   * @param {string} slotName
   * @param {string} track
   * @returns {SourceChange}
   */
  createSourceChange(slotName, track) {
    const hasChanged = this.#session.watchValue((manifest) => {
      const slot = findSlot(this.findSavedLayout(manifest), slotName);
      return slot && [slot.source, ...SOURCE_FIELDS.map((field) => slot[field])];
    });
    return { slotName, track, hasChanged };
  }

  /**
   * @param {Manifest} manifest
   * @param {Layout} snapshot
   * @param {SourceChange} [sourceChange]
   */
  #buildChange(manifest, snapshot, sourceChange) {
    const host = this.#host;
    const saved = this.findSavedLayout(manifest);
    if (!saved) throw new Error(`Not saved: ${host} is no longer in the session`);
    this.#renameNewSlots(snapshot, saved);
    const { layout, conflicts } = mergeLayouts(this.#base, snapshot, saved);
    const operations = [];
    if (sourceChange) {
      const { slotName, track, hasChanged } = sourceChange;
      const slot = findSlot(layout, slotName);
      if (!slot) throw new Error(`Not saved: the slot "${slotName}" was removed`);
      if (slot.source !== track && findSlot(this.#base, slotName) && hasChanged(manifest))
        conflicts.push(`the source of "${slotName}"`);
      Object.assign(slot, replaceSlotSource(slot, track));
      if (getPublisher(track) !== host && !findSubscription(manifest, host, track))
        operations.push({ op: "subscribe", host, track });
    }
    if (!isEqual(layout, saved)) operations.push({ op: "set_layout", host, layout });
    const question =
      conflicts.length > 0 &&
      `Someone else has changed ${formatList([...new Set(conflicts)], 5)} in the layout of ${host}. Replace their change?`;
    return { layout, operations, question, questionSubject: saved };
  }
}
