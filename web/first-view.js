// Where to look when the address does not say. Extents are a poor guide: an empty collection's is the world, and one
// stray feature stretches any other. So they serve only for a map that is too large to read.

import { itemsPath, searchFor } from "./api.js";
import { positions } from "./geometry.js";
import { LIMIT } from "./layers.js";
import * as ol from "./ol.js";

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

const unwrapped = ([west, south, east, north]) => (west <= east ? [west, south, east, north] : [-180, south, 180, north]);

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

// All of the map. Undefined if it is empty.
export async function firstView(root, collections, signal) {
  const isLarge = ({ approximateCount = 0 }) => approximateCount > LIMIT;
  const boxesIn = async (collection) => {
    const search = `${itemsPath(root, collection.id)}?properties=&track=false&limit=${LIMIT}`;
    return boxesOf((await searchFor(LIMIT, search, { signal })).features);
  };
  const extents = collections.filter(isLarge).map(({ extent }) => extent.spatial.bbox[0]);
  if (extents.length) return extents.map(unwrapped).reduce(ol.extend);
  const boxes = (await Promise.all(collections.map(boxesIn))).flat();
  return boxes.length ? withoutStrays(boxes) : undefined;
}
