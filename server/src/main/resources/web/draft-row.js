// The row of inputs in which a new row is typed.

import { button, element } from "./dom.js";

/**
 * @param {{key: string, columns: string[]}} shape
 * @param {string} key to start with
 * @param {(key: string, row: Row) => Promise<boolean>} add says whether the row was saved
 * @param {() => unknown} discarded
 */
export function draftRow(shape, key, add, discarded) {
  const inputs = shape.columns.map((column) =>
    element("input", { ariaLabel: `New ${column}`, placeholder: column, size: 1, spellcheck: false }),
  );
  const keyInput = Object.assign(inputs[shape.columns.indexOf(shape.key)], { value: key, required: true });
  const save = async () => {
    if (line.ariaBusy || !keyInput.reportValidity()) return;
    line.ariaBusy = "true";
    const row = Object.fromEntries(shape.columns.map((column, index) => [column, inputs[index].value]));
    if (await add(keyInput.value, row)) line.remove();
    line.ariaBusy = null;
  };
  const discard = () => {
    line.remove();
    discarded();
  };
  const actions = element("div", "actions", button("Add", save, { className: "primary" }), button("Cancel", discard));
  const line = element(
    "tr",
    "draft",
    ...inputs.map((input) => element("td", {}, input)),
    element("td", "row-action", actions),
  );
  line.onkeydown = (event) => {
    if (event.isComposing) return;
    if (event.key === "Escape") discard();
    if (event.key === "Enter" && event.target instanceof HTMLInputElement) save();
  };
  return line;
}
