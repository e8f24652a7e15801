// A row's key, whichever kind its table has.

import { cellOf } from "./format.js";

/** @type {Record<Match, string>} */
export const MATCHES = { exact: "Exactly", ignore_case: "In any letter case", cidr: "As IP ranges" };

/** @param {{key: KeyColumns}} shape */
export function keyColumnsOf({ key }) {
  return [key].flat();
}

/**
 * The cells of several key columns make one line of CSV.
 * @param {{key: KeyColumns}} shape
 * @param {Row} row
 */
export function keyOf(shape, row) {
  const cells = keyColumnsOf(shape).map((column) => cellOf(row, column));
  if (cells.length === 1) return cells[0];
  return cells.map((cell) => (/[",\r\n]/.test(cell) ? `"${cell.replaceAll('"', '""')}"` : cell)).join(",");
}

/**
 * Each row once, at its first place. Lookups of a key in two spellings give its row twice.
 * @param {{key: KeyColumns}} shape
 * @param {Row[]} rows
 */
export function rowsByKey(shape, rows) {
  return new Map(rows.map((row) => [keyOf(shape, row), row]));
}

/**
 * The cells of a key that the user typed, without the spaces that pasting brings along.
 * @param {{key: KeyColumns}} shape
 * @param {string} text
 */
export function typedKeyCells(shape, text) {
  return keyColumnsOf(shape).length === 1 ? [text.trim()] : cellsOfLine(text);
}

/** @param {string} text a line of CSV, with or without spaces around its cells */
export function cellsOfLine(text) {
  return [...text.matchAll(/(?:^|,)\s*(?:"((?:[^"]|"")*)"|([^,]*))/g)].map(
    ([, quoted, plain]) => quoted?.replaceAll('""', '"') ?? plain.trim(),
  );
}

/**
 * Whether a row that a lookup gave is that key's own. An address also finds the range around it.
 * @param {{key: KeyColumns, match?: Match}} shape
 * @param {string} key
 * @param {Row} row
 */
export function isOwnRow(shape, key, row) {
  const isAddress = (/** @type {string} */ text) => /^[^/]*$|^[^:]*\/32$|\/128$/.test(text);
  return shape.match !== "cidr" || isAddress(key) === isAddress(keyOf(shape, row));
}
