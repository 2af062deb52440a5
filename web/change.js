// One feature before and after a change, as a table and on the map. Either may be null.

import { idText, same } from "./api.js";
import { differences } from "./differences.js";
import { counted, element } from "./dom.js";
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
  const type = geometry.type.replace("Multi", "");
  const parts = type === geometry.type ? "" : ` in ${counted(geometry.coordinates.length, "part")}`;
  return `${SHAPES[type]} of ${new Set(points.map(String)).size} vertices${parts}`;
}

// The map shows neither heights nor directions.
function howReshaped(before, after) {
  const [old, fresh] = [before, after].map(positions);
  const flat = (points) => points.map((point) => point.slice(0, 2));
  const first = fresh.findIndex((point, i) => !same(point, old[i]));
  if (first < 0) return "reshaped";
  if (same(old.toReversed(), fresh)) return "reversed";
  if (!same(flat(old), flat(fresh))) return "reshaped";
  const [was, is] = [old, fresh].map((points) => points[first][2] ?? "none");
  return `with other heights, such as ${is} for ${was} at vertex ${first + 1}`;
}

export function changeTable(before, after) {
  const isBoth = Boolean(before && after);
  const shapeName = (feature) => {
    const text = shapeText(feature);
    const looksAlike = before?.geometry && text === shapeText(before);
    if (!looksAlike || same(feature.geometry, before.geometry)) return text;
    return `${text}, ${howReshaped(before.geometry, feature.geometry)}`;
  };
  const rows = differences([before, after], shapeName)
    .filter(({ pointer }) => pointer)
    .map(({ title, values }) => [title, ...(isBoth ? values : [values[before ? 0 : 1]])]);
  const orders = [before, after].map((feature) => Object.keys(feature?.properties ?? {}).join(", "));
  if (isBoth && rows.length === 0)
    rows.push(same(...orders) ? ["", "the same values", "written differently"] : [element("i", {}, "order"), ...orders]);
  const line = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const head = isBoth && rows.length ? [line("th", ["", "Before", "After"])] : [];
  return element("table", {}, ...head, ...rows.map((cells) => line("td", cells)));
}

// What a split or a join made of it, as one element or none.
export function tiesNote({ splitFrom, joinedFrom, passedTo }) {
  const ties = { "Split from": splitFrom === undefined ? undefined : [splitFrom], "Joined from": joinedFrom, "Passed on to": passedTo };
  const texts = Object.entries(ties).flatMap(([words, ids]) => (ids ? [`${words} ${ids.map(idText).join(", ")}.`] : []));
  return texts.length ? [element("p", { className: "note" }, texts.join(" "))] : [];
}

// As [geometry, style].
export function changeShapes(before, after) {
  const moved = before && after && !same(before.geometry, after.geometry);
  return [
    [(after ?? before)?.geometry, kindOf(before, after).style],
    ...(moved ? [[before.geometry, BEFORE]] : []),
  ];
}
