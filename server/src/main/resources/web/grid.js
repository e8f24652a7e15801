// The grid of rows: drawing, moving about, and editing a cell in place. It knows nothing of the API.

import { toast } from "./dialogs.js";
import { button, element, fill } from "./dom.js";
import { brief, cellOf } from "./format.js";
import { isTyping } from "./keyboard.js";
import { distinctRows, keyColumnsOf, keyOf } from "./keys.js";
import { guardTyping } from "./leaving.js";
import { textBox } from "./text-box.js";
import { pauseInTyping } from "./timing.js";
import { currentView } from "./view.js";

const ROWS_PER_JUMP = 10;
const MODIFIER = /^(Shift|Control|Alt|AltGraph|Meta|CapsLock)$/;
const MOVE = /^(Arrow.*|Page.*|Home|End|Tab)$/;
const ACTION_ON_A_CELL = /^(Enter|F2|Delete)$/;

/**
 * @typedef {import("./row-pages.js").Screen} Screen
 *
 * @typedef {object} GridActions
 * @property {(key: string, seen: Row, column: string, value: string) => Promise<unknown>} save
 * @property {(key: string, seen: Row) => Promise<unknown>} remove
 * @property {(column: string) => unknown} sort
 */

export class Grid {
  #head = element("tr");
  /** It takes the focus itself when the selected cell leaves, so that what is typed then goes to no other. */
  #body = element("tbody", { tabIndex: -1 });
  /** @type {Map<string, HTMLTableRowElement>} by key, so that a cell's element never stands for another row */
  #lines = new Map();
  /** Where a row that is being added goes. */
  draftArea = element("tbody");
  view = element(
    "table",
    { className: "grid", role: "grid", ariaLabel: "Rows" },
    element("thead", {}, this.#head),
    this.draftArea,
    this.#body,
  );

  #actions;
  #writable;
  /** @type {Screen} */
  #screen = { version: 0, key: "", columns: [], rows: [], caption: "", hasNext: false, order: null };
  /** @type {Screen | null} held back until the open editor closes */
  #waiting = null;
  #editing = false;
  /** @type {{missed: boolean} | null} while the user waits for rows to choose from */
  #holding = null;
  #row = 0;
  #column = 0;
  /** @type {{key: string, column: string} | null} where ArrowDown leads from a selected cell that has left */
  #below = null;
  /** @type {string | null} the key of the row that the user is deleting */
  #removing = null;
  /** @type {Set<{key: string, column: string, value: string}>} typed, but not yet saved */
  #unsaved = new Set();
  /** @type {Map<string, EditMark>} by key */
  #marks = new Map();

  /**
   * @param {GridActions} actions
   * @param {boolean} writable
   */
  constructor(actions, writable) {
    this.#actions = actions;
    this.#writable = writable;
    this.#body.onkeydown = (event) => this.#onKey(event);
    this.#body.ondblclick = () => document.activeElement === this.#cell() && this.#edit();
    this.#body.addEventListener("focusin", ({ target }) => {
      const cell = target instanceof Element && target.closest("td");
      if (!cell || !(cell.parentElement instanceof HTMLTableRowElement)) return;
      this.#below = null;
      this.#select(cell.parentElement.sectionRowIndex, cell.cellIndex);
    });
  }

  /** @param {Screen} given */
  show(given) {
    // Lines are kept by key and found by position, so that a repeated key would shift every later one.
    const screen = { ...given, rows: distinctRows(given, given.rows) };
    this.#waiting = this.#editing ? screen : null;
    if (this.#editing) return;
    const before = this.#screen;
    const focused = document.activeElement;
    const hadFocus = focused !== this.#body && this.#body.contains(focused);
    const selectedKey = before.rows[this.#row] && keyOf(before, before.rows[this.#row]);
    const layoutOf = (/** @type {Screen} */ { key, columns, rows }) =>
      JSON.stringify([key, columns, rows.map((row) => keyOf({ key }, row))]);
    const headOf = (/** @type {Screen} */ { key, columns, order }) => JSON.stringify([key, columns, order]);
    this.#screen = screen;
    if (headOf(before) !== headOf(screen)) this.#drawHead();
    const rebuilt = layoutOf(before) !== layoutOf(screen);
    if (rebuilt) this.#drawLines(before);
    this.#drawCells(!rebuilt);
    if (!rebuilt) return;
    this.#drawMarks();
    const row = this.#indexOf(selectedKey);
    const column = screen.columns.indexOf(before.columns[this.#column]);
    const next = before.rows[this.#row + 1];
    if (hadFocus) this.#below = next ? { key: keyOf(before, next), column: before.columns[this.#column] } : null;
    this.#select(row >= 0 ? row : this.#row, column >= 0 ? column : this.#column);
    const isChosen = column >= 0 && (row >= 0 || selectedKey === this.#removing);
    if (hadFocus) ((isChosen && this.#cell()) || this.#body).focus({ preventScroll: true });
  }

  /** @param {Screen} before */
  #drawLines(before) {
    const { key, columns, rows } = this.#screen;
    this.#cell()?.setAttribute("tabindex", "-1");
    if (JSON.stringify([before.key, before.columns]) !== JSON.stringify([key, columns])) this.#lines.clear();
    const keys = rows.map((row) => keyOf({ key }, row));
    const lines = keys.map((own) => this.#lines.get(own) ?? this.#emptyLine(own));
    this.#lines = new Map(keys.map((own, index) => [own, lines[index]]));
    fill(this.#body, ...lines);
  }

  /** @param {string | undefined} key */
  #indexOf(key) {
    return this.#screen.rows.findIndex((row) => keyOf(this.#screen, row) === key);
  }

  /** @param {Map<string, EditMark>} marks */
  mark(marks) {
    this.#marks = marks;
    this.#drawMarks();
  }

  #drawMarks() {
    const { key, columns, rows } = this.#screen;
    rows.forEach((row, index) => {
      const mark = this.#marks.get(keyOf({ key }, row));
      columns.forEach((column, position) => {
        const cell = this.#body.rows[index].cells[position];
        const held = mark?.columns.length ? mark.columns.includes(column) : Boolean(mark) && this.#isKey(column);
        const clash = held && Boolean(mark?.clash);
        const meaning = clash ? "Edited. An edit of this row clashes with the last file" : "Edited. Uploads keep it";
        cell.classList.toggle("edited", held);
        cell.classList.toggle("clash", clash);
        if (held) cell.title = meaning;
        else cell.removeAttribute("title");
      });
    });
  }

  /** @param {string} key of the row to go to, or else the first. An open editor keeps the focus */
  focus(key) {
    if (this.#editing) return;
    this.#select(this.#indexOf(key), this.#column);
    this.#cell()?.focus();
  }

  /**
   * Keys that come before the rows go nowhere. Nor do those after them, which would be the rest of a value.
   * @param {Promise<unknown>} rows
   * @returns {Promise<boolean>} whether the user is still waiting for a cell
   */
  async holdKeysUntil(rows) {
    const holding = { missed: false };
    this.#holding = holding;
    this.#below = null;
    this.#body.focus({ preventScroll: true });
    await rows;
    if (holding.missed) await pauseInTyping();
    if (this.#holding !== holding) return false;
    this.#holding = null;
    return !holding.missed && document.activeElement === this.#body;
  }

  /** @param {string} column */
  #isKey(column) {
    return keyColumnsOf(this.#screen).includes(column);
  }

  #drawHead() {
    const { columns, order } = this.#screen;
    const focused = [...this.#head.cells].findIndex((cell) => cell.contains(document.activeElement));
    const headings = columns.map((column) => {
      const sorted = order?.column === column && (order.descending ? "descending" : "ascending");
      const label = order ? button(column, () => this.#actions.sort(column), { title: "Sort by this column" }) : column;
      return element(
        "th",
        { scope: "col", ariaSort: sorted || null },
        label,
        this.#isKey(column) && element("small", {}, "key"),
      );
    });
    fill(this.#head, ...headings, this.#writable && element("th", { className: "row-action", ariaLabel: "Delete" }));
    headings[focused]?.querySelector("button")?.focus();
  }

  /** @param {string} key */
  #emptyLine(key) {
    const cells = this.#screen.columns.map((column) =>
      element("td", { tabIndex: -1, role: "gridcell", className: this.#isKey(column) ? "key" : "" }),
    );
    const ariaLabel = `Delete ${brief(key)}`;
    const remove = button("×", () => this.#remove(this.#indexOf(key)), {
      ariaLabel,
      title: "Delete this row",
      tabIndex: -1,
    });
    return element("tr", {}, ...cells, this.#writable && element("td", "row-action", remove));
  }

  /** @param {boolean} markChanges */
  #drawCells(markChanges) {
    const { key, columns, rows } = this.#screen;
    rows.forEach((_, index) => {
      const row = this.#rowAt(index);
      const unsaved = [...this.#unsaved].filter((edit) => edit.key === keyOf({ key }, row));
      columns.forEach((column, position) => {
        const cell = this.#body.rows[index].cells[position];
        if (cell.classList.contains("editing")) return;
        cell.classList.toggle(
          "saving",
          unsaved.some((edit) => edit.column === column),
        );
        const text = brief(cellOf(row, column));
        if (cell.textContent === text) return;
        cell.textContent = text;
        if (markChanges) cell.animate({ backgroundColor: ["var(--flash)", "transparent"] }, 2000);
      });
    });
  }

  /**
   * A row as the user sees it, with what they have typed.
   * @param {number} index
   * @returns {Row}
   */
  #rowAt(index) {
    const row = this.#screen.rows[index];
    const typed = [...this.#unsaved].filter((edit) => edit.key === keyOf(this.#screen, row));
    return { ...row, ...Object.fromEntries(typed.map((edit) => [edit.column, edit.value])) };
  }

  /** @returns {HTMLTableCellElement | undefined} */
  #cell() {
    return this.#body.rows[this.#row]?.cells[this.#column];
  }

  /**
   * Only the selected cell is a tab stop.
   * @param {number} row
   * @param {number} column
   */
  #select(row, column) {
    this.#cell()?.setAttribute("tabindex", "-1");
    this.#row = Math.max(0, Math.min(row, this.#screen.rows.length - 1));
    this.#column = Math.max(0, Math.min(column, this.#screen.columns.length - 1));
    this.#cell()?.setAttribute("tabindex", "0");
  }

  /**
   * @param {number} rows
   * @param {number} columns
   */
  #move(rows, columns) {
    this.#select(this.#row + rows, this.#column + columns);
    this.#cell()?.focus();
  }

  /** @param {KeyboardEvent} event */
  #onKey(event) {
    if (event.target === this.#body) return this.#onKeyWithoutCell(event);
    if (event.target !== this.#cell()) return;
    if (this.#replacesCell(event)) {
      // The key goes on to the editor, and to no shortcut.
      event.stopPropagation();
      return this.#edit(event.key === " ");
    }
    if (event.altKey) return;
    const far = event.ctrlKey || event.metaKey ? Infinity : 0;
    /** @type {Record<string, (() => unknown) | undefined>} */
    const effects = {
      ArrowUp: () => this.#move(-1, 0),
      ArrowDown: () => this.#move(1, 0),
      ArrowLeft: () => this.#move(0, -1),
      ArrowRight: () => this.#move(0, 1),
      PageUp: () => this.#move(-ROWS_PER_JUMP, 0),
      PageDown: () => this.#move(ROWS_PER_JUMP, 0),
      Home: () => this.#move(-far, -Infinity),
      End: () => this.#move(far, Infinity),
      Enter: () => this.#edit(),
      F2: () => this.#edit(),
      Escape: () => this.#cell()?.blur(),
      Delete: () => this.#remove(this.#row),
    };
    if (effects[event.key]) event.preventDefault();
    effects[event.key]?.();
  }

  /**
   * As in a spreadsheet.
   * @param {KeyboardEvent} event
   */
  #replacesCell(event) {
    return this.#writable && (isTyping(event) || event.key === "Backspace");
  }

  /** @param {KeyboardEvent} event */
  #onKeyWithoutCell(event) {
    const below = this.#below && this.#cellAt(this.#below);
    const isMove = MOVE.test(event.key);
    // After a move that went nowhere, the user may believe that they are on another cell.
    if (isMove) this.#below = null;
    if (this.#holding && !MODIFIER.test(event.key)) this.#holding.missed = true;
    if (this.#holding && (this.#replacesCell(event) || isMove || ACTION_ON_A_CELL.test(event.key))) {
      toast("Nothing was saved: you began before the rows had come. Choose a cell.");
    } else if (event.key === "ArrowDown" && below) below.focus();
    else if (this.#replacesCell(event) || event.key.startsWith("Arrow")) {
      toast("The cell that you had selected has left the list. Choose another: click it, or press Esc and then Tab.");
    } else if (event.key === "Escape") this.#body.blur();
    // Tab would go to a cell of another row, and the rest of the typing with it.
    else if (event.key !== "Tab") return;
    event.preventDefault();
  }

  /**
   * By name, since its old position may be another's by now.
   * @param {{key: string, column: string}} place
   * @returns {HTMLTableCellElement | undefined}
   */
  #cellAt({ key, column }) {
    return this.#lines.get(key)?.cells[this.#screen.columns.indexOf(column)];
  }

  /** @param {number} index */
  async #remove(index) {
    if (!this.#writable) return;
    this.#removing = keyOf(this.#screen, this.#screen.rows[index]);
    await this.#actions.remove(this.#removing, this.#rowAt(index));
    this.#removing = null;
  }

  /**
   * The key, and every cell of a reader, open read-only, which still shows the whole text and lets it be copied.
   * @param {boolean} bySpace which may have been meant to scroll, so that only Enter or Tab saves spaces alone
   */
  #edit(bySpace = false) {
    const cell = this.#cell();
    if (this.#editing || !cell) return;
    const seen = this.#rowAt(this.#row);
    const column = this.#screen.columns[this.#column];
    const key = keyOf(this.#screen, seen);
    const readOnly = !this.#writable || this.#isKey(column);
    const text = textBox(cellOf(seen, column), { readOnly, ariaLabel: `${column} of ${brief(key)}` });
    const editor = text.view;
    const close = (/** @type {boolean} */ keep) => {
      editor.onblur = null;
      if (document.activeElement === editor) cell.focus();
      editor.remove();
      cell.classList.remove("editing");
      this.#editing = false;
      if (keep && text.isChanged()) this.#save(key, seen, column, text.read());
      const waiting = this.#waiting;
      // After the click or the key that closed the editor has moved the focus.
      if (waiting) setTimeout(() => this.#waiting === waiting && this.show(waiting));
    };
    guardTyping(editor, text.isChanged);
    const left = currentView();
    editor.onblur = () => {
      // Another window, a question that opens meanwhile, or the end of the view is no sign that the typing is done.
      if (!document.hasFocus() || document.querySelector("dialog[open]") || left.aborted) return;
      close(!bySpace || text.read().trim() !== "");
    };
    editor.onkeydown = (event) => {
      if (
        event.isComposing ||
        !["Enter", "Tab", "Escape"].includes(event.key) ||
        (event.key === "Enter" && event.shiftKey)
      )
        return;
      event.preventDefault();
      close(event.key !== "Escape");
      if (event.key === "Tab") this.#move(0, event.shiftKey ? -1 : 1);
    };
    this.#editing = true;
    cell.classList.add("editing");
    cell.append(editor);
    editor.focus();
    editor.select();
  }

  /**
   * @param {string} key
   * @param {Row} seen
   * @param {string} column
   * @param {string} value
   */
  async #save(key, seen, column, value) {
    const edit = { key, column, value };
    this.#unsaved.add(edit);
    this.#drawCells(false);
    await this.#actions.save(key, seen, column, value);
    this.#unsaved.delete(edit);
    // A held-back screen has the saved value; the one on display doesn't yet.
    if (!this.#editing) this.show(this.#waiting ?? this.#screen);
    else this.#screen = this.#withSaved(edit);
  }

  /** @param {{key: string, column: string}} edit */
  #withSaved({ key, column }) {
    const screen = this.#screen;
    const saved = this.#waiting?.rows.find((row) => keyOf(screen, row) === key);
    const rows = screen.rows.map((row) =>
      saved && keyOf(screen, row) === key ? { ...row, [column]: cellOf(saved, column) } : row,
    );
    return { ...screen, rows };
  }
}
