// The apostrophes that an export for a spreadsheet puts before whatever could run as a formula.

import { kindOf } from "./files.js";
import { cellOf } from "./format.js";

const FORMULA_STARTS = [..."=+-@＝＋－＠"];
const SEARCHED_BYTES = 32 << 20;
/** Taking them out needs the file in memory. No spreadsheet saves a larger one. */
const MAX_REWRITTEN_BYTES = 256 << 20;

/** @param {string[]} starts */
const patternOf = (starts) => new RegExp(`(?<=^|[\\s,;|"]|^ï»¿)'(?=${starts.join("|").replace("+", "\\+")})`, "g");

const IN_TEXT = patternOf(FORMULA_STARTS);
/** Read as Latin-1, a file has one character for each byte, whatever its charset. */
const IN_BYTES = patternOf(
  FORMULA_STARTS.map((sign) => new TextDecoder("latin1").decode(new TextEncoder().encode(sign))),
);

/** @param {Blob} file */
async function search(file) {
  const kind = await kindOf(file);
  const bytes = new Uint8Array(kind.endsWith("text") ? await file.arrayBuffer() : []);
  const width = kind === "wide text" ? 2 : 1;
  const charset = width === 1 ? "latin1" : bytes[0] === 0xff ? "utf-16le" : "utf-16be";
  const text = new TextDecoder(charset, { ignoreBOM: true }).decode(bytes);
  return { bytes, width, found: text.matchAll(width === 1 ? IN_BYTES : IN_TEXT) };
}

/**
 * Whether a plain file has any near its start, and is small enough to have them taken out.
 * @param {File} file
 */
export async function hasApostrophes(file) {
  return file.size <= MAX_REWRITTEN_BYTES && !(await search(file.slice(0, SEARCHED_BYTES))).found.next().done;
}

/** @param {File} file */
export async function withoutApostrophes(file) {
  const { bytes, width, found } = await search(file);
  let from = 0;
  let length = 0;
  for (const end of [...Array.from(found, ({ index }) => index * width), bytes.length]) {
    bytes.copyWithin(length, from, end);
    length += end - from;
    from = end + width;
  }
  return new File([bytes.subarray(0, length)], file.name);
}

/**
 * A cell that would be stored with one.
 * @param {Preview} preview
 */
export function storedApostrophe({ samples }) {
  return samples
    .flatMap(({ before, after }) =>
      Object.entries(after ?? {}).flatMap(([column, cell]) => (cell === cellOf(before ?? {}, column) ? [] : [cell])),
    )
    .find((cell) => cell.search(IN_TEXT) >= 0);
}
