// Modal dialogs. One that a reply brings up waits for a pause in the user's typing, and no typed text answers it.

import { button, element, errorNote, paragraph, remark } from "./dom.js";
import { focusOn, isUsersTurn, noteFocus, showModal } from "./focus.js";
import { field, form, input } from "./forms.js";
import { createRef } from "./preact.js";
import { app, drawNow, state } from "./store.js";
import { pauseInTyping, STILL_MILLIS } from "./timing.js";
import { toastError } from "./toasts.js";

const TEXT_KEY = /^(\S|Dead|Process|Backspace|Delete)$/u;

export class Dialog {
  /** @type {import("./preact.js").RefObject<HTMLDialogElement>} */
  #element = createRef();
  #ended = new AbortController();
  /** Fires when it closes, for whatever reason. */
  closed = this.#ended.signal;
  #title;
  #content;
  #isWary;
  #mayDismiss;
  #hearsAt = 0;
  #returnFocus = () => {};

  /**
   * Opens it.
   * @param {string} title
   * @param {() => Content} content
   * @param {{wary?: boolean, mayDismiss?: () => boolean}} options
   */
  constructor(title, content, { wary = false, mayDismiss = () => true } = {}) {
    this.#title = title;
    this.#content = content;
    this.#isWary = wary || !isUsersTurn();
    this.#mayDismiss = mayDismiss;
    this.#open();
  }

  async #open() {
    if (!isUsersTurn()) {
      await pauseInTyping();
      if (this.closed.aborted) return;
      this.#hearsAt = performance.now() + STILL_MILLIS;
    }
    this.#returnFocus = noteFocus();
    app.dialogs = [...app.dialogs, this];
    drawNow();
    if (this.#element.current) showModal(this.#element.current, this.#isWary);
  }

  close() {
    if (this.closed.aborted) return;
    this.#element.current?.close();
    app.dialogs = app.dialogs.filter((other) => other !== this);
    drawNow();
    this.#returnFocus();
    this.#ended.abort();
  }

  /** @param {KeyboardEvent} event */
  #onKey(event) {
    const isText = this.#isWary && TEXT_KEY.test(event.key) && !event.ctrlKey && !event.metaKey;
    if (!isText && performance.now() >= this.#hearsAt) return;
    // Text is meant for a cell, and so is every key that follows it without a pause.
    if (event.key !== "Escape") this.#hearsAt = performance.now() + STILL_MILLIS;
    event.preventDefault();
    focusOn("dialog:last-of-type");
  }

  draw() {
    return element(
      "dialog",
      {
        key: this,
        ref: this.#element,
        "aria-label": this.#title,
        tabIndex: -1,
        onKeyDown: (event) => this.#onKey(event),
        onCancel: (event) => this.#mayDismiss() || event.preventDefault(),
        onClose: () => this.close(),
      },
      element("h2", {}, this.#title),
      this.#content(),
    );
  }
}

/**
 * @param {string} title
 * @param {() => Content} content
 */
export function inform(title, content) {
  /** @type {Dialog} */
  const dialog = new Dialog(title, () => [
    content(),
    element(
      "div",
      "actions end",
      button("Close", () => dialog.close(), { autofocus: true }),
    ),
  ]);
}

/**
 * A question stays open if the address changes, as by the browser's Back, so it says where it acts.
 * @param {string} place
 */
export function placeNote(place) {
  return remark(`In ${place}`);
}

/**
 * @typedef {object} Question
 * @property {string} title
 * @property {{tenant: string, name: string}} [table] is named, since the user may have gone on to another
 * @property {string} accept
 * @property {string} [decline]
 * @property {boolean} [danger]
 * @property {boolean} [wary] a slip of the hand may open it, so neither Enter nor a space answers it
 * @property {() => Promise<unknown>} [action] runs on accepting; if it fails, the dialog stays and shows why
 */

/**
 * @param {Question} question
 * @param {() => Content} content
 * @returns {Promise<boolean>} whether it was accepted, and its action has succeeded
 */
export function confirm({ title, table, accept, decline = "Cancel", danger, wary, action }, content) {
  const progress = state({ isBusy: false, failure: /** @type {unknown} */ (null) });
  let outcome = Promise.resolve(false);
  const run = async () => {
    progress.isBusy = true;
    try {
      await action?.();
      dialog.close();
      return true;
    } catch (error) {
      if (dialog.closed.aborted) toastError(error);
      progress.failure = error;
      return false;
    } finally {
      progress.isBusy = false;
    }
  };
  const submit = () => {
    if (!progress.isBusy) outcome = run();
  };
  const draw = () => {
    const busy = progress.isBusy || undefined;
    const yes = { class: danger ? "danger" : "primary", autofocus: true, "aria-disabled": busy, "aria-busy": busy };
    return form(
      submit,
      "stack",
      table && placeNote(`${table.tenant}/${table.name}`),
      content(),
      errorNote(progress.failure),
      element(
        "div",
        "actions end",
        button(decline, () => dialog.close(), { disabled: busy }),
        element("button", yes, accept),
      ),
    );
  };
  /** @type {Dialog} */
  const dialog = new Dialog(title, draw, { wary, mayDismiss: () => !progress.isBusy });
  return new Promise((resolve) => dialog.closed.addEventListener("abort", () => resolve(outcome)));
}

/**
 * For what is hard to take back.
 * @param {Question} question
 * @param {string} name which the user must type
 * @param {string} effect
 */
export function confirmByName(question, name, effect) {
  const typed = state({ name: "" });
  const action = async () => {
    if (typed.name !== name) throw new Error("That isn't its name.");
    await question.action?.();
  };
  return confirm({ ...question, danger: true, action }, () => [
    paragraph(effect),
    field("Type its name", input(typed, "name", { required: true })),
  ]);
}
