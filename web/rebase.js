// A rebase, and then what its answers do to the parts of split lines. The server cannot do both at once, so the
// browser keeps the plan until it is done. Any of its tabs finishes that before it lists clashes or commits.

import { account } from "./account.js";
import { get, idText, isPassing, itemPath, newRetryKey, request, same, unlessAbsent } from "./api.js";
import { parseReply } from "./json.js";

const nameOf = (root) => `rebase ${root}`;
const noteOf = (root) => `left behind ${root}`;
const baseOf = async (root) => (await get(root, { isUrgent: true })).base;

// `sequel` has {collection, feature, side, properties}: a part as it was shown, and its patch, or null to delete it.
export async function rebase(root, body, sequel) {
  if (sequel.length === 0) {
    await request("POST", `${root}/rebase`, { body });
    return localStorage.removeItem(nameOf(root));
  }
  await tryOut(sequel.filter(({ side }) => side === "theirs"));
  const base = await baseOf(root);
  const [earlier, plan] = [localStorage.getItem(nameOf(root)), { body, sequel, base, key: newRetryKey() }];
  localStorage.setItem(nameOf(root), JSON.stringify(plan));
  await carryOut(root, plan).catch((error) => {
    if (earlier && !plan.writes && error.status === 409) localStorage.setItem(nameOf(root), earlier); // It may have won.
    throw error;
  });
}

// A rebase cannot be taken back, and a colleague's part may lie outside the user's area. A spare workspace tells.
async function tryOut(parts) {
  if (parts.length === 0 || !account.name || account.admin) return;
  const spare = `/workspaces/${(await request("POST", "/workspaces", { body: { name: "trial" } })).json.id}`;
  try {
    const writes = (await Promise.all(parts.map((part) => writeFor(spare, part)))).flat().filter(({ missed }) => !missed);
    await request("POST", `${spare}/transactions`, { body: { writes } });
  } catch (error) {
    if (error.status === 403) error.message = `Not rebased, since that also changes their other part: ${error.message}`;
    if (error.status !== 422) throw error; // A rule may be met once the line has followed too.
  } finally {
    await request("DELETE", spare);
  }
}

// False if parts have not followed a rebase, and the user will not commit without them.
export function acceptsPartsLeft(root) {
  const note = localStorage.getItem(noteOf(root));
  if (note && !confirm(`${note}\n\nUnless you have mended that, a stretch may be doubled. Commit?`)) return false;
  localStorage.removeItem(noteOf(root));
  return true;
}

async function writeFor(root, { collection, feature: { id, geometry, properties: shown }, properties }) {
  const { json, etag } = (await request("GET", `${itemPath(root, collection, id)}?track=false`).catch(unlessAbsent)) ?? {};
  if (!json && !properties) return [];
  if (!same([json?.geometry, json?.properties], [geometry, shown])) return [{ missed: `${collection} ${idText(id)}` }];
  return [{ collection, id, ifMatch: etag, ...(properties ? { op: "update", patch: { properties } } : { op: "delete" }) }];
}

// Whether a rebase has been sent that may yet go through.
export const awaitsRebase = (root) => localStorage.getItem(nameOf(root)) !== null;
export const forgetRebase = (root) => localStorage.removeItem(nameOf(root));

// False if there was none to finish. Answers that never arrived are not sent again: the user may have changed them.
export async function finishRebase(root) {
  const kept = localStorage.getItem(nameOf(root));
  if (!kept) return false;
  const plan = parseReply(kept);
  if (!plan.writes && [plan.base, undefined].includes(await baseOf(root).catch(unlessAbsent))) return false;
  try {
    await carryOut(root, plan);
  } catch (error) {
    if (plan.writes || localStorage.getItem(nameOf(root))) throw error;
    return false; // Another rebase has moved the base.
  }
  return true;
}

async function carryOut(root, plan) {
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
    if (plan.writes && !mayPass) localStorage.setItem(noteOf(root), error.message);
    throw error;
  }
  localStorage.removeItem(nameOf(root));
  const missed = plan.writes.flatMap((write) => write.missed ?? []).join(", ");
  if (!missed) return;
  const error = new Error(`Rebased, but ${missed} had changed since the card was shown, and is left as it is.`);
  localStorage.setItem(noteOf(root), error.message);
  throw Object.assign(error, { status: 412 });
}
