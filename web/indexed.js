// Finding features through their collections' indexes, which is quick on any map. Nothing here is recorded as
// a dependency.

import { hasMore, itemsPath, searchFor } from "./api.js";
import { quoted } from "./names.js";

const MOST_MATCHES = 500; // Of one search, at a `breadth` of 1.

const loosely = (operand) => `ACCENTI(CASEI(${operand}))`;
const plain = (text) => text.normalize("NFD").replace(/\p{Mn}/gu, "").toLowerCase();
const equals = (field, text) =>
  `${loosely(quoted(field, '"'))} = ${loosely(quoted(text.replaceAll("\\", "\\\\"), "'"))}`;
const begins = (field, text) =>
  `${loosely(quoted(field, '"'))} LIKE ${loosely(quoted(`${text.replace(/[\\%_]/g, "\\$&")}%`, "'"))}`;

// The ways to share the text out among the fields, as lists of values. Later fields take a word each, so
// "Store Ringvei 12" is a street, or a street and a number.
function readingsOf(text, fields) {
  const words = text.split(/[\s,]+/).filter(Boolean);
  const readings = [[text]];
  for (let later = 1; later < Math.min(fields.length, words.length); later++)
    readings.push([words.slice(0, -later).join(" "), ...words.slice(-later)]);
  return readings;
}

// Returns {matches, isPartial}, as findByName() does but without distances. `collections` are descriptions.
export async function findByIndex(root, collections, text, { breadth, signal }) {
  const search = async (collection, fields, values, last) => {
    const terms = values.map((value, i) => (i === values.length - 1 ? last : equals)(fields[i], value));
    const query = `limit=${MOST_MATCHES}&track=false&filter=${encodeURIComponent(terms.join(" AND "))}`;
    const page = await searchFor(breadth * MOST_MATCHES, `${itemsPath(root, collection)}?${query}`, { signal });
    const matches = page.features.map(({ id, geometry, properties }) => {
      const shown = fields.map((field) => String(properties[field] ?? ""));
      const isExact = values.every((value, i) => plain(value) === plain(shown[i]));
      return { collection, id, geometry, name: shown.join(" ").trim(), isExact };
    });
    return { matches, isPartial: hasMore(page) };
  };
  // Many longer names must not crowd out the one that was typed.
  const searchBoth = async (...asked) => {
    const similar = await search(...asked, begins);
    if (!similar.isPartial) return similar;
    const { matches } = await search(...asked, equals);
    return { matches: [...matches, ...similar.matches.filter(({ isExact }) => !isExact)], isPartial: true };
  };
  const answers = await Promise.all(
    collections.flatMap(({ id, indexes }) =>
      indexes.flatMap(({ fields }) => readingsOf(text, fields).map((values) => searchBoth(id, fields, values))),
    ),
  );
  return {
    matches: answers.flatMap((answer) => answer.matches),
    isPartial: answers.some((answer) => answer.isPartial),
  };
}
