// The cluster's panel: what is wrong, the nodes, and the switch for shards on the map.

import { account } from "./account.js";
import { get } from "./api.js";
import { byId, element, swatch } from "./dom.js";
import { colourOf, shapesOf } from "./shards.js";

const POLL_MILLISECONDS = 3000;
const PATIENCE_MILLISECONDS = 8000;

function problemsOf({ nodes, shards, catalogue }) {
  const up = new Set(nodes.filter((node) => node.up).map((node) => node.id));
  const hasMajority = ({ replicas }) => 2 * replicas.filter((id) => up.has(id)).length > replicas.length;
  const stranded = shards.filter((shard) => !hasMajority(shard)).length;
  const leaderless = shards.filter((shard) => hasMajority(shard) && !up.has(shard.leader)).length;
  return [
    stranded && `No majority for ${stranded} of ${shards.length} shards: they refuse requests.`,
    leaderless && `No leader for ${leaderless} of ${shards.length} shards.`,
    catalogue.trouble && `The catalogue ${hasMajority(catalogue) ? "does not answer" : "has no majority"}.`,
  ].filter(Boolean);
}

// Without the catalogue, who leads what is only a memory.
function describe({ id, up, trouble, waiting }, { shards, catalogue }) {
  const state = [
    up ? "up" : "down",
    up && !catalogue.trouble && `leads ${shards.filter((shard) => shard.leader === id).length}`,
    up && waiting && `${waiting} replicas are catching up`,
    up && trouble,
  ];
  const text = `Node ${id}: ${state.filter(Boolean).join(", ")}`;
  return element("div", { className: up && !trouble ? "" : "down" }, swatch(colourOf(id)), text);
}

// Counts come from a shard's leader, through the catalogue.
function asKnown(shard, { nodes, catalogue }) {
  const isHeard = !catalogue.trouble && nodes.some((node) => node.up && node.id === shard.leader);
  if (!isHeard) return { ...shard, leader: null, features: null };
  // A new leader of the catalogue gives zeros for a shard until that has reported.
  const hasReported = shard.features > 0 || shard.bytes > 0 || /[^0]/.test(shard.cleanedTo);
  return hasReported ? shard : { ...shard, features: null };
}

export function showCluster(map) {
  let shards = [];
  const overlay = map.overlay();
  const paint = () =>
    overlay(byId("shards").checked ? shards.flatMap((shard, index) => shapesOf(map, shard, index)) : []);
  byId("shards").onchange = paint;
  map.moveListeners.push(paint);

  const show = (problems, nodes) => {
    byId("health").replaceChildren(...problems.map((text) => element("div", {}, text)));
    byId("nodes").replaceChildren(...nodes);
    byId("shard-count").textContent = `Show shards (${shards.length})`;
    paint();
  };
  const poll = async () => {
    try {
      const cluster = await get("/cluster", { patience: PATIENCE_MILLISECONDS, isUrgent: true });
      // A new leader of the catalogue may not have heard yet from the node that has just answered.
      for (const node of cluster.nodes) node.up ||= node.url === location.origin;
      shards = cluster.shards.map((shard) => asKnown(shard, cluster));
      show(
        problemsOf(cluster),
        cluster.nodes.map((node) => describe(node, cluster)),
      );
    } catch (error) {
      // Rights to named collections do not reach the cluster, which is no fault.
      if (error.status === 403 && !account.readsAll) return void (byId("cluster").hidden = true);
      shards = [];
      show([`The cluster's state is unknown: ${error.message}`], []);
    }
    setTimeout(poll, POLL_MILLISECONDS);
  };
  poll();
}
