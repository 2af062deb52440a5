// One feature while it is drawn or changed, and saving it. Nothing here knows how it is shown.
//
// Only what changed is sent, and only if nobody else has changed the feature since it was read. A write whose
// outcome is unknown is repeated as it was before any other is sent, so a feature is never stored twice.
// Only a deletion is not, if the user saves instead: both name the same version, so one of them at most applies.

import { isPassing, itemPath, itemsPath, newRetryKey, parseJson, request, same } from "./api.js";
import { positions, reshaped } from "./geometry.js";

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
  // The write that may or may not have been applied.
  #unsettled = null;
  // The deletion that may or may not have been, and that a save has taken back.
  #regretted = null;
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
    return Boolean(this.#stored || this.#unsettled);
  }

  get isUnsettled() {
    return Boolean(this.#unsettled || this.#regretted);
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

  // `dragged` is the geometry with one vertex moved, added or removed.
  reshape(dragged) {
    this.#step(reshaped(this.geometry, dragged));
  }

  undo() {
    if (this.canUndo) this.geometry = this.#earlier.pop();
  }

  async save() {
    const content = this.#content();
    const least = LEAST_VERTICES[this.#type] ?? 0;
    if (this.#vertices.length < least) throw new Error(`Click at least ${least} places first.`);
    if (this.#unsettled?.method === "DELETE" && !this.#busy)
      [this.#regretted, this.#unsettled] = [this.#unsettled, null];
    try {
      await this.#store(content);
    } catch (error) {
      if (!this.#regretted || ![404, 412].includes(error.status)) throw error;
      // That version is gone, so the repeat can only tell what became of the deletion.
      [this.#unsettled, this.#regretted] = [this.#regretted, null];
      await this.#settle();
      throw new Error("The earlier Delete went through. Save again to store this as a new feature.");
    }
  }

  async #store(content) {
    if (this.#unsettled) await this.#settle();
    if (!this.#stored) return this.#send("POST", { type: "Feature", ...content }, content);
    const geometry = same(content.geometry, this.#stored.geometry) ? undefined : content.geometry;
    const properties = difference(this.#stored.properties, content.properties);
    if (geometry || Object.keys(properties).length || this.#regretted)
      await this.#send("PATCH", { geometry, properties }, content);
  }

  async delete() {
    if (this.#unsettled) await this.#settle();
    [this.#unsettled, this.#regretted] = [this.#regretted, null];
    if (this.#unsettled) await this.#settle();
    if (this.#stored) await this.#send("DELETE");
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
    const properties = parseJson(this.text);
    if (!isObject(properties)) throw new Error('Properties are a JSON object, such as {"lanes": 2}.');
    return { geometry: structuredClone(this.geometry), properties };
  }

  // `content` is what the feature holds afterwards.
  #send(method, body, content) {
    const [root, stored] = [this.#root, this.#stored];
    const path = stored ? itemPath(root, this.collection, stored.id) : itemsPath(root, this.collection);
    const headers = { "Idempotency-Key": newRetryKey(), ...(stored && { "If-Match": stored.etag }) };
    this.#unsettled = { method, path, headers, body, content, tries: 0 };
    return this.#settle();
  }

  async #settle() {
    const write = this.#unsettled;
    if (this.#busy) throw new Error("The last change is still on its way.");
    this.#busy = true;
    write.tries++;
    try {
      const { json, etag } = await request(write.method, write.path, write);
      this.#stored = write.content ? { id: json.id ?? this.id, etag, ...write.content } : null;
      this.#unsettled = this.#regretted = null;
    } catch (error) {
      // Being turned away at the door says nothing of an earlier try.
      if (isPassing(error) || (write.tries > 1 && [401, 403].includes(error.status))) {
        throw new Error(`Not confirmed. Try again: it will be applied only once. ${error.message}`);
      }
      this.#unsettled = null;
      throw error;
    } finally {
      this.#busy = false;
    }
  }
}
