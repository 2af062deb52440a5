// The open draft, on the map and in its panel.

import { idText } from "./api.js";
import { byId, onClick, reporting, reveal, say } from "./dom.js";
import { Draft } from "./draft.js";
import { isLine, rounded } from "./geometry.js";
import { Handles } from "./handles.js";

const WAIT = "Wait until the workspace has opened.";
const SAVE_FIRST = "Save or close this feature first.";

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
  #isSplitting = false;
  // Counts what has made a selection that is still loading out of date.
  #turn = 0;

  constructor(map, layers, refusals) {
    Object.assign(this, { layers, refusals });
    const snap = ({ pixel, originalEvent }) =>
      this.#draft && !this.#isReadOnly && !originalEvent.shiftKey ? layers.snap(pixel, this.#draft) : undefined;
    const reshape = (geometry) => {
      this.#draft?.reshape(geometry);
      this.#show();
    };
    this.#handles = new Handles(map, reshape, snap);
    const click = reporting((event) => {
      if (this.#draft?.isSketch) return this.#addVertex(snap(event) ?? rounded(event.coordinate));
      return this.#isSplitting ? this.#split(event.pixel) : this.#select(event.pixel);
    });
    // A click with Alt removes a vertex.
    map.onClick((event) => void (event.originalEvent.altKey || click(event)));
    for (const button of document.querySelectorAll("[data-draw]"))
      button.onclick = () => this.#draw(button.dataset.draw);
    byId("target").onchange = () => this.#retarget();
    onClick("save", () => this.#write((draft) => draft.save(), "Saved.", "Not saved"));
    onClick("delete", () => this.#delete());
    onClick("split", () => {
      this.#isSplitting = !this.isUnsaved;
      say(this.#isSplitting ? "Click the line where it is to be split." : SAVE_FIRST);
    });
    onClick("show-history", () => this.onHistory(this.#draft.collection, this.#draft.id));
    byId("undo").onclick = () => {
      this.#draft.undo();
      this.#show();
    };
    onClick("close", () => this.askToClose());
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

  // False if there is unsaved work, and the user wants to keep it.
  askToClose() {
    const question = this.#draft?.isUnsettled
      ? "The last change to this feature may or may not have been saved. Close it anyway?"
      : "Drop the unsaved changes to this feature?";
    if (this.isUnsaved && !confirm(question)) return false;
    this.#open(null);
    return true;
  }

  // Opens no feature until `opening` has settled.
  async waitFor(opening) {
    this.#awaited++;
    byId("waiting").hidden = false;
    try {
      return await opening;
    } finally {
      byId("waiting").hidden = --this.#awaited === 0;
    }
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
    byId("properties").value = draft?.text ?? "";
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
    this.#handles.show(draft?.geometry, this.#isReadOnly);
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

  #addVertex(position) {
    this.#draft.addVertex(position);
    this.#show();
  }

  async #select(pixel) {
    if (this.#awaited) return say(WAIT, true);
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
    if (this.isUnsaved) return say(SAVE_FIRST);
    const halves = this.#handles.cutAt(pixel);
    if (!halves) return say("Click on the line, between its ends.");
    this.#isSplitting = false;
    const { ids } = this.layers.collections.find(({ id }) => id === this.#draft.collection) ?? {};
    await this.#write((draft) => draft.split(halves, ids === "client"), "Split in two.", "Not split");
  }

  // On the live map, the history is the way back.
  async #delete() {
    const [{ collection, id }, root] = [this.#draft, this.layers.root];
    if (!root && !confirm("Delete this feature from the live map, for everyone?")) return;
    await this.#write((draft) => draft.delete(), "Deleted.", "Not deleted", true);
    if (!root) await this.onHistory(collection, id);
  }

  async #write(action, done, undone, isDeleted = false) {
    const draft = this.#typed();
    const { geometry } = draft;
    say("Sending…");
    const writing = action(draft);
    this.#show();
    const isWritten = await this.refusals
      .of(writing, draft, undone)
      .catch((error) => {
        throw error.status ? new Error(`${undone}: ${error.message.replace(/^write 0: /, "")}`) : error;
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
