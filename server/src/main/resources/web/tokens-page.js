// The admin's list of tokens: a tenant's, or all of them.

import { listAll, write } from "./api.js";
import { confirm, inform, placeNote, toast } from "./dialogs.js";
import { button, element, emptyState, field, fill, heading, plainTable, select, tableRow } from "./dom.js";
import { time } from "./format.js";
import { tenantPath } from "./table.js";

const OF_TENANT = { write: "Read and write", read: "Read only" };
const OF_CLUSTER = { read: "Read every tenant", metrics: "Read metrics" };

/** @param {string | null | undefined} tenant */
const tokensPath = (tenant) => `${tenant ? tenantPath(tenant) : "/v1"}/tokens`;

/** @param {string} [tenant] */
export async function tokensPage(tenant) {
  const list = element("div");
  const load = async () => {
    /** @type {Token[]} */
    const tokens = await listAll(tokensPath(tenant), "tokens", { all: tenant ? null : true });
    const headings = ["Name", ...(tenant ? [] : ["Tenant"]), "Access", "Created", "Id", ""];
    fill(list, tokens.length > 0 ? plainTable(headings, tokens.map(line)) : emptyState("No tokens"));
  };
  const line = (/** @type {Token} */ token) => {
    const remark = (/** @type {string} */ text) => element("em", "muted", text);
    const ariaLabel = `Revoke ${token.name ?? token.id}`;
    const action = button("Revoke", () => revoke(token).then(load), { className: "quiet", ariaLabel });
    return tableRow(
      token.name ? element("strong", {}, token.name) : remark("unnamed"),
      ...(tenant ? [] : [token.tenant ?? remark("all")]),
      token.access,
      token.created && time(token.created),
      element("span", "muted", token.id),
      element("div", "actions", action),
    );
  };
  await load();
  const add = button("New token", () => issue(tenant).then(load), { className: "primary", ariaKeyShortcuts: "n" });
  return element("div", "stack", heading("Tokens", add), list);
}

/** @param {string} [tenant] */
async function issue(tenant) {
  const name = element("input", { placeholder: "nightly job", maxLength: 100, required: true });
  const access = select(tenant ? OF_TENANT : OF_CLUSTER);
  const secret = element("input", { readOnly: true, autofocus: true });
  const action = async () => {
    const body = { access: access.value, name: name.value };
    secret.value = (await write("POST", tokensPath(tenant), { body, expects: "token" })).token;
  };
  const fields = [field("Name", name, "The history shows it beside each change."), field("Access", access)];
  if (await confirm({ title: "New token", accept: "Issue", action }, placeNote(tenant || "all tenants"), ...fields)) {
    inform("Copy the token now", field("Token", secret, "It won't be shown again."));
    secret.select();
  }
}

/** @param {Token} token */
async function revoke({ id, name, tenant }) {
  const action = () => write("DELETE", `${tokensPath(tenant)}/${id}`, { expects: "revoked" });
  const question = { title: `Revoke ${name ?? id}?`, accept: "Revoke it", danger: true, action };
  if (await confirm(question, element("p", {}, "Whoever uses it is shut out at once. This can't be undone."))) {
    toast(`Revoked ${name ?? id}`);
  }
}
