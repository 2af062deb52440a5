// One feature while it is drawn or changed, and saving it. Nothing here knows how it is shown.
//
// Only what changed is sent, and only if nobody else has changed the feature since it was read. Writes whose
// outcome is unknown all name the same version, so at most one applies, and a new one may overtake them. They
// are repeated only once that version is gone, to learn what became of them. A new feature has no version to
// name, so its first write is withdrawn before another is sent, which tells whether it had been applied.
//
// A write rests on all that it was made from: the shapes that it was snapped to, the shape that its fields were
// meant for, and the fields that a split copies.

import { isPassing, itemPath, itemsPath, newRetryKey, request, same } from "./api.js";
import { isCollapsed, LEAST_VERTICES, positions } from "./geometry.js";
import { hasCollection, readShape, receiptsOfSnaps } from "./grounds.js";
import { parseTyped } from "./json.js";
import { difference, isObject } from "./patch.js";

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
  // For the rule of joints: the snapshot that the map showed as this began, and the headers that answer a refusal.
  seen;
  answers = {};

  #root;
  #type;
  // The shapes before each step, for undoing it.
  #earlier = [];
  // What the server has, as {id, etag, geometry, properties}.
  #stored = null;
  // The writes that may or may not have been applied.
  #unsettled = [];
  // Each is {collection, id, vertex}.
  #snaps = [];
  #busy = false;

  // `root` is "" for the live map, or a workspace's path.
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
    return Boolean(this.#stored) || this.isUnsettled || this.#busy;
  }

  get isUnsettled() {
    return this.#unsettled.length > 0;
  }

  // Whether it may or may not have been split. Nothing else is unsettled then.
  get isMaybeSplit() {
    return Boolean(this.#unsettled[0]?.isSplit);
  }

  // Only work of which the live map is sure to have nothing can go into a workspace.
  get canMove() {
    return !this.#root && !this.isUnsettled && !this.#busy;
  }

  get isUnsaved() {
    return this.isUnsettled || this.isChanged;
  }

  get isChanged() {
    const { geometry = null, properties = {} } = this.#stored ?? {};
    try {
      return !same(this.#content(), { geometry, properties });
    } catch {
      return true; // Half-typed properties are work too.
    }
  }

  get canUndo() {
    return this.#earlier.length > 0;
  }

  moveTo(root) {
    this.#root = root;
  }

  noteSnap(snap) {
    if (snap) this.#snaps = [...this.#snaps.filter(({ vertex }) => !same(vertex, snap.vertex)), snap];
  }

  // "changed" or "deleted" if someone else has done that since it was read, or "hidden" if its collection is gone.
  async fate() {
    const stored = this.#stored;
    if (!stored) return undefined;
    const read = () => readShape(this.#root, this.collection, stored.id);
    let present = await read();
    const isHidden = !present && !(await hasCollection(this.#root, this.collection));
    if (!isHidden) present ??= await read(); // Its collection may have come back in between.
    if (stored !== this.#stored || this.isUnsettled || present?.etag === stored.etag) return undefined;
    return present ? "changed" : isHidden ? "hidden" : "deleted";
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
  async save(clientIds) {
    const content = this.#content();
    const least = LEAST_VERTICES[this.#type] ?? 0;
    if (this.#vertices.length < least) throw new Error(`Click at least ${least} places first.`);
    if (isCollapsed(content.geometry) && !isCollapsed(this.#stored?.geometry))
      throw new Error("Not saved: a line needs two different places, and an area three.");
    if (!this.isUnsettled && !this.#changeTo(content)) return false;
    await this.#become(content, clientIds);
    return true;
  }

  async delete() {
    await this.#become(null);
    return true;
  }

  // Gives the stored feature one geometry and a copy of it the other, in one commit. It names the version that
  // was read, so no later try can split it again, and in a workspace any change to that is a clash.
  async split([kept, other], clientIds) {
    await this.#alone(async () => {
      if (await this.#settle()) return;
      const [{ id, etag, properties }, collection] = [this.#stored, this.collection];
      const feature = { type: "Feature", id: clientIds ? madeUpId() : undefined, geometry: other, properties };
      const writes = [
        { op: "update", collection, id, ifMatch: etag, patch: { geometry: kept } },
        { op: "insert", collection, feature, splitFrom: id },
      ];
      const [path, content] = [`${this.#root}/transactions`, { geometry: kept, properties }];
      await this.#send({ method: "POST", path, key: newRetryKey(), body: { writes }, content, isSplit: true });
    }).catch(async (error) => {
      throw error.status === 412 ? await this.#staleness() : error;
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

  async #alone(action) {
    if (this.#busy) throw new Error("The last change is still on its way.");
    this.#busy = true;
    try {
      await action();
    } finally {
      this.#busy = false;
    }
  }

  // `content` is what the feature is to hold, or null to delete it.
  #become(content, clientIds) {
    return this.#alone(async () => {
      if (this.isMaybeSplit && (await this.#settle()))
        throw new Error("The earlier Split went through, so this is now the first part. Look it over first.");
      if (!this.#stored && !same(this.#unsettled[0]?.content, content)) await this.#settle();
      await this.#write(content, clientIds);
    });
  }

  async #write(content, clientIds) {
    const earlier = this.#unsettled.find((one) => same(one.content, content));
    const write = earlier ?? (await this.#writeFor(content, clientIds));
    if (!write) return;
    try {
      await this.#send(write);
    } catch (error) {
      if (!this.#stored || ![404, 412].includes(error.status)) throw error;
      if (!(await this.#settle())) throw error.status === 412 ? await this.#staleness() : error;
      if (content && !this.#stored)
        throw new Error("The earlier Delete went through. Save again to store this as a new feature.");
      await this.#write(content, clientIds);
    }
  }

  // As [method, body]. Undefined if none is needed.
  #changeTo(content) {
    const stored = this.#stored;
    if (!stored) return content ? ["POST", { type: "Feature", ...content }] : undefined;
    if (!content) return ["DELETE"];
    const geometry = same(content.geometry, stored.geometry) ? undefined : content.geometry;
    const properties = difference(stored.properties, content.properties);
    // Even an empty patch makes a new version, which shuts out a write that is still on its way.
    if (!geometry && !Object.keys(properties).length && !this.isUnsettled) return undefined;
    return ["PATCH", { geometry, properties }];
  }

  // Undefined if none is needed. Only a transaction can carry receipts.
  async #writeFor(content, clientIds) {
    const [method, body] = this.#changeTo(content) ?? [];
    if (!method) return undefined;
    const [root, collection, { id, etag } = {}] = [this.#root, this.collection, this.#stored ?? undefined];
    const reads = await receiptsOfSnaps(root, this.#snaps, body?.geometry);
    const own = root && method === "PATCH" && !body.geometry && (await readShape(root, collection, id));
    if (own) reads.push(own.receipt);
    const key = newRetryKey();
    if (reads.length === 0) {
      const path = etag ? `${itemPath(root, collection, id)}?track=false` : itemsPath(root, collection);
      return { method, path, key, headers: etag && { "If-Match": etag }, body, content };
    }
    const write = etag
      ? { op: "update", collection, id, ifMatch: etag, patch: body }
      : { op: "insert", collection, feature: { ...body, id: clientIds ? madeUpId() : undefined } };
    return { method: "POST", path: `${root}/transactions?track=false`, key, body: { reads, writes: [write] }, content };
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
    write.joints ??= { ...(this.seen && { "Varde-Seen": this.seen }), ...this.answers };
    try {
      const headers = { "Idempotency-Key": write.key, ...write.headers, ...write.joints, ...more };
      const { json, etag } = await request(write.method, write.path, { body: write.body, headers, isRepeat });
      const id = this.id ?? json.id ?? json.ids?.[0];
      this.#stored = write.content && { id, etag: etag ?? `"${json.commit}"`, ...write.content };
      this.#unsettled = [];
      this.seen = undefined; // It is older than the user's own write.
      if (!write.isSplit) return;
      [this.geometry, this.#earlier] = [write.content.geometry, []];
    } catch (error) {
      if (isPassing(error)) throw new Error(`Not confirmed. Try again: it will be applied only once. ${error.message}`);
      this.#unsettled = this.#unsettled.filter((one) => one !== write);
      throw error;
    }
  }

  async #staleness() {
    const fate = await this.fate().catch(() => {});
    const what = fate && fate !== "hidden" ? fate : "changed or deleted";
    const remedy = what === "deleted" ? "draw it anew" : "open it again";
    const advice = `Copy what you typed, close it, and ${remedy}.`;
    const error = new Error(`this feature was ${what} after you opened it. ${advice}`);
    return Object.assign(error, { status: 412 });
  }
}
