// A text area shows every line break as LF. This one remembers which each was, so that it gives text back exactly.

import { element } from "./dom.js";
import { commonStart } from "./format.js";

/** @returns {string[]} */
const breaksOf = (/** @type {string} */ text) => text.match(/\r\n|[\r\n]/g) ?? [];

/**
 * A break that is typed is of the same kind as the text's first.
 * @param {string} text
 * @param {Partial<HTMLTextAreaElement>} properties
 */
export function textBox(text, properties) {
  const view = element("textarea", { ...properties, value: text, spellcheck: false });
  let breaks = breaksOf(text);
  const usual = breaks[0] ?? "\n";
  let shown = view.value;
  let selectedFrom = 0;
  /** @type {string[]} */
  let pasted = [];
  view.addEventListener("paste", (event) => {
    const copied = event.clipboardData?.getData("text/plain") ?? "";
    pasted = breaksOf(copied);
    const staying = view.value.slice(0, view.selectionStart) + view.value.slice(view.selectionEnd);
    if (pasted.length !== 1 || !copied.endsWith("\n") || staying.includes("\n")) return;
    // A spreadsheet ends a copied cell with a line break. Only this way of inserting can be undone in the box.
    event.preventDefault();
    document.execCommand("insertText", false, copied.slice(0, -pasted[0].length));
  });
  view.addEventListener("beforeinput", () => {
    selectedFrom = view.selectionStart;
  });
  // Each input replaces one stretch. Among equal characters, only the caret tells which.
  view.addEventListener("input", () => {
    const now = view.value;
    const start = Math.min(commonStart(shown, now), selectedFrom, view.selectionStart);
    const mostAtEnd = Math.min(shown.length - start, now.length - view.selectionEnd);
    let end = 0;
    while (end < mostAtEnd && shown.at(-1 - end) === now.at(-1 - end)) end++;
    breaks = [
      ...breaks.slice(0, breaksOf(shown.slice(0, start)).length),
      ...breaksOf(now.slice(start, now.length - end)).map((_, index) => pasted[index] ?? usual),
      ...breaks.slice(breaksOf(shown.slice(0, shown.length - end)).length),
    ];
    shown = now;
    pasted = [];
  });
  const read = () => {
    let next = 0;
    return view.value.replaceAll("\n", () => breaks[next++] ?? usual);
  };
  return { view, read, isChanged: () => read() !== text };
}
