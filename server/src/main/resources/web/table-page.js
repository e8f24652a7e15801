// A table's page: its heading, its copies and its tabs.

import { hasCode } from "./api.js";
import { drawCopies } from "./copies.js";
import { button, element, errorNote, remark } from "./dom.js";
import { editsTab } from "./edits-tab.js";
import { offerExport } from "./export.js";
import { count } from "./format.js";
import { historyTab } from "./history-tab.js";
import { RowsTab } from "./rows-tab.js";
import { mayEdit, mayWrite } from "./session.js";
import { SettingsTab } from "./settings-tab.js";
import { Table } from "./table.js";
import { poll } from "./timing.js";
import { UploadTab } from "./upload-tab.js";
import { goOn } from "./view.js";
import { messageOf } from "./words.js";

const REFRESH_MILLIS = 1000;

/**
 * By path: that of the open table, and those still at work, which carry on while the user looks elsewhere.
 * @type {Map<string, UploadTab>}
 */
const uploadTabs = new Map();

/** @param {Table} table */
function uploadTabOf(table) {
  const wanted = uploadTabs.get(table.path) ?? new UploadTab(table);
  for (const [path, tab] of uploadTabs) {
    if (!tab.upload?.isBusy) uploadTabs.delete(path);
  }
  uploadTabs.set(table.path, wanted);
  return wanted;
}

/**
 * @param {Table} table
 * @param {File} file
 * @param {AbortSignal} from the view that took the file
 */
export async function startUpload(table, file, from) {
  const tab = uploadTabOf(table);
  await tab.table.refresh();
  if (goOn(from, table.link("upload"))) tab.choose(file);
}

/**
 * @param {string} tenant
 * @param {string} name
 * @param {string | undefined} wantedTab
 * @param {AbortSignal} left
 * @returns {Promise<View>}
 */
export async function tablePage(tenant, name, wantedTab, left) {
  const uploads = uploadTabOf(new Table(tenant, name));
  const { table } = uploads;
  await table.refresh();
  // A damaged table can still be dropped.
  if (table.failure && !table.description && !hasCode(table.failure, "table_damaged")) throw table.failure;
  poll(() => table.refresh(), REFRESH_MILLIS, left);

  const onlyClashes = wantedTab === "clashes";
  /** @type {Record<string, () => View>} */
  const tabs = {
    Rows: () => new RowsTab(table, left),
    History: () => historyTab(table),
    Edits: () => editsTab(table, onlyClashes, left),
    ...(mayEdit() && { Upload: () => uploads.shownUntil(left) }),
    ...(mayWrite() && { Settings: () => new SettingsTab(table) }),
  };
  const labels = Object.keys(tabs);
  const current = labels.find((label) => label.toLowerCase() === (onlyClashes ? "edits" : wantedTab)) ?? "Rows";
  const tab = tabs[current]();
  const take = (/** @type {File} */ file) => startUpload(table, file, left);
  return {
    draw: () => element("div", "stack table-page", top(table, labels, current), tab.draw()),
    typing: () => tab.typing?.(),
    drop: mayEdit() ? { invitation: `Drop to upload into ${name}`, take } : undefined,
  };
}

/**
 * @param {Table} table
 * @param {string[]} labels of the tabs
 * @param {string} current
 */
function top(table, labels, current) {
  const { name, description, failure } = table;
  const facts = description
    ? `${count(description.rows, "row")} · ${count(description.columns.length, "column")} · version ${description.version}`
    : failure
      ? "Damaged"
      : "No such table";
  const links = labels.map((label, index) =>
    element(
      "a",
      {
        href: table.link(label.toLowerCase()),
        "aria-current": label === current ? "page" : undefined,
        "aria-keyshortcuts": `${index + 1}`,
      },
      label,
    ),
  );
  return [
    element(
      "div",
      "heading",
      element("div", {}, element("h1", { tabIndex: -1 }, name), remark(facts)),
      drawCopies(table),
    ),
    errorNote(failure && `${messageOf(failure)} What you see may be out of date.`),
    element(
      "div",
      "tab-bar",
      element("nav", { class: "tabs", "aria-label": "Table" }, links),
      description && button("Export", () => offerExport(table, table.version), { "aria-keyshortcuts": "e" }),
    ),
  ];
}
