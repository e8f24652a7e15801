// Decides which rows are on screen. A small table is held whole, so it can be sorted and filtered. A large one is
// paged in the store's order, searched by exact key, and kept current by looking up the keys on screen.

import { readPage } from "./api.js";
import { cellOf, count, number } from "./format.js";
import { distinctRows, isOwnRow, keyColumnsOf, keyOf } from "./keys.js";

const MAX_PAGE_ROWS = 100;
/** The time to lay a page out grows with its cells, so a wide table gets fewer rows. */
const MAX_PAGE_CELLS = 5000;
const SMALL_TABLE_ROWS = 1000;
const SMALL_TABLE_CELLS = 50_000;
const collator = new Intl.Collator(undefined, { numeric: true });

/**
 * @typedef {object} Screen
 * @property {number} version
 * @property {KeyColumns} key
 * @property {string[]} columns
 * @property {Row[]} rows
 * @property {string} caption
 * @property {boolean} hasNext
 * @property {Order | null} order null if the table is too large to sort
 *
 * @typedef {{column: string, descending: boolean}} Order
 */

/** Its methods must not overlap. */
export class RowPages {
  query = "";
  index = 0;
  /** @type {Order | null} */
  order = null;

  #table;
  #pageRows = MAX_PAGE_ROWS;
  /** @type {RowPage | null} */
  #whole = null;
  /** @type {RowPage | null} */
  #page = null;
  /** @type {(string | null)[]} by index */
  #cursors = [null];
  /** @type {string[]} rows that the user added, which lead a large table's page */
  #added = [];
  /** @type {Set<string>} rows that the user edited, which stay although they may no longer be what was looked for */
  #edited = new Set();

  /** @param {import("./table.js").Table} table */
  constructor(table) {
    this.#table = table;
  }

  /** @param {number} index */
  turnTo(index) {
    this.index = Math.max(0, index);
    this.#page = null;
    this.#added = [];
  }

  /** @param {string} query */
  find(query) {
    if (query === this.query) return;
    this.query = query;
    this.#edited.clear();
    this.turnTo(0);
  }

  /** @param {string} key of a row that the user edits */
  keep(key) {
    this.#edited.add(key);
  }

  /** @param {string} key of a row that the user is adding */
  expect(key) {
    this.keep(key);
    this.#added = [key, ...this.#added].slice(0, this.#pageRows);
  }

  /**
   * @param {Description} description
   * @returns {Promise<Screen>}
   */
  async load(description) {
    const { rows, columns } = description;
    this.#pageRows = Math.min(MAX_PAGE_ROWS, Math.ceil(MAX_PAGE_CELLS / columns.length));
    if (rows > SMALL_TABLE_ROWS || rows * columns.length > SMALL_TABLE_CELLS) {
      this.#whole = null;
    } else if (!this.#whole || this.#whole.version < this.#table.version) {
      this.#whole = await this.#list(null, SMALL_TABLE_ROWS);
    }
    if (this.#whole?.next_cursor === null) return this.#ofWhole(this.#whole, await this.#keysFound(description));
    return this.query ? this.#ofKey(description) : this.#ofPage(description);
  }

  /**
   * @param {string | null} cursor
   * @param {number} limit
   * @returns {Promise<RowPage>}
   */
  #list(cursor, limit) {
    return readPage(`${this.#table.path}/rows`, "rows", { cursor, limit });
  }

  /**
   * Only a lookup knows which range holds an address, or how a key of several columns may be written.
   * @param {Description} description
   */
  async #keysFound(description) {
    if (!this.query) return [];
    if (description.match === "exact" && keyColumnsOf(description).length === 1) return [this.query, this.query.trim()];
    return (await this.#ofKey(description)).rows.map((row) => keyOf(description, row));
  }

  /**
   * @param {RowPage} whole
   * @param {string[]} keysFound whose rows come first
   */
  #ofWhole({ version, key, columns, rows }, keysFound) {
    const order = this.order ?? { column: keyColumnsOf({ key })[0], descending: false };
    const text = this.query.toLowerCase();
    const isFound = (/** @type {Row} */ row) => keysFound.includes(keyOf({ key }, row));
    const isShown = (/** @type {Row} */ row) =>
      Object.values(row).some((cell) => cell.toLowerCase().includes(text)) || this.#edited.has(keyOf({ key }, row));
    const others = rows
      .filter((row) => isShown(row) && !isFound(row))
      .sort((a, b) => compareCells(cellOf(a, order.column), cellOf(b, order.column)) * (order.descending ? -1 : 1));
    const matches = [...rows.filter(isFound), ...others];
    const lastIndex = Math.max(0, Math.ceil(matches.length / this.#pageRows) - 1);
    this.index = Math.min(this.index, lastIndex);
    const shown = matches.slice(this.index * this.#pageRows, (this.index + 1) * this.#pageRows);
    const caption = this.#caption(shown.length, matches.length);
    return { version, key, columns, rows: shown, caption, hasNext: this.index < lastIndex, order };
  }

  /** @param {Description} description */
  async #ofKey({ key, columns }) {
    // A pasted key often has stray spaces, but a key may really have them too.
    const found = await this.#table.lookUp([...new Set([this.query, this.query.trim()])].filter(Boolean));
    const rows = distinctRows(
      { key },
      found.rows.filter((row) => row !== null),
    );
    return {
      version: found.version,
      key,
      columns,
      rows,
      caption: count(rows.length, "row"),
      hasNext: false,
      order: null,
    };
  }

  /**
   * @param {Description} description
   * @returns {Promise<Screen>}
   */
  async #ofPage(description) {
    if (this.index >= this.#cursors.length) this.index = 0;
    const listedBefore = this.#page !== null;
    this.#page ??= await this.#list(this.#cursors[this.index], this.#pageRows);
    let { version, rows } = this.#page;
    const { key, next_cursor: next } = this.#page;
    this.#cursors = [...this.#cursors.slice(0, this.index + 1), next];
    const keys = [...new Set([...this.#added, ...rows.map((row) => keyOf({ key }, row))])];
    if (keys.length > 0 && (version < this.#table.version || this.#added.length > 0)) {
      const current = await this.#table.lookUp(keys);
      version = current.version;
      rows = current.rows.flatMap((row, index) => (row && isOwnRow(description, keys[index], row) ? [row] : []));
    }
    // Most keys are gone, so an upload has replaced them.
    if (rows.length < keys.length / 2 && (listedBefore || this.index > 0)) {
      this.turnTo(0);
      return this.#ofPage(description);
    }
    const caption = `Page ${number(this.index + 1)} of about ${number(Math.ceil(description.rows / this.#pageRows))}, unsorted`;
    return {
      version,
      key: description.key,
      columns: description.columns,
      rows,
      caption,
      hasNext: next !== null,
      order: null,
    };
  }

  /**
   * @param {number} shown
   * @param {number} total
   */
  #caption(shown, total) {
    const start = this.index * this.#pageRows;
    return shown === total ? count(total, "row") : `${number(start + 1)}–${number(start + shown)} of ${number(total)}`;
  }
}

/**
 * @param {string} a
 * @param {string} b
 */
function compareCells(a, b) {
  // The collator alone would put 9.5 before 9.25.
  return Number(a) - Number(b) || collator.compare(a, b);
}
