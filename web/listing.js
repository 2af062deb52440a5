// A long list that is read a page at a time, as the user asks for more.

import { get, nextPath } from "./api.js";

export class Listing {
  entries = [];
  // The page that was read last.
  page;

  #member;
  #next;

  // `member` is the name of the list in each page.
  constructor(path, member) {
    [this.#next, this.#member] = [path, member];
  }

  get hasMore() {
    return Boolean(this.#next);
  }

  // Reads on until it has at least this many. A page may be empty.
  async read(count, signal) {
    while (this.#next && this.entries.length < count) {
      this.page = await get(this.#next, { signal });
      this.entries.push(...this.page[this.#member]);
      this.#next = nextPath(this.#next, this.page);
    }
    signal?.throwIfAborted();
    return this;
  }

  // Reads on to the end, and keeps no more entries.
  async lastPage() {
    let page = this.page;
    for (let next = this.#next; next; next = nextPath(next, page)) page = await get(next);
    return page;
  }
}
