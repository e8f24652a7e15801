// Edits of one row. Each compares the row with what the user saw, then writes on condition that it is still that row under those names,
// so a colleague's change is never overwritten unseen.

import { hasCode, isOvertaken, persist, readTagged } from "./api.js";
import { changesTable, differs } from "./changes.js";
import { confirm } from "./dialogs.js";
import { element, paragraph } from "./dom.js";
import { brief, cellOf } from "./format.js";
import { isOwnRow, keyColumnsOf, keyOf } from "./keys.js";
import { namesOf, requireNames } from "./names.js";
import { heldOf } from "./undo.js";

const MAX_RACES = 8;

/** @typedef {import("./table.js").Table} Table */

/** It takes the key in the query: browsers and proxies rewrite paths, which makes `..` another resource. */
const ROW = "/row";

/**
 * Runs a conditional write on the current row, again if another write gets in between.
 * @template Result
 * @param {Table} table
 * @param {string} key
 * @param {Named} named
 * @param {(row: Row | null, save: (edit: import("./undo.js").Edit) => Promise<number>, now: Description) => Promise<Result>} attempt
 */
async function onCurrentRow(table, key, named, attempt) {
  for (let races = 0; races < MAX_RACES; races++) {
    const least = Math.max(table.version, named.version);
    const lookUp = () => readTagged(table.path + ROW, { query: { key, min_version: least }, expects: "row" });
    /** @type {{reply: {version: number, row: Row | null}, etag: string | null}} */
    const { reply: found, etag } = await persist(lookUp).catch((error) => {
      if (hasCode(error, "row_not_found")) return { reply: { version: least, row: null }, etag: null };
      throw error;
    });
    const description = await persist(() => table.described(found.version));
    requireNames(description, named);
    const row = found.row && isOwnRow(description, key, found.row) ? found.row : null;
    const condition = row ? etag && { if_match: etag } : { if_absent: /** @type {const} */ (true) };
    const save = (/** @type {import("./undo.js").Edit} */ edit) =>
      condition && description.columns_tag !== undefined
        ? table.editIf({ ...edit, key }, condition, description.columns_tag)
        : table.edit([{ ...edit, key }], Math.min(found.version, description.version));
    try {
      return await attempt(row, save, description);
    } catch (error) {
      if (!isOvertaken(error)) throw error;
      await table.refresh();
    }
  }
  throw new Error("The table keeps changing. Try again in a moment.");
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {Seen} seen the row as it was when the user began
 * @param {string} column
 * @param {string} value
 * @returns {Promise<import("./undo.js").Saved & {replaced: string} | null>} null if nothing was written
 */
export function saveCell(table, key, seen, column, value) {
  const before = cellOf(seen.row, column);
  let known = before;
  let addsBack = false;
  return onCurrentRow(table, key, { version: seen.version, columns: [column] }, async (row, save, now) => {
    if (!row) {
      requireNames(now, namesOf(seen));
      const after = { ...seen.row, [column]: value };
      const question = {
        title: "Someone deleted this row",
        table,
        accept: "Add it back",
        decline: "Leave it deleted",
      };
      addsBack ||= await confirm(question, () => changesTable([{ key, before: null, after }]));
      if (!addsBack) return null;
      const absence = await heldOf(table, key);
      return { version: await save({ op: "put", row: after }), replaced: before, before: absence, addedBack: true };
    }
    const theirs = cellOf(row, column);
    if (theirs === value) return null;
    if (theirs !== known && !(await prefersOwn(table, key, column, before, theirs, value))) return null;
    known = theirs;
    const held = await heldOf(table, key);
    return { version: await save({ op: "patch", row: { [column]: value } }), replaced: theirs, before: held };
  });
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {string} column
 * @param {string} before
 * @param {string} theirs
 * @param {string} own
 */
function prefersOwn(table, key, column, before, theirs, own) {
  const values = Object.entries({ "It was": before, Theirs: theirs, Yours: own }).flatMap(([label, value]) => [
    element("dt", {}, label),
    element("dd", {}, value),
  ]);
  return confirm({ title: "Someone changed this cell", table, accept: "Save mine", decline: "Keep theirs" }, () => [
    paragraph(
      element("strong", {}, column),
      " of ",
      element("strong", {}, brief(key)),
      " changed while you were editing it.",
    ),
    element("dl", "versions", ...values),
  ]);
}

/**
 * Asks if a new row's key has spaces around it, which nobody sees and every lookup must repeat.
 * @param {Table} table
 * @param {{key: KeyColumns}} shape
 * @param {Row} row
 */
export async function meansItsSpaces(table, shape, row) {
  const key = keyOf(shape, row);
  const bare = keyOf(shape, Object.fromEntries(keyColumnsOf(shape).map((name) => [name, cellOf(row, name).trim()])));
  const question = {
    title: "This key has spaces around it",
    table,
    accept: "Add it with the spaces",
    decline: "Go back",
    wary: true,
  };
  const text = `“${brief(key)}” is another key than “${brief(bare)}”, and a lookup of one doesn't find the other.`;
  return key === bare || confirm(question, () => paragraph(text));
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {Seen} added
 * @param {boolean} [undelete] whether it takes back the row's deletion, so that the table's rules don't check it
 * @returns {Promise<import("./undo.js").Saved & {replaced: Row | null} | null>} null if nothing was written
 */
export function addRow(table, key, added, undelete) {
  const { row } = added;
  /** @type {Row | null} */
  let known = null;
  return onCurrentRow(table, key, namesOf(added), async (existing, save) => {
    const question = { title: "That key already has a row", table, accept: "Replace it", danger: true };
    const isNews = existing && differs(existing, known);
    if (isNews && !(await confirm(question, () => changesTable([{ key, before: existing, after: row }])))) return null;
    known = existing;
    const before = await heldOf(table, key);
    return { version: await save({ op: "put", row, undelete }), before, replaced: existing };
  });
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {Seen} seen
 * @returns {Promise<import("./undo.js").Saved & {row: Row} | null>} null if nothing was written
 */
export function deleteRow(table, key, seen) {
  let known = seen.row;
  return onCurrentRow(table, key, namesOf(seen), async (row, save) => {
    if (!row) return null;
    const question = {
      title: "Someone changed this row",
      table,
      accept: "Delete it anyway",
      decline: "Keep it",
      danger: true,
    };
    const show = () => changesTable([{ key, before: seen.row, after: row }]);
    if (differs(row, known) && !(await confirm(question, show))) return null;
    known = row;
    const held = await heldOf(table, key);
    return { version: await save({ op: "delete" }), row, before: held };
  });
}
