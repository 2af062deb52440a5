// A workspace's clashes, on the map and in a list, and the answers to them.

import { isPassing, itemPath, pages, request, same } from "./api.js";
import { ClashCard, membersOf, theirValues, VERSIONS } from "./clash-card.js";
import { byId, onClick, reveal, say } from "./dom.js";
import { styleOf } from "./map.js";
import { persistent } from "./persistent.js";

const STYLES = Object.entries(VERSIONS).map(([name, look], zIndex) => [name, styleOf({ ...look, zIndex })]);

export class Clashes {
  onRebase = () => {};
  onWrite = () => {};

  #upTo;
  #cards = [];
  #paint;
  // From a write until the next listing, a card may show a result that its answer no longer gives.
  #outdated = false;
  // Counts what has made a listing that is still loading out of date.
  #turn = 0;

  constructor(map, layers) {
    this.map = map;
    this.layers = layers;
    this.#paint = map.overlay();
    onClick("check", () => this.load());
    onClick("rebase", () => this.#rebase());
    for (const answer of ["mine", "theirs"]) {
      onClick(`all-${answer}`, () => this.#cards.forEach((card) => card.choose(answer)));
    }
  }

  get hasAnswers() {
    return this.#cards.some((card) => card.answer);
  }

  clear() {
    this.#turn++;
    this.#show([]);
  }

  async load() {
    if (!(await this.#list())) return;
    const count = this.#cards.length;
    say(count ? `Clashes: ${count}. Choose what to keep, then rebase.` : "No clashes.");
  }

  // For a commit that was refused until the next rebase, perhaps with nothing to answer.
  async offerRebase(reason) {
    const root = this.layers.root;
    await this.load();
    if (this.#cards.length > 0 || root !== this.layers.root) return;
    reveal("clash-panel");
    say(reason, true);
  }

  noteOutrun(collections) {
    const note = collections.length ? `Made anew since this workspace began: ${collections.join(", ")}. Rebase to use it.` : "";
    if (note === byId("outrun").textContent) return;
    byId("outrun").textContent = note;
    reveal("clash-panel", Boolean(note) || this.#cards.length > 0);
  }

  // To be called after a write.
  refresh = persistent("The clashes are not up to date", async () => {
    this.#turn++;
    this.#outdated = this.#cards.length > 0;
    if (this.#outdated) await this.#list();
  });

  // False if it was overtaken.
  async #list() {
    const [turn, root, listing] = [++this.#turn, this.layers.root, []];
    for await (const page of pages(`${root}/conflicts`)) listing.push(page);
    const clashes = listing.flatMap((page) => page.conflicts);
    if (turn !== this.#turn) return false;
    this.#upTo = listing.at(-1).upTo;
    this.#show(clashes);
    return true;
  }

  // An answer stays only with a clash that is exactly as it was.
  #show(clashes) {
    const answers = new Map(this.#cards.map((card) => [JSON.stringify(card.clash), card.answer]));
    this.#cards = clashes.map((clash) => new ClashCard(clash, () => this.#locate(clash), () => this.#takeValues(clash)));
    this.#outdated = false;
    byId("clashes").replaceChildren();
    for (const card of this.#cards) {
      card.choose(answers.get(JSON.stringify(card.clash)) ?? "");
      byId("clashes").append(card.element);
    }
    reveal("clash-panel", clashes.length > 0 || Boolean(byId("outrun").textContent));
    const painted = (member) => STYLES.map(([name, style]) => [member[name]?.geometry, style]);
    this.#paint(clashes.flatMap(membersOf).flatMap(painted));
  }

  #locate(clash) {
    this.map.show(membersOf(clash).flatMap((member) => Object.keys(VERSIONS).map((name) => member[name]?.geometry)));
  }

  // An ordinary edit, after which those fields no longer clash. "theirs" would drop all changes to the feature.
  async #takeValues(clash) {
    const path = `${itemPath(this.layers.root, clash.collection, clash.id)}?track=false`;
    const { json, etag } = await request("GET", path);
    const isAsShown = same(json.properties, clash.mine.properties);
    if (isAsShown) await request("PATCH", path, { body: theirValues(clash), headers: { "If-Match": etag } });
    await this.onWrite([]);
    if (!isAsShown) throw new Error("Nothing was changed, since the feature is no longer as it was shown.");
    say("It now has their values. Choose what to keep, then rebase.");
  }

  async #rebase() {
    if (this.#outdated) throw new Error("Wait until the clashes show your last change.");
    // A listing from before the collection was made anew would not bring it in.
    if (byId("outrun").textContent && this.#cards.length === 0 && !(await this.#list())) return;
    const resolve = this.#cards.map((card) => card.resolution);
    if (resolve.some(({ keep }) => !keep)) throw new Error("Choose what to keep for every clash first.");
    const root = this.layers.root;
    // Another tab may have written in this workspace since the cards were made.
    const body = { upTo: this.#upTo, resolve, exact: true };
    const refusal = await request("POST", `${root}/rebase`, { body }).then(
      () => null,
      (error) => error,
    );
    if (root === this.layers.root && !(refusal && isPassing(refusal))) {
      if (!refusal) this.clear();
      await Promise.all([this.layers.load(), this.onRebase()]);
      if (root === this.layers.root) await this.load();
    }
    if (refusal?.status === 409 && this.#cards.length > 0)
      throw new Error("Not rebased: the clashes have changed since you were shown them. Look them over again.");
    if (refusal?.status === 403) refusal.message = `Not rebased: ${refusal.message}`;
    if (refusal) throw refusal;
  }
}
