// The Rows tab: joins the grid to the table's pages and to its edits.

import { OutcomeUnknown } from "./api.js";
import { changesTable } from "./changes.js";
import { confirm, dropUndo, toast, toastError, toastFrom } from "./dialogs.js";
import { button, element, emptyState, errorNote, fill, form, messageOf } from "./dom.js";
import { draftRow, labelOutdatedDrafts } from "./draft-row.js";
import { brief, cellsOf } from "./format.js";
import { Grid } from "./grid.js";
import { marksOf } from "./held-edits.js";
import { keyColumnsOf, keyOf, typedKeyCells } from "./keys.js";
import { guardAgainstLeaving } from "./leaving.js";
import { addRow, deleteRow, saveCell } from "./row-edits.js";
import { RowPages } from "./row-pages.js";
import { mayWrite } from "./session.js";
import { inTurn } from "./timing.js";
import { undoDeletion, undoneDeletionText, undoPatch } from "./undo.js";

/** @typedef {import("./table.js").Table} Table */

/**
 * @param {Table} table
 * @param {AbortSignal} signal
 */
export function rowsTab(table, signal) {
  const tab = new RowsTab(table, signal);
  table.watch(() => tab.catchUp(), signal);
  return tab.view;
}

class RowsTab {
  #table;
  #left;
  #pages;
  #loads = inTurn();
  #waitingLoads = 0;
  /** In turn, so that the user's quick edits of one row don't conflict with each other. */
  #writes = inTurn();
  /** Only the last edit to begin may be undone: Ctrl+Z means that one, even while it is being saved. */
  #editsBegun = 0;
  /** @type {import("./row-pages.js").Screen | null} */
  #screen = null;
  /** @type {import("./row-pages.js").Screen | null} the one whose edited cells are marked */
  #marked = null;
  #marking = false;

