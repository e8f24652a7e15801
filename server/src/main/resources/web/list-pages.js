// The lists of tenants and of a tenant's tables.

import { hasCode, listAll, read, write } from "./api.js";
import { confirm, confirmByName, placeNote, toast } from "./dialogs.js";
import { button, element, emptyState, field, fill, form, heading, select } from "./dom.js";
import { acceptDrops } from "./files.js";
import { count } from "./format.js";
import { MATCHES } from "./keys.js";
import { isAdmin, mayWrite } from "./session.js";
import { link, Table, tenantPath } from "./table.js";
import { startUpload } from "./table-page.js";
import { currentView, goOn } from "./view.js";

const MAX_SHOWN = 300;

/** @typedef {{name: string, version?: number}} Listed */

export async function tenantsPage() {
  if (!isAdmin()) return tenantPrompt();
  const tenants = await listAll("/v1/tenants", "tenants");
  return element(
    "div",
    "stack",
    heading("Tenants", button("New tenant", createTenant, { className: "primary", ariaKeyShortcuts: "n" })),
    tenants.length > 0
      ? searchableList(tenants, "tenant", link)
      : emptyState("No tenants yet", element("p", {}, "Every table belongs to a tenant. Make the first one.")),
  );
}

/**
 * @param {string} tenant
 * @param {AbortSignal} signal
 */
export async function tablesPage(tenant, signal) {
  const tables = await listAll(`${tenantPath(tenant)}/tables`, "tables");
  const hint = mayWrite() && element("p", "muted", "Drop a file on this page to make a table from it.");
  if (mayWrite()) acceptDrops((file) => createTable(tenant, file), "Drop to upload", signal);
  return element(
    "div",
    "stack",
    heading(
      "Tables",
      isAdmin() && button("Delete tenant", () => deleteTenant(tenant)),
      isAdmin() && element("a", { href: `#/tokens/${encodeURIComponent(tenant)}`, className: "button" }, "Tokens"),
      mayWrite() && button("New table", () => createTable(tenant), { className: "primary", ariaKeyShortcuts: "n" }),
    ),
    tables.length > 0
      ? searchableList(tables, "table", (name) => link(tenant, name))
      : emptyState("No tables yet", hint),
    tables.length > 0 && hint,
  );
}

/**
 * @param {Listed[]} items
 * @param {string} noun
 * @param {(name: string) => string} linkOf
 */
function searchableList(items, noun, linkOf) {
  const label = `Filter ${count(items.length, noun)}`;
  const filter = element("input", { type: "search", placeholder: label, ariaLabel: label, ariaKeyShortcuts: "/" });
  const list = element("div", "cards");
  const footer = element("p", "muted");
  const show = () => {
    const matches = items.filter(({ name }) => name.toLowerCase().includes(filter.value.trim().toLowerCase()));
    const cards = matches.slice(0, MAX_SHOWN).map(({ name, version }) => {
      const detail = version !== undefined && element("small", {}, `version ${version}`);
      return element("a", { href: linkOf(name), className: "card" }, element("strong", {}, name), " ", detail);
    });
    fill(list, ...cards);
    const unshown = matches.length - cards.length;
    fill(
      footer,
      matches.length === 0 && `No ${noun} matches.`,
      unshown > 0 && `Filter to reach ${count(unshown, `more ${noun}`)}.`,
    );
  };
  filter.oninput = show;
  show();
  return element(
    "div",
    "stack",
    form(() => list.querySelector("a")?.click(), "toolbar", filter),
    list,
    footer,
  );
}

/** A token that reads every tenant may not list them. */
function tenantPrompt() {
  const name = nameInput("");
  const open = () => location.assign(link(name.value));
  return form(
    open,
    "stack narrow",
    heading("Open a tenant"),
    field("Tenant", name),
    element("button", "primary", "Open"),
  );
}

/** @param {string} value */
function nameInput(value) {
  const title = "Letters, digits, '_', '-' and '.', not starting with '-' or '.'";
  return element("input", {
    value,
    required: true,
    pattern: "\\w[\\w.\\-]*",
    maxLength: 128,
    title,
    spellcheck: false,
  });
}

async function createTenant() {
  const view = currentView();
  const name = nameInput("");
  const action = async () => {
    const path = tenantPath(name.value);
    const existing = await read(path).catch((error) => {
      if (!hasCode(error, "tenant_not_found")) throw error;
    });
    if (existing) throw new Error("There is a tenant of that name already.");
    await write("PUT", path, { expects: "tenant" });
  };
  if (await confirm({ title: "New tenant", accept: "Create", action }, field("Name", name))) {
    goOn(view, link(name.value));
  }
}

/** @param {string} tenant */
async function deleteTenant(tenant) {
  const view = currentView();
  const action = () => write("DELETE", tenantPath(tenant), { expects: "tenant", signal: new AbortController().signal });
  const effect = "Its tokens stop working, and all its tables are erased with their history. This can't be undone.";
  if (await confirmByName({ title: `Delete ${tenant}?`, accept: "Delete it", action }, tenant, effect)) {
    goOn(view, "#/");
    toast(`Deleted ${tenant}`);
  }
}

/**
 * @param {string} tenant
 * @param {File} [file]
 */
async function createTable(tenant, file) {
  const view = currentView();
  const name = nameInput(file?.name.split(".")[0].replace(/[^\w-]+/g, "_") ?? "");
  const columns = element("input", { placeholder: "host, team, tier", spellcheck: false });
  const keyCount = element("input", { type: "number", min: "1", value: "1", required: true });
  const match = select(MATCHES);
  const action = async () => {
    const table = new Table(tenant, name.value);
    const names = columns.value
      .split(",")
      .map((column) => column.trim())
      .filter(Boolean);
    const body = { key: names.slice(0, keyCount.valueAsNumber), match: match.value, columns: names };
    if (names.length > 0) await table.commit("PUT", "", { body });
    if (file) await startUpload(table, file, view);
    else goOn(view, table.link(names.length > 0 ? "rows" : "upload"));
  };
  const keyFields = element(
    "div",
    { className: "fields", hidden: true },
    field("Columns in the key", keyCount),
    field("Keys match", match),
  );
  columns.oninput = () => {
    keyFields.hidden = !columns.value.trim();
  };
  await confirm(
    { title: file ? `Upload ${file.name}` : "New table", accept: "Continue", action },
    placeNote(tenant),
    field("Table name", name),
    !file && field("Columns", columns, "The key comes first. Leave this empty to take them from a file."),
    keyFields,
  );
}
