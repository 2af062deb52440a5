// Taking GeoJSON geometries apart, and reshaping them.

import { getDistance } from "./ol.js";

export const LEAST_VERTICES = { Point: 1, LineString: 2, Polygon: 3 };

// The lines and rings within a geometry, and each point as a line of one vertex.
function pathsOf(geometry) {
  if (!geometry) return [];
  if (geometry.geometries) return geometry.geometries.flatMap(pathsOf);
  const type = geometry.type.replace("Multi", "");
  const parts = type === geometry.type ? [geometry.coordinates] : geometry.coordinates;
  const within = (part) => ({ Point: [[part]], LineString: [part], Polygon: part })[type];
  return parts.filter((part) => part.length > 0).flatMap(within);
}

export const positions = (geometry) => pathsOf(geometry).flat();

// To seven decimals, about a centimetre, and on the map.
export const rounded = ([longitude, latitude]) =>
  [Math.min(Math.max(longitude, -180), 180), latitude].map((degrees) => Number(degrees.toFixed(7)));

export const coincide = (a, b) => a[0] === b[0] && a[1] === b[1];

export const edges = (geometry) =>
  pathsOf(geometry).flatMap((path) => path.slice(1).map((end, i) => [path[i], end]));

// Whatever lies at one place is changed together, so closed lines stay closed and parts stay joined.
// No other vertex changes.
function reshaped(geometry, changePath) {
  const copy = structuredClone(geometry);
  pathsOf(copy).forEach(changePath);
  return copy;
}

// It keeps its height.
export const withMoved = (geometry, vertex, to) =>
  reshaped(geometry, (path) => {
    for (const position of path) if (coincide(position, vertex)) position.splice(0, 2, ...to);
  });

// NaN if the edge has no heights.
function heightOn([from, onto], place) {
  const [behind, ahead] = [getDistance(from, place), getDistance(place, onto)];
  return from[2] + ((onto[2] - from[2]) * behind) / (behind + ahead || 1);
}

// It takes the height of its edge.
export const withVertex = (geometry, [a, b], to) =>
  reshaped(geometry, (path) => {
    for (let i = path.length - 1; i > 0; i--) {
      const [from, onto] = [path[i - 1], path[i]];
      if (!(coincide(from, a) && coincide(onto, b)) && !(coincide(from, b) && coincide(onto, a))) continue;
      const height = heightOn([from, onto], to);
      path.splice(i, 0, Number.isNaN(height) ? [...to] : [...to, height]);
    }
  });

// A line or a ring that cannot spare it stays as it is.
export const withoutVertex = (geometry, vertex) =>
  reshaped(geometry, (path) => {
    const isClosed = path.length > 3 && coincide(path[0], path.at(-1));
    const kept = path.filter((position) => !coincide(position, vertex));
    if (isClosed && kept.length && coincide(path[0], vertex)) kept.push([...kept[0]]);
    if (kept.length < (isClosed ? 4 : 2)) return;
    path.length = 0;
    for (const position of kept) path.push(position);
  });

// Whether it has a line that lies at one place, or a ring that lies at two.
export function isCollapsed(geometry) {
  if (geometry?.geometries) return geometry.geometries.some(isCollapsed);
  const least = LEAST_VERTICES[geometry?.type.replace("Multi", "")];
  return pathsOf(geometry).some((path) => new Set(path.map(([x, y]) => `${x} ${y}`)).size < least);
}

export const isLine = (geometry) => Boolean(geometry?.type.endsWith("LineString"));

// The line up to one of its vertices, and the line from there. Undefined if one of them would be nothing.
export function cutAt({ type, coordinates }, vertex) {
  const paths = type === "LineString" ? [coordinates] : coordinates;
  const isThere = (position) => coincide(position, vertex);
  const part = paths.findIndex((path) => path.some(isThere));
  const place = paths[part].findIndex(isThere);
  const halves = [
    [...paths.slice(0, part), paths[part].slice(0, place + 1)],
    [paths[part].slice(place), ...paths.slice(part + 1)],
  ].map((half) => half.filter((path) => path.some((position) => !coincide(position, path[0]))));
  if (halves.some((half) => half.length === 0)) return undefined;
  return halves.map((half) => ({ type, coordinates: type === "LineString" ? half[0] : half }));
}
