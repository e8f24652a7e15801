// The columns that take a new name with an upload, and keep their edits.

import { button, element, field } from "./dom.js";

export class Renames {
  #columns;
  /** @type {{old: HTMLSelectElement, name: HTMLInputElement}[]} */
  #pairs = [];
  #list = element("div", "stack");
  view = element(
    "div",
    "stack",
    this.#list,
    element(
      "div",
      "actions",
      button("Rename a column", () => this.add()),
    ),
  );

  /** @param {string[]} columns */
  constructor(columns) {
    this.#columns = columns;
    this.#list.hidden = true;
  }

  add() {
    const old = element("select", {}, ...this.#columns.map((value) => element("option", { value }, value)));
    const name = element("input", { spellcheck: false });
    this.#pairs.push({ old, name });
    this.#list.append(element("div", "fields", field("Column in the table", old), field("Its name in the file", name)));
    this.#list.hidden = false;
    return old;
  }

  read() {
    return this.#pairs
      .filter(({ name }) => name.value.trim())
      .map(({ old, name }) => `${old.value}:${name.value.trim()}`);
  }
}
