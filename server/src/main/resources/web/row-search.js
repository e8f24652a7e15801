// Looks for a text in every cell of a large table, a stretch at a time.

import { read } from "./api.js";
import { keyOf } from "./keys.js";

export const READS_PER_STRETCH = 10;

/**
 * @typedef {object} Search
 * @property {string[]} keys of the rows that held the text
 * @property {number} progress the share of the table that was looked at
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
  let search = soFar;
  while (!search || (search.cursor && search.keys.length < enough.keys && search.reads < enough.reads)) {
    outdated.throwIfAborted();
    const { keys = [], reads = 0, cursor = null } = search ?? {};
    /** @type {RowPage} */
    const page = await read(`${table.path}/rows`, {
      query: {
        contains: query,
        cursor,
        limit: enough.keys - keys.length,
      },
    });
    search = {
      keys: [...keys, ...page.rows.map((row) => keyOf(page, row))],
      progress: page.progress,
      reads: reads + 1,
      version: page.version,
      cursor: page.next_cursor,
    };
  }
  return search;
}

export const searchedPart = (/** @type {Search} */ { progress }) =>
  `the first ${Math.ceil(100 * progress)}% of the table`;
