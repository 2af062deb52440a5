// The collections, and their features in the view. Looking is never recorded as a dependency.

import { get, hasMore, itemsPath, pages, request, same, searchFor } from "./api.js";
import { byId, counted } from "./dom.js";
import { Layer } from "./layer.js";
import * as ol from "./ol.js";
import { OwnEdits } from "./own-edits.js";
import { persistent, repeatedly } from "./persistent.js";

export const LIMIT = 4000; // A layer with more in the view is drawn from tiles.
const PAGE = 10000;
const MOST_UNDER_A_CLICK = 500;
const REVALIDATE_MILLISECONDS = 5000;
const AGE_MILLISECONDS = 1000;
const OVERVIEW_HINT = "Later commits may show in part. Zoom in for one moment of the map, or of your workspace.";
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
  // Called with {root, collections, bbox, snapshot} when features have been loaded, and with nothing when those
  // are about to be replaced. On the live map, collections that are drawn from tiles are left out.
  onView = () => {};
  // Called with the collections that have been made anew since the workspace's base, which only a rebase brings in.
  onOutrun = () => {};

  // Of the live map, as its features were last loaded.
  seen;

  #root = "";
  #layers = [];
  #outrun = [];

  constructor(map) {
    this.map = map;
    this.ownEdits = new OwnEdits(map);
    repeatedly(REVALIDATE_MILLISECONDS, this.#revalidate);
    repeatedly(REVALIDATE_MILLISECONDS, async () => {
      const before = this.#layers.map(({ id }) => id);
      await this.list();
      if (!same(before, this.#layers.map(({ id }) => id))) await this.load();
    });
    // An overview grows older also while no tile can be read.
    repeatedly(AGE_MILLISECONDS, async () => this.#tiled.length && this.#describe());
  }

  // "" for the live map, or a workspace's path.
  get root() {
    return this.#root;
  }

  get shown() {
    return this.#chosen.filter(({ id }) => !this.#outrun.includes(id));
  }

  // What was shown of another map goes at once, whether or not this one loads.
  enter(root) {
    this.#root = root;
    this.seen = undefined;
    this.onOutrun((this.#outrun = []));
    for (const layer of this.#layers) layer.show([]);
    this.ownEdits.inWorkspace = [];
    this.ownEdits.show([]);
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
      layer.tiles.onLoad = () => this.#describe();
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
    const read = async (layer) => {
      if (layer.crowded && !layer.mayHaveThinned && ol.containsExtent(bbox, layer.crowded)) return { layer };
      const search = `${this.#search(layer.id, LIMIT, bbox)}&properties=name&track=false`;
      const page = await searchFor(LIMIT, search, { signal }).catch((error) => {
        if (error.problem?.code !== "collection-deleted") throw error;
      });
      if (!page) return { layer, isOutrun: true };
      return { layer, page: hasMore(page) ? undefined : page };
    };
    const all = await Promise.all(this.#chosen.map(read)).catch(async (error) => {
      if (error.status !== 404) throw error;
      await this.list(signal); // A collection may have been deleted.
      return Promise.all(this.#chosen.map(read));
    });
    signal.throwIfAborted();
    const [outrun, answers] = [all.filter(({ isOutrun }) => isOutrun), all.filter(({ isOutrun }) => !isOutrun)];
    for (const { layer } of outrun) layer.show([]);
    this.onOutrun((this.#outrun = outrun.map(({ layer }) => layer.id)));
    for (const { layer, page } of answers) page ? layer.show(page.features) : layer.showTiles(this.root, bbox);
    this.#describe();
    const followed = answers.filter(({ page }) => page || this.root);
    const collections = followed.map(({ layer }) => layer.id);
    let [snapshot] = followed.map(({ page }) => page?.snapshot).sort();
    this.seen = this.root ? undefined : snapshot;
    if (followed.length) snapshot ??= (await get(this.root, { signal })).base;
    if (snapshot) this.onView({ root: this.root, collections, bbox, snapshot });
    if (this.root && this.#tiled.length) this.ownEdits.inWorkspace = await OwnEdits.of(this.root, signal);
    this.#describe();
  });

  // After the user's own write. Each edit is {collection, geometry, isDeleted}.
  loadAfter(edits) {
    if (!this.root) this.ownEdits.note(edits);
    return Promise.all([this.load(), this.#revalidate()]);
  }

  #revalidate = persistent("The tiles are not up to date", async (signal) => {
    const check = async (layer) => {
      if (await layer.tiles.revalidate(this.map, signal)) layer.mayHaveThinned = true;
    };
    await Promise.all(this.#tiled.map(check));
    if (this.#tiled.some((layer) => layer.mayHaveThinned)) await this.load();
  });

  // Takes changes from the feed.
  apply(changes) {
    for (const { collection, id, feature } of changes) this.#named(collection)?.replace(id, feature);
    this.#describe();
    if (this.shown.some((layer) => layer.count > LIMIT)) this.load();
  }

  geometryOf(collection, id) {
    return this.#named(collection)?.geometryOf(id);
  }

  // The nearest vertex within reach, as {collection, id, vertex}. The stored version of a draft does not count.
  snap(pixel, draft) {
    const around = this.map.around(pixel, PICK_PIXELS);
    const distance = (vertex) => Math.hypot(...this.map.toPixel(vertex).map((at, axis) => at - pixel[axis]));
    return this.shown
      .flatMap((layer) => layer.verticesIn(around, layer.id === draft?.collection ? draft.id : undefined))
      .map((snap) => ({ snap, pixels: distance(snap.vertex) }))
      .filter(({ pixels }) => pixels <= PICK_PIXELS)
      .sort((a, b) => a.pixels - b.pixels)[0]?.snap;
  }

  // Makes the view a dependency of the workspace. Its receipts do that whatever the workspace tracks.
  async watch() {
    let count = 0;
    const [root, reads] = [this.root, []];
    for (const search of this.shown.map(({ id }) => this.#search(id, PAGE, this.map.bbox))) {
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
  async pick(pixel) {
    const near = async (layer) => {
      const search = this.#search(layer.id, MOST_UNDER_A_CLICK, this.map.around(pixel, PICK_PIXELS));
      const page = layer.crowded && (await searchFor(1, `${search}&properties=&track=false`));
      return layer.near(this.map, pixel, PICK_PIXELS, page?.features).map((one) => ({ ...one, collection: layer.id }));
    };
    const found = await Promise.all(this.shown.map(near));
    return found.flat().sort((a, b) => a.distance - b.distance || a.area - b.area)[0];
  }

  get #chosen() {
    return this.#layers.filter((layer) => layer.isShown);
  }

  get #tiled() {
    return this.shown.filter((layer) => layer.crowded);
  }

  #named(collection) {
    return this.#layers.find((layer) => layer.id === collection);
  }

  #describe() {
    const tiled = this.#tiled.map(({ id, colour, tiles }) => ({ id, colour, asOf: tiles.asOf(this.map) }));
    const lacking = this.ownEdits.show(tiled);
    const lag = Math.ceil((performance.now() - Math.min(...tiled.map(({ asOf }) => asOf))) / 1000);
    const count = this.shown.reduce((sum, layer) => sum + layer.count, 0);
    const overview = `Overview of the live map, ${lag} s old${lacking ? `, with ${counted(lacking, "edit")} of yours` : ""}`;
    byId("shown").textContent = lag > 0 ? overview : tiled.length ? `Over ${counted(LIMIT, "feature")}` : counted(count, "feature");
    byId("shown").title = lag > 0 ? OVERVIEW_HINT : "";
    byId("shown").className = lag > 0 ? "partial" : "";
  }

  #search(collection, limit, bbox) {
    return `${itemsPath(this.root, collection)}?limit=${limit}&bbox=${bbox}`;
  }
}
