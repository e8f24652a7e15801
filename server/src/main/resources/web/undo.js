// Takes an edit back as if it had not been made. Where no write can do that exactly, it refuses, and offers a new edit instead.

import { isOvertaken, persist } from "./api.js";
import { confirm } from "./dialogs.js";
import { paragraph } from "./dom.js";
import { cellOf, cellsOf } from "./format.js";
import { marksOf } from "./held-edits.js";
import { isOwnRow } from "./keys.js";
import { requireNames } from "./names.js";

/** A builder knows the edits, and a save waits no longer than this for one. */
const PATIENCE_MILLIS = 10_000;

const STAYS_HELD = "What was there before is saved as a new edit, so later files won't change it until you clear it.";
const NO_DEADLINE = "The row's edits were to expire, and no longer will.";
const ENDS_CLASH = "The row clashed with the last file. What is saved anew doesn't, as if you had kept it.";
const ENDS_AGREEMENT =
  "A file has agreed with the row's edits. What is saved anew may not settle, but clash with that file's next change.";
const MISSES_FILE =
  "A file has come since. What is saved anew counts as newer than that file, and doesn't clash with it.";

/**
 * @typedef {import("./table.js").Table} Table
 *
 * @typedef {object} Held what a row's edits hold
 * @property {string[]} columns
 * @property {boolean} [put]
 * @property {boolean} [clash]
 * @property {boolean} [agrees]
 * @property {number} [version] of the last of them, if there are any
 * @property {number} [due] when they expire, by this browser's clock
 *
 * @typedef {object} Saved
 * @property {number} version
 * @property {Held | null} before null if that isn't known
 * @property {boolean} [addedBack] whether the row was gone, and was put
 *
 * @typedef {object} Edit one of a batch, without its key
 * @property {string} op
 * @property {Row} [row]
 * @property {number | "never"} [expires_in]
 * @property {boolean} [undelete]
 */

/**
 * @param {Table} table
 * @param {string} key
 */
const marksSoon = (table, key) => marksOf(table, [key], AbortSignal.timeout(PATIENCE_MILLIS)).catch(() => null);

/**
 * @param {Table} table
 * @param {string} key
 * @returns {Promise<Held | null>} null if no builder says
 */
