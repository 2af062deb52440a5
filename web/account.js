// Who is signed in. It only chooses what to offer: the server decides what is allowed.

import { get } from "./api.js";
import { byId } from "./dom.js";

// {name, admin, reader}. There is no name on a cluster without accounts.
export const account = {};

export async function learnAccount(signal) {
  if ("admin" in account) return;
  Object.assign(account, await get("/map/account.json", { signal }));
  byId("account").textContent = account.name ?? "";
}
