// A name may pass to another column. So every write that names columns asks here whether they are still those that its user saw.

import { hasCode } from "./api.js";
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
 * What is found holds up to the description's version, so a write that follows gives its `columns_tag` as `if_columns`,
 * or no later version as its `unchanged_since`.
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
 * Whether a write was refused for its `if_columns`, so that its names are to be checked again.
 * @param {import("./table.js").Table} table
 * @param {Description} checked
 * @param {unknown} error
 */
export async function haveColumnsChanged(table, checked, error) {
  return hasCode(error, "conflict") && (await table.described()).columns_tag !== checked.columns_tag;
}

/**
 * @param {Seen} seen
 * @returns {Named}
 */
export const namesOf = ({ version, row }) => ({ version, columns: Object.keys(row) });
