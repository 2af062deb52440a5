// Who is signed in. It only chooses what to offer: the server decides what is allowed.
//
// A browser's tabs share one sign-in, which any of them can replace. A page belongs to the account that it began
// with: each request names that, so that the server refuses it as anyone else's.

import { byId, element } from "./dom.js";

// {name, admin, reader, readsAll}. There is no name on a cluster without accounts.
export const account = {};

// Takes the server's word for who is signed in. If that is someone else now, all that the page shows goes.
export function noteAccount(present) {
  if (!("admin" in account)) {
    Object.assign(account, present);
    byId("account").textContent = account.name ?? "";
    byId("sign-out").hidden = !account.name;
    document.body.classList.toggle("reader", account.reader);
  }
  if (present.name !== account.name)
    closePage(`This browser is now signed in as ${present.name}, so this page has closed. Reload it to go on.`);
}

export function closePage(news) {
  account.isReplaced = true;
  document.body.replaceChildren(element("p", { id: "replaced", role: "alert" }, news));
}
