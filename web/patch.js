// JSON merge patches.

import { same } from "./api.js";

export const isObject = (value) =>
  typeof value === "object" && value && !Array.isArray(value) && !JSON.isRawJSON(value);

// The merge patch that turns `before` into `after`.
export function difference(before, after) {
  if (!isObject(before) || !isObject(after)) return after ?? null;
  const [old, fresh] = [before, after].map((object) => new Map(Object.entries(object)));
  const changed = [...old.keys(), ...fresh.keys()].filter((key) => !same(old.get(key), fresh.get(key)));
  return Object.fromEntries(changed.map((key) => [key, difference(old.get(key), fresh.get(key))]));
}
