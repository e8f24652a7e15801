// The lists of tenants and of a tenant's tables.

import { hasCode, listAll, read, write } from "./api.js";
import { confirm, confirmByName, placeNote } from "./dialogs.js";
import { button, element, emptyState, heading, paragraph, remark, whenLoaded } from "./dom.js";
import { count } from "./format.js";
import { checkbox, choice, field, form, input, select } from "./forms.js";
import { MATCHES } from "./keys.js";
import { Latest } from "./latest.js";
import { isAdmin, mayManage, mayWrite } from "./session.js";
import { state } from "./store.js";
import { forgetTenant, link, meetTenant, Table, tenantPath } from "./table.js";
import { startUpload } from "./table-page.js";
import { toast } from "./toasts.js";
import { warnOfUnconfirmed } from "./tokens-page.js";
import { currentView, goOn } from "./view.js";

const MAX_SHOWN = 300;
const NAME = {
  required: true,
  pattern: "\\w[\\w.\\-]*",
  maxLength: 128,
  title: "Letters, digits, '_', '-' and '.', not starting with '-' or '.'",
};
const NEW = { class: "primary", "aria-keyshortcuts": "n" };

/** @typedef {{name: string, version?: number}} Listed */

/** @returns {Promise<View>} */
export async function tenantsPage() {
  if (!isAdmin()) return tenantPrompt();
  const tenants = await listAll("/v1/tenants", "tenants");
  const list = searchableList(tenants, "tenant", link);
  return {
    draw: () =>
      element(
        "div",
        "stack",
        heading("Tenants", button("New tenant", createTenant, NEW)),
        tenants.length > 0
          ? list()
          : emptyState("No tenants yet", paragraph("Every table belongs to a tenant. Make the first one.")),
      ),
  };
}

/**
 * @param {string} tenant
 * @returns {Promise<View>}
 */
export async function tablesPage(tenant) {
  const tables = await listAll(`${tenantPath(tenant)}/tables`, "tables");
  const list = searchableList(tables, "table", (name) => link(tenant, name));
  /** @type {Listed[]} */
  const inReview = await listAll(`${tenantPath(tenant)}/tables`, "tables", { in_review: true });
  const unmade = inReview
    .filter(({ name }) => !tables.some((table) => table.name === name))
    .map(({ name }) => card(name, link(tenant, name, "upload"), "Its first file waits for review"));
  /** @type {Latest<Listed[]>} */
  const dropped = new Latest();
  const loadDropped = () => dropped.load(() => listAll(`${tenantPath(tenant)}/tables`, "tables", { dropped: true }));
  const hint = () => mayWrite() && remark("Drop a file on this page to make a table from it.");
  return {
    draw: () =>
      element(
        "div",
        "stack",
        heading(
          "Tables",
          isAdmin() && button("Delete tenant", () => deleteTenant(tenant)),
          mayManage() && element("a", { href: `#/tokens/${encodeURIComponent(tenant)}`, class: "button" }, "Tokens"),
          mayWrite() && button("New table", () => createTable(tenant), NEW),
        ),
        unmade.length > 0 && element("div", "cards", unmade),
        tables.length > 0 ? [list(), hint()] : emptyState("No tables yet", hint()),
        element(
          "details",
          { onToggle: ({ currentTarget }) => currentTarget.open && loadDropped() },
          element("summary", {}, "Dropped tables"),
          whenLoaded(dropped, (all) => droppedList(tenant, all)),
        ),
      ),
    drop: mayWrite() ? { invitation: "Drop to upload", take: (file) => createTable(tenant, file) } : undefined,
  };
}

/**
 * @param {string} tenant
 * @param {Listed[]} tables
 */
function droppedList(tenant, tables) {
  if (tables.length === 0) return remark("There are none.");
  const cards = tables.map(({ name }) => card(name, link(tenant, name, "history"), "See its history"));
  return element("div", "cards", cards);
}

/**
 * @param {string} name
 * @param {string} href
 * @param {string | false} detail
 */
function card(name, href, detail) {
  return element(
    "a",
    { key: name, href, class: "card" },
    element("strong", {}, name),
    " ",
    detail && element("small", {}, detail),
  );
}

/**
 * @param {Listed[]} items
 * @param {string} noun
 * @param {(name: string) => string} linkOf
 * @returns {() => Content} draws it
 */
