// The parts that were split off a line that clashes. The server knows them only as new features, so they are
// recognised by where they lie, whichever tab or program made them, and by what this browser or the history recalls.

import { account } from "./account.js";
import { idText, itemPath, itemsPath, get, hasMore, pages, same, searchFor, unlessAbsent } from "./api.js";
import { coincide, edges, heightOn, isLine, positions } from "./geometry.js";
import { difference } from "./patch.js";
import { rememberedParts } from "./splits.js";
import * as ol from "./ol.js";

const REACH_DEGREES = 5e-7; // A cut is rounded to seven decimals.
const REACH_OF_HEIGHTS = 0.01;
const [MOST_AT_A_JUNCTION, MOST_VERSIONS] = [100, 100];

const RADIANS = Math.PI / 180;
const asStored = ([x, y]) => [x, y];
const asDrawn = ([x, y]) => [x, Math.asinh(Math.tan(y * RADIANS)) / RADIANS];

const liesOn = (position, edge) =>
  [asStored, asDrawn].some((project) => {
    const [point, nearest] = [project(position), ol.closestOnSegment(project(position), edge.map(project))];
    return Math.hypot(point[0] - nearest[0], point[1] - nearest[1]) <= REACH_DEGREES;
  });

const endsOf = ({ geometry }) => [positions(geometry)[0], positions(geometry).at(-1)].filter(Boolean);

const runsAlong = ([a, b], line) => edges(line?.geometry).some((edge) => liesOn(a, edge) && liesOn(b, edge));
const isLost = (edge, whole, kept) => !coincide(...edge) && runsAlong(edge, whole) && !runsAlong(edge, kept);

const isReshaped = (base, version) => isLine(base?.geometry) && !same(base.geometry, version?.geometry);

// It has nothing but what the line had, or has: no vertex off the lost stretch, and no value of its own.
const isCopy = (feature, whole, kept) =>
  [whole, kept].some((line) => line && same(feature.properties, line.properties)) &&
  edges(feature.geometry).every((edge) => isLost(edge, whole, kept));

// A copy that can go without loss: any heights are the line's too. A cut has that of the edge that it was made in.
function isMereCopy(feature, whole, kept) {
  const vertices = [whole, kept].flatMap((line) => positions(line?.geometry));
  const hasLinesHeight = (position) =>
    vertices.some((vertex) => coincide(vertex, position) && vertex[2] === position[2]) ||
    edges(whole.geometry).some(
      (edge) => liesOn(position, edge) && Math.abs(heightOn(edge, position) - position[2]) <= REACH_OF_HEIGHTS,
    );
  const isFlat = (position) => position.length < 3;
  const own = positions(feature.geometry);
  return isCopy(feature, whole, kept) && (own.every(isFlat) || own.every(hasLinesHeight));
}

// Whether it has a stretch of `whole` that `kept` has lost, or else spans just the gap that is left.
function takesOver(feature, whole, kept) {
  if (edges(feature.geometry).some((edge) => isLost(edge, whole, kept))) return true;
  const gap = [endsOf(kept)[1], endsOf(whole)[1]];
  return same(endsOf(feature), gap) && same(feature.properties, kept.properties);
}

// A split leaves a line with an end that it did not have, and its other parts follow on from there. A line that was
// only given another course has none. Where nothing is left of it, only copies count, from its old ends on.
async function partsFollowing(whole, kept, linesAt) {
  const isCut = (end) => !endsOf(whole).some((old) => coincide(old, end));
  const [parts, ends] = [new Map(), kept ? endsOf(kept).filter(isCut) : endsOf(whole)];
  for (const end of ends) {
    for (const feature of await linesAt(end)) {
      if (parts.has(idText(feature.id)) || !isLine(feature.geometry)) continue;
      if (!endsOf(feature).some((own) => coincide(own, end))) continue;
      if (!(kept ? takesOver : isCopy)(feature, whole, kept)) continue;
      parts.set(idText(feature.id), feature);
      ends.push(...endsOf(feature).filter((own) => isCut(own) && !coincide(own, end)));
    }
  }
  return [...parts.values()];
}

// A copy counts even if a part between has been deleted.
async function myParts(root, added, { collection, id, base, mine }) {
  const [following, known] = [await partsFollowing(base, mine, () => added), rememberedParts(root, collection, id)];
  return added.filter((one) => known.has(idText(one.id)) || following.includes(one) || isCopy(one, base, mine));
}

