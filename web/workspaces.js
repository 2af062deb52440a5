// Which map the page is on, and the life of a workspace.
//
// Entering one takes no request, so the map that the chooser names is always the one that is read and written.

import { get, newRetryKey, request } from "./api.js";
import { byId, onClick, reporting, say } from "./dom.js";
import { persistent } from "./persistent.js";

export class Workspaces {
  onEnter = () => {};

  // Empty on the live map.
  #id = "";
  #names = new Map();
  #openingKey = newRetryKey();

  constructor(layers, editor, clashes) {
    Object.assign(this, { layers, editor, clashes });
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

  get hasUnsavedWork() {
    return this.editor.isUnsaved || this.clashes.hasAnswers;
  }

  // False if the user would rather stay with their unsaved work.
  enter(id) {
    const willing = id === this.#id || this.#askToLeave();
    if (willing && id !== this.#id) {
      this.#id = id;
      this.layers.enter(id && `/workspaces/${id}`);
      this.list();
    }
    this.#show();
    this.onEnter();
    return willing;
  }

  list = persistent("The workspaces are not listed", async (signal) => {
    const { workspaces } = await get("/workspaces", { signal });
    signal.throwIfAborted();
    this.#names = new Map(workspaces.map(({ id, name }) => [id, name]));
    if (this.#id && !this.#names.has(this.#id)) this.#ended(this.#id, "That workspace is no longer open.");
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
    const names = new Map([["", "Live map"], ...this.#names]);
    if (!names.has(this.#id)) names.set(this.#id, `Workspace ${this.#id}`);
    byId("workspace").replaceChildren(...[...names].map(([id, name]) => new Option(name, id)));
    byId("workspace").value = this.#id;
    byId("workspace-actions").hidden = !this.#id;
  }

  async #open(form) {
    if (!this.#askToLeave()) return;
    const body = { name: form.elements.name.value };
    const { json } = await request("POST", "/workspaces", {
      body,
      headers: { "Idempotency-Key": this.#openingKey },
    });
    this.#openingKey = newRetryKey();
    this.#names.set(json.id, json.name);
    form.reset();
    if (!this.enter(json.id)) return;
    await this.layers.load();
    say("Edits here are private until you commit.");
  }

  async #commit() {
    if (this.editor.isOpen) throw new Error("Save or close the open feature first.");
    const id = this.#id;
    try {
      await request("POST", `${this.layers.root}/commit`);
    } catch (error) {
      if (error.status === 409 && id === this.#id) return this.clashes.load();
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
