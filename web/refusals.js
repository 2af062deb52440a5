// What a collection's rules held against a save or a commit, and the junctions whose ends the user will part.

import { get, idText, itemPath, same, unlessAbsent } from "./api.js";
import { button, byId, element, onClick, reveal } from "./dom.js";
import { styleOf } from "./map.js";

const STYLE = styleOf({ colour: "#d6249f", width: 4, fill: "transparent" });
const RULES = { geometryType: "geometry type", noOverlap: "overlap", notCrossedBy: "crossing", joints: "junction" };
const ABOUT_A_TOKEN = /\. If that is meant, part the ends there with the token \w+/;

const othersOf = ({ collection, id, other, junction }) =>
  junction?.features.filter((one) => !same([one.collection, one.id], [collection, id])) ?? (other ? [other] : []);

function outcomeOf(violations) {
  if (violations.length > 1) return "several rules are broken";
  return violations[0].junction ? "ends of lines would no longer meet" : `"${violations[0].field}" breaks a rule`;
}

export class Refusals {
  // What was refused.
  #subject;
  // Tokens. They last until the subject is written, since its next refusal lists only the other junctions.
  #parted = new Set();
  #paint;

  constructor(map, layers) {
    Object.assign(this, { map, layers });
    this.#paint = map.overlay();
    onClick("close-refusal", () => this.clear());
  }

  // Calls `write` with the headers that carry the answers for `subject`, and lists its violations if it fails with some.
  async of(write, subject, outcome) {
    const root = this.layers.root;
    const parts = subject === this.#subject ? [...this.#parted].join() : "";
    if (subject === this.#subject) this.#show(subject, []);
    try {
      const result = await write(parts ? { "Varde-Parts": parts } : {});
      this.forget(subject);
      return result;
    } catch (error) {
      const violations = error.problem?.violations;
      if (!violations || root !== this.layers.root) throw error;
      this.#show(subject, violations);
      throw Object.assign(new Error(`${outcome}: ${outcomeOf(violations)}.`), { violations });
    }
  }

  forget(subject) {
    if (subject === this.#subject) this.clear();
  }

  clear() {
    this.#show(undefined, []);
  }

  #show(subject, violations) {
    if (subject !== this.#subject) this.#parted.clear();
    this.#subject = subject;
    this.#paint([]);
    byId("violations").replaceChildren(...violations.map((violation) => this.#card(violation)));
    reveal("refusal", violations.length > 0);
    if (violations[0]?.junction) this.#paintAll(violations[0]).catch(() => {}); // Its links will say why.
  }

  #card(violation) {
    const { collection, field, rule, junction, detail } = violation;
    // The detail begins by naming the feature, as the title does.
    const reason = detail.split(`'${collection}': `).slice(1).join(`'${collection}': `) || detail;
    const name = ({ collection, id }) =>
      id === undefined
        ? element("span", {}, `${collection}: new feature`)
        : button(`${collection} ${idText(id)}`, () => this.#locate(violation), "link");
    const badge = element("span", { className: "badge" }, RULES[rule] ?? rule);
    const others = othersOf(violation).flatMap((one, i) => [i ? ", " : "", name(one)]);
    const relation = { joints: "Also ending there", reference: "It refers to" }[rule] ?? "In the way";
    return element(
      "div",
      { className: "card violation" },
      element("div", { className: "title" }, name(violation), badge),
      element("p", {}, element("b", {}, field), `: ${reason.replace(ABOUT_A_TOKEN, "")}`),
      ...(others.length ? [element("p", {}, `${relation}: `, ...others)] : []),
      ...(junction ? this.#answers(junction) : []),
    );
  }

  #answers({ token }) {
    const onchange = ({ target }) => (target.checked ? this.#parted.add(token) : this.#parted.delete(token));
    const advice = this.layers.root
      ? "Make the ends meet, or part them, and commit again."
      : "To move a junction, open a workspace and move each end. Or part them, and try again.";
    return [
      element("p", { className: "note" }, advice),
      element("label", {}, element("input", { type: "checkbox", onchange }), "Part the ends here"),
    ];
  }

  async #locate(violation) {
    const geometries = await this.#paintAll(violation);
    if (geometries) this.map.show(geometries);
  }

  // A feature may be newer than the workspace's base, or have moved since. Undefined if the refusal has gone.
  async #paintAll(violation) {
    const [subject, root] = [this.#subject, this.layers.root];
    const read = (place, { collection, id }) =>
      id === undefined ? undefined : get(`${itemPath(place, collection, id)}?track=false`).catch(unlessAbsent);
    const found = await Promise.all([
      (await read(root, violation)) ?? (root && read("", violation)),
      ...othersOf(violation).flatMap((other) => [...new Set([root, ""])].map((place) => read(place, other))),
    ]);
    if (subject !== this.#subject || byId("refusal").hidden) return undefined;
    const geometries = found.map((one) => one?.geometry);
    this.#paint(geometries.map((geometry) => [geometry, STYLE]));
    return geometries;
  }
}
