// What a collection's rules held against a save or a commit.

import { get, idText, itemPath } from "./api.js";
import { button, byId, element, onClick, reveal } from "./dom.js";
import { styleOf } from "./map.js";

const STYLE = styleOf({ colour: "#d6249f", width: 4, fill: "transparent" });
const RULES = { geometryType: "geometry type", noOverlap: "overlap", notCrossedBy: "crossing" };

export class Refusals {
  // What was refused.
  #subject;
  #paint;

  constructor(map, layers) {
    Object.assign(this, { map, layers });
    this.#paint = map.overlay();
    onClick("close-refusal", () => this.clear());
  }

  // Waits for a write of `subject`, and lists its violations if it fails with some.
  async of(writing, subject, outcome) {
    const root = this.layers.root;
    this.forget(subject);
    try {
      return await writing;
    } catch (error) {
      const violations = error.problem?.violations;
      if (!violations || root !== this.layers.root) throw error;
      this.#show(subject, violations);
      const { field } = violations[0];
      throw new Error(
        `${outcome}: ${violations.length > 1 ? "several rules are broken" : `"${field}" breaks a rule`}.`,
      );
    }
  }

  forget(subject) {
    if (subject === this.#subject) this.clear();
  }

  clear() {
    this.#show(undefined, []);
  }

  #show(subject, violations) {
    this.#subject = subject;
    this.#paint([]);
    byId("violations").replaceChildren(...violations.map((violation) => this.#card(violation)));
    reveal("refusal", violations.length > 0);
  }

  #card(violation) {
    const { collection, field, rule, other, detail } = violation;
    // The detail begins by naming the feature, as the title does.
    const reason = detail.split(`'${collection}': `).slice(1).join(`'${collection}': `) || detail;
    const name = ({ collection, id }) =>
      id === undefined
        ? element("span", {}, `${collection}: new feature`)
        : button(`${collection} ${idText(id)}`, () => this.#locate([violation, other]), "link");
    const badge = element("span", { className: "badge" }, RULES[rule] ?? rule);
    return element(
      "div",
      { className: "card violation" },
      element("div", { className: "title" }, name(violation), badge),
      element("p", {}, element("b", {}, field), `: ${reason}`),
      ...(other ? [element("p", {}, "In the way: ", name(other))] : []),
    );
  }

  // A neighbour may be newer than the workspace's base, or have moved since.
  async #locate([feature, other]) {
    const subject = this.#subject;
    const read = (root, { collection, id }) =>
      get(`${itemPath(root, collection, id)}?track=false`).catch((error) => {
        if (error.status !== 404) throw error;
      });
    const isStored = (one) => one?.id !== undefined;
    const roots = [...new Set([this.layers.root, ""])];
    const found = await Promise.all([
      ...(isStored(feature) ? [read(this.layers.root, feature)] : []),
      ...(isStored(other) ? roots.map((root) => read(root, other)) : []),
    ]);
    if (subject !== this.#subject) return;
    const geometries = found.map((one) => one?.geometry);
    this.#paint(geometries.map((geometry) => [geometry, STYLE]));
    this.map.show(geometries);
  }
}
