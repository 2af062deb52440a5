// Where to look when the address does not say. Extents are no guide: an empty collection's is the world, one
// stray feature stretches any other, and a large map's holds more than the page can show.

import { get, hasMore, itemsPath, searchFor } from "./api.js";
import { positions } from "./geometry.js";
import { LIMIT } from "./layers.js";
import * as ol from "./ol.js";

const SAMPLE = 1000;
// A feature is a stray if it is this many times as far from the middle as nine in ten are.
const STRAY = 5;
// The share of features that may reach beyond each edge, as a long river does.
const OVERHANG = 0.002;

const quantile = (values, share) => values.toSorted((a, b) => a - b)[Math.floor(values.length * share)];

const boxesOf = (features) =>
  features
    .map(({ geometry }) => positions(geometry))
    .filter((points) => points.length)
    .map(ol.boundingExtent);

function withoutStrays(boxes) {
  const centres = boxes.map(ol.getCenter);
  const middle = [0, 1].map((axis) =>
    quantile(
      centres.map((centre) => centre[axis]),
      0.5,
    ),
  );
  const distances = centres.map((centre) => ol.getDistance(centre, middle));
  const reach = STRAY * quantile(distances, 0.9);
  const kept = boxes.filter((_, i) => distances[i] <= reach);
  const edge = (i, sign) =>
    sign *
    quantile(
      kept.map((box) => sign * box[i]),
      OVERHANG,
    );
  return [edge(0, 1), edge(1, 1), edge(2, -1), edge(3, -1)];
}

// Pages are ordered by place, so the tightest run of a page is where its features are densest.
function densestPart(boxes) {
  const [centres, length] = [boxes.map(ol.getCenter), Math.ceil(boxes.length / 4)];
  const span = ([west, south, east, north]) => ol.getDistance([west, south], [east, north]);
  const runs = [];
  for (let from = 0; from + length <= centres.length; from += Math.ceil(length / 4))
    runs.push(ol.boundingExtent(centres.slice(from, from + length)));
  return runs.sort((a, b) => span(a) - span(b))[0];
}

async function densestShard(signal) {
  const { shards } = await get("/cluster", { signal });
  const density = ({ features, bbox }) => features / ol.getArea(bbox);
  return shards
    .filter(({ bbox, features }) => bbox && features >= SAMPLE)
    .sort((a, b) => density(b) - density(a))[0];
}

// All of a map that fits on the page, and a crowded part of any other. Undefined if the map is empty.
export async function firstView(root, collections, signal) {
  const read = (id, query) =>
    searchFor(1, `${itemsPath(root, id)}?properties=&track=false&${query}`, { signal });
  const count = (collection) => collection.approximateCount ?? 0;
  let large = collections.filter((one) => count(one) > LIMIT).sort((a, b) => count(b) - count(a))[0];
  if (!large) {
    const pages = await Promise.all(collections.map(({ id }) => read(id, `limit=${LIMIT}`)));
    large = collections.find((_, i) => hasMore(pages[i]));
    const boxes = boxesOf(pages.flatMap((page) => page.features));
    if (!large) return boxes.length ? withoutStrays(boxes) : undefined;
  }
  for (const bbox of [(await densestShard(signal))?.bbox, [-180, -90, 180, 90]].filter(Boolean)) {
    const boxes = boxesOf((await read(large.id, `limit=${4 * SAMPLE}&bbox=${bbox}`)).features);
    if (boxes.length) return densestPart(boxes);
  }
}
