// Reads that the page cannot do without.

import { isPassing } from "./api.js";
import { byId, element } from "./dom.js";

const PAUSE_MILLISECONDS = 2000;

// Returns a function that runs `action(signal)` in place of any earlier run, and resolves after one try.
// A run that is cut short resolves with the one that took its place, so its caller never goes on with old news.
// A failure stays on show, and one that may pass is tried again until it does.
export function persistent(complaint, action) {
  const notice = element("div", {});
  let latest, timer;
  async function attempt(signal) {
    try {
      await action(signal);
      notice.remove();
    } catch (error) {
      if (signal.aborted) return latest.done;
      notice.textContent = `${complaint}${isPassing(error) ? ", trying again" : ""}: ${error.message}`;
      if (!notice.isConnected) byId("trouble").append(notice);
      if (isPassing(error)) timer = setTimeout(run, PAUSE_MILLISECONDS);
    }
  }
  function run() {
    latest?.controller.abort();
    clearTimeout(timer);
    const own = (latest = { controller: new AbortController() });
    return (own.done = attempt(own.controller.signal));
  }
  return run;
}

// For news that the page can do without. It runs `action` again and again while the page is visible, and less
// often if that is slow. Returns a function that brings the next run forward.
export function repeatedly(milliseconds, action) {
  let [isDue, wake] = [false, () => {}];
  (async () => {
    for (;;) {
      const began = performance.now();
      isDue = false;
      if (!document.hidden) await action().catch(() => {}); // The cluster's panel tells of trouble.
      const pause = Math.max(milliseconds, Math.min(3 * (performance.now() - began), 10 * milliseconds));
      if (!isDue) await new Promise((resolve) => setTimeout((wake = resolve), pause));
    }
  })();
  return () => {
    isDue = true;
    wake();
  };
}
