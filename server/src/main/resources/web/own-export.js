// Signs that a file was made from one of its table's exports. None is proof: people rename files, and another tenant's
// export has the same name. So the page asks wherever a wrong guess would cost something.

import { ApiError } from "./api.js";
import { differs } from "./changes.js";
import { listEdits } from "./held-edits.js";
import { runUpload } from "./upload-run.js";

const EXPORTS_ITEM = "almanac.exports";
const REMEMBERED_EXPORTS = 200;
const REMEMBERED_MILLIS = 30 * 86_400_000;
const SEARCHED_COMMITS = 1000;
const COMPARED_UPLOADS = 3;

/** @typedef {import("./table.js").Table} Table */

/** @returns {{tenant: string, name: string, version: number, at?: number}[]} */
const pastExports = () => JSON.parse(localStorage.getItem(EXPORTS_ITEM) ?? "[]");

/**
 * @param {Table} table
 * @param {number} version
 */
export function noteExport({ tenant, name }, version) {
  const all = [...pastExports(), { tenant, name, version, at: Date.now() }];
  localStorage.setItem(EXPORTS_ITEM, JSON.stringify(all.slice(-REMEMBERED_EXPORTS)));
}

/**
 * The versions that this browser has exported lately, or that the table still has.
 * @param {Table} table
 */
export function exportedHere({ tenant, name, version: latest, description }) {
  const versions = pastExports()
    .filter((past) => past.tenant === tenant && past.name === name && past.version <= latest)
    .filter(
      ({ version, at = 0 }) => at > Date.now() - REMEMBERED_MILLIS || version >= (description?.oldest_version ?? 0),
    )
    .map(({ version }) => version);
  return [...new Set(versions)];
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
 * @param {AbortSignal} cancelled
 */
export async function isMostly(table, file, format, version, cancelled) {
  const options = { format, as_edits: true, base: version, dry_run: true };
  /** @type {{previous_rows?: number, changed?: number, removed?: number}} */
  const counts = await runUpload(table, file, options, () => {}, cancelled).catch(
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

/**
 * A recent upload whose changes a file would take back, going by its preview's samples. This needs no name, and finds
 * an export that was made elsewhere.
 * @param {Table} table
 * @param {Preview} preview
 */
export async function uploadTakenBack(table, { samples, created, mode }) {
  if (created || mode === "edits" || samples.length === 0) return undefined;
  const keys = samples.map(({ key }) => key);
  const { commits } = await table.history(null, SEARCHED_COMMITS);
  const uploads = commits.filter(
    ({ kind, version }) => kind === "replace" && version > (table.description?.oldest_version ?? 0),
  );
  for (const commit of uploads.slice(0, COMPARED_UPLOADS)) {
    const [was, became] = await Promise.all([commit.version - 1, commit.version].map((at) => table.rowsAt(at, keys)));
    const rows = samples.filter(({ after }, at) => differs(was[at], became[at]) && !differs(was[at], after));
    if (rows.length > 0) return { commit, keys: rows.map(({ key }) => key) };
  }
  return undefined;
}
