// Which map the page is on, and the life of a workspace.
//
// Entering one takes no request, so the map that the chooser names is always the one that is read and written.

import { account, learnAccount } from "./account.js";
import { get, isPassing, newRetryKey, request } from "./api.js";
import { byId, onClick, reporting, say } from "./dom.js";
import { OwnEdits } from "./own-edits.js";
import { persistent } from "./persistent.js";

export class Workspaces {
  onEnter = () => {};
  // Called when the page has gone to another map.
  onSwitch = () => {};
  // Called when `current` may have changed.
  onDescribe = () => {};

  // Empty on the live map.
  #id = "";
  // The open workspaces by id, as the server describes them.
  #known = new Map();
  #retryKeys = new Map();

  constructor(layers, editor, clashes, refusals) {
    Object.assign(this, { layers, editor, clashes, refusals });
    byId("workspace").onchange = (event) => this.enter(event.target.value);
    byId("open").onsubmit = reporting((event) => {
      event.preventDefault();
      return this.#open(event.target);
    });
    onClick("watch", async () =>
      say(`Watching ${await layers.watch()} features and the space between them.`),
    );
    onClick("commit", () => this.#commit());
    onClick("discard", () => this.#discard());
    this.#show();
  }

  get id() {
    return this.#id;
  }

  // Undefined on the live map, and until the workspace has been listed.
  get current() {
    return this.#known.get(this.#id);
  }

  // Whether this is someone else's workspace, which the user may only look at.
  get isGuest() {
    const owner = this.current?.owner;
    return Boolean(owner) && owner !== account.name && !account.admin;
  }

  get hasUnsavedWork() {
    return this.editor.isUnsaved || this.clashes.hasAnswers;
  }

  // False if the user would rather stay with their unsaved work.
  enter(id) {
    const willing = id === this.#id || this.#askToLeave();
    if (willing && id !== this.#id) {
      this.#id = id;
      this.layers.enter(id && `/workspaces/${id}`);
      this.onSwitch();
      this.list();
    }
    this.#show();
    this.onEnter();
    return willing;
  }

  list = persistent("The workspaces are not listed", async (signal) => {
    const [{ workspaces }] = await Promise.all([get("/workspaces", { signal }), learnAccount(signal)]);
    signal.throwIfAborted();
    this.#known = new Map(workspaces.map((one) => [one.id, one]));
    if (this.#id && !this.#known.has(this.#id))
      this.#ended(
        this.#id,
        `That workspace is no longer open${account.name ? ", or is not shared with you" : ""}.`,
      );
    this.#show();
  });

  #askToLeave() {
    if (this.clashes.hasAnswers && !confirm("Drop your answers to the clashes?")) return false;
    if (!this.editor.askToClose()) return false;
    this.clashes.clear();
    return true;
  }

  // Unsaved work stays on show where it was made. It never moves to the live map.
  #ended(id, news) {
    if (id !== this.#id) return say(news);
    this.clashes.clear();
    if (this.editor.isUnsaved) return say(`${news} The open feature can no longer be saved in it.`, true);
    this.enter("");
    say(`${news} This is the live map.`);
  }

  #show() {
    const label = ({ name, owner }) => (owner && owner !== account.name ? `${name} (${owner})` : name);
    const names = new Map([["", "Live map"], ...[...this.#known].map(([id, one]) => [id, label(one)])]);
    if (!names.has(this.#id)) names.set(this.#id, `Workspace ${this.#id}`);
    byId("workspace").replaceChildren(...[...names].map(([id, name]) => new Option(name, id)));
    byId("workspace").value = this.#id;
    byId("workspace-actions").hidden = !this.#id;
    document.body.classList.toggle("guest", this.isGuest);
    this.onDescribe();
  }

  // Makes a workspace by a POST, and enters it. False if the page is not in it, as when the user would rather
  // stay with their unsaved work.
  async make(path, body) {
    if (!this.#askToLeave()) return false;
    const made = await this.editor.waitFor(this.#post(path, body)).catch((error) => {
      if (!isPassing(error)) this.#retryKeys.delete(path);
      const place = this.#id ? "in the same workspace" : "on the live map";
      error.message = `You are still ${place}: ${error.message}`;
      throw error;
    });
    this.#retryKeys.delete(path);
    this.#known.set(made.id, made);
    if (!this.enter(made.id)) return false;
    await this.layers.load();
    return this.#id === made.id;
  }

  // A repeat gets the workspace that the first try made, even if that has ended since.
  async #post(path, body) {
    const send = async () =>
      (await request("POST", path, { body, headers: { "Idempotency-Key": this.#retryKeys.get(path) } })).json;
    if (this.#retryKeys.has(path)) {
      const made = await send();
      const { workspaces } = await get("/workspaces", { isUrgent: true });
      if (workspaces.some((one) => one.id === made.id)) return made;
    }
    this.#retryKeys.set(path, newRetryKey());
    return send();
  }

  async #open(form) {
    if (!(await this.make("/workspaces", { name: form.elements.name.value }))) return;
    form.reset();
    say("Edits here are private until you commit.");
  }

  async #commit() {
    if (this.editor.isOpen) throw new Error("Save or close the open feature first.");
    const id = this.#id;
    const { root, ownEdits } = this.layers;
    const edits = await OwnEdits.of(root).catch(() => []); // They are only to be drawn.
    try {
      await this.refusals.of(request("POST", `${root}/commit`), this, "Not committed");
      ownEdits.note(edits);
    } catch (error) {
      this.list(); // An approval may have ended.
      const needsRebase = error.status === 409 || error.problem?.code === "collection-deleted";
      if (needsRebase && id === this.#id) return this.clashes.offerRebase(error.message);
      throw error;
    }
    this.#ended(id, "Committed.");
  }

  async #discard() {
    const id = this.#id;
    if (!confirm(`Discard "${byId("workspace").selectedOptions[0].text}" and all its edits?`)) return;
    if (!this.editor.askToClose()) return;
    await request("DELETE", this.layers.root);
    this.#ended(id, "Discarded.");
  }
}
