// The page's frame: signs in, then shows the page that the address names.

import { clusterPage } from "./cluster-page.js";
import { dropUndo, toastError, toasts } from "./dialogs.js";
import { button, element, errorNote, fill } from "./dom.js";
import { showShortcuts } from "./keyboard.js";
import { tablesPage, tenantsPage } from "./list-pages.js";
import { isAdmin, session, signOut } from "./session.js";
import { signIn } from "./sign-in.js";
import { link } from "./table.js";
import { tablePage } from "./table-page.js";

const main = element("main");
const trail = element("nav", { className: "trail", ariaLabel: "Breadcrumbs" });
let leaving = new AbortController();

/**
 * @param {string[]} names the parts of the address
 * @param {AbortSignal} signal fires when the user leaves the page
 */
async function pageOf([section, tenant, table, tab], signal) {
  const ownTenant = session.grant?.tenant;
  if (section === "cluster") return clusterPage(signal);
  if (table) return tablePage(tenant, table, tab, signal);
  if (tenant || ownTenant) return tablesPage(tenant || ownTenant || "", signal);
  return tenantsPage();
}

/** @param {string[]} names */
function showTrail([section, tenant = session.grant?.tenant ?? "", table]) {
  const inCluster = section === "cluster";
  fill(
    trail,
    element("a", { href: "#/", className: "brand" }, element("img", { src: "/web/icon.svg", alt: "" }), "Almanac"),
    !inCluster && tenant && element("a", { href: link(tenant), ariaKeyShortcuts: "t" }, tenant),
    table && element("span", {}, table),
  );
  document.title = [inCluster && "Cluster", table, tenant, "Almanac"].filter(Boolean).join(" · ");
}

async function navigate() {
  leaving.abort();
  dropUndo();
  leaving = new AbortController();
  const { signal } = leaving;
  main.ariaBusy = "true";
  let page;
  try {
    const names = location.hash.split("/").slice(1).map(decodeURIComponent);
    showTrail(names);
    page = await pageOf(names, signal);
  } catch (error) {
    page = element("div", "stack", errorNote(error), element("div", "actions", button("Try again", navigate)));
  }
  if (signal.aborted) return;
  main.ariaBusy = null;
  fill(main, page);
  main.querySelector("h1")?.focus();
}

// A file dropped beside a drop zone would otherwise replace this page.
addEventListener("dragover", (event) => event.preventDefault());
addEventListener("drop", (event) => event.preventDefault());
addEventListener("unhandledrejection", (event) => toastError(event.reason));

const grant = await signIn();
const account = element(
  "div",
  "actions",
  isAdmin() && element("a", { href: "#/cluster" }, "Cluster"),
  element("span", { className: "muted wide-only", title: `Token ${grant.token}` }, `${grant.access} access`),
  button("Shortcuts", showShortcuts, { className: "quiet wide-only", ariaKeyShortcuts: "?" }),
  button("Sign out", signOut, { className: "quiet" }),
);
fill(document.body, element("header", "bar", trail, account), main, toasts);
addEventListener("hashchange", navigate);
await navigate();
