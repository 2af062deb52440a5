// The other workspaces that have work in the view.

import { account } from "./account.js";
import { get, same } from "./api.js";
import { button, byId, element } from "./dom.js";
import { labelOf, styleOf } from "./map.js";
import { repeatedly } from "./persistent.js";

const POLL_MILLISECONDS = 10000;
const MOST_SHOWN = 20; // The most recently written.
const COLOUR = "#b45f06";
const OUTLINE = styleOf({ colour: COLOUR, width: 1.5, dash: [8, 5], fill: "transparent", radius: 10 });

function shapesOf({ title, box: [west, south, east, north] }) {
  const corner = { type: "Point", coordinates: [west, north] };
  const ring = [corner.coordinates, [west, south], [east, south], [east, north], corner.coordinates];
  return [
    [{ type: "Polygon", coordinates: [ring] }, OUTLINE],
    [corner, labelOf(title.slice(0, 60), COLOUR, { textAlign: "left", offsetY: -9 })],
  ];
}

// Returns a function that lists them anew.
export function showColleagues(map, workspaces) {
  const paint = map.overlay();
  let shown = [];
  const refresh = repeatedly(POLL_MILLISECONDS, async () => {
    if (account.reader !== false) return;
    const others = (await get(`/workspaces?bbox=${map.bbox}`)).workspaces
      .filter(({ id }) => id !== workspaces.id)
      .slice(0, MOST_SHOWN)
      .map(({ name, owner, extent, bbox, lastWrite }) => ({
        title: owner ? `${name} (${owner})` : name,
        box: extent ?? bbox,
        note: lastWrite ? `last wrote ${new Date(lastWrite).toLocaleString()}` : "no edits yet",
      }));
    if (same(others, shown)) return;
    shown = others;
    paint(others.flatMap(shapesOf));
    const row = ({ title, box, note }) => {
      const link = button(title, () => map.fit(box, 0.1), "link");
      return element("div", {}, link, element("span", { className: "note" }, ` ${note}`));
    };
    byId("colleagues").replaceChildren(...others.map(row));
    byId("colleague-panel").hidden = others.length === 0;
  });
  map.moveListeners.push(refresh);
  return refresh;
}