  #grid = new Grid(
    {
      save: (key, seen, column, value) => this.#save(key, seen, column, value),
      remove: (key, seen) => this.#remove(key, seen),
      sort: (column) => this.#sort(column),
    },
    mayWrite(),
  );
  #find = element("input", { type: "search", ariaLabel: "Find", ariaKeyShortcuts: "/", spellcheck: false });
  #caption = element("span", "muted", "Loading…");
  #previous = button("‹", () => this.#turn(-1), { ariaLabel: "Previous page", ariaKeyShortcuts: "[", disabled: true });
  #next = button("›", () => this.#turn(1), { ariaLabel: "Next page", ariaKeyShortcuts: "]", disabled: true });
  #add = button("Add row", () => this.#draft(""), { className: "primary", ariaKeyShortcuts: "n", hidden: !mayWrite() });
  #toolbar = form(
    () => this.#enterGrid(),
    "toolbar",
    this.#find,
    element("div", "actions", this.#caption, this.#previous, this.#next, this.#add),
  );
  #problem = element("div");
  #notice = element("div");
  #sheet = element("div", "sheet", this.#grid.view, this.#notice);
  view = element("div", "stack rows-tab", this.#toolbar, this.#problem, this.#sheet);

  /**
   * @param {Table} table
   * @param {AbortSignal} left fires when the user leaves the tab, whose writes carry on
   */
  constructor(table, left) {
    this.#table = table;
    this.#left = left;
    this.#pages = new RowPages(table);
    this.#find.oninput = () => this.#waitingLoads < 2 && this.#load();
    this.#find.onkeydown = (event) => {
      if (event.key === "ArrowDown") this.#enterGrid();
    };
  }

  catchUp() {
    const screen = this.#screen;
    const { version, description } = this.#table;
    // A lookup names no columns, and its rows may be newer than the description that named them.
    const shapeOf = (/** @type {{key: KeyColumns, columns: string[]}} */ { key, columns }) =>
      JSON.stringify([key, columns]);
    const behind = !screen || !description || screen.version < version || shapeOf(screen) !== shapeOf(description);
    if (this.#waitingLoads === 0 && (behind || this.#problem.hasChildNodes())) this.#load();
    else this.#markEdits();
  }

  /** A builder knows the edits, and the rows don't wait for it. After a failure, the next refresh tries again. */
  async #markEdits() {
    const screen = this.#screen;
    if (!screen || screen === this.#marked || this.#marking) return;
    this.#marking = true;
    const marks = await marksOf(
      this.#table,
      screen.rows.map((row) => keyOf(screen, row)),
    ).catch(() => null);
    this.#marking = false;
    if (!marks) return;
    this.#marked = screen;
    this.#grid.mark(marks);
    this.#markEdits();
  }

  /** @param {() => void} [change] what to do to the pages first */
  #load(change) {
    this.#waitingLoads++;
    return this.#loads(async () => {
      try {
        this.#pages.find(this.#find.value);
        change?.();
        const { description } = this.#table;
        this.#show(description && (await this.#pages.load(description)));
        fill(this.#problem);
      } catch (error) {
        if (!this.#table.failure) fill(this.#problem, errorNote(error));
        if (this.#pages.index > 0) this.#pages.turnTo(0);
      } finally {
        this.#waitingLoads--;
      }
    });
  }

  /** @param {import("./row-pages.js").Screen | null} screen */
  #show(screen) {
    this.#screen = screen;
    this.#toolbar.hidden = this.#grid.view.hidden = !screen;
    const notice = screen?.rows.length ? null : this.#emptyNotice(screen);
    if (this.#notice.textContent !== (notice?.textContent ?? "")) fill(this.#notice, notice);
    if (!screen) return;
    this.#grid.show(screen);
    labelOutdatedDrafts(this.#grid.draftArea, screen);
    this.#markEdits();
    this.#find.placeholder = screen.order
      ? "Find in any column"
      : `Find by ${this.#table.description?.match === "cidr" ? "address or range" : `whole ${keyColumnsOf(screen).join(",")}`}`;
    this.#caption.textContent = screen.caption;
    this.#previous.disabled = this.#pages.index === 0;
    this.#next.disabled = !screen.hasNext;
  }

  /** @param {import("./row-pages.js").Screen | null} screen */
  #emptyNotice(screen) {
    const { query } = this.#pages;
    const upload = mayWrite() && element("a", { href: this.#table.link("upload") }, "Upload a file");
    if (!screen) {
      return emptyState(
        "There is no such table",
        element("p", {}, "If it was dropped, its history can restore it."),
        upload,
      );
    }
    if (!query) return emptyState("No rows yet", upload);
    return emptyState(
      screen.order ? `No row holds “${brief(query)}”` : `No row has the key “${brief(query)}”`,
      !screen.order &&
        element(
          "p",
          {},
          `A table this large is searched by its whole key${this.#table.description?.match === "exact" ? ", and letter case counts" : ""}.`,
        ),
      mayWrite() && button("Add a row with this key", () => this.#draft(this.#find.value)),
    );
  }

  async #enterGrid() {
    const isInSight =
      this.#waitingLoads === 0 && this.#pages.query === this.#find.value && !this.#problem.hasChildNodes();
    if (!isInSight && !(await this.#grid.holdKeysUntil(this.#load()))) return;
    if (this.#screen?.rows.length && !this.#problem.hasChildNodes()) this.#grid.focus(this.#find.value);
    else this.#find.focus();
  }

  /** @param {number} step */
  async #turn(step) {
    await this.#load(() => {
      if (step < 0 || this.#screen?.hasNext) this.#pages.turnTo(this.#pages.index + step);
    });
    this.#sheet.scrollTop = 0;
  }

  /** @param {string} column */
  #sort(column) {
    const order = this.#screen?.order;
    this.#load(() => {
      this.#pages.order = { column, descending: order?.column === column && !order.descending };
      this.#pages.turnTo(0);
    });
  }

  /**
   * Runs an edit, then shows the rows as it left them.
   * @template Result
   * @param {string} what for the message if it fails, so that typed text isn't lost
   * @param {() => Promise<Result>} edit
   */
  async #write(what, edit) {
    this.#editsBegun++;
    dropUndo();
    const result = await guardAgainstLeaving(this.#writes(edit)).catch((error) => {
      const place = this.#left.aborted ? ` in ${this.#table.name}` : "";
      toastError(`${error instanceof OutcomeUnknown ? "Tried to" : "Couldn't"} ${what}${place}. ${messageOf(error)}`);
    });
    await this.#load();
    this.#table.refresh();
    return result;
  }

  /**
   * @param {string} text
   * @param {() => unknown} [undo] is offered only while the rows are in sight
   */
  #announce(text, undo) {
    if (this.#left.aborted) toastFrom(this.#table.name, text);
    else toast(text, undo);
  }

  /**
   * @param {string} key
   * @param {Row} seen
   * @param {string} column
   * @param {string} value
   * @param {() => ReturnType<typeof saveCell>} [save] another way to give the cell that value
   */
  async #save(key, seen, column, value, save = () => saveCell(this.#table, key, seen, column, value)) {
    this.#pages.keep(key);
    const turn = this.#editsBegun + 1;
    const saved = await this.#write(`save “${brief(value)}”`, save);
    if (!saved) return;
    const edited = { ...seen, [column]: value };
    const takeBack = async () => {
      const version = !saved.wasHeld && (await undoPatch(this.#table, key, column, value, saved.version));
      return version
        ? { version, replaced: value, wasHeld: true }
        : saveCell(this.#table, key, edited, column, saved.replaced);
    };
    const undo = () => this.#save(key, edited, column, saved.replaced, takeBack);
    this.#announce(`Saved as version ${saved.version}`, turn === this.#editsBegun ? undo : undefined);
  }

  /**
   * @param {string} key
   * @param {Row} seen
   */
  async #remove(key, seen) {
    const question = { title: "Delete this row?", table: this.#table, accept: "Delete", danger: true, unasked: true };
    if (!(await confirm(question, changesTable([{ key, before: seen, after: null }])))) return;
    const turn = this.#editsBegun + 1;
    const deleted = await this.#write(`delete ${brief(key)}`, () => deleteRow(this.#table, key, seen));
    if (!deleted) return;
    const { version, row, held } = deleted;
    const takeBack = async () =>
      (held && (await undoDeletion(this.#table, key, cellsOf(row, held), version))) ?? addRow(this.#table, key, row);
    const undo = () => this.#insert(key, takeBack, (undone) => undoneDeletionText(this.#table, key, undone));
    this.#announce(`Deleted in version ${version}`, turn === this.#editsBegun ? undo : undefined);
  }

  /** @param {string} key */
  #draft(key) {
    const area = this.#grid.draftArea;
    if (!this.#screen) return;
    area.querySelector(".draft:not(.unsaved, [aria-busy])")?.remove();
    const line = draftRow(
      this.#screen,
      typedKeyCells(this.#screen, key),
      (typed, row) => this.#insert(typed, () => addRow(this.#table, typed, row)),
      () => this.#draft(""),
      () => this.#add.focus(),
    );
    area.append(line);
    line.querySelector("textarea")?.focus();
  }

  /**
   * @param {string} key
   * @param {() => Promise<number | null>} add
   * @param {(version: number) => Promise<string>} report
   */
  async #insert(key, add, report = async (version) => `Added in version ${version}`) {
    // The reply leaves Find, the page and the focus alone, since the user may have gone on.
    this.#pages.expect(key);
    const version = await this.#write(`add ${brief(key)}`, add);
    if (!version) return false;
    this.#announce(await report(version));
    return true;
  }
}
