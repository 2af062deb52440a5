// The collections, and their features in the view. Looking is never recorded as a dependency.

import { get, hasMore, itemsPath, pages, request, searchFor } from "./api.js";
import { byId, counted } from "./dom.js";
import { Layer } from "./layer.js";
import { persistent } from "./persistent.js";

export const LIMIT = 10000;
const PICK_PIXELS = 9;
const COLOURS = ["#8a63a8", "#4f8040", "#a57d1e", "#b0506a", "#2f8377", "#6670b8"];
const USUAL_COLOURS = [
  [/water|river|lake|stream/i, "#3485a8"],
  [/road|street|highway/i, "#4a4f57"],
  [/building/i, "#9c6b4e"],
];

function colourFor(id, layers) {
  const usual = USUAL_COLOURS.filter(([pattern]) => pattern.test(id)).map(([, colour]) => colour);
  const isFree = (colour) => layers.every((layer) => layer.colour !== colour);
  return [...usual, ...COLOURS].find(isFree) ?? COLOURS[layers.length % COLOURS.length];
}

export class Layers {
  // As the server last described them.
  collections = [];
  // Called with {root, collections, bbox, snapshot, isPartial} when features have been loaded, and with nothing
  // when those are about to be replaced.
  onView = () => {};

  #root = "";
  #layers = [];

  constructor(map) {
    this.map = map;
  }

  // "" for the live map, or a workspace's path.
  get root() {
    return this.#root;
  }

  get shown() {
    return this.#layers.filter((layer) => layer.isShown);
  }

  // What was shown of another map goes at once, whether or not this one loads.
  enter(root) {
    this.#root = root;
    for (const layer of this.#layers) layer.show([]);
    byId("shown").textContent = "";
    return this.load();
  }

  // Adds the collections that are new, and drops those that are gone.
  async list(signal) {
    const { collections } = await get("/collections", { signal });
    this.collections = collections;
    const isKept = (layer) => collections.some(({ id }) => id === layer.id);
    for (const gone of this.#layers.filter((layer) => !isKept(layer))) {
      this.map.removeLayers(gone.drawings);
      gone.label.remove();
      const wasChosen = gone.option.selected;
      gone.option.remove();
      if (wasChosen) byId("target").value = ""; // A drawing must not seem to belong to another.
    }
    this.#layers = this.#layers.filter(isKept);
    for (const { id } of collections) {
      if (this.#layers.some((layer) => layer.id === id)) continue;
      const layer = new Layer(id, colourFor(id, this.#layers), () => this.load());
      this.#layers.push(layer);
      this.map.addLayers(layer.drawings);
      byId("layers").append(layer.label);
      byId("target").append(layer.option);
    }
    byId("no-layers").hidden = collections.length > 0;
  }

  load = persistent("The map is not up to date", async (signal) => {
    this.onView();
    if (this.#layers.length === 0) return;
    const bbox = this.map.bbox;
    const read = async (layer) => ({
      layer,
      page: await searchFor(1, `${this.#search(layer.id)}&properties=name&track=false`, { signal }),
    });
    const answers = await Promise.all(this.shown.map(read)).catch(async (error) => {
      if (error.status !== 404) throw error;
      await this.list(signal); // A collection may have been deleted.
      return Promise.all(this.shown.map(read));
    });
    signal.throwIfAborted();
    for (const { layer, page } of answers) layer.show(page.features);
    const isPartial = answers.some(({ page }) => hasMore(page));
    this.#showCount(isPartial);
    const [snapshot] = answers.map(({ page }) => page.snapshot).sort();
    const collections = answers.map(({ layer }) => layer.id);
    if (snapshot) this.onView({ root: this.root, collections, bbox, snapshot, isPartial });
  });

  // Takes changes from the feed.
  apply(changes) {
    for (const { collection, id, feature } of changes) this.#named(collection)?.replace(id, feature);
    this.#showCount(false);
    if (this.shown.some((layer) => layer.count > LIMIT)) this.load();
  }

  geometryOf(collection, id) {
    return this.#named(collection)?.geometryOf(id);
  }

  // The place of the nearest vertex within reach, if any. The stored version of a draft does not count.
  snap(pixel, draft) {
    const around = this.map.around(pixel, PICK_PIXELS);
    const distance = (vertex) => Math.hypot(...this.map.toPixel(vertex).map((at, axis) => at - pixel[axis]));
    return this.shown
      .flatMap((layer) => layer.verticesIn(around, layer.id === draft?.collection ? draft.id : undefined))
      .map((vertex) => ({ vertex, pixels: distance(vertex) }))
      .filter(({ pixels }) => pixels <= PICK_PIXELS)
      .sort((a, b) => a.pixels - b.pixels)[0]
      ?.vertex.slice(0, 2);
  }

  // Makes the view a dependency of the workspace. Its receipts do that whatever the workspace tracks.
  async watch() {
    let count = 0;
    const [root, reads] = [this.root, []];
    for (const search of this.shown.map(({ id }) => this.#search(id))) {
      let receipt;
      for await (const page of pages(`${search}&track=false`)) {
        count += page.features.length;
        receipt = page.receipt;
      }
      reads.push(receipt);
    }
    await request("POST", `${root}/transactions`, { body: { reads, writes: [] } });
    return count;
  }

  // The nearest outline, or else the smallest area under the pixel, as {collection, id}.
  pick(pixel) {
    return this.shown
      .flatMap((layer) =>
        layer.near(this.map, pixel, PICK_PIXELS).map((one) => ({ ...one, collection: layer.id })),
      )
      .sort((a, b) => a.distance - b.distance || a.area - b.area)[0];
  }

  #named(collection) {
    return this.#layers.find((layer) => layer.id === collection);
  }

  #showCount(isPartial) {
    const count = this.shown.reduce((sum, layer) => sum + layer.count, 0);
    byId("shown").textContent =
      counted(count, "feature") + (isPartial ? " of more: zoom in to see them all" : "");
    byId("shown").className = isPartial ? "partial" : "";
  }

  #search(collection) {
    return `${itemsPath(this.root, collection)}?limit=${LIMIT}&bbox=${this.map.bbox}`;
  }
}
