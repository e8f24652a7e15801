// The grid of rows: moving about, and editing a cell in place. It knows nothing of the API. A cell is always named by its
// row's key and its column, never by its position, so whatever happens to the rows, no other cell takes its place.

import { button, element } from "./dom.js";
import { afterWaiting, focusOn } from "./focus.js";
import { brief, cellOf } from "./format.js";
import { chordOf, isTyping } from "./keyboard.js";
import { keyColumnsOf, rowsByKey } from "./keys.js";
import { createRef } from "./preact.js";
import { app, drawNow, isDrawing, State } from "./store.js";
import { TextBox } from "./text-box.js";
import { toast } from "./toasts.js";

const ROWS_PER_JUMP = 10;
const MOVE = /^(Arrow.*|Page.*|Home|End|Tab)$/;
const ACTION_ON_A_CELL = /^(Enter|F2|Delete)$/;
const BODY = ".grid .rows";

/** To just before the rows, where keys run shortcuts and Tab leads back. */
const leave = () => focusOn(".grid .drafts", { preventScroll: true });

/**
 * @typedef {import("./row-pages.js").Screen} Screen
 * @typedef {{key: string, column: string}} Place
 *
 * @typedef {Place & {seen: Seen, text: TextBox, bySpace: boolean}} Editor
 * A space may have been meant to scroll, so if one opened it, only Enter or Tab saves spaces alone.
 *
 * @typedef {object} GridActions
 * @property {(key: string, seen: Seen, column: string, value: string) => Promise<unknown>} save
 * @property {(key: string, seen: Seen) => Promise<boolean>} mayRemove
 * @property {(key: string, seen: Seen) => Promise<unknown>} remove
 * @property {(column: string) => void} sort
 */

export class Grid extends State {
  /** @type {Pick<Screen, "version" | "key" | "columns" | "order">} */
  shape = { version: 0, key: "", columns: [], order: null };
  /** @type {Map<string, Row>} by key */
  rows = new Map();
  /** @type {Place | null} the only tab stop */
  selected = null;
  /** @type {Editor | null} */
  editor = null;
  /** @type {(Place & {value: string})[]} typed, but not yet saved */
  unsaved = [];

  #actions;
  #isWritable;
  /**
   * It has the focus when no cell can, so that what is typed then goes nowhere.
   * @type {import("./preact.js").RefObject<HTMLTableSectionElement>}
   */
  #body = createRef();
  /** @type {Screen | null} held back until the open editor closes */
  #waiting = null;
  /** Whether the body has the focus because the user waits for rows, and not because their cell has left. */
  #isAhead = false;
  /** @type {Place | null} where ArrowDown leads from a selected cell that has left */
  #below = null;

  /**
   * @param {GridActions} actions
   * @param {boolean} isWritable
   */
  constructor(actions, isWritable) {
    super();
    this.#actions = actions;
    this.#isWritable = isWritable;
  }

  /**
   * Under an open editor, cells take their new values, but no row or column comes, goes or moves.
   * @param {Screen} screen
   */
  show(screen) {
    const rows = rowsByKey(screen, screen.rows);
    const isAlike = JSON.stringify(screen.columns) === JSON.stringify(this.shape.columns);
    if (isAlike) this.#flash(rows);
    this.#waiting = this.editor && screen;
    if (this.editor) {
      if (isAlike) this.rows = new Map([...this.rows].map(([key, row]) => [key, rows.get(key) ?? row]));
      return;
    }
    if (this.selected && this.#has(this.selected) && document.activeElement !== this.#body.current)
      this.#below = this.#beside(this.selected, 1, 0);
    this.shape = screen;
    this.rows = rows;
  }

  /** @param {Map<string, Row>} next */
  #flash(next) {
    drawNow();
    [...this.rows.keys()].forEach((key, index) => {
      const [shown, row] = [this.#rowOf(key), next.get(key)];
      this.shape.columns.forEach((column, position) => {
        const known = [cellOf(shown, column), cellOf(this.rows.get(key) ?? {}, column)];
        if (row && !known.includes(cellOf(row, column)))
          this.#body.current?.rows[index].cells[position].animate(
            { backgroundColor: ["var(--flash)", "transparent"] },
            2000,
          );
      });
    });
  }

  /** @param {string} key of the row to go to, or else the first. An open editor keeps the focus */
  enter(key) {
    if (!this.editor) this.#goTo(this.#beside({ key, column: this.selected?.column ?? "" }, 0, 0));
  }

  /** Keys go nowhere from now on, until the user is on a cell. */
  holdKeys() {
    this.#isAhead = true;
    this.#below = null;
    focusOn(BODY, { preventScroll: true });
  }

