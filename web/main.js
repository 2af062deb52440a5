// Wiring. The address keeps the view and the workspace.

import { account } from "./account.js";
import { signOut } from "./api.js";
import { Changes } from "./changes.js";
import { Clashes } from "./clashes.js";
import { showCluster } from "./cluster.js";
import { showColleagues } from "./colleagues.js";
import { byId, onClick } from "./dom.js";
import { Editor } from "./editor.js";
import { Finder } from "./finder.js";
import { firstView } from "./first-view.js";
import { History } from "./history.js";
import { Layers } from "./layers.js";
import { followCommits } from "./live.js";
import { MapView } from "./map.js";
import { persistent } from "./persistent.js";
import { Refusals } from "./refusals.js";
import { Sharing } from "./sharing.js";
import { followWorkspace } from "./teamwork.js";
import { Workspaces } from "./workspaces.js";

const map = new MapView(byId("map"), byId("zoom"));
const layers = new Layers(map);
showCluster(map);
followCommits(map, layers);
const finder = new Finder(map, layers);
const changes = new Changes(map, layers);
const clashes = new Clashes(map, layers);
const refusals = new Refusals(map, layers);
const editor = new Editor(map, layers, refusals);
const workspaces = new Workspaces(layers, editor, clashes, refusals, changes);
followWorkspace(workspaces, layers, changes);
const listColleagues = showColleagues(map, workspaces);
const sharing = new Sharing(workspaces, changes);
const past = new History(map, workspaces, changes);

// Until the address, the data or the user has given one.
let hasView = false;

function remember() {
  const view = hasView ? `bbox=${map.bbox}&` : "";
  history.replaceState(null, "", `#${view}workspace=${workspaces.id}`);
}

async function showData(signal) {
  const before = String(map.bbox);
  const bbox = await firstView(layers.root, layers.collections, signal);
  if (bbox && before === String(map.bbox)) map.fit(bbox, 0.06);
}

const listLayers = persistent("The layers are not listed", async (signal) => {
  await layers.list(signal);
  if (!hasView) await showData(signal);
  hasView = true;
  remember();
  layers.load();
});

function followAddress(url) {
  const address = new URLSearchParams(new URL(url).hash.slice(1));
  const wanted = address.get("bbox")?.split(",").map(Number);
  // The id becomes part of paths, where ".." would lead to the live map.
  if (!workspaces.enter((address.get("workspace") ?? "").replace(/\W/g, "_"))) return;
  if (
    wanted?.length === 4 &&
    wanted.every(Number.isFinite) &&
    wanted[0] <= wanted[2] &&
    wanted[1] <= wanted[3]
  ) {
    map.fit(wanted);
    hasView = true;
    remember();
  }
  workspaces.list();
  listLayers();
}

onClick("home", async () => {
  await layers.list();
  await showData();
});
onClick("sign-out", () => (!workspaces.hasUnsavedWork || confirm("Drop your unsaved work?")) && signOut());
layers.onOutrun = (collections) => clashes.noteOutrun(collections);
workspaces.onEnter = remember;
workspaces.onSwitch = () => [finder, changes, past, refusals].forEach((panel) => panel.clear());
changes.onShow = () => sharing.show();
workspaces.onDescribe = () => {
  listColleagues();
  sharing.show();
  editor.isReadOnly = workspaces.isGuest || Boolean(account.reader);
  if (workspaces.isGuest && !changes.isOpen) changes.open();
};
// A write or a rebase may end an approval.
const refreshReview = () =>
  Promise.all([changes.refresh(), workspaces.current?.approvedBy && workspaces.list()]);
onClick("show-changes", () => Promise.all([changes.open(), workspaces.list()]));
editor.onWrite = clashes.onWrite = (edits) =>
  Promise.all([layers.loadAfter(edits), clashes.refresh(), refreshReview(), past.refresh()]);
editor.onHistory = finder.onHistory = (collection, id) => past.open(collection, id);
clashes.onRebase = () => {
  if (!editor.isUnsaved) editor.askToClose(); // It shows the old base.
  return refreshReview();
};
map.moveListeners.push(() => {
  remember();
  layers.load();
});
// The event comes late, so remember() may have overwritten the new address by then.
window.onhashchange = ({ newURL }) => followAddress(newURL);
window.onbeforeunload = (event) => {
  if (!account.isReplaced && workspaces.hasUnsavedWork) event.preventDefault();
};
followAddress(location.href);
