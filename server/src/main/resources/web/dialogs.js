// Modal dialogs and toasts.

import { button, element, errorNote, field, fill, form, messageOf } from "./dom.js";
import { pauseInTyping, STILL_MILLIS } from "./timing.js";

const TOAST_MILLIS = 8000;

export const toasts = element("div", { className: "toasts", role: "status" });

/**
 * @param {string} title
 * @param {...Content} content
 */
export function openDialog(title, ...content) {
  const dialog = element("dialog", { ariaLabel: title, tabIndex: -1 }, element("h2", {}, title), ...content);
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  returnTypingAfter(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * The browser gives the focus back when a dialog closes, but not the caret if the dialog was clicked. And if the
 * focused element has left meanwhile, what is typed next would run shortcuts.
 * @param {HTMLDialogElement} dialog that is about to open
 */
function returnTypingAfter(dialog) {
  const focused = document.activeElement;
  if (!(focused instanceof HTMLElement)) return;
  const around = focused.parentElement?.closest("[tabindex]");
  // The close event comes too late for a key that follows at once.
  if (focused instanceof HTMLTextAreaElement || focused instanceof HTMLInputElement)
    focused.addEventListener("focus", noteCaret(focused), { once: true });
  dialog.addEventListener("close", () => {
    if (document.activeElement === document.body && around instanceof HTMLElement)
      around.focus({ preventScroll: true });
  });
}

/**
 * @param {HTMLTextAreaElement | HTMLInputElement} field
 * @returns {() => void} puts the caret back where it is now
 */
function noteCaret(field) {
  const { selectionStart, selectionEnd, selectionDirection } = field;
  if (selectionStart !== null)
    return () => field.setSelectionRange(selectionStart, selectionEnd, selectionDirection ?? undefined);
  // A field for a number doesn't tell where its caret is.
  return () => field.select();
}

/**
 * @param {string} title
 * @param {...Content} content
 */
export function inform(title, ...content) {
  const close = button("Close", () => dialog.close(), { autofocus: true });
  const dialog = openDialog(title, ...content, element("div", "actions end", close));
}

/**
 * A question stays open if the address changes, as by the browser's Back, so it says where it acts.
 * @param {string} place
 */
export function placeNote(place) {
  return element("p", "muted", `In ${place}`);
}

/**
 * @typedef {object} Question
 * @property {string} title
 * @property {{tenant: string, name: string}} [table] is named, since the user may have gone on to another
 * @property {string} accept
 * @property {string} [decline]
 * @property {boolean} [danger]
 * @property {boolean} [unasked] it may open under the user's typing, so neither Enter nor a space may answer it
 * @property {number} [deafMillis] for how long it takes no keys at all
 * @property {() => Promise<unknown>} [action] runs on accepting; if it fails, the dialog stays and shows why
 */

/**
 * @param {Question} question
 * @param {...Content} content
 * @returns {Promise<boolean>} whether it was accepted
 */
export function confirm(question, ...content) {
  const { title, table, accept, decline = "Cancel", danger, unasked, deafMillis = 0, action } = question;
  const place = table && placeNote(`${table.tenant}/${table.name}`);
  const problem = element("div");
  const yes = element("button", danger ? "danger" : "primary", accept);
  const no = button(decline, () => dialog.close());
  const submit = async () => {
    yes.disabled = no.disabled = true;
    yes.ariaBusy = "true";
    try {
      await action?.();
      dialog.close("accepted");
    } catch (error) {
      if (!dialog.open) toastError(error);
      fill(problem, errorNote(error));
      yes.disabled = no.disabled = false;
      yes.ariaBusy = null;
      focusFirst();
    }
  };
  const dialog = openDialog(
    title,
    form(submit, "stack", place, ...content, problem, element("div", "actions end", no, yes)),
  );
  const focusFirst = () => (dialog.querySelector("input") ?? (unasked ? dialog : yes)).focus();
  focusFirst();
  let hearsAt = performance.now() + deafMillis;
  dialog.onkeydown = (event) => {
    const isText =
      unasked && /^(\S|Dead|Process|Backspace|Delete)$/u.test(event.key) && !event.ctrlKey && !event.metaKey;
    if (!isText && performance.now() >= hearsAt) return;
    // Text is meant for a cell, and so is every key that follows it without a pause.
    if (event.key !== "Escape") hearsAt = performance.now() + STILL_MILLIS;
    event.preventDefault();
    focusFirst();
  };
  dialog.oncancel = (event) => {
    if (yes.disabled) event.preventDefault();
  };
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === "accepted")));
}

/**
 * For a question that a reply brings up, when the user may have gone on typing.
 * @param {Question} question
 * @param {...Content} content
 */
export async function interrupt(question, ...content) {
  await pauseInTyping();
  return confirm({ ...question, unasked: true, deafMillis: STILL_MILLIS }, ...content);
}

/**
 * For what is hard to take back.
 * @param {Question} question
 * @param {string} name which the user must type
 * @param {string} effect
 */
export function confirmByName(question, name, effect) {
  const typed = element("input", { required: true, spellcheck: false });
  const action = async () => {
    if (typed.value !== name) throw new Error("That isn't its name.");
    await question.action?.();
  };
  return confirm({ ...question, danger: true, action }, element("p", {}, effect), field("Type its name", typed));
}

/**
 * Takes the place of the last toast.
 * @param {string} text
 * @param {() => unknown} [undo]
 */
export function toast(text, undo) {
  const takeBack = () => {
    shown.remove();
    undo?.();
  };
  const shown = element(
    "div",
    "toast",
    element("span", {}, text),
    undo && button("Undo", takeBack, { ariaKeyShortcuts: "Control+z" }),
  );
  dropNews();
  showForAWhile(shown);
}

function dropNews() {
  for (const earlier of toasts.querySelectorAll(".toast:not(.bad)")) earlier.remove();
}

/** @param {HTMLElement} shown */
function append(shown) {
  toasts.append(shown);
  toasts.scrollTop = toasts.scrollHeight;
}

/**
 * News from a view that the user has left. An Undo that is on offer stays.
 * @param {string} table its name
 * @param {string} text
 */
export function toastFrom(table, text) {
  for (const earlier of toasts.querySelectorAll(".toast:not(:has(button))")) earlier.remove();
  showForAWhile(element("div", "toast", element("span", {}, `${table}: ${text}`)));
}

/** @param {HTMLElement} shown */
function showForAWhile(shown) {
  append(shown);
  setTimeout(() => shown.remove(), TOAST_MILLIS);
}

/**
 * Stays until it is dismissed, since it may hold the only copy of what was typed.
 * @param {unknown} error
 */
export function toastError(error) {
  const dismiss = button("Dismiss", () => shown.remove(), { ariaKeyShortcuts: "Escape" });
  const shown = element("div", "toast bad", element("span", {}, messageOf(error)), dismiss);
  dropNews();
  append(shown);
}

/** An edit can be undone only while its rows are in sight. */
export function dropUndo() {
  toasts.querySelector(".toast:not(.bad):has(button)")?.remove();
}
