// The splits that this browser has made in workspaces. The server knows a part only as a new feature, and once that
// has been moved, nothing else ties it to its line.

import { idText } from "./api.js";

const [NAME, MOST_KEPT] = ["splits", 2000];

const kept = () => JSON.parse(localStorage.getItem(NAME) ?? "[]");

export function rememberSplit(root, collection, line, part) {
  const splits = [...kept(), { root, collection, line: idText(line), part: idText(part) }];
  localStorage.setItem(NAME, JSON.stringify(splits.slice(-MOST_KEPT)));
}

// The texts of their ids. Those split off a part count too.
export function rememberedParts(root, collection, line) {
  const family = new Set([idText(line)]);
  for (const split of kept())
    if (split.root === root && split.collection === collection && family.has(split.line)) family.add(split.part);
  return family;
}
