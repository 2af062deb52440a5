// Which map the page is on, and the life of a workspace.
//
// Entering one takes no request, so the map that the chooser names is always the one that is read and written.

import { account } from "./account.js";
import { get, isPassing, newRetryKey, request, same, unlessAbsent } from "./api.js";
import { byId, onClick, reporting, say } from "./dom.js";
import { OwnEdits } from "./own-edits.js";
import { persistent, repeatedly } from "./persistent.js";

const POLL_MILLISECONDS = 5000;
const LANDED = "That workspace has been committed.";

async function hasLanded(id, signal) {
  const described = await get(`/workspaces/${id}`, { signal }).catch((error) => {
    if (isPassing(error)) throw error;
  });
  return described?.state === "committed";
}

// What became of a workspace that is not listed as open.
async function fateOf(id, signal) {
  if (await hasLanded(id, signal)) return LANDED;
  return `That workspace is no longer open${account.name ? ", or is not shared with you" : ""}.`;
}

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

  constructor(layers, editor, clashes, refusals, changes) {
    Object.assign(this, { layers, editor, clashes, refusals, changes });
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
    // Listing anew would close the chooser under the user's hand.
    repeatedly(POLL_MILLISECONDS, async () => {
      const { workspaces } = await get("/workspaces");
      const others = (all) => all.filter(({ id }) => id !== this.#id).map(({ id, name }) => `${id} ${name}`).sort();
      if (!same(others(workspaces), others([...this.#known.values()]))) await this.list();
    });
    this.#show();
  }

  get id() {
    return this.#id;
  }

  // Undefined on the live map, and until the workspace has been listed.
  get current() {
    return this.#known.get(this.#id);
  }

  // Whether the user may share and discard it.
  get isInCharge() {
    const owner = this.current?.owner;
    return !owner || owner === account.name || account.admin;
  }

  // Whether this is someone else's workspace, which the user may only look at.
  get isGuest() {
    return !this.isInCharge && !this.current.editors.includes(account.name);
  }

  get hasUnsavedWork() {
    return this.editor.isUnsaved || this.clashes.hasAnswers;
  }

  // False if the user would rather stay with their unsaved work.
  enter(id) {
    const willing = id === this.#id || this.#mayLeave();
    this.#go(willing ? id : this.#id);
    return willing;
  }

  list = persistent("The workspaces are not listed", async (signal) => {
    const { workspaces } = await get("/workspaces", { signal });
    const isGone = this.#id && !workspaces.some((one) => one.id === this.#id);
    const news = isGone && (await fateOf(this.#id, signal));
    signal.throwIfAborted();
    this.#known = new Map(workspaces.map((one) => [one.id, one]));
    if (news) this.#ended(this.#id, news);
    this.#show();
  });

  #mayLeave(keepsDraft) {
    if (this.clashes.hasAnswers && !confirm("Drop your answers to the clashes?")) return false;
    return keepsDraft || this.editor.mayClose();
  }

  #go(id, keepsDraft) {
    if (id !== this.#id) {
      const root = id && `/workspaces/${id}`;
      if (keepsDraft) this.editor.moveTo(root);
      else this.editor.close();
      this.clashes.clear();
      this.#id = id;
      this.layers.enter(root);
      this.onSwitch();
      this.list();
    }
    this.#show();
    this.onEnter();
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
    byId("discard").hidden = byId("share").hidden = !this.isInCharge;
    document.body.classList.toggle("guest", this.isGuest);
    this.onDescribe();
  }

  // Makes a workspace by a POST, and enters it. False if the page is not in it, as when the user would rather
  // stay with their unsaved work. Nothing is dropped before the workspace is there.
  async make(path, body, keepsDraft) {
    if (!this.#mayLeave(keepsDraft)) return false;
    if (!this.editor.isUnsaved) this.editor.close();
    const made = await this.editor.waitFor(this.#post(path, body)).catch((error) => {
      if (!isPassing(error)) this.#retryKeys.delete(path);
      const place = this.#id ? "in the same workspace" : "on the live map";
      error.message = `You are still ${place}: ${error.message}`;
      throw error;
    });
    this.#retryKeys.delete(path);
    this.#known.set(made.id, made);
    this.#go(made.id, keepsDraft && this.editor.canMove);
    await this.layers.load();
    return this.#id === made.id;
  }

  // A repeat gets the workspace that the first try made, even if that has ended since.
  async #post(path, body) {
    const send = async (isRepeat) => {
      const headers = { "Idempotency-Key": this.#retryKeys.get(path) };
      return (await request("POST", path, { body, headers, isRepeat })).json;
    };
    if (this.#retryKeys.has(path)) {
      const made = await send(true);
      const { workspaces } = await get("/workspaces", { isUrgent: true });
      if (workspaces.some((one) => one.id === made.id)) return made;
    }
    this.#retryKeys.set(path, newRetryKey());
    return send();
  }

  async #open(form) {
    if (!(await this.make("/workspaces", { name: form.elements.name.value }, this.editor.canMove))) return;
    form.reset();
    say("Edits here are private until you commit.");
  }

  async #commit() {
    if (this.editor.isOpen) throw new Error("Save or close the open feature first.");
    const id = this.#id;
    const { root, ownEdits } = this.layers;
    const edits = await OwnEdits.of(root).catch(() => []); // They are only to be drawn.
    const shown = await this.changes.proof().catch((error) => (error.status === 410 ? this.#refuseUnlisted(id) : unlessAbsent(error)));
    if (await this.changes.check().catch(unlessAbsent)) await this.#refuseUnlisted(id);
    try {
      const commit = (headers) => request("POST", `${root}/commit`, { body: { shown }, headers });
      await this.refusals.of(commit, this, "Not committed");
      ownEdits.note(edits);
    } catch (error) {
      this.list(); // An approval may have ended.
      // The page may have seen the landing while it waited in vain for the reply.
      if (id !== this.#id && isPassing(error) && (await hasLanded(id).catch(() => false))) return say(LANDED);
      if (error.status === 412) await this.#refuseUnlisted(id);
      // To mend those, the user may need what colleagues have added since the base.
      const isAboutOthers = error.violations?.some(({ rule }) => ["joints", "reference"].includes(rule));
      const needsRebase = isAboutOthers || error.status === 409 || error.problem?.code === "collection-deleted";
      if (needsRebase && id === this.#id) return this.clashes.offerRebase(error.message);
      throw error;
    }
    this.#ended(id, "Committed.");
  }

  async #refuseUnlisted(id) {
    if (id === this.#id) await this.changes.open();
    throw new Error("Not committed: the workspace has changed since. Look over the changes again.");
  }

  async #discard() {
    const [id, root, name] = [this.#id, this.layers.root, byId("workspace").selectedOptions[0].text];
    const described = account.name && (await get(root, { isUrgent: true }).catch(unlessAbsent));
    const others = described?.authors.filter((author) => author !== account.name).join(", ");
    if (!confirm(`Discard "${name}" and all its edits${others ? `, also those by ${others}` : ""}?`)) return;
    if (id === this.#id && !this.editor.askToClose()) return;
    await request("DELETE", root);
    this.#ended(id, "Discarded.");
  }
}
