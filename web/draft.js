// One feature while it is drawn or changed, and saving it. Nothing here knows how it is shown.
//
// Only what changed is sent, and only if nobody else has changed the feature since it was read. Writes whose
// outcome is unknown all name the same version, so at most one applies, and a new one may overtake them. They
// are repeated only once that version is gone, to learn what became of them. A new feature has no version to
// name, so its first write is withdrawn before another is sent, which tells whether it had been applied.

import { isPassing, itemPath, itemsPath, newRetryKey, request, same } from "./api.js";
import { positions } from "./geometry.js";
import { parseTyped, refuseRounded } from "./json.js";

const LEAST_VERTICES = { Point: 1, LineString: 2, Polygon: 3 };

const isObject = (value) =>
  typeof value === "object" && value && !Array.isArray(value) && !JSON.isRawJSON?.(value);

// The merge patch that turns `before` into `after`.
function difference(before, after) {
  if (!isObject(before) || !isObject(after)) return after ?? null;
  const [old, fresh] = [before, after].map((object) => new Map(Object.entries(object)));
  const changed = [...old.keys(), ...fresh.keys()].filter((key) => !same(old.get(key), fresh.get(key)));
  return Object.fromEntries(changed.map((key) => [key, difference(old.get(key), fresh.get(key))]));
}

// As the server makes one for a single write.
const madeUpId = () => 2 ** 52 + Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 12n);

function sketch(type, vertices) {
  if (type === "Point") return { type, coordinates: vertices.at(-1) };
  return { type, coordinates: type === "Polygon" ? [[...vertices, [...vertices[0]]]] : vertices };
}

export class Draft {
  geometry = null;
  // The properties, as typed.
  text = "{}";

  #root;
  #type;
  // The shapes before each step, for undoing it.
  #earlier = [];
  // What the server has, as {id, etag, geometry, properties}.
  #stored = null;
  // The writes that may or may not have been applied.
  #unsettled = [];
  #busy = false;

  // `root` is "" for the live map, or a workspace's path. A draft never leaves it.
  constructor(root, collection, type) {
    this.#root = root;
    this.collection = collection;
    this.#type = type;
  }

  static async read(root, collection, id) {
    const { json, etag } = await request("GET", `${itemPath(root, collection, id)}?track=false`);
    const draft = new Draft(root, collection);
    draft.geometry = json.geometry;
    draft.text = JSON.stringify(json.properties ?? {}, null, 1);
    draft.#stored = { id: json.id, etag, ...draft.#content() };
    return draft;
  }

  // Undefined until it is stored.
  get id() {
    return this.#stored?.id;
  }

