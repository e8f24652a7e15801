// The token and what it may do. Signing out ends the sessions of all the browser's tabs.

import { hasWorkUnderWay, leaveFreely } from "./leaving.js";
import { app, drawNow } from "./store.js";

const TOKEN_ITEM = "almanac.token";
/** All tabs share its value until one signs out. Each keeps a copy, so even a tab that was asleep then can tell. */
const VISIT_ITEM = "almanac.visit";
const NOTICE_ITEM = "almanac.notice";
const CUT_SHORT = "Work under way was cut short. It isn't known whether it was saved. Look before you try again.";

const isSameVisit = () => {
  const visit = sessionStorage.getItem(VISIT_ITEM);
  return visit !== null && visit === localStorage.getItem(VISIT_ITEM);
};

if (sessionStorage.getItem(VISIT_ITEM) && !isSameVisit()) forgetTab();

export const session = {
  token: sessionStorage.getItem(TOKEN_ITEM) ?? localStorage.getItem(TOKEN_ITEM) ?? "",
};

export function isAdmin() {
  return app.grant?.access === "admin";
}

/** Whether it may make and revoke its tenant's tokens. */
export function mayManage() {
  return isAdmin() || app.grant?.access === "manage";
}

/** Whether it may make, restore and drop tables, and change their columns and settings. */
export function mayWrite() {
  return mayManage() || app.grant?.access === "write";
}

/** Whether it may change rows: by hand, by a file, or by an undo. */
export function mayEdit() {
  return mayWrite() || app.grant?.access === "edit";
}

/**
 * @param {string} token
 * @param {Grant} grant
 */
export function beginSession(token, grant) {
  session.token = token;
  app.grant = grant;
  const visit = localStorage.getItem(VISIT_ITEM) ?? crypto.getRandomValues(new Uint32Array(2)).join("-");
  localStorage.setItem(VISIT_ITEM, visit);
  sessionStorage.setItem(VISIT_ITEM, visit);
}

/** @param {boolean} beyondThisTab */
export function rememberToken(beyondThisTab) {
  (beyondThisTab ? localStorage : sessionStorage).setItem(TOKEN_ITEM, session.token);
}

/** Erases a token that the cluster no longer takes. */
export function forgetToken() {
  if (localStorage.getItem(TOKEN_ITEM) === session.token) localStorage.removeItem(TOKEN_ITEM);
  forgetTab();
}

/** The address goes too, so that the next user starts at their own tables. */
function forgetTab() {
  sessionStorage.removeItem(TOKEN_ITEM);
  sessionStorage.removeItem(VISIT_ITEM);
  history.replaceState(null, "", location.pathname);
}

export function signOut() {
  localStorage.removeItem(TOKEN_ITEM);
  localStorage.removeItem(VISIT_ITEM);
  endSession();
}

/**
 * Reloads the page too, so that no rows stay in its memory.
 * @param {string} [notice] for the sign-in form
 */
export function endSession(notice) {
  if (!app.grant) return;
  forgetToken();
  if (notice) sessionStorage.setItem(NOTICE_ITEM, hasWorkUnderWay() ? `${notice} ${CUT_SHORT}` : notice);
  session.token = "";
  app.grant = app.view = null;
  app.dialogs = [];
  app.toasts = [];
  drawNow();
  leaveFreely();
  location.reload();
}

/** Why the last session ended, given once. */
export function takeNotice() {
  const notice = sessionStorage.getItem(NOTICE_ITEM);
  sessionStorage.removeItem(NOTICE_ITEM);
  return notice;
}

export function endIfSignedOut() {
  if (!isSameVisit()) endSession("You signed out in another tab.");
}

addEventListener("storage", endIfSignedOut);
addEventListener("pageshow", endIfSignedOut);
