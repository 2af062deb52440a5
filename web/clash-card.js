// One clash: the feature as it was, and as each answer will leave it. The server works out the results.

import { account } from "./account.js";
import { idText, same } from "./api.js";
import { differences } from "./differences.js";
import { button, element, swatch } from "./dom.js";

// Members of a clash, in painting order. Widths differ, so that all three show where they coincide.
export const VERSIONS = {
  theirs: { colour: "#e8730c", width: 7 },
  merged: { colour: "#1d5fd1", width: 3.5 },
  base: { colour: "#222222", width: 1.5, dash: [5, 4], fill: "transparent" },
};
const COLUMNS = ["base", "merged", "theirs"];
const COLUMN_OF_ANSWER = { mine: "merged", theirs: "theirs" };

function shapeName(feature, { base, theirs }) {
  if (same(feature.geometry, base?.geometry)) return "as was";
  return same(feature.geometry, theirs?.geometry) ? "their shape" : "my shape";
}

// A clash is of one feature, or of all that splits and joins have tied together.
export const membersOf = (clash) => [clash, ...(clash.pieces ?? [])];

function pieceTitle({ id, base, mine, authors = [] }) {
  const others = authors.filter((author) => author !== account.name);
  const kind = base ? "joined" : mine ? "my other part" : "their other part";
  return `${others.length && !base ? `other part by ${others.join(", ")}` : kind}, ${idText(id)}`;
}

const contestedFields = ({ contested }) => contested.filter((pointer) => pointer.startsWith("/properties/"));

// The merge patch that gives the contested fields of a feature their values.
export function theirValues(clash) {
  const patch = Object.create(null);
  for (const pointer of contestedFields(clash)) {
    const keys = pointer.split("/").slice(1).map((key) => key.replaceAll("~1", "/").replaceAll("~0", "~"));
    const inner = keys.slice(0, -1).reduce((object, key) => (object[key] ??= Object.create(null)), patch);
    inner[keys.at(-1)] = keys.reduce((value, key) => (Object.hasOwn(value ?? {}, key) ? value[key] : null), clash.theirs);
  }
  return patch;
}

// What Keep theirs would cost the co-editors, and the way round that.
function warning(clash, onTakeValues) {
  const others = new Set(membersOf(clash).flatMap(({ authors = [] }) => authors));
  others.delete(account.name);
  if (others.size === 0) return [];
  const canTake = !clash.pieces && contestedFields(clash).length > 0;
  return [
    element("p", { className: "down" }, `Keep theirs also drops the changes by ${[...others].join(", ")}.`),
    ...(canTake ? [element("p", {}, button("Take only their red values", onTakeValues, "take"))] : []),
  ];
}

const nameOf = ({ collection, id }) => `${collection} ${idText(id)}`;

// What references add: the other clashes that its result hangs on, and the features that come back with it.
function references({ dependsOn, merged, mergedOtherwise, theirs, related = [], moreRelated }) {
  const notes = [];
  if (dependsOn) {
    const fate = same(mergedOtherwise, theirs)
      ? "is as they have it, whatever you answer here"
      : `${merged ? "refers to that again" : "is not deleted"}, and your answer here is for your other changes to it`;
    notes.push(`If you keep theirs for ${dependsOn.map(nameOf).join(", ") || "what it refers to"}, this one ${fate}.`);
  }
  const names = [...related.map(nameOf), ...(moreRelated ? [`${moreRelated} more`] : [])];
  if (names.length) notes.push(`Keep mine also undoes what their commit did to ${names.join(", ")}.`);
  return notes.map((note) => element("p", {}, note));
}

function advice(clash) {
  if (clash.dependsOn && !clash.contested.length) return "It follows the feature that it refers to.";
  if (membersOf(clash).every(({ merged, theirs }) => same(merged, theirs))) return "Both answers give the same result.";
  return clash.contested.length ? "You both changed what is red." : "Your changes and theirs fit together.";
}

export class ClashCard {
  #chooser;
  #cells = [];

  constructor(clash, onLocate, onTakeValues) {
    this.clash = clash;
    const titles = {
      base: "Before",
      merged: clash.contested.length ? "Keep mine" : "Keep both",
      theirs: "Keep theirs",
    };
    const cell = (tag, column, ...children) => {
      const made = element(tag, {}, ...children);
      this.#cells.push({ made, column });
      return made;
    };
    const heads = COLUMNS.map((name) => cell("th", name, swatch(VERSIONS[name].colour), titles[name]));
    const rowsOf = (member) => {
      const isContested = (pointer) =>
        member.contested.some((one) => one === pointer || (pointer && one.startsWith(`${pointer}/`)));
      const versions = COLUMNS.map((name) => member[name]);
      return differences(versions, (feature) => shapeName(feature, member)).map(({ title, pointer, values }) =>
        element(
          "tr",
          { className: isContested(pointer) ? "contested" : "" },
          element("td", {}, title),
          ...values.map((text, i) => cell("td", COLUMNS[i], text)),
        ),
      );
    };
    const headOf = (piece) => element("tr", {}, element("th", { colSpan: 1 + COLUMNS.length }, pieceTitle(piece)));
    const rows = [...rowsOf(clash), ...(clash.pieces ?? []).flatMap((piece) => [headOf(piece), ...rowsOf(piece)])];
    this.#chooser = element(
      "select",
      { ariaLabel: "What to keep", onchange: () => this.choose(this.answer) },
      new Option("Choose…", ""),
      ...Object.entries(COLUMN_OF_ANSWER).map(([answer, column]) => new Option(titles[column], answer)),
    );
    this.element = element(
      "div",
      { className: "card clash" },
      element(
        "button",
        { className: "link", onclick: onLocate },
        `${clash.collection} ${idText(clash.id)} was ${clash.change}`,
      ),
      element("table", {}, element("tr", {}, element("th", {}), ...heads), ...rows),
      element("p", {}, advice(clash)),
      ...references(clash),
      ...warning(clash, onTakeValues),
      this.#chooser,
    );
  }

  // "mine", "theirs", or empty.
  get answer() {
    return this.#chooser.value;
  }

  // The answer for the server. It refuses "merge" if anything has come to be contested since.
  get resolution() {
    const { collection, id, contested } = this.clash;
    return { collection, id, keep: this.answer === "mine" && !contested.length ? "merge" : this.answer };
  }

  choose(answer) {
    this.#chooser.value = answer;
    for (const { made, column } of this.#cells)
      made.className = column === COLUMN_OF_ANSWER[answer] ? "chosen" : "";
  }
}
