// Who may look at a workspace. There is nobody to share with on a cluster without accounts.

import { request } from "./api.js";
import { byId, reporting, say } from "./dom.js";

const audience = (reviewers) => (reviewers.includes("*") ? "every account" : reviewers.join(", "));

export class Sharing {
  // What the field was last filled with, so that a new listing does not wipe what is being typed.
  #filled;

  constructor(workspaces, changes) {
    Object.assign(this, { workspaces, changes });
    byId("share").onsubmit = reporting((event) => {
      event.preventDefault();
      return this.#share();
    });
  }

  show() {
    const { id, owner, reviewers } = this.workspaces.current ?? {};
    byId("sharing").hidden = !owner;
    if (!owner) return;
    if (this.#filled !== `${id} ${reviewers}`) byId("reviewers").value = reviewers.join(", ");
    this.#filled = `${id} ${reviewers}`;
    byId("shared").textContent =
      `Owned by ${owner}, and ${reviewers.length ? `shared with ${audience(reviewers)}` : "not shared"}.`;
  }

  async #share() {
    const reviewers = byId("reviewers")
      .value.split(/[\s,]+/)
      .filter(Boolean);
    await request("PATCH", `/workspaces/${this.workspaces.id}`, { body: { reviewers } });
    await this.workspaces.list();
    say(
      reviewers.length
        ? `Shared with ${audience(reviewers)}. Send them this page's address.`
        : "No longer shared.",
    );
  }
}
