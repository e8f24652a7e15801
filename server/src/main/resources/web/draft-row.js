// The row of inputs in which a new row is typed.

import { button, element } from "./dom.js";
import { keyColumnsOf, keyOf } from "./keys.js";
import { guardTyping } from "./leaving.js";
import { textBox } from "./text-box.js";

/**
 * @param {{key: KeyColumns, columns: string[]}} shape
 * @param {string[]} keyCells to start with
 * @param {(key: string, row: Row) => Promise<boolean>} add says whether the row was saved
 * @param {() => unknown} next gives the keys that follow Enter a place, so that they change no row
 * @param {() => unknown} discarded
 */
export function draftRow(shape, keyCells, add, next, discarded) {
  const keyColumns = keyColumnsOf(shape);
  const boxes = shape.columns.map((column) =>
    textBox(keyCells[keyColumns.indexOf(column)] ?? "", {
      ariaLabel: `New ${column}`,
      placeholder: column,
      rows: 1,
      // Of several key cells, some may be empty.
      required: keyColumns.length === 1 && keyColumns[0] === column,
    }),
  );
  // A cell that is copied from a spreadsheet ends in a line break, and no lookup would find such a key.
  const typed = (/** @type {string} */ column, /** @type {number} */ index) =>
    keyColumns.includes(column) ? boxes[index].read().replace(/\r?\n$/, "") : boxes[index].read();
  const setBusy = (/** @type {boolean} */ busy) => {
    line.ariaBusy = busy ? "true" : null;
    cancel.disabled = busy;
    for (const { view } of boxes) view.readOnly = busy;
  };
  /** @param {() => unknown} [begun] */
  const save = async (begun) => {
    if (line.ariaBusy || !boxes.every(({ view }) => view.reportValidity())) return;
    if (boxes.every((box) => box.read() === "")) return;
    setBusy(true);
    begun?.();
    const row = Object.fromEntries(shape.columns.map((column, index) => [column, typed(column, index)]));
    if (await add(keyOf(shape, row), row)) line.remove();
    setBusy(false);
  };
  const discard = () => {
    if (line.ariaBusy) return;
    line.remove();
    discarded();
  };
  const submit = button("Add", save, { className: "primary" });
  const cancel = button("Cancel", discard);
  const actions = element("div", "actions", submit, cancel);
  const line = element(
    "tr",
    "draft",
    ...boxes.map(({ view }, index) =>
      element("td", {}, element("small", { hidden: true }, shape.columns[index]), view),
    ),
    element("td", "row-action", actions),
  );
  line.dataset.columns = JSON.stringify(shape.columns);
  line.onkeydown = (event) => {
    if (event.isComposing) return;
    if (event.key === "Escape") discard();
    if (
      event.key === "Enter" &&
      !event.shiftKey &&
      (event.target instanceof HTMLTextAreaElement || event.target === submit)
    ) {
      event.preventDefault();
      save(next);
    }
  };
  guardTyping(line, () => boxes.some((box) => box.isChanged()));
  return line;
}

/**
 * Fields keep their places under the user's typing, so each says its column once the headings no longer do.
 * @param {HTMLTableSectionElement} drafts
 * @param {{columns: string[]}} shape that the headings show
 */
export function labelOutdatedDrafts(drafts, { columns }) {
  for (const line of drafts.rows) {
    const fits = line.dataset.columns === JSON.stringify(columns);
    for (const label of line.querySelectorAll("small")) label.hidden = fits;
  }
}
