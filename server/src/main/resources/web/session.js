// The token, what it may do, and the work that closing the page would cut short.

const TOKEN_ITEM = "almanac.token";

let unfinished = 0;

export const session = {
  token: sessionStorage.getItem(TOKEN_ITEM) ?? localStorage.getItem(TOKEN_ITEM) ?? "",
  /** @type {Grant | null} */
  grant: null,
};

export function isAdmin() {
  return session.grant?.access === "admin";
}

export function mayWrite() {
  return isAdmin() || session.grant?.access === "write";
}

/** @param {boolean} beyondThisTab */
export function rememberToken(beyondThisTab) {
  (beyondThisTab ? localStorage : sessionStorage).setItem(TOKEN_ITEM, session.token);
}

/** Reloads the page too, so that no rows stay in its memory. */
export function signOut() {
  sessionStorage.removeItem(TOKEN_ITEM);
  localStorage.removeItem(TOKEN_ITEM);
  location.reload();
}

/**
 * Makes the browser ask before the page is closed, until the work has ended.
 * @template Result
 * @param {Promise<Result>} work
 */
export function guardAgainstLeaving(work) {
  unfinished++;
  return work.finally(() => unfinished--);
}

addEventListener("beforeunload", (event) => {
  if (unfinished > 0) event.preventDefault();
});
