// Single-key shortcuts. A control declares its own with `ariaKeyShortcuts`.

import { inform } from "./dialogs.js";
import { element } from "./dom.js";

const SHORTCUTS = [
  ["/", "Find a key, or filter a list"],
  ["↑ ↓ ← →", "Move between cells"],
  ["Home End", "First and last cell of the row; with Ctrl, of the page"],
  ["[ ]", "Previous and next page"],
  ["Enter", "Edit the cell, then save it"],
  ["Tab", "Save the cell and move right"],
  ["Shift+Enter", "Break the line inside a cell"],
  ["Esc", "Discard the edit"],
  ["n", "Add a row"],
  ["Delete", "Delete the row"],
  ["z", "Undo the edit just saved"],
  ["1 2 3 4", "Rows, History, Upload, Settings"],
  ["e", "Export"],
  ["t", "All tables"],
];

export function showShortcuts() {
  const entries = SHORTCUTS.flatMap(([keys, effect]) => [
    element("dt", {}, ...keys.split(" ").map((key) => element("kbd", {}, key))),
    element("dd", {}, effect),
  ]);
  inform("Keyboard", element("dl", "shortcuts", ...entries));
}

addEventListener("keydown", (event) => {
  const typing = event.target instanceof Element && event.target.closest("input, textarea, select, dialog");
  // AltGr, which some layouts need for brackets, reads as Ctrl and Alt together.
  if (typing || event.defaultPrevented || event.metaKey || (event.ctrlKey && !event.altKey)) return;
  const control = document.querySelector(`[aria-keyshortcuts="${CSS.escape(event.key)}"]`);
  if (!(control instanceof HTMLElement) || (event.altKey && /\w/.test(event.key))) return;
  event.preventDefault();
  if (control instanceof HTMLInputElement) {
    control.focus();
    control.select();
  } else {
    control.click();
  }
});
