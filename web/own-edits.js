// The user's own edits, drawn over the overviews that lack them. Those lag behind the live map, and never show a
// workspace.

import { get } from "./api.js";
import { styleOf } from "./map.js";

const MOST = 2000;
const DELETED = styleOf({ colour: "#c62828", width: 2, dash: [3, 3], fill: "#ffffffc0" });

export class OwnEdits {
  // Each is {collection, geometry, isDeleted, at}, where `at` is on the page's clock.
  #committed = [];
  #inWorkspace = [];
  #paint;

  constructor(map) {
    this.#paint = map.overlay();
  }

  // Of the live map, once they are acknowledged.
  note(edits) {
    const at = performance.now();
    this.#committed = [...this.#committed, ...edits.map((edit) => ({ ...edit, at }))].slice(-MOST);
  }

  static async of(workspace, signal) {
    const { changes } = await get(`${workspace}/changes?limit=${MOST}`, { signal });
    return changes.map(({ collection, base, mine }) => ({
      collection,
      geometry: (mine ?? base).geometry,
      isDeleted: !mine,
      at: Infinity,
    }));
  }

  set inWorkspace(edits) {
    this.#inWorkspace = edits;
  }

  // `lagging` has {id, colour, asOf} for each layer that is drawn from tiles. Returns how many edits they lack.
  show(lagging) {
    const shapes = lagging.flatMap(({ id, colour, asOf }) => {
      const style = styleOf({ colour, width: 1.5 });
      return [...this.#committed, ...this.#inWorkspace]
        .filter(({ collection, at }) => collection === id && at > asOf)
        .map(({ geometry, isDeleted }) => [geometry, isDeleted ? DELETED : style]);
    });
    this.#paint(shapes);
    return shapes.length;
  }
}
