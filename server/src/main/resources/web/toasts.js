// Short messages at the foot of the page.

import { button, element } from "./dom.js";
import { app } from "./store.js";
import { messageOf } from "./words.js";

const TOAST_MILLIS = 8000;

/** @typedef {{text: string, isError?: boolean, undo?: () => unknown}} Toast */

/** @param {(toast: Toast) => unknown} stays */
function keep(stays) {
  app.toasts = app.toasts.filter(stays);
}

const remove = (/** @type {Toast} */ shown) => keep((other) => other !== shown);

/** @param {Toast} shown */
function show(shown) {
  app.toasts = [...app.toasts, shown];
  if (!shown.isError) setTimeout(() => remove(shown), TOAST_MILLIS);
}

/**
 * Takes the place of the last toast.
 * @param {string} text
 * @param {() => unknown} [undo]
 */
export function toast(text, undo) {
  keep(({ isError }) => isError);
  show({ text, undo });
}

/**
 * News from a view that the user has left. An Undo that is on offer stays.
 * @param {string} table its name
 * @param {string} text
 */
export function toastFrom(table, text) {
  keep(({ isError, undo }) => isError || undo);
  show({ text: `${table}: ${text}` });
}

/**
 * Stays until it is dismissed, since it may hold the only copy of what was typed.
 * @param {unknown} error
 */
export function toastError(error) {
  keep(({ isError }) => isError);
  show({ text: messageOf(error), isError: true });
}

/** An edit can be undone only while its rows are in sight. */
export function dropUndo() {
  keep(({ undo }) => !undo);
}

const reveal = (/** @type {Element | null} */ added) => void added?.scrollIntoView({ block: "nearest" });

export function drawToasts() {
  const draw = (/** @type {Toast} */ shown) => {
    const { text, isError, undo } = shown;
    const takeBack = () => {
      remove(shown);
      return undo?.();
    };
    return element(
      "div",
      { key: shown, class: isError ? "toast bad" : "toast", ref: reveal },
      element("span", {}, text),
      undo && button("Undo", takeBack, { "aria-keyshortcuts": "Control+z" }),
      isError && button("Dismiss", () => remove(shown), { "aria-keyshortcuts": "Escape" }),
    );
  };
  return element("div", { class: "toasts", role: "status" }, app.toasts.map(draw));
}
