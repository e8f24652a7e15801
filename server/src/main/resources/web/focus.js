// The focus is the user's. Only this file moves it, and only in the user's turn: while their own key press or click is being
// handled. A reply comes outside it, so a reply can't send the rest of their typing elsewhere.

import { drawNow } from "./store.js";

const MODIFIER = /^(Shift|Control|Alt|AltGraph|Meta|CapsLock)$/;
/** What takes the focus when something inside it goes. */
const SHELTER = "[tabindex='-1']:not(td)";

/** @type {Event | null} */
let input = null;
let gestures = 0;
let isResumed = false;

for (const type of ["keydown", "mousedown", "click", "dblclick", "submit", "change", "drop", "paste", "hashchange"])
  addEventListener(type, noteInput, true);

/** @param {Event} event */
function noteInput(event) {
  // One event may cause another, as when a shortcut clicks a button.
  if (!input?.eventPhase) input = event;
  const isKey = event instanceof KeyboardEvent && !MODIFIER.test(event.key);
  const isPress = event instanceof MouseEvent && event.type === "mousedown" && event.detail < 2;
  if (isKey || isPress || event.type === "hashchange") gestures++;
}

export const isUsersTurn = () => isResumed || Boolean(input?.eventPhase);

/**
 * Goes on after a wait. It is the user's turn again if they have done nothing meanwhile.
 * @template Reply, Result
 * @param {Promise<Reply>} reply
 * @param {(reply: Reply) => Result} next
 */
export async function afterWaiting(reply, next) {
  const before = gestures;
  const value = await reply;
  isResumed = gestures === before;
  try {
    return next(value);
  } finally {
    isResumed = false;
  }
}

/**
 * Does nothing outside the user's turn. A field's text is selected.
 * @param {string} selector
 * @param {FocusOptions} [options]
 */
export function focusOn(selector, options) {
  if (!isUsersTurn()) return;
  drawNow();
  const target = document.querySelector(selector);
  if (target instanceof HTMLElement) target.focus(options);
  if (isField(target)) target.select();
}

/**
 * Takes the focus only if nothing has it.
 * @param {string} selector
 */
export function offerFocus(selector) {
  drawNow();
  const target = document.querySelector(selector);
  if (document.activeElement?.matches("body, main") && target instanceof HTMLElement) target.focus();
}

/**
 * Call the result after something that may have taken the focus away. It puts it back, with its caret. If its element
 * has gone, the focus goes to the nearest part of the page around it that is left, and so never to another row or button.
 */
export function noteFocus() {
  const focused = document.activeElement;
  const shelters = [];
  for (let at = focused; at && at !== document.body; at = at.parentElement?.closest(SHELTER) ?? null) shelters.push(at);
  const restoreCaret = isField(focused) ? noteCaret(focused) : null;
  const places = shelters.filter((place) => place instanceof HTMLElement);
  return () => {
    if (isFocusLost()) places.find((place) => place.isConnected)?.focus({ preventScroll: true });
    if (document.activeElement === focused) restoreCaret?.();
  };
}

export const isFocusLost = () => document.activeElement === document.body;

/**
 * A modal dialog must take the focus. Outside the user's turn it takes it itself, so that no key presses one of its buttons.
 * @param {HTMLDialogElement} dialog
 * @param {boolean} isWary whether to do so in any case
 */
export function showModal(dialog, isWary) {
  dialog.showModal();
  const first = isUsersTurn() && !isWary && (dialog.querySelector("input") ?? dialog.querySelector("[autofocus]"));
  (first instanceof HTMLElement ? first : dialog).focus();
}

/** @param {Element | null} target */
function isField(target) {
  return target instanceof HTMLTextAreaElement || target instanceof HTMLInputElement;
}

/** @param {HTMLTextAreaElement | HTMLInputElement} field */
function noteCaret(field) {
  const { selectionStart, selectionEnd, selectionDirection } = field;
  if (selectionStart !== null)
    return () => field.setSelectionRange(selectionStart, selectionEnd, selectionDirection ?? undefined);
  // A field for a number doesn't tell where its caret is.
  return () => field.select();
}