function searchableList(items, noun, linkOf) {
  const label = `Filter ${count(items.length, noun)}`;
  const typed = state({ filter: "" });
  return () => {
    const matches = items.filter(({ name }) => name.toLowerCase().includes(typed.filter.trim().toLowerCase()));
    const cards = matches
      .slice(0, MAX_SHOWN)
      .map(({ name, version }) => card(name, linkOf(name), version !== undefined && `version ${version}`));
    const unshown = matches.length - cards.length;
    return [
      form(
        () => matches.length > 0 && goOn(currentView(), linkOf(matches[0].name)),
        "toolbar",
        input(typed, "filter", { type: "search", placeholder: label, "aria-label": label, "aria-keyshortcuts": "/" }),
      ),
      element("div", "cards", cards),
      matches.length === 0 && remark(`No ${noun} matches.`),
      unshown > 0 && remark(`Filter to reach ${count(unshown, `more ${noun}`)}.`),
    ];
  };
}

/**
 * A token that reads every tenant may not list them.
 * @returns {View}
 */
function tenantPrompt() {
  const typed = state({ name: "" });
  return {
    draw: () =>
      form(
        () => goOn(currentView(), link(typed.name)),
        "stack narrow",
        heading("Open a tenant"),
        field("Tenant", input(typed, "name", NAME)),
        element("button", "primary", "Open"),
      ),
  };
}

function createTenant() {
  const view = currentView();
  const typed = state({ name: "", isResting: false, reuseName: false });
  const action = async () => {
    const { name } = typed;
    const existing = await read(tenantPath(name)).catch((error) => {
      if (!hasCode(error, "tenant_not_found")) throw error;
    });
    if (existing) throw new Error("There is a tenant of that name already.");
    forgetTenant(name);
    await meetTenant(name);
    const query = typed.reuseName ? { reuse_name: true } : {};
    await write("PUT", tenantPath(name), { query, expects: "tenant" }).catch((error) => {
      if (!hasCode(error, "conflict")) throw error;
      typed.isResting = true;
      throw new Error("A tenant of that name was deleted lately, and a job may still be retrying a write to it.");
    });
    forgetTenant(name);
    goOn(view, link(name));
  };
  return confirm({ title: "New tenant", accept: "Create", action }, () => [
    field("Name", input(typed, "name", NAME)),
    typed.isResting &&
      choice(checkbox(typed, "reuseName"), "Use the name anyway", "Such a write would be saved in the new tenant."),
  ]);
}

/** @param {string} tenant */
async function deleteTenant(tenant) {
  const view = currentView();
  const headers = { "Almanac-Confirm": tenant };
  const call = { headers, expects: "tenant", signal: new AbortController().signal };
  const action = () => write("DELETE", tenantPath(tenant), call).then(warnOfUnconfirmed);
  const effect = "Its tokens stop working, and all its tables are erased with their history. This can't be undone.";
  if (await confirmByName({ title: `Delete ${tenant}?`, accept: "Delete it", action }, tenant, effect)) {
    forgetTenant(tenant);
    goOn(view, "#/");
    toast(`Deleted ${tenant}`);
  }
}

/**
 * @param {string} tenant
 * @param {File} [file]
 */
function createTable(tenant, file) {
  const view = currentView();
  const name = file?.name.split(".")[0].replace(/[^\w-]+/g, "_") ?? "";
  const typed = state({ name, columns: "", keyCount: "1", match: "exact" });
  const action = async () => {
    const table = new Table(tenant, typed.name);
    const columns = typed.columns
      .split(",")
      .map((column) => column.trim())
      .filter(Boolean);
    const body = { key: columns.slice(0, Number(typed.keyCount)), match: typed.match, columns };
    if (columns.length > 0) await table.commit("PUT", "", { body, startsOver: true });
    if (file) await startUpload(table, file, view);
    else goOn(view, table.link(columns.length > 0 ? "rows" : "upload"));
  };
  return confirm({ title: file ? `Upload ${file.name}` : "New table", accept: "Continue", action }, () => [
    placeNote(tenant),
    field("Table name", input(typed, "name", NAME)),
    !file &&
      field(
        "Columns",
        input(typed, "columns", { placeholder: "host, team, tier" }),
        "The key comes first. Leave this empty to take them from a file.",
      ),
    typed.columns.trim() &&
      element(
        "div",
        "fields",
        field("Columns in the key", input(typed, "keyCount", { type: "number", min: 1, required: true })),
        field("Keys match", select(typed, "match", MATCHES)),
      ),
  ]);
}
