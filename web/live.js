// Others' commits in the view. They change the live map as they come. A workspace goes on showing its base,
// so there they are drawn over it.

import { get, hasMore, idText } from "./api.js";
import { byId, counted } from "./dom.js";
import { styleOf } from "./map.js";
import { repeatedly } from "./persistent.js";

const POLL_MILLISECONDS = 1000;
const THEIRS = styleOf({ colour: "#e07b00", width: 2, dash: [2, 4], fill: "transparent" });

export function followCommits(map, layers) {
  const paint = map.overlay();
  // Of the live map's changes since a workspace's base, the geometry of each by its name.
  const newer = new Map();
  let view, since;

  function showNewer() {
    paint([...newer.values()].map((geometry) => [geometry, THEIRS]));
    byId("newer").textContent = newer.size
      ? `${counted(newer.size, "feature")} in view changed on the live map, shown in orange dots.`
      : "";
  }

  layers.onView = (loaded) => {
    [view, since] = [loaded, loaded?.snapshot];
    newer.clear();
    showNewer();
  };

  repeatedly(POLL_MILLISECONDS, async () => {
    const asked = view;
    if (!asked) return;
    const { collections, bbox, root } = asked;
    const query = new URLSearchParams({ collections, bbox, since, net: Boolean(root) });
    const page = await get(`/changes?${query}`).catch((error) => {
      if (error.status !== 404 && error.status !== 410) throw error;
    });
    if (asked !== view) return;
    const isWhole = page && !hasMore(page);
    if (!isWhole && !root) return layers.load();
    const changes = page?.commits.flatMap((commit) => commit.changes) ?? [];
    since = isWhole ? page.upTo : "now";
    if (changes.length === 0) return;
    if (!root) return layers.apply(changes);
    for (const { collection, id, feature } of changes)
      newer.set(`${collection}/${idText(id)}`, feature?.geometry ?? layers.geometryOf(collection, id));
    showNewer();
  });
}
