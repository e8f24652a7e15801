// Takes an edit back as if it had not been made. Saving the old value would hold it against later files.

import { hasCode } from "./api.js";
import { cellOf, cellsOf } from "./format.js";
import { marksOf } from "./held-edits.js";
import { isOwnRow } from "./keys.js";

/** A builder knows the edits, and a save waits no longer than this for one. */
const PATIENCE_MILLIS = 10_000;

/** @typedef {import("./table.js").Table} Table */

/**
 * @param {Table} table
 * @param {string} key
 * @returns {Promise<string[] | null>} the columns that patches hold; null if a put holds the row, or if that isn't known
 */
export async function heldColumns(table, key) {
  const marks = await marksOf(table, [key], AbortSignal.timeout(PATIENCE_MILLIS)).catch(() => null);
  const mark = marks?.get(key);
  if (!mark) return marks && [];
  return mark.put || mark.columns.length === 0 ? null : mark.columns;
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {string} column which no edit held before
 * @param {string} value
 * @param {number} version of the edit
 */
export function undoPatch(table, key, column, value, version) {
  return undo(table, key, version, (row, held) => {
    const others = held.filter((name) => name !== column);
    return row && cellOf(row, column) === value ? cellsOf(row, others) : null;
  });
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {Row} cells those that edits held before
 * @param {number} version of the deletion
 */
export function undoDeletion(table, key, cells, version) {
  return undo(table, key, version, (row) => (row ? null : cells));
}

/**
 * The row follows the file again, and a file may have dropped it meanwhile.
 * @param {Table} table
 * @param {string} key
 * @param {number} version of the undoing
 */
export async function undoneDeletionText(table, key, version) {
  const found = await table.lookUp([key]).catch(() => null);
  const undone = `The deletion was undone in version ${version}`;
  if (!found || !table.description) return undone;
  const [row] = found.rows;
  return row && isOwnRow(table.description, key, row)
    ? `Added in version ${version}`
    : `${undone}, but the last file lacks this row`;
}

/**
 * Ends the row's edits, and saves those again that stay. A colleague's edit may share the version, so the row is read afresh.
 * @param {Table} table
 * @param {string} key
 * @param {number} version
 * @param {(row: Row | null, held: string[]) => Row | null} staying null if the row isn't as the edit left it
 * @returns {Promise<number | null>} null if nothing was written, since the row has moved on, or the file lacks it and it shows or has cells that stay
 */
async function undo(table, key, version, staying) {
  await table.refresh();
  const { description, version: since } = table;
  const [marks, { rows }] = await Promise.all([marksOf(table, [key]).catch(() => null), table.lookUp([key])]);
  const mark = marks?.get(key);
  if (!description || mark?.version !== version) return null;
  // A clear would end the put, and no patch holds a row's presence again.
  if (mark.put) return null;
  const row = rows[0] && isOwnRow(description, key, rows[0]) ? rows[0] : null;
  const cells = staying(row, mark.columns);
  if (!cells) return null;
  /** @type {object[]} */
  const edits = [{ op: "clear", key, unchanged_since: since }];
  if (Object.keys(cells).length > 0) edits.push({ op: "patch", key, row: cells });
  // If a file has dropped the row since, a lone clear would remove it. A patch refuses the batch then, and else is ended again.
  else if (row && since > version)
    edits.push({ op: "patch", key, row: cellsOf(row, mark.columns) }, { op: "clear", key });
  return table.commit("POST", "/edits", { body: { edits } }).catch((error) => {
    if (["row_changed", "version_expired", "conflict", "row_not_found"].some((code) => hasCode(error, code)))
      return null;
    throw error;
  });
}
