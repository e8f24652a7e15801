// The Edits tab: the edits that stand against the last file, with both values, and clearing them.

import { hasCode } from "./api.js";
import { changesTable } from "./changes.js";
import { confirm, toast, toastError } from "./dialogs.js";
import { badge, button, element, emptyState, errorNote, fill } from "./dom.js";
import { brief, briefPair, cellOf, count } from "./format.js";
import { clearAll, clearOne, columnsOf, keepOne, listEdits } from "./held-edits.js";
import { keyColumnsOf } from "./keys.js";
import { mayWrite } from "./session.js";

const EDITS_PER_PAGE = 50;

/** @typedef {import("./table.js").Table} Table */

/**
 * Newer versions are offered, not shown, since a list that moved under the pointer could clear the wrong row.
 * @param {Table} table
 * @param {boolean} onlyClashes
 * @param {AbortSignal} signal
 */
export function editsTab(table, onlyClashes, signal) {
  const list = element("div", { tabIndex: -1 }, element("p", "muted", "Loading…"));
  /** @type {(string | null)[]} those of the pages so far, then that of the next */
  let cursors = [null];
  let seenVersion = Infinity;

  const load = async (/** @type {number} */ index) => {
    previous.disabled = next.disabled = all.disabled = true;
    try {
      const { version } = table;
      const page = await listEdits(table, onlyClashes, cursors[index], EDITS_PER_PAGE);
      if (index === 0) seenVersion = version;
      cursors = [...cursors.slice(0, index + 1), page.next_cursor];
      fill(list, page.edits.length > 0 ? editsTable(table, page.edits, askToClear, keep) : noEdits(onlyClashes));
      previous.disabled = index === 0;
      next.disabled = !page.next_cursor;
      all.disabled = page.edits.length === 0;
    } catch (error) {
      fill(list, hasCode(error, "table_not_found") ? emptyState("There is no such table") : errorNote(error));
    }
    announce();
    if (document.activeElement === document.body) list.focus();
  };

  const reload = () => table.refresh().then(() => load(0));

  const askToClear = async (/** @type {HeldEdit} */ edit) => {
    const listedAt = seenVersion;
    const action = () => clearOne(table, edit, listedAt);
    const question = { title: "Clear this row's edits?", table, accept: "Clear", danger: true, action };
    const effect = edit.file_row ? "It follows the last file again." : "The last file lacks it, so it is removed.";
    const change = { key: edit.key, before: edit.row, after: edit.file_row };
    if (await confirm(question, element("p", {}, effect), changesTable([change]))) toast(`Cleared ${brief(edit.key)}`);
    await reload();
  };

  const keep = async (/** @type {HeldEdit} */ edit) => {
    await keepOne(table, edit, seenVersion).then(() => toast(`Kept the edits of ${brief(edit.key)}`), toastError);
    await reload();
  };

  const askToClearAll = async () => {
    const listedAt = seenVersion;
    const action = async () => toast(`Cleared ${count(await clearAll(table, onlyClashes, listedAt), "row")}`);
    const title = onlyClashes ? "Clear every row that has a clash?" : "Clear all edits?";
    const effect =
      "All edits of those rows end, on every page of this list, and the rows follow the last file again. " +
      `Rows that it lacks are removed. To get the edits back, restore version ${listedAt} in the history.`;
    await confirm({ title, table, accept: "Clear them", danger: true, action }, element("p", {}, effect));
    await reload();
  };

  const previous = button("‹", () => load(cursors.length - 3), { ariaLabel: "Previous page", ariaKeyShortcuts: "[" });
  const next = button("›", () => load(cursors.length - 1), { ariaLabel: "Next page", ariaKeyShortcuts: "]" });
  const all = button(onlyClashes ? "Clear all clashes" : "Clear all", askToClearAll, { hidden: !mayWrite() });
  const news = button("Show the latest", () => load(0), { className: "primary" });
  const announce = () => {
    news.hidden = table.version <= seenVersion;
  };
  table.watch(announce, signal);
  load(0);

  const filter = element("input", { type: "checkbox", checked: onlyClashes });
  filter.onchange = () => location.assign(table.link(filter.checked ? "clashes" : "edits"));
  return element(
    "div",
    "stack",
    element(
      "div",
      "toolbar",
      element("label", "choice", filter, element("span", {}, "Only clashes")),
      element("div", "actions", news, all, previous, next),
    ),
    element(
      "p",
      "muted",
      "Uploads leave these edits in place. A clash is an edit whose value a later file also changed. ",
      "“Keep” ends the clash in favour of the edit, and “Clear” lets the row follow the file.",
    ),
    list,
  );
}

