// Finding features by what they are called. Nothing here is recorded as a dependency.

import { get, hasMore, itemsPath, searchFor } from "./api.js";

const NAME_LIKE = /name|navn|namn|nimi|naam|^nom|title|label/i;
const MOST_FIELDS = 24; // A filter may hold 64 properties and patterns in all.
const LARGEST_PAGE = 10000;
const MOST_SIMILAR = 20;
const MOST_EXACT = 500; // Typing more cannot narrow these.

export const quoted = (text, mark) => mark + text.replaceAll(mark, mark + mark) + mark;
const literal = (text) => quoted(text.replaceAll("\\", "\\\\"), "'");
const pattern = (text) => quoted(`%${text.replace(/[\\%_]/g, "\\$&")}%`, "'");
const fold = (text) => text.toUpperCase().toLowerCase();

async function textFields(root, collection, signal) {
  const { properties } = await get(`${root}/collections/${encodeURIComponent(collection)}/queryables`, {
    signal,
  });
  const isText = ([, { type, format }]) => type === "string" && !format;
  return Object.entries(properties)
    .filter(isText)
    .map(([name]) => name)
    .sort((a, b) => a.length - b.length);
}

// Returns {matches, isPartial}, where a match is {collection, id, geometry, distance, name, isExact}. They
// are the nearest to `near`. Fields that look like names are searched first, and other text only if they
// hold nothing, or if `breadth`, which multiplies the limits, is above 1.
export async function findByName(root, collections, text, { near, bbox, breadth, signal }) {
  const fieldsOf = await Promise.all(collections.map((id) => textFields(root, id, signal)));
  const search = async (collection, fields, condition, most) => {
    const filter = fields.map((field) => `CASEI(${quoted(field, '"')}) ${condition}`).join(" OR ");
    const query = `near=${near}&limit=${Math.min(most, LARGEST_PAGE)}&track=false&filter=${encodeURIComponent(filter)}`;
    const path = `${itemsPath(root, collection)}?${query}${bbox ? `&bbox=${bbox}` : ""}`;
    const page = await searchFor(most, path, { signal });
    const matches = page.features.map(({ id, geometry, distance, properties }) => {
      const values = fields.map((field) => String(properties[field] ?? ""));
      const exact = values.find((value) => fold(value) === fold(text));
      const name = exact ?? values.find((value) => fold(value).includes(fold(text))) ?? text;
      return { collection, id, geometry, distance, name, isExact: exact !== undefined };
    });
    return { matches, isPartial: hasMore(page) };
  };
  // Many longer names must not crowd out the one that was typed.
  const searchBoth = async (collection, fields) => {
    if (fields.length === 0) return { matches: [] };
    const alike = (most) => search(collection, fields, `LIKE CASEI(${pattern(text)})`, most);
    const similar = await alike(breadth * MOST_SIMILAR);
    if (!similar.isPartial) return similar;
    const exact = await search(collection, fields, `= CASEI(${literal(text)})`, breadth * MOST_EXACT);
    const longer = exact.matches.length ? await alike(exact.matches.length + breadth * MOST_SIMILAR) : similar;
    const matches = [...exact.matches, ...longer.matches.filter(({ isExact }) => !isExact)];
    return { matches, isPartial: exact.isPartial || longer.isPartial };
  };
  const answers = [];
  for (const nameLike of [true, false]) {
    const chosen = (fields) =>
      fields.filter((name) => NAME_LIKE.test(name) === nameLike).slice(0, MOST_FIELDS);
    answers.push(...(await Promise.all(collections.map((id, i) => searchBoth(id, chosen(fieldsOf[i]))))));
    if (breadth === 1 && answers.some(({ matches }) => matches.length)) break;
  }
  return { matches: answers.flatMap(({ matches }) => matches), isPartial: answers.some(({ isPartial }) => isPartial) };
}
