// The rows of inputs in which new rows are typed.

import { actions, button, element } from "./dom.js";
import { focusOn } from "./focus.js";
import { chordOf, runShortcut } from "./keyboard.js";
import { keyColumnsOf } from "./keys.js";
import { State, state } from "./store.js";
import { TextBox } from "./text-box.js";
import { toastError } from "./toasts.js";

/**
 * @typedef {Named & {key: KeyColumns}} Shape
 * @typedef {{shape: Shape, boxes: TextBox[], isSaving: boolean, hasHadInput?: boolean}} Draft
 */

const isTouched = (/** @type {Draft} */ { boxes }) => boxes.some((box) => box.isChanged());

/**
 * @param {string} text as a spreadsheet copies it
 * @returns {string[] | null} null if it has several rows
 */
function copiedCells(text) {
  const line = text.replace(/\r?\n$/, "");
  const cells = [...`\t${line}`.matchAll(/\t(?:"((?:[^"]|"")*)"(?=\t|$)|[^\t]*)/g)].map(([whole, quoted]) =>
    quoted && /[\t\r\n"]/.test(quoted)
      ? { cell: quoted.replaceAll('""', '"') }
      : { cell: whole.slice(1), isPlain: true },
  );
  return cells.some(({ cell, isPlain }) => isPlain && /[\r\n]/.test(cell)) ? null : cells.map(({ cell }) => cell);
}

export class Drafts extends State {
  /** @type {Draft[]} */
  all = [];
  #add;
  #shown;

  /**
   * @param {(shape: Shape, row: Row) => Promise<boolean>} add says whether the row was saved
   * @param {() => Shape} shown by the headings
   */
  constructor(add, shown) {
    super();
    this.#add = add;
    this.#shown = shown;
  }

  /**
   * @param {Shape} shape
   * @param {string[]} keyCells to start with
   */
  begin(shape, keyCells) {
    const boxes = shape.columns.map((column) => new TextBox(keyCells[keyColumnsOf(shape).indexOf(column)] ?? ""));
    this.all = [
      ...this.all.filter((draft) => draft.isSaving || isTouched(draft)),
      state({ shape, boxes, isSaving: false }),
    ];
    focusOn(".draft:last-child textarea");
  }

  typing() {
    const touched = this.all.filter(isTouched);
    if (touched.some(({ isSaving }) => isSaving)) return "saving";
    return touched.length > 0 ? "unsaved" : undefined;
  }

  /**
   * @param {Draft} draft
   * @param {Shape} [next] begins another, so that the keys which follow Enter have a place and change no row
   */
  async #save(draft, next) {
    const { shape, boxes } = draft;
    const areas = document.querySelectorAll(".draft")[this.all.indexOf(draft)].querySelectorAll("textarea");
    if (draft.isSaving || ![...areas].every((area) => area.reportValidity())) return;
    if (boxes.every((box) => box.read() === "")) return;
    draft.isSaving = true;
    if (next) this.begin(next, []);
    // A cell that is copied from a spreadsheet ends in a line break, and no lookup would find such a key.
    const typed = (/** @type {string} */ column, /** @type {string} */ text) =>
      keyColumnsOf(shape).includes(column) ? text.replace(/\r?\n$/, "") : text;
    const row = Object.fromEntries(shape.columns.map((column, index) => [column, typed(column, boxes[index].read())]));
    if (await this.#add(shape, row)) this.#remove(draft);
    // Its user has been told to look, and sees the same headings.
    else if (!this.#isOutdated(draft)) draft.shape = this.#shown();
    draft.isSaving = false;
  }

  /**
   * A spreadsheet copies a row's cells with tabs between them.
   * @param {Draft} draft
   * @param {number} index of the field
   * @param {ClipboardEvent} event
   */
  #onPaste(draft, index, event) {
    const text = event.clipboardData?.getData("text/plain") ?? "";
    if (draft.isSaving || !text.includes("\t")) return;
    const cells = copiedCells(text);
    const room = draft.boxes.length - index;
    // A single cell that holds a tab is copied in quotes, and a line may end in empty cells.
    const fits = cells?.slice(room).every((cell) => cell === "");
    event.preventDefault();
    event.stopPropagation();
    if (!cells) return toastError("These are several rows. Paste one at a time, or upload them as a file.");
    if (!fits) return toastError(`These are ${cells.length} cells, but the row has room for ${room} from here.`);
    draft.boxes = draft.boxes.map((box, at) => (cells[at - index] === undefined ? box : box.with(cells[at - index])));
    focusOn(`.draft:nth-last-child(${this.all.length - this.all.indexOf(draft)}) td:nth-child(${index + 1}) textarea`);
  }

  /** @param {Draft} draft */
  #remove(draft) {
    this.all = this.all.filter((other) => other !== draft);
  }

  /** @param {Draft} draft */
  #discard(draft) {
    if (draft.isSaving) return;
    this.#remove(draft);
    focusOn(".add-row");
  }

  /** @param {Draft} draft */
  #isOutdated({ shape }) {
    return JSON.stringify(shape.columns) !== JSON.stringify(this.#shown().columns);
  }

  draw() {
    return this.all.map((draft) => this.#drawOne(draft));
  }

  /** @param {Draft} draft */
  #drawOne(draft) {
    const { shape, boxes, isSaving } = draft;
    const keyColumns = keyColumnsOf(shape);
    // Fields keep their places under the user's typing, so each says its column once the headings no longer do.
    const isOutdated = this.#isOutdated(draft);
    const onKeyDown = (/** @type {KeyboardEvent} */ event) => {
      if (event.isComposing) return;
      // Enter has begun this row after saving the last, and its fields have nothing of their own to undo.
      if (chordOf(event) === "Control+z" && !draft.hasHadInput && !isTouched(draft)) runShortcut(event);
      if (event.key === "Escape") this.#discard(draft);
      if (event.key !== "Enter" || event.shiftKey) return;
      if (!(event.target instanceof Element && event.target.matches("textarea, .primary"))) return;
      event.preventDefault();
      this.#save(draft, this.#shown());
    };
    const onInput = () => {
      draft.hasHadInput = true;
    };
    const cells = shape.columns.map((column, index) =>
      element(
        "td",
        { onPasteCapture: (event) => this.#onPaste(draft, index, event) },
        isOutdated && element("small", {}, column),
        boxes[index].draw({
          "aria-label": `New ${column}`,
          placeholder: column,
          rows: 1,
          readOnly: isSaving,
          // Of several key cells, some may be empty.
          required: keyColumns.length === 1 && keyColumns[0] === column,
        }),
      ),
    );
    const buttons = actions(
      button("Add", () => this.#save(draft), { class: "primary" }),
      button("Cancel", () => this.#discard(draft), { disabled: isSaving }),
    );
    return element(
      "tr",
      { key: draft, class: "draft", "aria-busy": isSaving || undefined, onKeyDown, onInput },
      cells,
      element("td", "row-action", buttons),
    );
  }
}
