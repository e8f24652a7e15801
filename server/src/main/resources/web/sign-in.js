// The sign-in form.

import { hasCode, read } from "./api.js";
import { element, errorNote, remark } from "./dom.js";
import { afterWaiting, focusOn, offerFocus } from "./focus.js";
import { checkbox, choice, field, form } from "./forms.js";
import { createRef } from "./preact.js";
import { beginSession, forgetToken, rememberToken, session, takeNotice } from "./session.js";
import { app, state } from "./store.js";

const UNKNOWN_TOKEN = "This cluster doesn't know that token. Check that it is whole, and hasn't been revoked.";
const TOKEN_FIELD = "[name=token]";

/** @param {string} token */
async function identify(token) {
  // Anything else can't be put in a header.
  if (!/^[!-~]+$/.test(token)) throw new Error(UNKNOWN_TOKEN);
  /** @type {Grant} */
  const grant = await read("/v1/whoami", { headers: { Authorization: `Bearer ${token}` } }).catch((error) => {
    throw hasCode(error, "unauthorized") ? new Error(UNKNOWN_TOKEN, { cause: error }) : error;
  });
  if (!app.grant) beginSession(token, grant);
}

/** Whether requests are let in without a token from the page. */
async function isBehindProxy() {
  /** @type {Grant | null} */
  const grant = await read("/v1/whoami", { expects: "access" }).catch(() => null);
  if (grant) beginSession("", grant);
  return grant !== null;
}

/** Uses the remembered token, or one that a proxy adds, or asks for one until it is good. */
export async function signIn() {
  const notice = takeNotice();
  if (!session.token) return (await isBehindProxy()) || askForToken(notice);
  return identify(session.token).catch((error) => {
    if (hasCode(error.cause, "unauthorized")) forgetToken();
    return askForToken(error);
  });
}

/**
 * @param {unknown} failure of the last session, or of the remembered token
 * @returns {Promise<void>}
 */
function askForToken(failure) {
  const typed = state({ stay: false, failure });
  /** @type {import("./preact.js").RefObject<HTMLInputElement>} a password manager may fill it without an event */
  const box = createRef();
  return new Promise((resolve) => {
    const attempt = async () => {
      try {
        await identify(box.current?.value.trim() ?? "");
        rememberToken(typed.stay);
        resolve();
      } catch (error) {
        typed.failure = error;
      }
    };
    const token = /** @type {const} */ ({ type: "password", required: true, autocomplete: "current-password" });
    const draw = () =>
      form(
        () => afterWaiting(attempt(), () => focusOn(TOKEN_FIELD)),
        "sign-in card stack",
        element("h1", "brand", element("img", { src: "/web/icon.svg", alt: "" }), "Almanac"),
        remark("Reference tables that take huge uploads and instant edits."),
        field(
          "Token",
          element("input", { name: "token", ref: box, ...token }),
          "Your operator issues it. A local cluster's is in the file admin.token.",
        ),
        choice(checkbox(typed, "stay"), "Stay signed in on this device"),
        errorNote(typed.failure),
        element("button", "primary", "Sign in"),
      );
    app.view = { draw };
    offerFocus(TOKEN_FIELD);
  });
}
