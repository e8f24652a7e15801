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
  if (lost === undefined) return;
  throw new Error(
    `The column ${brief(lost)} was renamed or removed meanwhile, or a restore came. Look at the columns first.`,
  );
}

/**
 * @param {Seen} seen
 * @returns {Named}
 */
export const namesOf = ({ version, row }) => ({ version, columns: Object.keys(row) });
