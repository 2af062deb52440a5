// What a workspace would change, on the map and in a list.

import { account } from "./account.js";
import { idText, same } from "./api.js";
import { badge, changeShapes, changeTable, kindOf, KINDS, tiesNote } from "./change.js";
import { button, byId, element, onClick, reveal } from "./dom.js";
import { Listing } from "./listing.js";
import { persistent } from "./persistent.js";

const PAGE = 200;

function summary({ entries, hasMore }) {
  const counts = Object.entries(KINDS)
    .map(([kind, { word }]) => [entries.filter(({ change }) => change === kind).length, word])
    .filter(([count]) => count)
    .map(([count, word]) => `${count.toLocaleString("en")} ${word}`);
  return counts.length ? counts.join(", ") + (hasMore ? ", and maybe more" : "") : "Nothing is changed.";
}

export class Changes {
  onShow = () => {};

  #isWanted = false;
  #listing = null;
  #paint;

  constructor(map, layers) {
    Object.assign(this, { map, layers });
    this.#paint = map.overlay();
    onClick("close-changes", () => this.clear());
    // Each press doubles the list.
    onClick("more-changes", async () => {
      const listing = this.#listing;
      await listing.read(2 * listing.entries.length);
      if (listing === this.#listing) this.#show(listing);
    });
  }

  get isOpen() {
    return this.#isWanted;
  }

  // The server's proof of what is on show, once that is every change.
  get shown() {
    return this.#listing && !this.#listing.hasMore ? this.#listing.page.shown : undefined;
  }

  // The proof of the listing that is on show, also if the user has not read it to its end.
  async proof() {
    return (await this.#listing?.lastPage())?.shown;
  }

  async open() {
    this.#isWanted = true;
    await Promise.all([this.refresh(), this.layers.load()]);
    this.map.showUnlessSeen((this.#listing?.entries ?? []).map(({ base, mine }) => (mine ?? base).geometry));
  }

  clear() {
    this.#isWanted = false;
    this.#show(null);
    this.refresh();
  }

  // To be called after a write.
  refresh = persistent("The changes are not up to date", async (signal) => {
    if (!this.#isWanted) return;
    this.#show(await this.#read(signal));
  });

  // Whether the list on show is out of date, which it then says. It is not replaced while someone may be reading it.
  async check() {
    const listing = this.#listing;
    if (!listing) return false;
    const before = [[...listing.entries], listing.page.shown];
    const { entries, page } = await this.#read();
    const isOutdated = !same(before, [entries, page.shown]);
    if (listing === this.#listing) byId("outdated").hidden = !isOutdated;
    return isOutdated;
  }

  #read(signal) {
    const listing = new Listing(`${this.layers.root}/changes?limit=${PAGE}`, "changes");
    return listing.read(Math.max(PAGE, this.#listing?.entries.length ?? 0), signal);
  }

  #show(listing) {
    this.#listing = listing;
    byId("outdated").hidden = true;
    byId("unlisted").hidden = account.readsAll !== false;
    const entries = listing?.entries ?? [];
    byId("change-count").textContent = listing && summary(listing);
    byId("changes").replaceChildren();
    for (const change of entries) byId("changes").append(this.#card(change));
    byId("more-changes").hidden = !listing?.hasMore;
    this.#paint(entries.flatMap(({ base, mine }) => changeShapes(base, mine)));
    this.onShow();
    reveal("change-panel", Boolean(listing));
  }

  #card(change) {
    const { collection, id, base, mine, authors } = change;
    const locate = () => this.map.show([base?.geometry, mine?.geometry]);
    const title = [button(`${collection} ${idText(id)}`, locate, "link"), badge(kindOf(base, mine))];
    return element(
      "div",
      { className: "card" },
      element("div", { className: "title" }, ...title),
      changeTable(base, mine),
      ...tiesNote(change),
      element("p", { className: "note" }, authors ? `by ${authors.join(", ")}` : ""),
    );
  }
}
