// The open draft, on the map and in its panel.

import { idText } from "./api.js";
import { byId, onClick, reporting, reveal, say } from "./dom.js";
import { Draft } from "./draft.js";
import { isLine, rounded } from "./geometry.js";
import { Handles } from "./handles.js";
import { repeatedly } from "./persistent.js";

const POLL_MILLISECONDS = 2000;
const WAIT = "Wait until the workspace has opened.";
const SAVE_FIRST = "Save or close this feature first.";
const FATES = {
  changed: "This feature was changed after you opened it.",
  deleted: "This feature was deleted after you opened it.",
  hidden: "Its collection has been deleted, or you may no longer read it.",
  remade: "Its collection has been made anew since this workspace began.",
};

export class Editor {
  // Called when a feature has been written.
  onWrite = () => {};
  // Called with a collection and an id.
  onHistory = () => {};

  #draft = null;
  // The workspaces that are being opened. A draft that began now would belong to the map that is being left.
  #awaited = 0;
  #handles;
  #isReadOnly = false;
  // Whether a split is on its way, so that the map still shows the whole line.
  #isCut = false;
  // Counts what has made a selection that is still loading out of date.
  #turn = 0;

  constructor(map, layers, refusals) {
    Object.assign(this, { layers, refusals });
    const snap = ({ pixel, originalEvent }) =>
      this.#draft && !this.#isReadOnly && !originalEvent.shiftKey ? layers.snap(pixel, this.#draft) : undefined;
    const reshape = (geometry, snapped) => {
      this.#draft?.noteSnap(snapped);
      this.#draft?.reshape(geometry);
      this.#show();
    };
    this.#handles = new Handles(map, reshape, snap);
    const click = reporting((event) => {
      if (this.#awaited) return say(WAIT, true);
      if (this.#isCut) return undefined;
      if (this.#draft?.isSketch) return this.#addVertex(snap(event), event.coordinate);
      return this.#isSplitting ? this.#split(event.pixel) : this.#select(event.pixel);
    });
    // A click with Alt removes a vertex.
    map.onClick((event) => void (event.originalEvent.altKey || click(event)));
    for (const button of document.querySelectorAll("[data-draw]"))
      button.onclick = () => this.#draw(button.dataset.draw);
    byId("target").onchange = () => this.#retarget();
    onClick("save", () => this.#write((draft) => draft.save(this.#hasClientIds), "Saved.", "Not saved"));
    onClick("delete", () => this.#delete());
    onClick("split", () => {
      if (!this.#canSplit) return say(SAVE_FIRST);
      this.#isSplitting = !this.#isSplitting;
      say(this.#isSplitting ? "Click the line where it is to be split." : "");
    });
    addEventListener("keydown", ({ key }) => {
      if (key !== "Escape" || !this.#isSplitting) return;
      this.#isSplitting = false;
      say("");
    });
    onClick("show-history", () => this.onHistory(this.#draft.collection, this.#draft.id));
    byId("undo").onclick = () => {
      this.#draft.undo();
      this.#show();
    };
    onClick("close", () => this.askToClose());
    repeatedly(POLL_MILLISECONDS, async () => {
      const draft = this.#draft;
      const fate = await draft?.fate().catch((error) => {
        if (error.problem?.code !== "collection-deleted") throw error;
        return "remade";
      });
      if (draft === this.#draft) byId("fate").textContent = FATES[fate] ?? "";
    });
  }

  set isReadOnly(isReadOnly) {
    if (isReadOnly === this.#isReadOnly) return;
    this.#isReadOnly = byId("properties").readOnly = isReadOnly;
    this.#show();
  }

  get isOpen() {
    return Boolean(this.#draft);
  }

  get isUnsaved() {
    return Boolean(this.#typed()?.isUnsaved);
  }

  // Whether there is unsaved work on the live map that can go into a workspace instead.
  get canMove() {
    return this.isUnsaved && this.#draft.canMove;
  }

  moveTo(root) {
    this.refusals.forget(this.#draft);
    this.#draft.moveTo(root);
  }

  // False if there is unsaved work, and the user wants to keep it.
  mayClose() {
    const question = this.#draft?.isUnsettled
      ? "The last change to this feature may or may not have been saved. Close it anyway?"
      : "Drop the unsaved changes to this feature?";
    return !this.isUnsaved || confirm(question);
  }

  close() {
    this.#open(null);
  }

  askToClose() {
    if (!this.mayClose()) return false;
    this.close();
    return true;
  }

  // Opens and changes no feature until `opening` has settled.
  async waitFor(opening) {
    const count = (step) => {
      this.#awaited += step;
      byId("waiting").hidden = !this.#awaited;
      byId("feature").inert = this.#awaited > 0;
      this.#show();
    };
    count(1);
    try {
      return await opening;
    } finally {
      count(-1);
    }
  }

  // Whether the next click splits the line. The panel says so for as long.
  get #isSplitting() {
    return !byId("splitting").hidden;
  }

  set #isSplitting(isSplitting) {
    byId("splitting").hidden = !isSplitting;
  }

  get #canSplit() {
    return !this.isUnsaved || (this.#draft.isMaybeSplit && !this.#draft.isChanged);
  }

  get #hasClientIds() {
    return this.layers.collections.find(({ id }) => id === this.#draft.collection)?.ids === "client";
  }

  // The draft, with the text that the panel holds now.
  #typed() {
    if (this.#draft) this.#draft.text = byId("properties").value;
    return this.#draft;
  }

  #open(draft, hint = "") {
    this.#turn++;
    this.#isSplitting = false;
    if (this.#draft) this.refusals.forget(this.#draft);
    this.#draft = draft;
    if (draft) draft.seen = this.layers.seen;
    byId("properties").value = draft?.text ?? "";
    byId("fate").textContent = "";
    say(hint);
    this.#show();
  }

  #show() {
    const draft = this.#draft;
    const isNew = draft?.id === undefined;
    reveal("feature", Boolean(draft));
    byId("undo").disabled = !draft?.canUndo;
    byId("feature-title").textContent =
      draft && `${draft.collection}: ${isNew ? "new feature" : idText(draft.id)}`;
    byId("delete").hidden = byId("show-history").hidden = isNew;
    byId("split").hidden = isNew || draft.isSketch || !isLine(draft.geometry);
    byId("target").disabled = Boolean(draft?.isSketch && draft.isPlaced);
    this.#handles.show(draft?.geometry, this.#isReadOnly || this.#awaited > 0);
  }

  #draw(type) {
    if (this.#awaited) return say(WAIT, true);
    const collection = byId("target").value;
    if (!collection) return say("Choose a collection to draw in first.", true);
    if (!this.askToClose()) return;
    this.#open(new Draft(this.layers.root, collection, type), "Click the map to add vertices, then save.");
  }

  #retarget() {
    if (this.#draft && !this.#draft.isPlaced) this.#draft.collection = byId("target").value;
    this.#show();
  }

  #addVertex(snapped, pointer) {
    this.#draft.noteSnap(snapped);
    this.#draft.addVertex(snapped?.vertex ?? rounded(pointer));
    this.#show();
  }

  async #select(pixel) {
    if (this.isUnsaved) return say(SAVE_FIRST);
    this.#open(null);
    const turn = this.#turn;
    const found = await this.layers.pick(pixel);
    if (!found) return;
    const draft = await Draft.read(this.layers.root, found.collection, found.id);
    const hint = this.#isReadOnly ? "" : "Drag a vertex or an edge, or change the properties, then save.";
    if (turn === this.#turn) this.#open(draft, hint);
  }

  async #split(pixel) {
    if (!this.#canSplit) return say(SAVE_FIRST);
    const halves = this.#handles.cutAt(pixel);
    if (!halves) return say("Click on the line, between its ends.");
    this.#isSplitting = false;
    this.#isCut = true;
    const split = (draft) => draft.split(halves, this.#hasClientIds);
    await this.#write(split, "Split in two.", "Not split").finally(() => (this.#isCut = false));
  }

  // What a deletion does to the features that refer to it.
  #consequences(target) {
    const told = ({ id, references = {} }) =>
      Object.entries(references)
        .filter(([, { collection, onDelete }]) => collection === target && onDelete !== "refuse")
        .map(([field, { onDelete }]) =>
          `Features of ${id} that refer to it ${onDelete === "cascade" ? "are deleted too" : `lose their "${field}"`}.`,
        );
    return this.layers.collections.flatMap(told);
  }

  // On the live map, the history is the way back.
  async #delete() {
    const [{ collection, id }, root] = [this.#draft, this.layers.root];
    const question = ["Delete this feature from the live map, for everyone?", ...this.#consequences(collection)];
    if (!root && !confirm(question.join(" "))) return;
    await this.#write((draft) => draft.delete(), "Deleted.", "Not deleted", true);
    if (!root) await this.onHistory(collection, id);
  }

  async #write(action, done, undone, isDeleted = false) {
    const draft = this.#typed();
    const { geometry } = draft;
    say("Sending…");
    const write = (answers) => {
      draft.answers = answers;
      const writing = action(draft);
      this.#show();
      return writing;
    };
    const isWritten = await this.refusals
      .of(write, draft, undone)
      .catch((error) => {
        if (error.status === 409) this.layers.load(); // It shows a vertex that has moved.
        if (!error.status) throw error;
        const names = (error.problem?.conflicts ?? []).slice(0, 5).map(({ collection, id }) => `${collection} ${id}`);
        const advice = names.length ? ` (${names.join(", ")}). Look at that, and open the feature again.` : "";
        throw new Error(`${undone}: ${error.message.replace(/^write(s\[0]| 0): /, "")}${advice}`);
      })
      .finally(() => this.#show());
    if (!isWritten) {
      this.#open(null);
      return say("Nothing was changed, so there was nothing to save.");
    }
    const changedMeanwhile = draft === this.#draft && draft.isPlaced && this.isUnsaved;
    if (draft === this.#draft && !changedMeanwhile) this.#open(null);
    await this.onWrite([{ collection: draft.collection, geometry, isDeleted }]);
    say(changedMeanwhile ? "What you changed while it was being sent is not saved yet." : done);
  }
}