  /** @param {Place} place */
  #has({ key, column }) {
    return this.rows.has(key) && this.shape.columns.includes(column);
  }

  /** @param {Place} place */
  #positionOf({ key, column }) {
    return [[...this.rows.keys()].indexOf(key), this.shape.columns.indexOf(column)];
  }

  /**
   * It stops at the edges.
   * @param {Place} place
   * @param {number} down
   * @param {number} right
   * @returns {Place}
   */
  #beside(place, down, right) {
    const [row, column] = this.#positionOf(place);
    const nearest = (/** @type {string[]} */ names, /** @type {number} */ index) =>
      names[Math.max(0, Math.min(index, names.length - 1))];
    return { key: nearest([...this.rows.keys()], row + down), column: nearest(this.shape.columns, column + right) };
  }

  /** @param {Place} place */
  #goTo(place) {
    const [row, column] = this.#positionOf(place);
    focusOn(`${BODY} > :nth-child(${row + 1}) > :nth-child(${column + 1})`);
  }

  /** @param {FocusEvent} event */
  #onFocus({ target }) {
    const cell = target instanceof Element && target.closest("td");
    if (!cell || !(cell.parentElement instanceof HTMLTableRowElement) || isDrawing()) return;
    this.#below = null;
    this.#isAhead = false;
    const key = [...this.rows.keys()][cell.parentElement.sectionRowIndex];
    const { column } = this.#beside({ key, column: this.shape.columns[0] }, 0, cell.cellIndex);
    if (key !== this.selected?.key || column !== this.selected.column) this.selected = { key, column };
  }

  /**
   * A row as the user sees it, with what they have typed.
   * @param {string} key
   * @returns {Row}
   */
  #rowOf(key) {
    const typed = this.unsaved.filter((edit) => edit.key === key);
    return { ...this.rows.get(key), ...Object.fromEntries(typed.map(({ column, value }) => [column, value])) };
  }

  /** @param {string} key */
  #seen(key) {
    return { version: this.shape.version, row: this.#rowOf(key) };
  }

  /** The selected cell, if it has the focus itself. */
  #focused() {
    return document.activeElement?.matches(`${BODY} [role=gridcell]`) ? this.selected : null;
  }

  /** @param {KeyboardEvent} event */
  #onKey(event) {
    if (event.target === this.#body.current) return this.#onKeyWithoutCell(event);
    const place = event.target === document.activeElement && this.#focused();
    if (!place) return;
    if (this.#replacesCell(event) || (this.#isWritable && chordOf(event) === "Control+v")) {
      // The key goes on to the editor, and to no shortcut.
      event.stopPropagation();
      return this.#edit(place, event.key === " ");
    }
    if (event.altKey) return;
    const far = event.ctrlKey || event.metaKey ? Infinity : 0;
    const move = (/** @type {number} */ down, /** @type {number} */ right) => () =>
      this.#goTo(this.#beside(place, down, right));
    /** @type {Record<string, (() => unknown) | undefined>} */
    const effects = {
      ArrowUp: move(-1, 0),
      ArrowDown: move(1, 0),
      ArrowLeft: move(0, -1),
      ArrowRight: move(0, 1),
      PageUp: move(-ROWS_PER_JUMP, 0),
      PageDown: move(ROWS_PER_JUMP, 0),
      Home: move(-far, -Infinity),
      End: move(far, Infinity),
      Enter: () => this.#edit(place),
      F2: () => this.#edit(place),
      Escape: () => leave(),
      Delete: () => this.#isWritable && this.#remove(place.key),
    };
    if (effects[event.key]) event.preventDefault();
    effects[event.key]?.();
  }

  /**
   * As in a spreadsheet.
   * @param {KeyboardEvent} event
   */
  #replacesCell(event) {
    return this.#isWritable && (isTyping(event) || event.key === "Backspace");
  }

  /** @param {KeyboardEvent} event */
  #onKeyWithoutCell(event) {
    const below = this.#below;
    const isMove = MOVE.test(event.key);
    // After a move that went nowhere, the user may believe that they are on another cell.
    if (isMove) this.#below = null;
    if (this.#isAhead && (this.#replacesCell(event) || isMove || ACTION_ON_A_CELL.test(event.key))) {
      toast(
        "Nothing was saved: you began before the rows had come. Choose a cell: click it, or press Esc and then Tab.",
      );
    } else if (event.key === "ArrowDown" && below && this.#has(below)) this.#goTo(below);
    else if (this.#replacesCell(event) || event.key.startsWith("Arrow")) {
      toast("The cell that you had selected has left the list. Choose another: click it, or press Esc and then Tab.");
    } else if (event.key === "Escape") leave();
    // Tab would go to a cell of another row, and the rest of the typing with it.
    else if (event.key !== "Tab") return;
    event.preventDefault();
  }

  /** @param {string} key */
  async #remove(key) {
    const seen = this.#seen(key);
    if (!(await this.#actions.mayRemove(key, seen))) return;
    const place = { key, column: this.selected?.column ?? "" };
    const nearby = this.rows.has(key) ? [0, 1, -1].map((down) => this.#beside(place, down, 0)) : [];
    await afterWaiting(this.#actions.remove(key, seen), () => {
      const next = nearby.find((other) => this.#has(other));
      if (next) this.#goTo(next);
    });
  }

  /** @param {Place} place */
  #edit({ key, column }, bySpace = false) {
    if (this.editor) return;
    const seen = this.#seen(key);
    this.editor = { key, column, seen, text: new TextBox(cellOf(seen.row, column)), bySpace };
    focusOn(`${BODY} textarea`);
  }

  /**
   * @param {Editor} editor
   * @param {boolean} keep
   */
  async #close({ key, column, seen, text }, keep) {
    this.editor = null;
    // After the click or the key that closed the editor has moved the focus.
    setTimeout(() => this.#waiting && this.show(this.#waiting));
    if (!keep || !text.isChanged()) return;
    const edit = { key, column, value: text.read() };
    this.unsaved = [...this.unsaved, edit];
    await this.#actions.save(key, seen, column, edit.value);
    this.unsaved = this.unsaved.filter((other) => other !== edit);
  }

  /**
   * @param {Content} drafts the rows that are being added
   * @param {Map<string, EditMark>} [marks] by key
   */
  draw(drafts, marks) {
    const [first] = this.rows.keys();
    const stop =
      this.selected && this.#has(this.selected) ? this.selected : { key: first, column: this.shape.columns[0] };
    const onDblClick = () => {
      const place = this.#focused();
      if (place) this.#edit(place);
    };
    return element(
      "table",
      { class: "grid", role: "grid", "aria-label": "Rows" },
      element("thead", {}, this.#drawHead()),
      element("tbody", { class: "drafts", tabIndex: -1 }, drafts),
      element(
        "tbody",
        {
          key: "rows",
          class: "rows",
          ref: this.#body,
          tabIndex: -1,
          onKeyDown: (event) => this.#onKey(event),
          onFocusIn: (event) => this.#onFocus(event),
          onDblClick,
        },
        [...this.rows.keys()].map((key) => this.#drawLine(key, key === stop.key ? stop.column : null, marks?.get(key))),
      ),
    );
  }

  #drawHead() {
    const { columns, order } = this.shape;
    const headings = columns.map((column) =>
      element(
        "th",
        {
          key: column,
          scope: "col",
          "aria-sort": order?.column !== column ? undefined : order.descending ? "descending" : "ascending",
        },
        order
          ? button(column, () => this.#actions.sort(column), { class: "repeats", title: "Sort by this column" })
          : column,
        keyColumnsOf(this.shape).includes(column) && element("small", {}, "key"),
      ),
    );
    return element(
      "tr",
      {},
      headings,
      this.#isWritable && element("th", { class: "row-action", "aria-label": "Delete" }),
    );
  }

  /**
   * @param {string} key
   * @param {string | null} stop the column of the tab stop, if that is in this row
   * @param {EditMark | undefined} mark
   */
  #drawLine(key, stop, mark) {
    const row = this.#rowOf(key);
    const keyColumns = keyColumnsOf(this.shape);
    const saving = this.unsaved.filter((edit) => edit.key === key).map(({ column }) => column);
    const held = !mark ? [] : mark.columns.length > 0 ? mark.columns : keyColumns;
    const meaning = mark?.clash ? "Edited. An edit of this row clashes with the last file" : "Edited. Uploads keep it";
    const cells = this.shape.columns.map((column) => {
      const editor = this.editor?.key === key && this.editor.column === column && this.editor;
      const [isKey, isHeld] = [keyColumns.includes(column), held.includes(column)];
      const classes = [
        isKey && "key",
        isHeld && "edited",
        isHeld && mark?.clash && "clash",
        saving.includes(column) && "saving",
        editor && "editing",
      ];
      return element(
        "td",
        {
          key: column,
          role: "gridcell",
          tabIndex: column === stop ? 0 : -1,
          class: classes.filter(Boolean).join(" "),
          title: isHeld ? meaning : undefined,
        },
        brief(cellOf(row, column)),
        editor && this.#drawEditor(editor, isKey),
      );
    });
    const remove = { "aria-label": `Delete ${brief(key)}`, title: "Delete this row", tabIndex: -1 };
    return element(
      "tr",
      { key },
      cells,
      this.#isWritable &&
        element(
          "td",
          "row-action",
          button("×", () => this.#remove(key), remove),
        ),
    );
  }

  /**
   * The key, and every cell of a reader, open read-only, which still shows the whole text and lets it be copied.
   * @param {Editor} editor
   * @param {boolean} isKey
   */
  #drawEditor(editor, isKey) {
    const { key, column, text, bySpace } = editor;
    const onBlur = () => {
      // Another window, a question that opens meanwhile, or the end of the view is no sign that the typing is done.
      if (this.editor !== editor || isDrawing() || !document.hasFocus() || app.dialogs.length > 0) return;
      this.#close(editor, !bySpace || text.read().trim() !== "");
    };
    const onKeyDown = (/** @type {KeyboardEvent} */ event) => {
      const ends = ["Tab", "Escape"].includes(event.key) || (event.key === "Enter" && !event.shiftKey);
      if (event.isComposing || !ends) return;
      event.preventDefault();
      this.#close(editor, event.key !== "Escape");
      this.#goTo(this.#beside(editor, 0, event.key !== "Tab" ? 0 : event.shiftKey ? -1 : 1));
    };
    return text.draw({
      readOnly: !this.#isWritable || isKey,
      "aria-label": `${column} of ${brief(key)}`,
      onBlur,
      onKeyDown,
    });
  }
}
