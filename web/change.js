// One feature before and after a change, as a table and on the map. Either may be null.

import { same } from "./api.js";
import { differences } from "./differences.js";
import { element } from "./dom.js";
import { positions } from "./geometry.js";
import { styleOf } from "./map.js";

const kind = (word, colour) => ({ word, colour, style: styleOf({ colour, width: 3.5 }) });
export const KINDS = {
  inserted: kind("added", "#15803d"),
  updated: kind("changed", "#1d5fd1"),
  deleted: kind("deleted", "#c0262d"),
};
const BEFORE = styleOf({ colour: "#222222", width: 1.5, dash: [5, 4], fill: "transparent", zIndex: 1 });
const SHAPES = { Point: "point", LineString: "line", Polygon: "area", GeometryCollection: "collection" };

export const kindOf = (before, after) => KINDS[!after ? "deleted" : before ? "updated" : "inserted"];

export function badge({ word, colour }) {
  const made = element("span", { className: "badge" }, word);
  made.style.background = colour;
  return made;
}

function shapeText({ geometry }) {
  const points = positions(geometry);
  if (geometry.type === "Point") return `point at ${points[0]?.join(", ")}`;
  return `${SHAPES[geometry.type.replace("Multi", "")]} of ${new Set(points.map(String)).size} vertices`;
}

export function changeTable(before, after) {
  const isBoth = Boolean(before && after);
  const shapeName = (feature) => {
    const text = shapeText(feature);
    const looksAlike = before?.geometry && text === shapeText(before);
    return looksAlike && !same(feature.geometry, before.geometry) ? `${text}, reshaped` : text;
  };
  const rows = differences([before, after], shapeName)
    .filter(({ pointer }) => pointer)
    .map(({ title, values }) => [title, ...(isBoth ? values : [values[before ? 0 : 1]])]);
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const head = isBoth && rows.length ? [line("th", ["", "Before", "After"])] : [];
  return element("table", {}, ...head, ...rows.map((cells) => line("td", cells)));
}

// As [geometry, style].
export function changeShapes(before, after) {
  const moved = before && after && !same(before.geometry, after.geometry);
  return [
    [(after ?? before)?.geometry, kindOf(before, after).style],
    ...(moved ? [[before.geometry, BEFORE]] : []),
  ];
}
