// A table's page: its heading, its copies and its tabs.

import { copiesView } from "./copies.js";
import { button, element, errorNote, fill, messageOf } from "./dom.js";
import { editsTab } from "./edits-tab.js";
import { offerExport } from "./export.js";
import { acceptDrops } from "./files.js";
import { count } from "./format.js";
import { historyTab } from "./history-tab.js";
import { rowsTab } from "./rows-tab.js";
import { mayWrite } from "./session.js";
import { settingsTab } from "./settings-tab.js";
import { Table } from "./table.js";
import { poll } from "./timing.js";
import { UploadTab } from "./upload-tab.js";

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
    if (!tab.busy) uploadTabs.delete(path);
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
  if (from.aborted) return;
  location.assign(table.link("upload"));
  tab.choose(file);
}

/**
 * @param {string} tenant
 * @param {string} name
 * @param {string | undefined} wantedTab
 * @param {AbortSignal} signal
 */
export async function tablePage(tenant, name, wantedTab, signal) {
  const upload = uploadTabOf(new Table(tenant, name));
  const { table } = upload;
  await table.refresh();
  if (table.failure && !table.description) throw table.failure;
  poll(() => table.refresh(), REFRESH_MILLIS, signal);
  if (mayWrite()) acceptDrops((file) => startUpload(table, file, signal), `Drop to upload into ${name}`, signal);

  const onlyClashes = wantedTab === "clashes";
  /** @type {Record<string, () => HTMLElement>} */
  const tabs = {
    Rows: () => rowsTab(table, signal),
    History: () => historyTab(table, signal),
    Edits: () => editsTab(table, onlyClashes, signal),
    ...(mayWrite() && { Upload: () => upload.view, Settings: () => settingsTab(table, signal) }),
  };
  const current = Object.keys(tabs).find((tab) => tab.toLowerCase() === (onlyClashes ? "edits" : wantedTab)) ?? "Rows";
  const links = Object.keys(tabs).map((tab, index) => {
    const ariaCurrent = tab === current ? "page" : null;
    return element("a", { href: table.link(tab.toLowerCase()), ariaCurrent, ariaKeyShortcuts: `${index + 1}` }, tab);
  });
  const exportButton = button("Export", () => offerExport(table, table.version), { ariaKeyShortcuts: "e" });
  const facts = element("p", "muted");
  const trouble = element("div");
  table.watch(() => {
    const { description, failure } = table;
    exportButton.hidden = !description;
    facts.textContent = description
      ? `${count(description.rows, "row")} · ${count(description.columns.length, "column")} · version ${description.version}`
      : "No such table";
    const warning = failure ? `${messageOf(failure)} What you see may be out of date.` : "";
    if (trouble.textContent !== warning) fill(trouble, warning && errorNote(warning));
  }, signal);

  return element(
    "div",
    "stack table-page",
    element(
      "div",
      "heading",
      element("div", {}, element("h1", { tabIndex: -1 }, name), facts),
      copiesView(table, signal),
    ),
    trouble,
    element("div", "tab-bar", element("nav", { className: "tabs", ariaLabel: "Table" }, ...links), exportButton),
    tabs[current](),
  );
}
