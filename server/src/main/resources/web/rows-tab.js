// The Rows tab: joins the grid to the table's pages and to its edits.

import { changesTable } from "./changes.js";
import { confirm } from "./dialogs.js";
import { actions, button, element, emptyState, errorNote, pager, paragraph } from "./dom.js";
import { Drafts } from "./draft-row.js";
import { afterWaiting, focusOn } from "./focus.js";
import { brief } from "./format.js";
import { form, input } from "./forms.js";
import { Grid } from "./grid.js";
import { marksOf } from "./held-edits.js";
import { keyColumnsOf, keyOf, typedKeyCells } from "./keys.js";
import { Latest } from "./latest.js";
import { meansItsSpaces } from "./row-edits.js";
import { MAX_PAGE_ROWS, readScreen } from "./row-pages.js";
import { READS_PER_STRETCH, searchedPart } from "./row-search.js";
import { RowWrites } from "./row-writes.js";
import { mayEdit } from "./session.js";
import { state } from "./store.js";
import { messageOf } from "./words.js";

/** @typedef {import("./row-pages.js").Screen} Screen */

export class RowsTab {
  #table;
  #wanted = state(
    /** @type {import("./row-pages.js").Wanted} */ ({
      query: "",
      index: 0,
      order: null,
      added: [],
      edited: [],
      reads: 0,
    }),
  );
  /** @type {Latest<Screen>} */
  #screen = new Latest((screen) => {
    this.#wanted.index = screen.index;
    this.#grid.show(screen);
    this.#markEdits();
  });
  /** @type {Latest<{of: Screen, marks: Map<string, EditMark>}>} */
  #marks = new Latest(() => this.#markEdits());
  #grid;
  #drafts;

  /**
   * @param {import("./table.js").Table} table
   * @param {AbortSignal} left fires when the user leaves the tab
   */
  constructor(table, left) {
    this.#table = table;
    const writes = new RowWrites(table, left, this);
    const question = { title: "Delete this row?", table, accept: "Delete", danger: true, wary: true };
    this.#grid = new Grid(
      {
        save: (key, seen, column, value) => writes.save(key, seen, column, value),
        mayRemove: (key, seen) => confirm(question, () => changesTable([{ key, before: seen.row, after: null }])),
        remove: (key, seen) => writes.remove(key, seen),
        sort: (column) => this.#sort(column),
      },
      mayEdit(),
    );
    this.#drafts = new Drafts(
      async (shape, row) =>
        (await meansItsSpaces(table, shape, row)) && writes.add(keyOf(shape, row), { version: shape.version, row }),
      () => this.#grid.shape,
    );
    table.watch(() => this.#catchUp(), left);
  }

  typing() {
    return this.#drafts.typing() ?? (this.#grid.editor?.text.isChanged() ? "unsaved" : undefined);
  }

  #catchUp() {
    const { value: screen, isLoading, failure } = this.#screen;
    const { version, description } = this.#table;
    // A lookup names no columns, and its rows may be newer than the description that named them.
    const shapeOf = (/** @type {{key: KeyColumns, columns: string[]}} */ { key, columns }) =>
      JSON.stringify([key, columns]);
    const isBehind = !screen || !description || screen.version < version || shapeOf(screen) !== shapeOf(description);
    if (!isLoading && (isBehind || failure || screen.unlisted)) this.load(screen?.unlisted ? null : screen);
    else this.#markEdits();
  }

  /** @param {Screen | null} [shown] null to read everything anew */
  async load(shown = this.#screen.value) {
    const { description } = this.#table;
    if (description)
      await this.#screen.load((outdated) => readScreen(this.#table, description, { ...this.#wanted }, shown, outdated));
  }

  /** A builder knows the edits, and the rows don't wait for it. After a failure, the next refresh tries again. */
  #markEdits() {
    const screen = this.#screen.value;
    if (!screen || screen === this.#marks.value?.of || this.#marks.isLoading) return;
    const keys = screen.rows.map((row) => keyOf(screen, row));
    this.#marks.load(async () => ({ of: screen, marks: await marksOf(this.#table, keys) }));
  }

  /** @param {Partial<import("./row-pages.js").Wanted>} change */
  #want(change) {
    Object.assign(this.#wanted, { index: 0, added: [] }, change);
    this.load();
  }

  /**
   * Keeps a row that the user writes in sight.
   * @param {string} key
   * @param {boolean} isNew
   */
  keep(key, isNew) {
    const wanted = this.#wanted;
    wanted.edited = [...new Set([...wanted.edited, key])];
    if (isNew) wanted.added = [key, ...wanted.added].slice(0, MAX_PAGE_ROWS);
  }

  /** @param {number} step */
  mayTurn(step) {
    return step < 0 ? this.#wanted.index > 0 : Boolean(this.#screen.value?.hasNext);
  }

  /** @param {number} step */
  turn(step) {
    this.#want({ index: this.#wanted.index + step });
    document.querySelector(".rows-tab .sheet")?.scrollTo({ top: 0 });
  }

  /** @param {string} column */
  #sort(column) {
    const order = this.#screen.value?.order;
    this.#want({ order: { column, descending: order?.column === column && !order.descending } });
  }

  #enterGrid() {
    const screen = this.#screen;
    const enter = () => {
      if (screen.value?.rows.length && !screen.failure) this.#grid.enter(this.#wanted.query);
      else focusOn("[name=query]");
    };
    if (!screen.isLoading && !screen.failure && screen.value?.query === this.#wanted.query) return enter();
    this.#grid.holdKeys();
    afterWaiting(this.load(), enter);
  }

  draw() {
    const table = this.#table;
    const { value: screen, failure } = this.#screen;
    if (!table.description && table.failure && !this.typing()) return null;
    // What is being typed stays, since the table may come back.
    if (!table.description && !this.typing())
      return emptyState(
        "There is no such table",
        paragraph("If it was dropped, its history can restore it."),
        this.#uploadLink(),
      );
    return element(
      "div",
      { key: "rows", class: "stack rows-tab" },
      this.#toolbar(screen),
      errorNote(!table.failure && failure),
      Boolean(screen?.unlisted) &&
        element(
          "p",
          "note warn",
          `The rows can't be listed just now, but a whole key still finds its row. ${messageOf(screen?.unlisted)}`,
        ),
      element(
        "div",
        "sheet",
        this.#grid.draw(this.#drafts.draw(), this.#marks.value?.marks),
        screen?.rows.length === 0 && this.#noRows(screen),
      ),
    );
  }

  /** @param {Screen | undefined} screen */
  #toolbar(screen) {
    const { description } = this.#table;
    const byKey =
      description?.match === "cidr"
        ? "address or range"
        : `whole ${keyColumnsOf(description ?? { key: "key" }).join(",")}`;
    return form(
      () => this.#enterGrid(),
      { class: "toolbar", onInput: () => this.#want({ edited: [], reads: 0 }) },
      input(this.#wanted, "query", {
        type: "search",
        "aria-label": "Find",
        "aria-keyshortcuts": "/",
        placeholder: screen?.unlisted ? `Find by ${byKey}` : "Find in any column",
        onKeyDown: ({ key }) => key === "ArrowDown" && this.#enterGrid(),
      }),
      actions(
        element(
          "span",
          "muted",
          screen?.query === this.#wanted.query ? screen.caption : !this.#screen.failure && "Loading…",
        ),
        screen?.query && !screen.unlisted && !isAllSearched(screen) && this.#searchButton(screen),
        pager(this),
        mayEdit() &&
          button("Add row", () => screen && this.#drafts.begin(screen, []), {
            class: "primary add-row",
            "aria-keyshortcuts": "n",
            disabled: !screen,
          }),
      ),
    );
  }

  /** @param {Screen} screen */
  #searchButton({ search, index }) {
    // Each press goes as far again as all before it.
    const reads = Math.max(READS_PER_STRETCH, 2 * (search?.reads ?? 0));
    const isSearching = this.#screen.isLoading && this.#wanted.reads === reads;
    const label = isSearching ? "Searching…" : search ? "Search further" : "Search all columns";
    return button(label, () => this.#want({ index, reads }), {
      key: "search",
      disabled: isSearching || this.mayTurn(1),
    });
  }

  #uploadLink() {
    return mayEdit() && element("a", { href: this.#table.link("upload") }, "Upload a file");
  }

  /** @param {Screen} screen */
  #noRows(screen) {
    const { query, search, unlisted } = screen;
    if (!query) return unlisted ? null : emptyState("No rows yet", this.#uploadLink());
    const none = search?.cursor ? `No row in ${searchedPart(search)}` : "No row";
    return emptyState(
      `${none} ${unlisted ? "has the key" : "holds"} “${brief(query)}”`,
      search?.cursor && paragraph("No row at all has it as its key."),
      mayEdit() &&
        button("Add a row with this key", () => this.#drafts.begin(screen, typedKeyCells(screen, this.#wanted.query))),
    );
  }
}

const isAllSearched = (/** @type {Screen} */ { whole, search }) => Boolean(whole) || search?.cursor === null;
