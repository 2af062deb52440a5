// Taking GeoJSON geometries apart.

import { getDistance } from "./ol.js";

// The points, lines and polygons within a geometry, each as {type, paths}.
function primitives(geometry) {
  if (!geometry) return [];
  if (geometry.geometries) return geometry.geometries.flatMap(primitives);
  const type = geometry.type.replace("Multi", "");
  const parts = type === geometry.type ? [geometry.coordinates] : geometry.coordinates;
  const pathsOf = (part) => ({ Point: [[part]], LineString: [part], Polygon: part })[type];
  return parts.filter((part) => part.length > 0).map((part) => ({ type, paths: pathsOf(part) }));
}

export const positions = (geometry) => primitives(geometry).flatMap(({ paths }) => paths.flat());

// To seven decimals, about a centimetre, and on the map.
export const rounded = ([longitude, latitude]) =>
  [Math.min(Math.max(longitude, -180), 180), latitude].map((degrees) => Number(degrees.toFixed(7)));

const coincide = (a, b) => a[0] === b[0] && a[1] === b[1];

// What to store when a drag has turned `before` into `dragged`. Vertices at one place move together, which keeps
// closed lines closed. Heights stay, a new vertex takes the height of its edge, and no other vertex changes.
export function reshaped(before, dragged) {
  const [old, fresh] = [positions(before), positions(dragged)];
  if (fresh.length < old.length) return dragged;
  const at = fresh.findIndex((position, i) => !old[i] || !coincide(position, old[i]));
  if (at < 0) return before;
  const to = rounded(fresh[at]);
  if (fresh.length === old.length) {
    const moved = structuredClone(before);
    for (const position of positions(moved)) if (coincide(position, old[at])) position.splice(0, 2, ...to);
    return moved;
  }
  const grabbed = [...fresh[at]];
  fresh.forEach((position, i) => {
    if (!coincide(position, grabbed)) return;
    position.splice(0, 2, ...to);
    if (position.length < 3) return;
    const [from, onto] = [fresh[i - 1], fresh[i + 1]];
    const [behind, ahead] = [getDistance(from, position), getDistance(position, onto)];
    position[2] = from[2] + ((onto[2] - from[2]) * behind) / (behind + ahead || 1);
  });
  return dragged;
}
