// A name may pass to another column. So every write that names columns asks here whether they are still those that its user saw.

import { brief } from "./format.js";

/**
 * The first of the names that no longer means its column.
 * @param {Description} description of that version or a later one
 * @param {Named} named
 */
export function lostName({ columns, columns_named_at: namedAt, replaced_at: replacedAt }, named) {
  const versions = new Map(columns.map((name, at) => [name, namedAt?.[at] ?? replacedAt]));
  return named.columns.find((name) => (versions.get(name) ?? Infinity) > named.version);
}

/**
 * What is found holds up to the description's version, so an edit that follows gives no later one as its `unchanged_since`.
 * @param {Description} description
 * @param {Named} named
 */
export function requireNames(description, named) {
  const lost = lostName(description, named);
  if (lost !== undefined)
    throw new Error(
      `The column ${brief(lost)} was renamed or removed meanwhile. Look at the columns, and begin again.`,
    );
  // Across a drop, nothing tells which column is which.
  if (named.columns.length > 0 && (description.restored_at ?? 0) > named.version)
    throw new Error("The table was restored or made anew meanwhile. Look at it, and try again.");
}

/**
 * @param {Seen} seen
 * @returns {Named}
 */
export const namesOf = ({ version, row }) => ({ version, columns: Object.keys(row) });