/** @param {boolean} onlyClashes */
function noEdits(onlyClashes) {
  return onlyClashes
    ? emptyState("No clashes", element("p", {}, "No edit contradicts a change in the last file."))
    : emptyState("No edits", element("p", {}, "Every row follows the last file."));
}

/**
 * @param {Table} table
 * @param {HeldEdit[]} edits
 * @param {(edit: HeldEdit) => unknown} clear
 * @param {(edit: HeldEdit) => unknown} keep
 */
function editsTable(table, edits, clear, keep) {
  const keyColumns = table.description ? keyColumnsOf(table.description) : [];
  const headings = ["State", keyColumns.join(", ") || "Key", "Column", "In the table", "In the last file", "Version"];
  const head = element("tr", {}, ...[...headings, ""].map((heading) => element("th", { scope: "col" }, heading)));
  const groups = edits.map((edit) => {
    const shown = { ...edit, columns: columnsOf(table, edit) };
    const places = placesOf(shown, keyColumns);
    const spanning = (/** @type {Content} */ content) => element("td", { rowSpan: places.length }, content);
    const action = (/** @type {string} */ label, /** @type {typeof clear} */ run) =>
      button(label, () => run(edit), { className: "quiet", ariaLabel: `${label} ${brief(edit.key)}` });
    const actions = mayWrite() && element("div", "actions", action("Clear", clear), edit.clash && action("Keep", keep));
    const lines = places.map((place, index) => {
      const cells = place.map((content) => element("td", {}, content));
      if (index > 0) return element("tr", {}, ...cells);
      const key = element("strong", {}, brief(edit.key));
      return element(
        "tr",
        {},
        spanning(stateOf(shown)),
        spanning(key),
        ...cells,
        spanning(`${edit.version}`),
        spanning(actions),
      );
    });
    return element("tbody", {}, ...lines);
  });
  return element("div", "sheet", element("table", {}, element("thead", {}, head), ...groups));
}

/**
 * For each place that the edit holds: its name, the table's value and the file's.
 * @param {HeldEdit} edit
 * @param {string[]} keyColumns
 * @returns {Content[][]}
 */
function placesOf({ row, file_row: fileRow, columns }, keyColumns) {
  const remark = (/** @type {string} */ text) => element("em", "muted", text);
  if (!row || columns.length === 0) {
    const cells = Object.entries(fileRow ?? {}).filter(([column]) => !keyColumns.includes(column));
    const inFile = brief(cells.map(([, value]) => value).join(", ")) || remark(fileRow ? "present" : "no such row");
    return [[remark("whole row"), remark(row ? "present" : "deleted"), inFile]];
  }
  const wrapped = (/** @type {string} */ text) => element("span", "wrapped", text);
  return columns.map((column) => {
    const [own, inFile] = briefPair(cellOf(row, column), cellOf(fileRow ?? {}, column));
    return [column, wrapped(own), fileRow ? wrapped(inFile) : remark("no such row")];
  });
}

/** @param {HeldEdit} edit */
function stateOf({ row, file_row: fileRow, columns, clash }) {
  if (clash) return badge("clash", "warn");
  const agrees =
    row && fileRow ? columns.every((name) => cellOf(row, name) === cellOf(fileRow, name)) : row === fileRow;
  return agrees ? badge("file agrees", "plain") : badge("stands", "info");
}
