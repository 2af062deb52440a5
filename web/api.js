// Requests to the node that served the page.

import { account, closePage, noteAccount } from "./account.js";
import { parseReply } from "./json.js";

const PATIENCE_MILLISECONDS = 60000;
const CLOCK_DOUBT_MILLISECONDS = 1000;
// A browser opens six connections to a node. Slow reads must leave room for saves and the cluster's state.
const MOST_READS = 4;

export const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);

export const idText = (id) => id.rawJSON ?? String(id);

let reading = 0;
const waitingReads = [];

async function inTurn(read) {
  if (reading < MOST_READS) reading++;
  else await new Promise((resume) => waitingReads.push(resume));
  try {
    return await read();
  } finally {
    if (waitingReads.length) waitingReads.shift()();
    else reading--;
  }
}

// The last request that changes something, for as long as its outcome is unknown.
let unsettled = null;
const textOf = (method, path, { body, headers }) => JSON.stringify([method, path, body, headers]);

let learning;

const checkAccount = () =>
  (learning ??= exchange("GET", "/map/account.json", {})
    .then(({ json }) => noteAccount(json))
    .finally(() => (learning = undefined)));

// A browser may keep a page that was left, and show it again to whoever has signed in since.
addEventListener("pagehide", () => (document.body.hidden = Boolean(account.name)));
addEventListener("pageshow", async () => {
  if (!document.body.hidden) return;
  await checkAccount().catch(() => closePage("This page could not tell who is signed in. Reload it to go on."));
  document.body.hidden = false;
});

// The refusal makes the browser forget the token, and ask for another.
export async function signOut() {
  const headers = { "Varde-Account": encodeURIComponent(account.name) };
  closePage("Signing out. Cancel if the browser asks for a name.");
  const { status } = await exchange("GET", "/map/sign-out", { headers }).catch((error) => error);
  if (status === 403) return location.reload(); // Someone else has signed in.
  closePage(status === 401 ? "You have signed out." : "The node did not answer. Close the browser to sign out.");
}

// An error has a `status` and a `problem` only if Varde itself answered. A proxy's says nothing of what Varde did.
// Whatever changes something has a retry key: the caller's, or the same as before if it repeats the last.
// A caller that repeats an unanswered try of its own key says `isRepeat`. The outcome of a change is unknown for as
// long as its errors are passing.
export async function request(method, path, options = {}) {
  if (method === "GET") {
    const read = () => send(method, path, options);
    return options.isUrgent ? read() : inTurn(read);
  }
  const text = textOf(method, path, options);
  const isRepeat = unsettled?.text === text;
  const own = (unsettled = isRepeat ? unsettled : { text, key: newRetryKey() });
  const settle = () => own === unsettled && (unsettled = null);
  try {
    const headers = { "Idempotency-Key": own.key, ...options.headers };
    const reply = await send(method, path, { ...options, headers });
    settle();
    return reply;
  } catch (error) {
    if ((isRepeat || options.isRepeat) && error.isAtTheDoor)
      throw new Error(`The earlier try may have gone through, but this one was turned away: ${error.message}`);
    if (!isPassing(error)) settle();
    throw error;
  }
}

// For a change that says how things shall be. A repeat gets its first try's result, whatever has happened since.
export async function ensure(method, path, options = {}) {
  const isRepeat = unsettled?.text === textOf(method, path, options);
  const reply = await request(method, path, options);
  return isRepeat ? request(method, path, options) : reply;
}

async function send(method, path, options) {
  if (!("admin" in account)) await checkAccount();
  const headers = { ...options.headers, ...(account.name && { "Varde-Account": encodeURIComponent(account.name) }) };
  try {
    if (!account.isReplaced) return await exchange(method, path, { ...options, headers });
  } catch (error) {
    if (error.status === 403) await checkAccount().catch(() => {});
    if (!account.isReplaced) throw error;
  }
  return new Promise(() => {}); // The page has closed, so nothing is to go on.
}

async function exchange(method, path, { body, headers, signal, patience = PATIENCE_MILLISECONDS, isTile }) {
  let response, json;
  try {
    // A relative URL would inherit a password from the page's address, which fetch refuses.
    response = await fetch(location.origin + path, {
      method,
      signal: AbortSignal.any([AbortSignal.timeout(patience), ...(signal ? [signal] : [])]),
      cache: isTile ? "no-cache" : "no-store",
      headers: { "Content-Type": "application/json", ...headers },
      body: JSON.stringify(body),
    });
    if (isTile && response.ok) return { bytes: await response.arrayBuffer(), headers: response.headers };
    json = parseReply((await response.text()) || "{}");
  } catch {
    signal?.throwIfAborted();
  }
  const header = (name) => response.headers.get(name);
  if (json && response.ok) return { json, etag: header("ETag"), receipt: header("Varde-Receipt") };
  if (json?.code && json.detail && header("Varde-Session")) {
    // Such a refusal is given without a look at the retry key.
    const isAtTheDoor = Boolean(header("WWW-Authenticate")) || [401, 410, 421].includes(response.status);
    throw Object.assign(new Error(json.detail), { status: response.status, problem: json, isAtTheDoor });
  }
  throw new Error(`The node did not answer${response?.ok === false ? ` (HTTP ${response.status})` : ""}.`);
}

// Whether the same request may fare better later.
export const isPassing = ({ status }) => !status || status >= 500 || status === 408 || status === 429;

// For catch(): what is not there is undefined.
export function unlessAbsent(error) {
  if (error.status !== 404) throw error;
}

export const get = async (path, options) => (await request("GET", path, options)).json;

// As {bytes, etag, asOf}. Only an overview has `asOf`: the time on the page's clock up to which it has every commit.
export async function readTile(path, options) {
  const asked = performance.now();
  const { bytes, headers } = await request("GET", path, { ...options, isTile: true });
  const asOf = headers.has("Varde-Lag") ? asked - 1000 * headers.get("Varde-Lag") - CLOCK_DOUBT_MILLISECONDS : undefined;
  return { bytes, etag: headers.get("ETag"), asOf };
}

// The path of the page after this one, if there is one. Links may name another host than the page's.
export function nextPath(path, page) {
  const next = page.links.find((link) => link.rel === "next");
  return next && path.split("?")[0] + new URL(next.href, location.origin).search;
}

export async function* pages(path) {
  while (path) {
    const page = await get(path);
    yield page;
    path = nextPath(path, page);
  }
}

// A search's page may end early, even empty. This joins pages until they have `least` features, or none is left.
export async function searchFor(least, path, options) {
  let features = [];
  for (;;) {
    const page = await get(path, options);
    features = features.concat(page.features);
    path = nextPath(path, page);
    if (!path || features.length >= least) return { ...page, features };
  }
}

// `root` is "" for the live map, or a workspace's path.
export const itemsPath = (root, collection) => `${root}/collections/${encodeURIComponent(collection)}/items`;

export const tilesPath = (root, collection) =>
  `${root}/collections/${encodeURIComponent(collection)}/tiles/WebMercatorQuad`;

export const itemPath = (root, collection, id) =>
  `${itemsPath(root, collection)}/${encodeURIComponent(idText(id))}`;

export const hasMore = (page) => Boolean(nextPath("", page));

export const newRetryKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