// Whether the history shows that one commit took a stretch from the line and made `part` of it.
async function wasSplitOff(collection, part, line) {
  const historyOf = (id) => get(`${itemPath("", collection, id)}/history?limit=${MOST_VERSIONS}`).catch(unlessAbsent);
  const [own, lines] = await Promise.all([historyOf(part), historyOf(line)]);
  const first = own?.versions.at(-1);
  if (!first?.feature || !lines || hasMore(own) || first.commit <= (own.since ?? "")) return false;
  const cut = lines.versions.findIndex(({ commit, pick }) => commit === first.commit && pick === first.pick);
  const whole = cut < 0 ? null : lines.versions[cut + 1]?.feature;
  return isLine(whole?.geometry) && isCopy(first.feature, whole, lines.versions[cut].feature);
}

// Only a spare one may go.
async function theirParts(root, { collection, id, base, theirs }) {
  if (!isReshaped(base, theirs)) return [];
  const linesAt = async (end) => {
    const bbox = ol.buffer(ol.boundingExtent([end]), REACH_DEGREES);
    const search = `${itemsPath("", collection)}?limit=${MOST_AT_A_JUNCTION}&bbox=${bbox}`;
    return (await searchFor(MOST_AT_A_JUNCTION, search)).features.filter((one) => idText(one.id) !== idText(id));
  };
  const parts = [];
  for (const feature of await partsFollowing(base, theirs, linesAt)) {
    const isNew = !(await get(`${itemPath(root, collection, feature.id)}?track=false`).catch(unlessAbsent));
    const copies = isCopy(feature, base, theirs);
    // The workspace of an undo is younger than the split, and so has the part. But so it has an older line there.
    if (!isNew && !(copies && theirs)) continue;
    parts.push({ feature, copies, isSpare: copies && isNew });
  }
  const family = [id, ...parts.filter(({ isSpare }) => isSpare).map(({ feature }) => feature.id)];
  for (const member of family) {
    for (const part of parts) {
      if (part.isSpare || !part.copies || !(await wasSplitOff(collection, part.feature.id, member))) continue;
      part.isSpare = true;
      family.push(part.feature.id);
    }
  }
  return parts.map(({ feature, isSpare }) => ({ feature, isSpare: isSpare && isMereCopy(feature, base, theirs) }));
}

// The merge patch that gives a part what the merge gives its line, but for the fields in which they differ already.
function patchFor(part, line, merged) {
  const [own, before, after] = [part, line, merged].map(({ properties }) => new Map(Object.entries(properties ?? {})));
  const names = [...before.keys(), ...after.keys()].filter((name) => same(own.get(name), before.get(name)));
  const only = (fields) => Object.fromEntries([...fields].filter(([name]) => names.includes(name)));
  return difference(only(before), only(after));
}

// Gives each clash its `parts`. Each is {feature, side, merged, theirs}: the last two say what that answer does to
// it, as a patch of its properties, or null if it goes. The parts that stay are those of the shape that is kept.
// One in the workspace also has the `coEditors` who have written it. A piece that is cut off their work does not name
// them, so where others can write or have written, only a mere copy goes.
export async function addParts(root, clashes) {
  const [added, writers] = [[], new Set()];
  if (clashes.some(({ base, mine }) => isReshaped(base, mine))) {
    const { owner, editors } = await get(root);
    for (const name of [owner, ...(editors ?? [])]) writers.add(name);
    for await (const { changes } of pages(`${root}/changes`)) {
      added.push(...changes.filter(({ base, mine }) => !base && isLine(mine?.geometry)));
      for (const name of changes.flatMap(({ authors }) => authors ?? [])) writers.add(name);
    }
  }
  const isAllMine = [...writers].every((name) => !name || name === account.name);
  const add = async (clash) => {
    const { collection, base, mine, theirs, merged } = clash;
    const isMyShape = isReshaped(base, mine);
    const authorsOf = new Map(added.filter((one) => one.collection === collection).map((one) => [one.mine, one.authors]));
    clash.parts = (isMyShape ? await myParts(root, [...authorsOf.keys()], clash) : []).map((feature) => {
      const coEditors = (authorsOf.get(feature) ?? []).filter((author) => author !== account.name);
      const isSpare = isAllMine || isMereCopy(feature, base, mine);
      const patch = mine && merged ? patchFor(feature, mine, merged) : {};
      return { feature, side: "mine", coEditors, merged: patch, theirs: isSpare ? null : {} };
    });
    for (const { feature, isSpare } of await theirParts(root, clash)) {
      const beside = isSpare ? null : {};
      const patch = isMyShape || !merged || !theirs ? beside : patchFor(feature, theirs, merged);
      clash.parts.push({ feature, side: "theirs", merged: patch, theirs: {} });
    }
  };
  await Promise.all(clashes.map(add));
}
