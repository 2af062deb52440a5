// Who may look at a workspace, and who has approved it. Both need a cluster with accounts.

import { account } from "./account.js";
import { request } from "./api.js";
import { byId, onClick, reporting, say } from "./dom.js";

const audience = (reviewers) => (reviewers.includes("*") ? "every account" : reviewers.join(", "));

export class Sharing {
  // What the field was last filled with, so that a new listing does not wipe what is being typed.
  #filled;
  // The workspace whose list was replaced by a refused approval, and so may not have been read.
  #replaced;

  constructor(workspaces, changes) {
    Object.assign(this, { workspaces, changes });
    byId("share").onsubmit = reporting((event) => {
      event.preventDefault();
      return this.#share();
    });
    onClick("approve", () => this.#approve());
    onClick("withdraw", async () => {
      await request("DELETE", `/workspaces/${workspaces.id}/approval`);
      await workspaces.list();
      say("The approval is withdrawn.");
    });
  }

  show() {
    const { id, owner, reviewers, approvedBy } = this.workspaces.current ?? {};
    const canApprove = owner && owner !== account.name && !account.reader && !approvedBy && this.changes.shown;
    byId("approve").hidden = !canApprove;
    byId("approval").hidden = !approvedBy;
    byId("approved").textContent = `Approved by ${approvedBy}`;
    byId("withdraw").hidden = this.workspaces.isGuest && approvedBy !== account.name;
    byId("sharing").hidden = !owner;
    if (!owner) return;
    if (this.#filled !== `${id} ${reviewers}`) byId("reviewers").value = reviewers.join(", ");
    this.#filled = `${id} ${reviewers}`;
    byId("shared").textContent =
      `Owned by ${owner}, and ${reviewers.length ? `shared with ${audience(reviewers)}` : "not shared"}.`;
  }

  // The server approves exactly what the list on show holds, or nothing.
  async #approve() {
    const { id } = this.workspaces;
    if (this.#replaced === id && !confirm("The list has changed. Approve the changes that it shows now?"))
      return;
    this.#replaced = undefined;
    try {
      await request("POST", `/workspaces/${id}/approval`, { body: { shown: this.changes.shown } });
    } catch (error) {
      if (error.status !== 412) throw error;
      this.#replaced = id;
      await this.changes.open();
      throw new Error("Not approved: the workspace has changed since. Look over the changes again.");
    }
    await this.workspaces.list();
    say("Approved. Any further change ends the approval.");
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
