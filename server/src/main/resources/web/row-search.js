// Looks for a text in every cell of a large table, a stretch at a time.

import { read } from "./api.js";
import { keyOf } from "./keys.js";

export const READS_PER_STRETCH = 10;
/** Past this many, searching anew is the shorter way. */
const MOST_FOLLOWED_CHANGES = 1000;

/** A pasted value often has stray spaces. Whatever holds it with them holds it without. */
const sought = (/** @type {string} */ query) => query.trim() || query;

/** As the server folds case: ß is ss, every sigma is alike, and a dotless ı stays apart. */
const folded = (/** @type {string} */ text) =>
  text.replace(/[^ı]+/g, (part) => part.toLowerCase().toUpperCase().toLowerCase()).replaceAll("ς", "σ");

/**
 * @typedef {object} Search
 * @property {string[]} keys of the rows that held the text
 * @property {number} progress the share of the table that was looked at
 * @property {number} reads
 * @property {number} version up to which they include the rows that edits gave the text
 * @property {string | null} cursor null at the table's end
 */

/**
 * @param {Row} row
 * @param {string} query
 */
export function holds(row, query) {
  const text = folded(sought(query));
  return Object.values(row).some((cell) => folded(cell).includes(text));
}

/**
 * Adds the rows that have been given the text since, which the search may have passed.
 * @param {import("./table.js").Table} table
 * @param {Description} description
 * @param {string} query
 * @param {Search} search
 * @returns {Promise<Search | undefined>} undefined if it must start over
 */
export async function caughtUp(table, description, query, search) {
  if (search.version >= table.version) return search;
  /** @type {{version: number, changes: {key: string | null}[], next_cursor: string | null} | null} */
  const since = await read(`${table.path}/changes`, {
    query: { after: search.version, limit: MOST_FOLLOWED_CHANGES },
  }).catch(() => null);
  const keys = since?.changes.flatMap(({ key }) => key ?? []) ?? [];
  if (!since || since.next_cursor || keys.length < since.changes.length || keys.length > MOST_FOLLOWED_CHANGES)
    return undefined;
  table.saw(since.version);
  const { rows } = await table.lookUp([...new Set(keys)]);
  const found = rows.flatMap((row) => (row && holds(row, query) ? [keyOf(description, row)] : []));
  return { ...search, keys: [...new Set([...search.keys, ...found])], version: since.version };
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
        contains: sought(query),
        cursor,
        limit: enough.keys - keys.length,
      },
    });
    search = {
      keys: [...keys, ...page.rows.map((row) => keyOf(page, row))],
      progress: page.progress,
      reads: reads + 1,
      version: search?.version ?? page.version,
      cursor: page.next_cursor,
    };
  }
  return search;
}

export const searchedPart = (/** @type {Search} */ { progress }) =>
  `the first ${Math.ceil(100 * progress)}% of the table`;
