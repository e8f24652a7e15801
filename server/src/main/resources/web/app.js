// The page's frame: signs in, then shows the page that the address names.

import { read } from "./api.js";
import { clusterPage } from "./cluster-page.js";
import { dropUndo, toastError, toasts } from "./dialogs.js";
import { button, element, errorNote, fill, ignoreStrayClicks } from "./dom.js";
import { showShortcuts } from "./keyboard.js";
import { mayLeavePage, mayLeaveView } from "./leaving.js";
import { tablesPage, tenantsPage } from "./list-pages.js";
import { isAdmin, session, signOut } from "./session.js";
import { signIn } from "./sign-in.js";
import { link } from "./table.js";
import { tablePage } from "./table-page.js";
import { hasTypedSince, pauseInTyping, poll } from "./timing.js";
import { tokensPage } from "./tokens-page.js";
import { nextView } from "./view.js";

const TOKEN_CHECK_MILLIS = 5000;

const main = element("main");
const trail = element("nav", { className: "trail", ariaLabel: "Breadcrumbs" });

/**
 * @param {string[]} names the parts of the address
 * @param {AbortSignal} signal fires when the user leaves the page
 */
async function pageOf([section, tenant, table, tab], signal) {
  const ownTenant = session.grant?.tenant;
  if (section === "cluster") return clusterPage(signal);
  if (section === "tokens") return tokensPage(tenant);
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
  document.title = [inCluster && "Cluster", section === "tokens" && "Tokens", table, tenant, "Almanac"]
    .filter(Boolean)
    .join(" · ");
}

async function navigate() {
  const signal = nextView();
  dropUndo();
  main.ariaBusy = "true";
  // The last view would take typing under the new address, and lose its end when the next arrived.
  fill(main, element("p", "muted", "Loading…"));
  const began = performance.now();
  let page;
  try {
    const names = location.hash.split("/").slice(1).map(decodeURIComponent);
    showTrail(names);
    page = await pageOf(names, signal);
  } catch (error) {
    page = element("div", "stack", errorNote(error), element("div", "actions", button("Try again", navigate)));
  }
  // The rest of what was typed ahead would run shortcuts.
  if (hasTypedSince(began)) await pauseInTyping();
  if (signal.aborted) return;
  main.ariaBusy = null;
  fill(main, page);
  main.querySelector("h1")?.focus();
}

/** @param {HashChangeEvent} event */
async function onNewAddress({ oldURL }) {
  if (await mayLeaveView()) await navigate();
  else history.replaceState(null, "", oldURL);
}

ignoreStrayClicks();
// A file dropped beside a drop zone would otherwise replace this page.
addEventListener("dragover", (event) => event.preventDefault());
addEventListener("drop", (event) => event.preventDefault());
addEventListener("unhandledrejection", (event) => toastError(event.reason));

const grant = await signIn();
const account = element(
  "div",
  "actions",
  isAdmin() && element("a", { href: "#/tokens", className: "wide-only" }, "All tokens"),
  isAdmin() && element("a", { href: "#/cluster" }, "Cluster"),
  element("span", { className: "muted wide-only", title: `Token ${grant.token}` }, `${grant.access} access`),
  button("Shortcuts", showShortcuts, { className: "quiet wide-only", ariaKeyShortcuts: "?" }),
  button("Sign out", async () => (await mayLeavePage()) && signOut(), { className: "quiet" }),
);
fill(document.body, element("header", "bar", trail, account), main, toasts);
addEventListener("hashchange", onNewAddress);
// A page that asks for nothing else would never learn that its token was revoked.
poll(() => read("/v1/whoami").catch(() => {}), TOKEN_CHECK_MILLIS, new AbortController().signal);
await navigate();