  get isSketch() {
    return Boolean(this.#type);
  }

  // The collection may be changed only while the feature is sure to be in none.
  get isPlaced() {
    return Boolean(this.#stored) || this.isUnsettled;
  }

  get isUnsettled() {
    return this.#unsettled.length > 0;
  }

  get isUnsaved() {
    const { geometry = null, properties = {} } = this.#stored ?? {};
    try {
      return this.isUnsettled || !same(this.#content(), { geometry, properties });
    } catch {
      return true; // Half-typed properties are work too.
    }
  }

  get canUndo() {
    return this.#earlier.length > 0;
  }

  // A double click adds one vertex.
  addVertex(position) {
    const vertices = this.#vertices;
    if (!same(position, vertices.at(-1))) this.#step(sketch(this.#type, [...vertices, position]));
  }

  reshape(geometry) {
    if (!same(geometry, this.geometry)) this.#step(geometry);
  }

  undo() {
    if (this.canUndo) this.geometry = this.#earlier.pop();
  }

  // False if there was nothing to store.
  async save() {
    const content = this.#content();
    const least = LEAST_VERTICES[this.#type] ?? 0;
    if (this.#vertices.length < least) throw new Error(`Click at least ${least} places first.`);
    if (!this.isUnsettled && !this.#writeFor(content)) return false;
    await this.#become(content);
    return true;
  }

  async delete() {
    await this.#become(null);
    return true;
  }

  // Gives the stored feature one geometry and a copy of it the other, in one commit. It names the version that
  // was read, so no later try can split it again.
  async split([kept, other], clientIds) {
    const [{ id, etag, properties }, collection] = [this.#stored, this.collection];
    const feature = { type: "Feature", id: clientIds ? madeUpId() : undefined, geometry: other, properties };
    const writes = [
      { op: "update", collection, id, ifMatch: etag, patch: { geometry: kept } },
      { op: "insert", collection, feature },
    ];
    refuseRounded(writes);
    await request("POST", `${this.#root}/transactions?track=false`, { body: { writes } }).catch(async (error) => {
      if (error.status === 412) throw await this.#staleness();
      if (!isPassing(error)) throw error;
      throw new Error(`Not confirmed. Open the line again to see whether it was split. ${error.message}`);
    });
    return true;
  }

  #step(geometry) {
    this.#earlier.push(this.geometry);
    this.geometry = geometry;
  }

  // Those of a sketch.
  get #vertices() {
    return positions(this.geometry).slice(0, this.#type === "Polygon" ? -1 : undefined);
  }

  #content() {
    const properties = parseTyped(this.text);
    if (!isObject(properties)) throw new Error('Properties are a JSON object, such as {"lanes": 2}.');
    return { geometry: structuredClone(this.geometry), properties };
  }

  // `content` is what the feature is to hold, or null to delete it.
  async #become(content) {
    if (this.#busy) throw new Error("The last change is still on its way.");
    this.#busy = true;
    try {
      if (!this.#stored && !same(this.#unsettled[0]?.content, content)) await this.#settle();
      await this.#write(content);
    } finally {
      this.#busy = false;
    }
  }

  async #write(content) {
    const write = this.#writeFor(content);
    if (!write) return;
    try {
      await this.#send(write);
    } catch (error) {
      if (!this.#stored || ![404, 412].includes(error.status)) throw error;
      if (!(await this.#settle())) throw error.status === 412 ? await this.#staleness() : error;
      if (content && !this.#stored)
        throw new Error("The earlier Delete went through. Save again to store this as a new feature.");
      await this.#write(content);
    }
  }

  // Undefined if none is needed.
  #writeFor(content) {
    const stored = this.#stored;
    if (!content && !stored) return undefined;
    let [method, body] = content ? ["POST", { type: "Feature", ...content }] : ["DELETE"];
    if (content && stored) {
      const geometry = same(content.geometry, stored.geometry) ? undefined : content.geometry;
      const properties = difference(stored.properties, content.properties);
      // Even an empty patch makes a new version, which shuts out a write that is still on its way.
      if (!geometry && !Object.keys(properties).length && !this.isUnsettled) return undefined;
      [method, body] = ["PATCH", { geometry, properties }];
    }
    refuseRounded([stored?.id, body]);
    const [root, collection] = [this.#root, this.collection];
    const path = stored ? itemPath(root, collection, stored.id) : itemsPath(root, collection);
    const headers = { "Idempotency-Key": newRetryKey(), ...(stored && { "If-Match": stored.etag }) };
    const earlier = this.#unsettled.find((one) => same(one.body, body));
    return earlier ?? { method, path: stored ? `${path}?track=false` : path, headers, body, content };
  }

  // Withdraws the unsettled writes. True if one of them had been applied.
  async #settle() {
    while (this.isUnsettled) {
      try {
        await this.#send(this.#unsettled[0], { "Varde-Withdraw": "true" });
        return true;
      } catch (error) {
        if (!error.status) throw error;
      }
    }
    return false;
  }

  // Its error has a status only if the write is sure not to be applied.
  async #send(write, more = {}) {
    const isRepeat = this.#unsettled.includes(write);
    if (!isRepeat) this.#unsettled.push(write);
    try {
      const headers = { ...write.headers, ...more };
      const { json, etag } = await request(write.method, write.path, { ...write, headers });
      this.#stored = write.content && { id: json.id ?? this.id, etag, ...write.content };
      this.#unsettled = [];
    } catch (error) {
      // Being turned away at the door says nothing of an earlier try.
      if (isPassing(error) || (isRepeat && [401, 403].includes(error.status))) {
        throw new Error(`Not confirmed. Try again: it will be applied only once. ${error.message}`);
      }
      this.#unsettled = this.#unsettled.filter((one) => one !== write);
      throw error;
    }
  }

  async #staleness() {
    const what = await Draft.read(this.#root, this.collection, this.id).then(
      () => "changed",
      (error) => (error.status === 404 ? "deleted" : "changed or deleted"),
    );
    const remedy = what === "deleted" ? "draw it anew" : "open it again";
    const advice = `Copy what you typed, close it, and ${remedy}.`;
    const error = new Error(`this feature was ${what} after you opened it. ${advice}`);
    return Object.assign(error, { status: 412 });
  }
}
