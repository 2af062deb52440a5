// Elements are only ever built from text nodes, so nothing that a user stored can become markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, attributes, ...children) {
  const made = Object.assign(document.createElement(tag), attributes);
  made.append(...children);
  return made;
}

export function swatch(colour) {
  const made = element("span", { className: "swatch" });
  made.style.background = colour;
  return made;
}

export const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

// Shows a panel, and scrolls to it if it was hidden.
export function reveal(id, isShown = true) {
  const wasHidden = byId(id).hidden;
  byId(id).hidden = !isShown;
  if (isShown && wasHidden) byId(id).scrollIntoView({ block: "nearest" });
}

// An error stays, and other news fades.
export function say(text, isError = false) {
  for (const fading of byId("message").getAnimations()) fading.cancel();
  if (!isError) byId("message").animate({ opacity: 0 }, { delay: 8000, duration: 400, fill: "forwards" });
  Object.assign(byId("message"), { textContent: text, className: isError ? "error" : "" });
}

// Wraps a handler so that its failure is shown.
export const reporting =
  (action) =>
  async (...args) => {
    try {
      await action(...args);
    } catch (error) {
      if (error.name !== "AbortError") say(error.message, true);
    }
  };

// A double click acts once, however quick or slow the action is.
function handle(button, action) {
  button.onclick = async ({ detail: clicks }) => {
    if (clicks > 1) return;
    button.disabled = true;
    await reporting(action)();
    button.disabled = false;
  };
  return button;
}

export const onClick = (id, action) => handle(byId(id), action);

export const button = (text, action, className = "") =>
  handle(element("button", { type: "button", className }, text), action);
