// What other tabs and people do to the workspace that the page is in.

import { get, same, unlessAbsent } from "./api.js";
import { repeatedly } from "./persistent.js";

const POLL_MILLISECONDS = 2000;
const MOST_COMPARED = 200;
const RELOAD_MILLISECONDS = 10000; // With more changes than that.

const withoutLinks = (described) => ({ ...described, links: undefined });

export function followWorkspace(workspaces, layers, changes) {
  let seen;
  const hasten = repeatedly(POLL_MILLISECONDS, async () => {
    const root = layers.root;
    if (!workspaces.current) return;
    const described = await get(root).catch((error) => (error.status === 403 ? undefined : unlessAbsent(error)));
    if (!same(withoutLinks(described), withoutLinks(workspaces.current))) await workspaces.list();
    if (root !== layers.root || !workspaces.current) return;
    const { shown } = await get(`${root}/changes?limit=${MOST_COMPARED}`);
    const state = [root, described.base, shown ?? Math.floor(performance.now() / RELOAD_MILLISECONDS)];
    if (root !== layers.root || same(state, seen)) return;
    await Promise.all([layers.load(), changes.check()]);
    seen = state;
  });
  document.addEventListener("visibilitychange", hasten);
}
