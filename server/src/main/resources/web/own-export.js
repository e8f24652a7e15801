// Signs that a file was made from one of its table's exports. None is proof: people rename files and pass them on, and
// another tenant's export has the same name. So they only help the user to answer.

import { differs } from "./changes.js";

const EXPORTS_ITEM = "almanac.exports";
const REMEMBERED_EXPORTS = 200;
const SEARCHED_COMMITS = 1000;
const COMPARED_UPLOADS = 3;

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
 * The versions that this browser has exported.
 * @param {Table} table
 */
export function exportedHere({ tenant, name, version: latest }) {
  return pastExports()
    .filter((past) => past.tenant === tenant && past.name === name && past.version <= latest)
    .map(({ version }) => version);
}

/**
 * The version in the file's name, also once that is `prices.v455 (1).csv` or `prices.v455 edited.csv`.
 * @param {Table} table
 * @param {File} file
 */
export function versionInName(table, file) {
  const [, name, digits] = /^(.*)\.v(\d+)/.exec(file.name) ?? [];
  const version = Number(digits);
  return table.description && name === table.name && version <= table.version ? version : undefined;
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
