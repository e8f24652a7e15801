// The lists of tenants and of a tenant's tables.

import { read, write } from "./api.js";
import { confirm, inform } from "./dialogs.js";
import { button, element, emptyState, field, fill, form, select } from "./dom.js";
import { acceptDrops } from "./files.js";
import { count } from "./format.js";
import { isAdmin, mayWrite } from "./session.js";
import { link, Table } from "./table.js";
import { startUpload } from "./table-page.js";

const MAX_LISTED = 100_000;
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
  const path = `/v1/tenants/${encodeURIComponent(tenant)}`;
  const tables = await listAll(`${path}/tables`, "tables");
  const hint = mayWrite() && element("p", "muted", "Drop a CSV file on this page to make a table from it.");
  if (mayWrite()) acceptDrops((file) => createTable(tenant, file), "Drop to upload", signal);
  return element(
    "div",
    "stack",
    heading(
      "Tables",
      isAdmin() && button("New token", () => issueToken(path)),
      mayWrite() && button("New table", () => createTable(tenant), { className: "primary", ariaKeyShortcuts: "n" }),
    ),
    tables.length > 0
      ? searchableList(tables, "table", (name) => link(tenant, name))
      : emptyState("No tables yet", hint),
    tables.length > 0 && hint,
  );
}

/**
 * @param {string} title
 * @param {...Content} actions
 */
function heading(title, ...actions) {
  return element("div", "heading", element("h1", { tabIndex: -1 }, title), element("div", "actions", ...actions));
}

/**
 * @param {string} path
 * @param {string} listName
 */
async function listAll(path, listName) {
  /** @type {Listed[]} */
  const items = [];
  let cursor = null;
  do {
    const page = await read(path, { query: { limit: 1000, cursor } });
    items.push(...page[listName]);
    cursor = page.next_cursor;
  } while (cursor && items.length < MAX_LISTED);
  return items;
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
  const name = nameInput("");
  const action = () => write("PUT", `/v1/tenants/${name.value}`);
  if (await confirm({ title: "New tenant", accept: "Create", action }, field("Name", name))) {
    location.assign(link(name.value));
  }
}

/** @param {string} tenantPath */
async function issueToken(tenantPath) {
  const access = select({ write: "Read and write", read: "Read only" });
  const name = element("input", { placeholder: "nightly job", maxLength: 100 });
  let issued = { id: "", token: "" };
  const action = async () => {
    issued = await write("POST", `${tenantPath}/tokens`, {
      body: { access: access.value, name: name.value || undefined },
    });
  };
  if (await confirm({ title: "New token", accept: "Issue", action }, field("Access", access), field("Name", name))) {
    const secret = element("input", { value: issued.token, readOnly: true, autofocus: true });
    inform(
      "Copy the token now",
      field("Token", secret, `It won't be shown again. Its id, for revoking it, is ${issued.id}.`),
    );
    secret.select();
  }
}

/**
 * @param {string} tenant
 * @param {File} [file]
 */
async function createTable(tenant, file) {
  const name = nameInput(file?.name.split(".")[0].replace(/[^\w-]+/g, "_") ?? "");
  const columns = element("input", { placeholder: "host, team, tier", spellcheck: false });
  const action = async () => {
    const table = new Table(tenant, name.value);
    const names = columns.value
      .split(",")
      .map((column) => column.trim())
      .filter(Boolean);
    if (names.length > 0) await table.commit("PUT", "", { body: { key: names[0], columns: names } });
    if (file) await startUpload(table, file);
    else location.assign(table.link(names.length > 0 ? "rows" : "upload"));
  };
  await confirm(
    { title: file ? `Upload ${file.name}` : "New table", accept: "Continue", action },
    field("Table name", name),
    !file && field("Columns", columns, "The first is the key. Leave this empty to take them from a CSV file."),
  );
}
