// The dialogs that add, rename and remove a column, and the words for such a change.

import { undoEffects } from "./column-undo.js";
import { confirm } from "./dialogs.js";
import { element, paragraph } from "./dom.js";
import { afterWaiting } from "./focus.js";
import { field, input } from "./forms.js";
import { haveColumnsChanged, requireNames } from "./names.js";
import { state } from "./store.js";
import { toast, toastError } from "./toasts.js";
import { currentView } from "./view.js";
import { messageOf } from "./words.js";

/** @typedef {import("./table.js").Table} Table */

/** @param {Table} table */
export function addColumn(table) {
  const typed = state({ name: "" });
  return change(
    table,
    { version: table.version, columns: [] },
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
 * @param {number} version in which its user saw it
 */
export function renameColumn(table, column, version) {
  const typed = state({ name: column });
  return change(
    table,
    { version, columns: [column] },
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
 * @param {number} version in which its user saw it
 */
export function removeColumn(table, column, version) {
  return change(
    table,
    { version, columns: [column] },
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
 * @param {Named} named
 * @param {{title: string, accept: string, danger?: boolean, wary?: boolean}} question
 * @param {() => [body: object, news: string]} wanted
 * @param {() => Content} content
 */
async function change(table, named, question, wanted, content) {
  let [checked, saved, isGuarded] = [0, 0, false];
  const action = async () => {
    const description = await table.described();
    requireNames(description, named);
    checked = description.version;
    isGuarded = description.columns_tag !== undefined;
    try {
      saved = await table.commit("POST", "/columns", { body: { ...wanted()[0], if_columns: description.columns_tag } });
    } catch (error) {
      if (!(await haveColumnsChanged(table, description, error))) throw error;
      await action();
    }
  };
  if (!(await confirm({ ...question, table, action }, content))) return;
  toast(wanted()[1]);
  await table.refresh();
  if (!isGuarded && named.columns.length > 0 && saved > checked + 1) await offerUndoIfOvertaken(table, checked, saved);
}

/**
 * Until the cluster's upgrade is finished, a change of columns takes no condition, so another may have come between its check and its commit.
 * @param {Table} table
 * @param {number} checked
 * @param {number} saved
 */
async function offerUndoIfOvertaken(table, checked, saved) {
  try {
    const commits = await table.commitsAfter(checked);
    const mayRename = (/** @type {Commit} */ { action }) => !["edit", "as_edits", "expiry", "merge"].includes(action);
    const own = commits.find(({ version }) => version === saved);
    const other = commits.find((commit) => commit.version < saved && mayRename(commit));
    if (own && other) {
      const warning = `Version ${other.version} came just before your change, which may have met another column than you meant.`;
      await askToUndo(table, own, await plannedUndo(table, own), warning);
    }
  } catch (error) {
    toastError(`The table changed just before version ${saved}. See that it met the right column. ${messageOf(error)}`);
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
  const view = currentView();
  return afterWaiting(
    plannedUndo(table, commit),
    async (effects) => !view.aborted && askToUndo(table, commit, effects),
  );
}

/**
 * @param {Table} table
 * @param {Commit} commit
 */
async function plannedUndo(table, commit) {
  const { version, columns, replaced_at: replacedAt } = await table.described();
  const later = replacedAt > commit.version ? await table.commitsAfter(commit.version) : [];
  return undoEffects(commit, later.filter((other) => other.version <= version).reverse(), columns);
}

/**
 * @param {Table} table
 * @param {Commit} commit
 * @param {string[]} effects
 * @param {string} [warning]
 */
async function askToUndo(table, commit, effects, warning) {
  if (effects.length === 0) {
    toast("That change of columns has been taken back already.");
    return false;
  }
  const action = async () => {
    if (`${await plannedUndo(table, commit)}` !== `${effects}`)
      throw new Error("The columns have changed meanwhile. Cancel, and open this again.");
    toast(`Undone, as version ${await table.commit("POST", `/uploads/${commit.upload}/undo`)}`);
  };
  const isUndone = await confirm({ title: `Undo version ${commit.version}?`, table, accept: "Undo it", action }, () => [
    warning && element("p", "note warn", warning),
    paragraph(`It ${columnChangeText(commit) || "added columns"}.`),
    effects.map((effect) => paragraph(effect)),
    paragraph("Later edits and merges stay. Files must then have the columns as the undo leaves them."),
  ]);
  if (isUndone) await table.refresh();
  return isUndone;
}
