// Who may look at a workspace, and who has approved it. Both need a cluster with accounts.

import { account } from "./account.js";
import { ensure, get, request } from "./api.js";
import { byId, onClick, reporting, say } from "./dom.js";

const audience = (reviewers) => (reviewers.includes("*") ? "every account" : reviewers.join(", "));

function access({ reviewers, editors }) {
  const parts = [
    editors.length && `can be edited by ${editors.join(", ")}`,
    reviewers.length && `shared with ${audience(reviewers)}`,
  ];
  return parts.filter(Boolean).join(", and ") || "not shared";
}

export class Sharing {
  // What the field was last filled with, so that a new listing does not wipe what is being typed.
  #filled;
  // The workspace whose list was replaced by a refused approval, and so may not have been read.
  #replaced;
  // The workspace that was last shown as approved.
  #approved;

  constructor(workspaces, changes) {
    Object.assign(this, { workspaces, changes });
    byId("share").onsubmit = reporting((event) => {
      event.preventDefault();
      return this.#share();
    });
    onClick("approve", () => this.#approve());
    onClick("withdraw", async () => {
      await ensure("DELETE", `/workspaces/${workspaces.id}/approval`);
      await workspaces.list();
      say("The approval is withdrawn.");
    });
  }

  show() {
    const { id, owner, reviewers, authors, approvedBy } = this.workspaces.current ?? {};
    const isSecond = owner && ![owner, ...authors].includes(account.name);
    const canApprove = isSecond && !account.reader && !approvedBy && this.changes.shown;
    if (id && id === this.#approved && !approvedBy) say("The approval has ended.");
    this.#approved = approvedBy && id;
    byId("approve").hidden = !canApprove;
    byId("approval").hidden = !approvedBy;
    byId("approved").textContent = `Approved by ${approvedBy}`;
    byId("withdraw").hidden = !this.workspaces.isInCharge && approvedBy !== account.name;
    byId("sharing").hidden = !owner;
    if (!owner) return;
    if (this.#filled !== `${id} ${reviewers}`) byId("reviewers").value = reviewers.join(", ");
    this.#filled = `${id} ${reviewers}`;
    byId("shared").textContent = `Owned by ${owner}, and ${access(this.workspaces.current)}.`;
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
      return this.#refuse(id);
    }
    // A repeat gets the first try's result, whatever has happened since.
    const [{ approvedBy }] = await Promise.all([get(`/workspaces/${id}`), this.workspaces.list()]);
    if (!approvedBy) return this.#refuse(id);
    say("Approved. Any further change ends the approval.");
  }

  async #refuse(id) {
    this.#replaced = id;
    await this.changes.open();
    throw new Error("Not approved: the workspace has changed since. Look over the changes again.");
  }

  async #share() {
    const reviewers = byId("reviewers")
      .value.split(/[\s,]+/)
      .filter(Boolean);
    const { json } = await ensure("PATCH", `/workspaces/${this.workspaces.id}`, { body: { reviewers } });
    await this.workspaces.list();
    say(
      reviewers.length
        ? `Shared with ${audience(reviewers)}. Send them this page's address.`
        : `No longer shared${json.editors.length ? ` for review, but it ${access(json)}` : ""}.`,
    );
  }
}
