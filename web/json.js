// JSON whose values survive being read, edited and sent back.

import "./raw-json.js";

// JavaScript would write 1.0, -0.0 and 1e20 as integers, and round an integer beyond 2^53.
const isFragile = (number, source) =>
  Number.isInteger(number) && !(Number.isSafeInteger(number) && String(number) === source);

const MAY_HOLD_FRAGILE = /[\s:,[]-?(\d{16}|\d+\.0\b|[\d.]+e)/;

function parseExactly(text) {
  return JSON.parse(text, (_, value, context) => {
    if (value === Infinity || value === -Infinity) throw new Error("A number is too large to be stored.");
    return isFragile(value, context.source) ? JSON.rawJSON(context.source) : value;
  });
}

function takeStoredValues(plain, exact) {
  for (const [key, value] of Object.entries(plain)) {
    if (key === "id" || key === "properties") plain[key] = exact[key];
    else if (key !== "coordinates" && value && typeof value === "object") takeStoredValues(value, exact[key]);
  }
}

// Fragile numbers stay as their text in ids and properties.
export function parseReply(text) {
  const reply = JSON.parse(text);
  if (MAY_HOLD_FRAGILE.test(text)) takeStoredValues(reply, parseExactly(text));
  return reply;
}

// JSON.parse would keep only the last of two namesakes.
export function parseTyped(text) {
  const value = parseExactly(text);
  const objects = [];
  for (const [token, string, colon] of text.matchAll(/("(?:[^"\\]|\\.)*")(\s*:)?|[{}]/g)) {
    if (token === "{") objects.push(new Set());
    if (token === "}") objects.pop();
    if (!colon) continue;
    if (objects.at(-1).has(JSON.parse(string))) throw new Error(`The field ${string} is given twice.`);
    objects.at(-1).add(JSON.parse(string));
  }
  return value;
}
