// Reads the rows for the screen. A small table is held whole, so it can be sorted and filtered. A large one is
// paged in the store's order, searched a stretch at a time, and kept current by looking up the keys on screen.

import { hasCode, readPage } from "./api.js";
import { cellOf, count, number } from "./format.js";
import { isOwnRow, keyColumnsOf, keyOf, rowsByKey } from "./keys.js";
import { caughtUp, holds, READS_PER_STRETCH, searchedPart, searchOn } from "./row-search.js";
import { pause } from "./timing.js";

export const MAX_PAGE_ROWS = 100;
/** The time to lay a page out grows with its cells, so a wide table gets fewer rows. */
const MAX_PAGE_CELLS = 5000;
const SMALL_TABLE_ROWS = 1000;
const SMALL_TABLE_CELLS = 50_000;
/** A search costs the cluster far more than a lookup, so none starts for a half-typed word. */
const TYPING_MILLIS = 250;
const collator = new Intl.Collator(undefined, { numeric: true });

/**
 * @typedef {import("./table.js").Table} Table
 * @typedef {{column: string, descending: boolean}} Order
 *
 * @typedef {object} Wanted
 * @property {string} query
 * @property {number} index of the page
 * @property {Order | null} order
 * @property {string[]} added rows that the user added, which lead a large table's page
 * @property {string[]} edited rows that the user edited, which stay although they may no longer be what was looked for
 * @property {number} reads how far the user has asked to search a large table, or 0
 *
 * @typedef {object} Screen
 * @property {string} query
 * @property {number} index
 * @property {number} version
 * @property {KeyColumns} key
 * @property {string[]} columns
 * @property {Row[]} rows
 * @property {string} caption
 * @property {boolean} hasNext
 * @property {Order | null} order null if the table is too large to sort
 * @property {RowPage} [whole] a small table's rows, for the next screen
 * @property {{page: RowPage, cursors: (string | null)[]}} [listed] a large table's page, and the cursors up to the next one
 * @property {import("./row-search.js").Search} [search] of a large table's cells
 * @property {unknown} [unlisted] why the rows can't be listed, so that only a key finds one
 */

/**
 * Builders list rows, and copies answer lookups, so a key finds its row while no builder runs.
 * @param {Table} table
 * @param {Description} description
 * @param {Wanted} wanted
 * @param {Screen | null | undefined} shown what it has read is used again, and what it failed to is not tried
 * @param {AbortSignal} outdated
 * @returns {Promise<Screen>}
 */
export async function readScreen(table, description, wanted, shown, outdated) {
  let unlisted = shown?.unlisted;
  try {
    if (!unlisted) return await ofListing(table, description, wanted, shown, outdated);
  } catch (error) {
    // Rows that are in sight are of more use than none.
    if (!hasCode(error, "unavailable") || (shown && !wanted.query)) throw error;
    unlisted = error;
  }
  return { ...(await ofKey(table, description, wanted.query)), caption: "", unlisted };
}

/** @type {typeof readScreen} */
async function ofListing(table, description, wanted, shown, outdated) {
  const { rows, columns } = description;
  if (rows <= SMALL_TABLE_ROWS && rows * columns.length <= SMALL_TABLE_CELLS) {
    const whole =
      shown?.whole && shown.whole.version >= table.version ? shown.whole : await list(table, null, SMALL_TABLE_ROWS);
    if (whole.next_cursor === null) return ofWhole(whole, wanted, await keysFound(table, description, wanted.query));
  }
  return wanted.query
    ? ofSearch(table, description, wanted, shown, outdated)
    : ofPage(table, description, wanted, shown);
}

const pageRows = (/** @type {{columns: string[]}} */ { columns }) =>
  Math.min(MAX_PAGE_ROWS, Math.ceil(MAX_PAGE_CELLS / columns.length));

/**
 * @param {Table} table
 * @param {string | null} cursor
 * @param {number} limit
 * @returns {Promise<RowPage>}
 */
function list(table, cursor, limit) {
  return readPage(`${table.path}/rows`, "rows", { cursor, limit });
}

/**
 * Only a lookup knows which range holds an address, or how a key of several columns may be written.
 * @param {Table} table
 * @param {Description} description
 * @param {string} query
 */
async function keysFound(table, description, query) {
  if (!query) return [];
  if (description.match === "exact" && keyColumnsOf(description).length === 1) return [query, query.trim()];
  return (await ofKey(table, description, query)).rows.map((row) => keyOf(description, row));
}

/**
 * @param {RowPage} whole
 * @param {Wanted} wanted
 * @param {string[]} found the keys whose rows come first
 * @returns {Screen}
 */
