// Painting shards, in the colour of their leader.

import { counted } from "./dom.js";
import { labelOf } from "./map.js";
import * as ol from "./ol.js";

const COLOURS = ["#0f9d76", "#a23bc4", "#c79100", "#0b84c6", "#d1467f", "#6b7a1f"];
const SHADES = ["14", "2c", "44"];
const END_OF_MAP = 1n << 62n;
export const colourOf = (node) => (node ? COLOURS[(node - 1) % COLOURS.length] : "#c0262d");

// The inverse of the curve in docs/reference/encoding.md, where the grid is in degrees. Axis 0 is x.
function gridStep(key, axis) {
  let step = 0;
  for (let bit = 31; bit >= 0; bit--) step = 2 * step + Number((key >> BigInt(2 * bit + axis)) & 1n);
  return step;
}
const degrees = (step) => (step - 2 ** 30) / 2 ** 21;

// A range of keys is a few rectangles, one for each aligned block. Its bbox would overlap its neighbours'.
function rectanglesOf({ keys }) {
  const rectangles = [];
  const end = BigInt(`0x${keys[1]}`);
  for (let key = BigInt(`0x${keys[0]}`), size; key < end && key < END_OF_MAP; key += size) {
    for (size = END_OF_MAP; key % size > 0n || key + size > end;) size /= 2n;
    const last = key + size - 1n;
    rectangles.push(
      [gridStep(key, 0), gridStep(key, 1), gridStep(last, 0) + 1, gridStep(last, 1) + 1].map(degrees),
    );
  }
  return rectangles;
}

// What to show of a shard in the view, as [geometry, style]. Neighbours along the curve differ in shade,
// in case they have one leader.
export function shapesOf(map, shard, index) {
  const view = map.bbox;
  if (!shard.bbox || !ol.intersects(shard.bbox, view)) return [];
  const colour = colourOf(shard.leader);
  const style = new ol.Style({ fill: new ol.Fill({ color: colour + SHADES[index % SHADES.length] }) });
  const boxes = (shard.rectangles ??= rectanglesOf(shard))
    .filter((box) => ol.intersects(box, view))
    .map((box) => ol.getIntersection(box, view));
  const rings = boxes.map(([west, south, east, north]) => [
    [
      [west, south],
      [east, south],
      [east, north],
      [west, north],
      [west, south],
    ],
  ]);
  const shapes = [[{ type: "MultiPolygon", coordinates: rings }, style]];
  const largest = boxes.toSorted((a, b) => ol.getArea(b) - ol.getArea(a))[0];
  if (largest && ol.getArea(largest) > ol.getArea(view) / 50) {
    const count = shard.features === null ? "count unknown" : counted(shard.features, "feature");
    const label = labelOf(count, colour);
    shapes.push([{ type: "Point", coordinates: ol.getCenter(largest) }, label]);
  }
  return shapes;
}
