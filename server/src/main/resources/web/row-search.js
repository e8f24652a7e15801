// Looks for a text in every cell of a large table, a stretch at a time.

import { readPage } from "./api.js";
import { keyOf } from "./keys.js";

const ROWS_PER_READ = 10_000;
const CELLS_PER_READ = 100_000;
export const READS_PER_STRETCH = 10;

/**
 * @typedef {object} Search
 * @property {string[]} keys of the rows that held the text
 * @property {number} rows how many were looked at
 * @property {number} reads
 * @property {number} version that they are of
 * @property {string | null} cursor null at the table's end
 */

/**
 * @param {Row} row
 * @param {string} query
 */
export function holds(row, query) {
  const text = query.toLowerCase();
  return Object.values(row).some((cell) => cell.toLowerCase().includes(text));
}

/**
 * Goes on until it has so many keys or has made so many reads, in all.
 * @param {import("./table.js").Table} table
 * @param {string} query
 * @param {Search | undefined} soFar
 * @param {{keys: number, reads: number}} enough
 * @param {AbortSignal} outdated
 * @returns {Promise<Search>}
 */
export async function searchOn(table, query, soFar, enough, outdated) {
  const limit = Math.min(ROWS_PER_READ, Math.ceil(CELLS_PER_READ / (table.description?.columns.length ?? 1)));
  let search = soFar;
  while (!search || (search.cursor && search.keys.length < enough.keys && search.reads < enough.reads)) {
    outdated.throwIfAborted();
    const { keys = [], rows = 0, reads = 0, cursor = null } = search ?? {};
    /** @type {RowPage} */
    const page = await readPage(`${table.path}/rows`, "rows", { cursor, limit });
    search = {
      keys: [...keys, ...page.rows.filter((row) => holds(row, query)).map((row) => keyOf(page, row))],
      rows: rows + page.rows.length,
      reads: reads + 1,
      version: page.version,
      cursor: page.next_cursor,
    };
  }
  return search;
}