function ofWhole(whole, wanted, found) {
  const { version, key, columns, rows } = whole;
  const { query, edited } = wanted;
  const order = wanted.order ?? { column: keyColumnsOf(whole)[0], descending: false };
  const isFound = (/** @type {Row} */ row) => found.includes(keyOf(whole, row));
  const isShown = (/** @type {Row} */ row) => holds(row, query) || edited.includes(keyOf(whole, row));
  const others = rows
    .filter((row) => isShown(row) && !isFound(row))
    .sort((a, b) => compareCells(cellOf(a, order.column), cellOf(b, order.column)) * (order.descending ? -1 : 1));
  const matches = [...rows.filter(isFound), ...others];
  const size = pageRows(whole);
  const lastIndex = Math.max(0, Math.ceil(matches.length / size) - 1);
  const index = Math.min(wanted.index, lastIndex);
  const start = index * size;
  const shown = matches.slice(start, start + size);
  const caption =
    lastIndex === 0
      ? count(shown.length, "row")
      : `${number(start + 1)}–${number(start + shown.length)} of ${number(matches.length)}`;
  return { query, index, version, key, columns, rows: shown, caption, hasNext: index < lastIndex, order, whole };
}

/**
 * @param {Table} table
 * @param {Description} description
 * @param {string} query
 * @returns {Promise<Screen>}
 */
async function ofKey(table, { key, columns }, query) {
  // A pasted key often has stray spaces, but a key may really have them too.
  const found = await table.lookUp([...new Set([query, query.trim()])].filter(Boolean));
  const present = found.rows.filter((row) => row !== null);
  const rows = [...rowsByKey({ key }, present).values()];
  const caption = count(rows.length, "row");
  return { query, index: 0, version: found.version, key, columns, rows, caption, hasNext: false, order: null };
}

/**
 * The row of a key shows at once, and the other cells are then searched only if the user asks.
 * @type {typeof readScreen}
 */
async function ofSearch(table, description, wanted, shown, outdated) {
  const { query, reads } = wanted;
  const byKey = await ofKey(table, description, query);
  const earlier = shown?.query === query ? shown.search : undefined;
  if (byKey.rows.length > 0 && !earlier && reads === 0) return byKey;
  const soFar = earlier && (await caughtUp(table, description, query, earlier));
  if (!soFar) await pause(TYPING_MILLIS);
  const index = soFar ? wanted.index : 0;
  const size = pageRows(description);
  const start = index * size;
  const enough = { keys: start + size + 1, reads: reads || READS_PER_STRETCH };
  const search = await searchOn(table, query, soFar, enough, outdated);
  const keys = [...new Set([...byKey.rows.map((row) => keyOf(description, row)), ...search.keys])];
  const found = count(keys.length, "row");
  return {
    ...byKey,
    ...(await ownRows(table, description, keys.slice(start, start + size))),
    index,
    caption: search.cursor ? `${found} in ${searchedPart(search)}` : found,
    hasNext: keys.length > start + size,
    search,
  };
}

/**
 * @param {Table} table
 * @param {Description} description
 * @param {string[]} keys
 */
async function ownRows(table, description, keys) {
  const { version, rows } = await table.lookUp(keys);
  return { version, rows: rows.flatMap((row, at) => (row && isOwnRow(description, keys[at], row) ? [row] : [])) };
}

/**
 * @param {Table} table
 * @param {Description} description
 * @param {Wanted} wanted
 * @param {Screen | null} [shown]
 * @returns {Promise<Screen>}
 */
async function ofPage(table, description, wanted, shown) {
  const { query, added } = wanted;
  const known = shown?.query === query ? shown.listed : undefined;
  const cursors = (known?.cursors ?? [null]).slice(0, wanted.index + 1);
  const index = cursors.length - 1;
  const listedBefore = index === shown?.index ? known?.page : undefined;
  const page = listedBefore ?? (await list(table, cursors[index], pageRows(description)));
  const keys = [...new Set([...added, ...page.rows.map((row) => keyOf(page, row))])];
  const isBehind = keys.length > 0 && (page.version < table.version || added.length > 0);
  const { version, rows } = isBehind ? await ownRows(table, description, keys) : page;
  // Most keys are gone, so an upload has replaced them.
  if (rows.length < keys.length / 2 && (listedBefore || index > 0))
    return ofPage(table, description, { ...wanted, index: 0, added: [] });
  const { key, columns } = description;
  const caption = `Page ${number(index + 1)} of about ${number(Math.ceil(description.rows / pageRows(description)))}, unsorted`;
  const listed = { page, cursors: page.next_cursor ? [...cursors, page.next_cursor] : cursors };
  return {
    query,
    index,
    version,
    key,
    columns,
    rows,
    caption,
    hasNext: page.next_cursor !== null,
    order: null,
    listed,
  };
}

/**
 * @param {string} a
 * @param {string} b
 */
function compareCells(a, b) {
  // The collator alone would put 9.5 before 9.25.
  return Number(a) - Number(b) || collator.compare(a, b);
}
