// Numbers, times and cells as people read them.

const SHOWN_CELL_CHARACTERS = 300;
const SHOWN_BEFORE_A_CHANGE = 40;

/** @param {number} value */
export function number(value) {
  return value.toLocaleString("en-US");
}

/**
 * @param {number} value
 * @param {string} one
 */
export function count(value, one, many = `${one}s`) {
  return `${number(value)} ${value === 1 ? one : many}`;
}

/** @param {number} value */
export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  const scaled = value / 1000 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {number} millis */
export function duration(millis) {
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 90_000) return `${Math.round(millis / 1000)} s`;
  if (millis < 5_400_000) return `${Math.round(millis / 60_000)} min`;
  return `${Math.round(millis / 3_600_000)} h`;
}

/** @param {string} isoTime */
export function time(isoTime) {
  return new Date(isoTime).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

/**
 * A row's cell. A column may be called `constructor`, so only the row's own properties count.
 * @param {Row} row
 * @param {string} column
 */
export function cellOf(row, column) {
  return Object.hasOwn(row, column) ? row[column] : "";
}

/**
 * @param {Row} row
 * @param {string[]} columns
 * @returns {Row}
 */
export function cellsOf(row, columns) {
  return Object.fromEntries(columns.map((column) => [column, cellOf(row, column)]));
}

/**
 * For how many characters two texts are alike.
 * @param {string} a
 * @param {string} b
 */
export function commonStart(a, b) {
  let length = 0;
  while (length < a.length && a[length] === b[length]) length++;
  return length;
}

/**
 * Two values of a cell, each on one line, from a little before where they differ if that would else be cut off.
 * @param {string} a
 * @param {string} b
 */
export function briefPair(a, b) {
  const isLong = Math.max(a.length, b.length) > SHOWN_CELL_CHARACTERS;
  const skipped = isLong ? commonStart(a, b) - SHOWN_BEFORE_A_CHANGE : 0;
  return [a, b].map((text) => brief(skipped > 0 ? `…${text.slice(skipped)}` : text));
}

/**
 * A cell on one line. A row may hold a megabyte, which would stall the layout.
 * @param {string} text
 */
export function brief(text, most = SHOWN_CELL_CHARACTERS) {
  const start = text.length > most ? `${text.slice(0, most)}…` : text;
  return start.replace(/\r\n|[\r\n]/g, "↵");
}

/** The person, if the token named one, and the token. */
export const authorOf = (/** @type {Authored} */ { actor, token_name: token }) =>
  actor ? `${actor}, with ${token}` : (token ?? "");