export async function heldOf(table, key) {
  const marks = await marksSoon(table, key);
  const mark = marks?.get(key);
  if (!mark) return marks && { columns: [] };
  return { ...mark, due: mark.expires_in === null ? undefined : Date.now() + 1000 * mark.expires_in };
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {string} column
 * @param {string} value
 * @param {Saved & {replaced: string}} saved
 * @returns {Promise<number | boolean>} the version, or else whether to save the old value as an edit
 */
export async function undoPatch(table, key, column, value, saved) {
  const { before } = saved;
  const wasHeld = Boolean(before?.columns.includes(column));
  return undo(table, key, saved, { wasHeld, endedEdits: wasHeld, columns: [column] }, (row, mark, isLatest) => {
    if (!before || !row || cellOf(row, column) !== value) return null;
    const others = mark.columns.filter((name) => name !== column);
    // Saved anew, they would forget what files have shown of them.
    if (others.length > 0 && (mark.clash || mark.agrees)) return null;
    if (before.due) {
      const back = { op: "patch", row: { [column]: saved.replaced } };
      return [...(wasHeld || mark.put ? [back] : clearBut(row, others)), expire(before.due)];
    }
    // A clear would end a put, and no patch holds a row's presence again.
    if (wasHeld || mark.put) return null;
    if (others.length > 0 || isLatest) return clearBut(row, others);
    // If a file has dropped the row since, a lone clear would remove it. A patch refuses the batch then, and else is ended again.
    return [...clearBut(row, mark.columns), { op: "clear" }];
  });
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {Saved & {row: Row}} deleted
 * @returns {Promise<number | boolean>} the version, or else whether to put the row
 */
export function undoDeletion(table, key, deleted) {
  const { before, row } = deleted;
  const wasHeld = Boolean(before?.put) && before?.columns.length === Object.keys(row).length - keyCells(table);
  return undo(
    table,
    key,
    deleted,
    { wasHeld, endedEdits: Boolean(before?.version), columns: Object.keys(row) },
    (present) => {
      if (!before || present) return null;
      if (!before.put) return [...clearBut(row, before.columns), ...(before.due ? [expire(before.due)] : [])];
      return before.due ? [{ op: "put", row, expires_in: secondsUntil(before.due), undelete: true }] : null;
    },
  );
}

/**
 * For a key that had no row before its user added one. A deletion or a file may have taken an earlier one out.
 * @param {Table} table
 * @param {string} key
 * @param {Saved} saved
 * @returns {Promise<number | boolean>} the version, or else whether to delete the row
 */
export function undoAddingBack(table, key, saved) {
  const { before } = saved;
  const wasHeld = Boolean(before?.version);
  return undo(table, key, saved, { wasHeld, endedEdits: wasHeld, columns: [] }, () => {
    if (!before?.version) return before && [{ op: "clear" }];
    return [{ op: "delete", expires_in: before.due ? secondsUntil(before.due) : "never" }];
  });
}

const secondsUntil = (/** @type {number} */ due) => Math.max(1, Math.ceil((due - Date.now()) / 1000));

const keyCells = (/** @type {Table} */ { description }) => [description?.key].flat().length;

const expire = (/** @type {number} */ due) => ({ op: "expire", expires_in: secondsUntil(due) });

/**
 * @param {Row} row
 * @param {string[]} staying
 * @returns {Edit[]}
 */
function clearBut(row, staying) {
  return [{ op: "clear" }, ...(staying.length > 0 ? [{ op: "patch", row: cellsOf(row, staying) }] : [])];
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
 * A colleague's edit may share the version, so the row is read afresh.
 * @param {Table} table
 * @param {string} key
 * @param {Saved} saved
 * @param {{wasHeld: boolean, endedEdits: boolean, columns: string[]}} reach whether edits held all that this one wrote, and any of it,
 *   and the columns that its steps name as they were then
 * @param {(row: Row | null, mark: EditMark, isLatest: boolean) => Edit[] | null} stepsBack null if there are none
 * @returns {Promise<number | boolean>}
 */
async function undo(table, key, { version, before }, { wasHeld, endedEdits, columns }, stepsBack) {
  const description = await persist(() => table.described());
  requireNames(description, { version, columns });
  const since = description.version;
  const [marks, { rows }] = await Promise.all([marksSoon(table, key), table.lookUp([key])]);
  const mark = marks?.get(key);
  const row = rows[0] && isOwnRow(description, key, rows[0]) ? rows[0] : null;
  const steps = mark?.version === version ? stepsBack(row, mark, since === version) : null;
  const missesFile = description.replaced_at > version;
  const forgotten = endedEdits
    ? [before?.clash && ENDS_CLASH, before?.agrees && ENDS_AGREEMENT, missesFile && MISSES_FILE]
    : [];
  if (steps) {
    if (!(await acceptsAll(table, forgotten))) return false;
    const edits = steps.map((step) => ({ ...step, key }));
    try {
      return await table.edit(edits, since);
    } catch (error) {
      if (!isOvertaken(error)) throw error;
    }
  }
  return acceptsAll(table, [!wasHeld && STAYS_HELD, Boolean(before?.due) && NO_DEADLINE, ...forgotten]);
}

/**
 * @param {Table} table
 * @param {(string | false | undefined)[]} differences
 */
async function acceptsAll(table, differences) {
  const told = differences.filter(Boolean);
  const question = { title: "This can't be undone", table, accept: "Change it back with a new edit" };
  return told.length === 0 || confirm(question, () => told.map((text) => paragraph(text)));
}
