// The dialogs that add, rename and remove a column, and the words for such a change.

import { confirm } from "./dialogs.js";
import { paragraph } from "./dom.js";
import { field, input } from "./forms.js";
import { state } from "./store.js";
import { toast } from "./toasts.js";

/** @typedef {import("./table.js").Table} Table */

/** @param {Table} table */
export function addColumn(table) {
  const typed = state({ name: "" });
  return change(
    table,
    { title: "Add a column", accept: "Add it" },
    () => [{ add: [typed.name.trim()] }, `Added ${typed.name.trim()}`],
    () => [
      field("Name", input(typed, "name", { required: true })),
      paragraph("Its cells start empty. Every file from now on must have it too, so tell whoever sends them."),
    ],
  );
}

/**
 * @param {Table} table
 * @param {string} column
 */
export function renameColumn(table, column) {
  const typed = state({ name: column });
  return change(
    table,
    { title: `Rename ${column}`, accept: "Rename it" },
    () => [{ rename: { [column]: typed.name.trim() } }, `Renamed ${column} to ${typed.name.trim()}`],
    () => [
      field("New name", input(typed, "name", { required: true })),
      paragraph("It keeps its edits and its rule. Files and programs must use the new name from now on."),
    ],
  );
}

/**
 * @param {Table} table
 * @param {string} column
 */
export function removeColumn(table, column) {
  return change(
    table,
    { title: `Remove ${column}?`, accept: "Remove it", danger: true, wary: true },
    () => [{ remove: [column] }, `Removed ${column}`],
    () => [
      paragraph("Lookups no longer give it, and files must come without it from now on."),
      paragraph("Until the next new file, Undo on the History tab brings it back with its cells, edits and rule."),
    ],
  );
}

/**
 * @param {Table} table
 * @param {{title: string, accept: string, danger?: boolean, wary?: boolean}} question
 * @param {() => [body: object, news: string]} wanted
 * @param {() => Content} content
 */
async function change(table, question, wanted, content) {
  const action = () => table.commit("POST", "/columns", { body: wanted()[0] });
  if (await confirm({ ...question, table, action }, content)) {
    toast(wanted()[1]);
    await table.refresh();
  }
}

/** @param {Commit} commit of the kind `columns` */
export function columnChangeText({ added_columns: added, removed_columns: removed, renamed_columns: renamed }) {
  const renames = Object.entries(renamed ?? {}).map(([from, to]) => `${from} to ${to}`);
  return [
    added && `added ${added.join(", ")}`,
    removed && `removed ${removed.join(", ")}`,
    renamed && `renamed ${renames.join(", ")}`,
  ]
    .filter(Boolean)
    .join("; ");
}

/**
 * @param {Table} table
 * @param {Commit} commit of the kind `columns`
 */
export async function undoColumnChange(table, commit) {
  const action = async () => {
    toast(`Undone, as version ${await table.commit("POST", `/uploads/${commit.upload}/undo`)}`);
  };
  const isUndone = await confirm({ title: `Undo version ${commit.version}?`, table, accept: "Undo it", action }, () => [
    paragraph(`It ${columnChangeText(commit) || "added columns"}.`),
    paragraph("Only that is taken back, and later edits and merges stay. Files must then have the columns as before."),
  ]);
  if (isUndone) await table.refresh();
  return isUndone;
}
