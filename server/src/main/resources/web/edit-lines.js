// An edited row beside a file's, with a line for each column.

import { aside, element } from "./dom.js";
import { brief, briefPair, cellOf } from "./format.js";
import { keyColumnsOf } from "./keys.js";

/**
 * @typedef {import("./table.js").Table} Table
 * @typedef {Pick<HeldEdit, "key" | "row" | "file_row" | "columns">} Compared
 */

const keyColumns = (/** @type {Table} */ { description }) => (description ? keyColumnsOf(description) : []);

export const keyHeading = (/** @type {Table} */ table) => keyColumns(table).join(", ") || "Key";

/**
 * The cells are the key, the column, the edited value and the file's.
 * @param {Table} table
 * @param {Compared} edit
 * @param {Content[]} leading cells before those
 * @param {Content[]} trailing cells after them
 */
export function editLines(table, edit, leading = [], trailing = []) {
  const places = placesOf(edit, keyColumns(table));
  const spanning = (/** @type {Content} */ content) => element("td", { rowSpan: places.length }, content);
  const lines = places.map((place, index) =>
    element(
      "tr",
      {},
      index === 0 && [...leading, element("strong", {}, brief(edit.key))].map(spanning),
      place.map((content) => element("td", {}, content)),
      index === 0 && trailing.map(spanning),
    ),
  );
  return element("tbody", { key: edit.key }, lines);
}

/**
 * For each place that the edit holds: its name, the table's value and the file's.
 * @param {Compared} edit
 * @param {string[]} ofKey the key's columns
 * @returns {Content[][]}
 */
function placesOf({ row, file_row: fileRow, columns }, ofKey) {
  if (!row || columns.length === 0) {
    const cells = Object.entries(fileRow ?? {}).filter(([column]) => !ofKey.includes(column));
    const inFile = brief(cells.map(([, value]) => value).join(", ")) || aside(fileRow ? "present" : "no such row");
    return [[aside("whole row"), aside(row ? "present" : "deleted"), inFile]];
  }
  const wrapped = (/** @type {string} */ text) => element("span", "wrapped", text);
  return columns.map((column) => {
    const [own, inFile] = briefPair(cellOf(row, column), cellOf(fileRow ?? {}, column));
    return [column, wrapped(own), fileRow ? wrapped(inFile) : aside("no such row")];
  });
}
