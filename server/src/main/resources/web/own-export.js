// Recognises a table's export that was changed by hand. Its name holds the table and the version, but another tenant's
// export has the same. So the file must also be, for the most part, that version of this table.

import { ApiError } from "./api.js";
import { listEdits } from "./held-edits.js";
import { runUpload } from "./upload-run.js";

const EXPORTS_ITEM = "almanac.exports";
const REMEMBERED_EXPORTS = 200;

/** @typedef {import("./table.js").Table} Table */

/** @returns {{tenant: string, name: string, version: number}[]} */
const pastExports = () => JSON.parse(localStorage.getItem(EXPORTS_ITEM) ?? "[]");

/**
 * @param {Table} table
 * @param {number} version
 */
export function noteExport({ tenant, name }, version) {
  const all = [...pastExports(), { tenant, name, version }];
  localStorage.setItem(EXPORTS_ITEM, JSON.stringify(all.slice(-REMEMBERED_EXPORTS)));
}

/**
 * The version in the file's name, also once that is `prices.v455 (1).csv` or `prices.v455 edited.csv`. There is none if this
 * browser has saved another tenant's export under that name.
 * @param {Table} table
 * @param {File} file
 */
export function versionInName(table, file) {
  const [, name, digits] = /^(.*)\.v(\d+)/.exec(file.name) ?? [];
  const version = Number(digits);
  const isAnothers = pastExports().some(
    (past) => past.name === name && past.version === version && past.tenant !== table.tenant,
  );
  return table.description && name === table.name && version <= table.version && !isAnothers ? version : undefined;
}

/**
 * Whether at least half of that version's rows are in the file as they were.
 * @param {Table} table
 * @param {File} file
 * @param {string} format
 * @param {number} version
 */
export async function isMostly(table, file, format, version) {
  const options = { format, as_edits: true, base: version, dry_run: true };
  /** @type {{previous_rows?: number, changed?: number, removed?: number}} */
  const counts = await runUpload(table, file, options, () => {}, new AbortController().signal).catch(
    // A conflict with later edits has the counts too.
    (error) => (error instanceof ApiError ? Object(error.problem) : {}),
  );
  const { previous_rows = 0, changed = Infinity, removed = Infinity } = counts;
  return previous_rows >= 2 * (changed + removed);
}

/**
 * Only its user knows if a file that differs from an edit has changed that cell, or never had the edit.
 * @param {Table} table
 */
export async function mayHaveEdits(table) {
  try {
    const { edits } = await listEdits(table, false, null, 1);
    return edits.length > 0;
  } catch {
    return true;
  }
}
