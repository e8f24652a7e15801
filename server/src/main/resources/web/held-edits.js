// The edits that a table holds against its last file: which cells they hold, and ending them.

import { ApiError, hasCode, read, readPage } from "./api.js";
import { cellOf, cellsOf, count } from "./format.js";
import { keyColumnsOf } from "./keys.js";

const KEYS_PER_BATCH = 1000;
const KEYS_PER_LOOKUP = 100;
const UPLOADED_SINCE =
  "A file has been uploaded since this list was loaded, or the columns were changed. Look at it again first.";

/** @typedef {import("./table.js").Table} Table */

/**
 * @param {Table} table
 * @param {string[]} keys
 * @param {AbortSignal} [signal]
 * @returns {Promise<Map<string, EditMark>>} by key, for those that have edits
 */
export async function marksOf(table, keys, signal) {
  const marks = new Map();
  for (let start = 0; start < keys.length; start += KEYS_PER_LOOKUP) {
    const body = { keys: keys.slice(start, start + KEYS_PER_LOOKUP) };
    /** @type {{edits: EditMark[]}} */
    const { edits } = await read(`${table.path}/edits/lookup`, { body, signal });
    for (const mark of edits) marks.set(mark.key, mark);
  }
  return marks;
}

/**
 * The listed columns, and those of the key that a put holds in another spelling than the file's.
 * @param {Table} table
 * @param {HeldEdit} edit
 */
export function columnsOf({ description }, { row, file_row: fileRow, columns, put }) {
  if (!put || !row || !fileRow || !description) return columns;
  return [...keyColumnsOf(description).filter((name) => cellOf(row, name) !== cellOf(fileRow, name)), ...columns];
}

/**
 * @param {Table} table
 * @param {boolean} clashes whether to list only those
 * @param {string | null} cursor
 * @param {number} limit
 * @returns {Promise<{edits: HeldEdit[], next_cursor: string | null}>}
 */
export function listEdits(table, clashes, cursor, limit) {
  return readPage(`${table.path}/edits`, "edits", { clashes, cursor, limit });
}

/**
 * @param {Table} table
 * @param {HeldEdit} seen
 * @param {number} seenVersion the table's, from before it was listed
 */
export function clearOne(table, seen, seenVersion) {
  return saveIfUnchanged(table, seen, seenVersion, { op: "clear" });
}

/**
 * Saves an edit again, which ends its clash.
 * @param {Table} table
 * @param {HeldEdit} seen
 * @param {number} seenVersion
 */
export function keepOne(table, seen, seenVersion) {
  return saveIfUnchanged(table, seen, seenVersion, savedAgain(table, seen));
}

/**
 * @param {Table} table
 * @param {HeldEdit} seen
 */
function savedAgain(table, seen) {
  const { row } = seen;
  if (!row) return { op: "delete" };
  // The listing's key is folded, so a put takes its spelling from the row.
  const isWhole = seen.put && !seen.file_row;
  return isWhole ? { op: "put", row } : { op: "patch", row: cellsOf(row, columnsOf(table, seen)) };
}

/**
 * Gives a row's edits another deadline.
 * @param {Table} table
 * @param {HeldEdit} seen
 * @param {number} seenVersion
 * @param {number | "never"} seconds
 * @param {boolean} endsClash whether to save them again too
 */
export function keepFor(table, seen, seenVersion, seconds, endsClash) {
  const deadline = { op: seen.row ? "expire" : "delete", expires_in: seconds };
  return saveIfUnchanged(
    table,
    seen,
    seenVersion,
    ...(endsClash && seen.row ? [savedAgain(table, seen)] : []),
    deadline,
  );
}

/**
 * @param {Table} table
 * @param {HeldEdit} seen
 * @param {number} seenVersion
 * @param {...import("./undo.js").Edit} steps
 */
async function saveIfUnchanged(table, { key, version }, seenVersion, ...steps) {
  const edits = steps.map((step) => ({ ...step, key }));
  await table.edit(edits, Math.max(seenVersion, version)).catch((error) => {
    // The row held an edit when it was listed. If the table has forgotten it, someone has cleared it.
    if (hasCode(error, "row_changed") || hasCode(error, "version_expired"))
      throw new Error("Someone has edited this row since. Look at it again first.");
    throw hasCode(error, "conflict") ? new Error(UPLOADED_SINCE) : error;
  });
}

/**
 * Leaves the rows that were edited after the user last looked.
 * @param {Table} table
 * @param {boolean} clashes whether to clear only those
 * @param {number} seenVersion
 * @returns {Promise<number>} the rows cleared
 */
export async function clearAll(table, clashes, seenVersion) {
  let cleared = 0;
  /** @type {string | null} */
  let cursor = null;
  try {
    do {
      const page = await listEdits(table, clashes, cursor, KEYS_PER_BATCH);
      const keys = page.edits.filter(({ version }) => version <= seenVersion).map(({ key }) => key);
      cleared += await clearUnchanged(table, keys, seenVersion);
      cursor = page.next_cursor;
    } while (cursor);
  } catch (error) {
    throw hasCode(error, "conflict") ? new Error(`Cleared ${count(cleared, "row")}. ${UPLOADED_SINCE}`) : error;
  }
  return cleared;
}

/**
 * @param {Table} table
 * @param {string[]} keys
 * @param {number} seenVersion
 * @returns {Promise<number>} the rows cleared
 */
async function clearUnchanged(table, keys, seenVersion) {
  if (keys.length === 0) return 0;
  const edits = keys.map((key) => ({ op: "clear", key }));
  try {
    await table.edit(edits, seenVersion);
    return keys.length;
  } catch (error) {
    const outdated = new Set(error instanceof ApiError ? error.problem.outdated : []);
    if (outdated.size === 0) throw error;
    const others = keys.filter((_, position) => !outdated.has(position));
    return clearUnchanged(table, others, seenVersion);
  }
}
