// A text area shows every line break as LF. This one remembers which each was, so that it gives text back exactly.

import { element } from "./dom.js";
import { commonStart } from "./format.js";

/** @returns {string[]} */
const breaksOf = (/** @type {string} */ text) => text.match(/\r\n|[\r\n]/g) ?? [];

/** Nothing else on the page shows its text, so it is no `State`, and typing in it draws nothing. */
export class TextBox {
  #original;
  #shown;
  #breaks;
  /** A break that is typed is of the same kind as the text's first. */
  #usual;
  #selectedFrom = 0;
  /** @type {string[]} */
  #pasted = [];

  /** @param {string} text */
  constructor(text) {
    this.#original = text;
    this.#shown = text.replace(/\r\n?/g, "\n");
    this.#breaks = breaksOf(text);
    this.#usual = this.#breaks[0] ?? "\n";
  }

  /**
   * Another box, which counts as changed from this one's first text.
   * @param {string} text
   */
  with(text) {
    const box = new TextBox(text);
    box.#original = this.#original;
    return box;
  }

  read() {
    let next = 0;
    return this.#shown.replaceAll("\n", () => this.#breaks[next++] ?? this.#usual);
  }

  isChanged() {
    return this.read() !== this.#original;
  }

  /** @param {import("./dom.js").Tags["textarea"]} properties */
  draw(properties) {
    return element("textarea", {
      ...properties,
      key: this,
      value: this.#shown,
      spellcheck: false,
      onPaste: (event) => this.#onPaste(event, event.currentTarget),
      onBeforeInput: ({ currentTarget }) => {
        this.#selectedFrom = currentTarget.selectionStart;
      },
      onInput: ({ currentTarget }) => this.#onInput(currentTarget),
    });
  }

  /**
   * @param {ClipboardEvent} event
   * @param {HTMLTextAreaElement} area
   */
  #onPaste(event, { value, selectionStart, selectionEnd }) {
    const copied = event.clipboardData?.getData("text/plain") ?? "";
    this.#pasted = breaksOf(copied);
    const staying = value.slice(0, selectionStart) + value.slice(selectionEnd);
    if (this.#pasted.length !== 1 || !copied.endsWith("\n") || staying.includes("\n")) return;
    // A spreadsheet ends a copied cell with a line break. Only this way of inserting can be undone in the box.
    event.preventDefault();
    document.execCommand("insertText", false, copied.slice(0, -this.#pasted[0].length));
  }

  /**
   * Each input replaces one stretch. Among equal characters, only the caret tells which.
   * @param {HTMLTextAreaElement} area
   */
  #onInput({ value: now, selectionStart, selectionEnd }) {
    const shown = this.#shown;
    const start = Math.min(commonStart(shown, now), this.#selectedFrom, selectionStart);
    const mostAtEnd = Math.min(shown.length - start, now.length - selectionEnd);
    let end = 0;
    while (end < mostAtEnd && shown.at(-1 - end) === now.at(-1 - end)) end++;
    this.#breaks = [
      ...this.#breaks.slice(0, breaksOf(shown.slice(0, start)).length),
      ...breaksOf(now.slice(start, now.length - end)).map((_, index) => this.#pasted[index] ?? this.#usual),
      ...this.#breaks.slice(breaksOf(shown.slice(0, shown.length - end)).length),
    ];
    this.#shown = now;
    this.#pasted = [];
  }
}
