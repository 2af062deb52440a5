// What an edit was made from, besides the fields that it writes.

import { idText, itemPath, request, unlessAbsent } from "./api.js";
import { coincide, positions } from "./geometry.js";

// As {json, etag, receipt}, where the receipt covers only the shape. Undefined if there is no such feature.
export const readShape = (root, collection, id) =>
  request("GET", `${itemPath(root, collection, id)}?properties=&track=false`, { isUrgent: true }).catch(unlessAbsent);

export const hasCollection = (root, collection) =>
  request("GET", `${root}/collections/${encodeURIComponent(collection)}`, { isUrgent: true }).catch(unlessAbsent);

const hasVertex = (geometry, vertex) => positions(geometry).some((position) => coincide(position, vertex));

// The receipts for the features that a geometry is still snapped to. A snap is {collection, id, vertex}.
export async function receiptsOfSnaps(root, snaps, geometry) {
  const shapes = new Map();
  for (const { collection, id, vertex } of snaps.filter((snap) => hasVertex(geometry, snap.vertex))) {
    const name = `${collection} ${idText(id)}`;
    if (!shapes.has(name)) shapes.set(name, await readShape(root, collection, id));
    if (hasVertex(shapes.get(name)?.json.geometry, vertex)) continue;
    const error = new Error(`${name} no longer has the vertex that you snapped to. Move yours, and save again.`);
    throw Object.assign(error, { status: 409 });
  }
  return [...shapes.values()].map(({ receipt }) => receipt);
}
