// A rebase, and then what its answers do to the parts of split lines. The server cannot do both at once, so the
// browser keeps the plan until it is done. Any of its tabs finishes that before it lists clashes or commits.

import { idText, isPassing, itemPath, newRetryKey, request, same, unlessAbsent } from "./api.js";
import { parseReply, refuseRounded } from "./json.js";

const nameOf = (root) => `rebase ${root}`;

// `sequel` has {collection, feature, properties}: a part as it was shown, and its patch, or null to delete it.
export async function rebase(root, body, sequel) {
  if (sequel.length === 0) return void (await request("POST", `${root}/rebase`, { body }));
  refuseRounded(sequel.map(({ feature, properties }) => [feature.id, properties]));
  localStorage.setItem(nameOf(root), JSON.stringify({ body, sequel, key: newRetryKey() }));
  await finishRebase(root);
}

async function writeFor(root, { collection, feature: { id, geometry, properties: shown }, properties }) {
  const { json, etag } = (await request("GET", `${itemPath(root, collection, id)}?track=false`).catch(unlessAbsent)) ?? {};
  if (!json && !properties) return [];
  if (!same([json?.geometry, json?.properties], [geometry, shown])) return [{ missed: `${collection} ${idText(id)}` }];
  return [{ collection, id, ifMatch: etag, ...(properties ? { op: "update", patch: { properties } } : { op: "delete" }) }];
}

// False if there was none to finish.
export async function finishRebase(root) {
  const kept = localStorage.getItem(nameOf(root));
  if (!kept) return false;
  const plan = parseReply(kept);
  const post = (path, body) =>
    request("POST", `${root}/${path}`, { body, headers: { "Idempotency-Key": `${plan.key}-${path}` } });
  try {
    if (!plan.writes) {
      await post("rebase", plan.body);
      plan.writes = (await Promise.all(plan.sequel.map((part) => writeFor(root, part)))).flat();
      localStorage.setItem(nameOf(root), JSON.stringify(plan));
    }
    await post("transactions", { writes: plan.writes.filter(({ missed }) => !missed) });
  } catch (error) {
    const mayPass = isPassing(error) || (error.isAtTheDoor && error.status !== 410);
    if (!mayPass) localStorage.removeItem(nameOf(root));
    if (plan.writes) error.message = `Rebased, but the parts of a split line have not followed: ${error.message}`;
    throw error;
  }
  localStorage.removeItem(nameOf(root));
  const missed = plan.writes.flatMap((write) => write.missed ?? []).join(", ");
  if (!missed) return true;
  const error = new Error(`Rebased, but ${missed} had changed since the card was shown, and is left as it is.`);
  throw Object.assign(error, { status: 412 });
}
