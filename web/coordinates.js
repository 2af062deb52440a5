// Positions as people write them.

const NUMBER = String.raw`(\d+(?:\.\d+)?)`;
const ANGLE = String.raw`([-+]?)${NUMBER}(?:\s*°(?:\s*${NUMBER}\s*['′](?:\s*${NUMBER}\s*(?:"|″|''))?)?)?`;
const pair = (one) => new RegExp(String.raw`^${one}\s*[,;\s]\s*${one}$`, "i");
const LETTER_LAST = pair(String.raw`()${ANGLE}\s*([NSEW]?)`);
const LETTER_FIRST = pair(String.raw`([NSEW])\s*${ANGLE}()`);

function angleOf([first, sign, degrees, minutes = 0, seconds = 0, last]) {
  const letter = (first || last).toUpperCase();
  const isBad = minutes >= 60 || seconds >= 60 || (letter && sign);
  const size = isBad ? NaN : Number(degrees) + minutes / 60 + seconds / 3600;
  return { value: sign === "-" || letter === "S" || letter === "W" ? -size : size, letter };
}

// Each [longitude, latitude] that the text can mean, with latitude-first before longitude-first.
// Undefined if it is not a pair of numbers.
export function readPositions(text) {
  const plain = text.trim().replaceAll("−", "-");
  const match = LETTER_LAST.exec(plain) ?? LETTER_FIRST.exec(plain);
  if (!match) return undefined;
  const [a, b] = [angleOf(match.slice(1, 7)), angleOf(match.slice(7))];
  const fits = ({ value, letter }, letters, most) => letters.includes(letter) && Math.abs(value) <= most;
  return [[b, a], ...(a.value === b.value && !a.letter && !b.letter ? [] : [[a, b]])]
    .filter(([east, north]) => fits(east, "EW", 180) && fits(north, "NS", 90))
    .map(([east, north]) => [east.value, north.value]);
}

export function positionText([longitude, latitude]) {
  const angle = (value, letters) => `${Number(Math.abs(value).toFixed(6))}° ${letters[Number(value < 0)]}`;
  return `${angle(latitude, "NS")}, ${angle(longitude, "EW")}`;
}
