// A feature's versions on the live map, and undoing the commit that made one.

import { get, idText, itemPath, unlessAbsent } from "./api.js";
import { badge, changeShapes, changeTable, kindOf, tiesNote } from "./change.js";
import { button, byId, counted, element, onClick, reveal, say } from "./dom.js";
import { Listing } from "./listing.js";
import { persistent, repeatedly } from "./persistent.js";

const PAGE = 50;
const POLL_MILLISECONDS = 2000;
const OLDEST_KEPT = { word: "oldest kept", colour: "#5b6875" };

const timeText = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });

const peopleText = ({ author, coAuthors = [], approver }) =>
  [author && `by ${[author, ...coAuthors].join(", ")}`, approver && `approved by ${approver}`].filter(Boolean).join(", ");

export class History {
  // {collection, id}, while the panel is open.
  #subject = null;
  #listing = null;
  #paint;

  constructor(map, workspaces, changes) {
    Object.assign(this, { map, workspaces, changes });
    this.#paint = map.overlay();
    onClick("close-history", () => this.clear());
    onClick("older", async () => {
      const listing = this.#listing;
      await listing.read(listing.entries.length + PAGE);
      if (listing === this.#listing) this.#show(listing);
    });
    repeatedly(POLL_MILLISECONDS, async () => {
      const [subject, shown] = [this.#subject, this.#listing?.entries[0]];
      if (!subject) return;
      const page = await get(`${itemPath("", subject.collection, subject.id)}/history?limit=1`).catch(unlessAbsent);
      const newest = page?.versions[0];
      if (page && !newest) return; // A page may end early.
      if (subject === this.#subject && newest?.commit !== shown?.commit) await this.refresh();
    });
  }

  async open(collection, id) {
    this.clear();
    this.#subject = { collection, id };
    await this.refresh();
    const newest = this.#listing?.entries.find(({ feature }) => feature);
    if (newest && !this.#listing.entries[0].feature) this.map.showUnlessSeen([newest.feature.geometry]);
  }

  clear() {
    this.#subject = null;
    this.#show(null);
    this.refresh();
  }

  // To be called after a write.
  refresh = persistent("The history is not up to date", async (signal) => {
    if (!this.#subject) return;
    const { collection, id } = this.#subject;
    const listing = new Listing(`${itemPath("", collection, id)}/history?limit=${PAGE}`, "versions");
    try {
      this.#show(await listing.read(PAGE, signal));
    } catch (error) {
      if (error.status !== 404 || signal.aborted) throw error;
      this.#show(null, `On the live map, ${error.message}.`);
    }
  });

  #show(listing, note = "") {
    this.#listing = listing;
    const { entries = [], hasMore = false, page: { since, sinceTime } = {} } = listing ?? {};
    // The last of a page waits for the version before it.
    const cards = entries.slice(0, hasMore ? -1 : undefined).map((version, i) => {
      const isOldestKept = i === entries.length - 1 && since && version.commit <= since;
      return this.#card(version, entries[i + 1]?.feature, isOldestKept);
    });
    byId("history-title").textContent =
      this.#subject && `${this.#subject.collection}: ${idText(this.#subject.id)}`;
    byId("versions").replaceChildren(...cards);
    byId("history-note").textContent =
      since && !hasMore ? `History is kept from ${timeText(sinceTime)}.` : note;
    byId("older").hidden = !hasMore;
    this.#paint([]);
    reveal("history", Boolean(this.#subject));
  }

  #card(version, before, isOldestKept) {
    const { commit, pick, time, feature } = version;
    const locate = () => {
      for (const one of byId("versions").children) one.ariaCurrent = String(one === card);
      this.#paint(changeShapes(before, feature));
      this.map.show([before?.geometry, feature?.geometry]);
    };
    const title = [
      button(timeText(time), locate, "link"),
      badge(isOldestKept ? OLDEST_KEPT : kindOf(before, feature)),
    ];
    const choices = element("div", { className: "choices" });
    const undo = button("Undo this commit", () => this.#undo(commit, choices, pick), "undo");
    undo.title = `Open a workspace that reverses all of commit ${commit}`;
    const card = element(
      "div",
      { className: "card" },
      element("div", { className: "title" }, ...title),
      changeTable(before, feature),
      ...tiesNote(version),
      element(
        "div",
        { className: "title" },
        element("span", { className: "note people" }, peopleText(version)),
        undo,
      ),
      choices,
    );
    return card;
  }

  // If several commits share the timestamp, they are offered in `choices`.
  async #undo(commit, choices, pick) {
    try {
      if (!(await this.workspaces.make(`/commits/${commit}/revert${pick ? `?pick=${pick}` : ""}`))) return;
    } catch (error) {
      if (!error.problem?.commits) throw error;
      const offer = (one) => {
        const { collection = "a deleted collection's", id } = one.example;
        const example = `such as ${collection} ${idText(id)}`;
        const text = [counted(one.changes, "change"), peopleText(one), example].filter(Boolean).join(", ");
        return button(text, () => this.#undo(commit, choices, one.id), "link");
      };
      const question = element("p", {}, "Several commits may have been made at that moment. Undo which?");
      return choices.replaceChildren(question, ...error.problem.commits.map(offer));
    }
    await this.changes.open();
    say("This workspace undoes the whole commit. Look over its changes, then commit.");
  }
}
