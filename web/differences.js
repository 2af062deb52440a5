// How versions of one feature differ, as the rows of a table.

import { element } from "./dom.js";

const ABSENT = "—";

const code = (character) => `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`;

// Other spaces than the plain one, characters without a shape, and accents that are not joined to their letters
// would make different texts look alike.
function visible(text) {
  const shown = text.replace(/[^\S ]|\p{Cc}|\p{Cf}|\p{Default_Ignorable_Code_Point}/gu, code);
  return shown === shown.normalize() ? shown : shown.replace(/\p{M}/gu, code);
}

function valueText(feature, name) {
  if (!Object.hasOwn(feature?.properties ?? {}, name)) return ABSENT;
  return visible(JSON.stringify(feature.properties[name]));
}

// Each way in which the versions are not all alike, as {title, pointer, values}. `pointer` is its JSON Pointer
// into a feature. `shapeName` must give different names to features with different geometries.
export function differences(versions, shapeName) {
  const row = (title, pointer, text) => ({ title, pointer, values: versions.map(text) });
  const names = new Set(versions.flatMap((feature) => Object.keys(feature?.properties ?? {})));
  const pointerTo = (name) => `/properties/${name.replaceAll("~", "~0").replaceAll("/", "~1")}`;
  return [
    row(element("i", {}, "exists"), "", (feature) => (feature ? "yes" : "no")),
    row(element("i", {}, "shape"), "/geometry", (feature) =>
      feature?.geometry ? shapeName(feature) : ABSENT,
    ),
    ...[...names].map((name) => row(visible(name), pointerTo(name), (feature) => valueText(feature, name))),
  ].filter(({ values }) => new Set(values).size > 1);
}
