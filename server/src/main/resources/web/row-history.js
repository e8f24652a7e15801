// One row's changes, newest first, with who made each.

import { hasCode, read } from "./api.js";
import { columnChangeText } from "./column-changes.js";
import { actionBadge } from "./commit-report.js";
import { inform } from "./dialogs.js";
import { actions, aside, badge, button, element, plainTable, remark, tableRow, whenLoaded } from "./dom.js";
import { authorOf, brief, time } from "./format.js";
import { Latest } from "./latest.js";

const VERSIONS_PER_READ = 256;
const READS_PER_STRETCH = 20;
const CHANGES_PER_STRETCH = 100;

/**
 * @typedef {import("./table.js").Table} Table
 * @typedef {Authored & {version: number, op: string, key: string | null, row: Row | null, time: string, commit?: Commit}} Change
 * @typedef {{changes: Change[], after: number, isWhole: boolean}} Found what came after that version
 */

/** @type {Record<string, string>} */
const WORDS = {
  put: "saved",
  patch: "saved",
  delete: "deleted",
  clear: "edits cleared",
};

/**
 * @param {Table} table
 * @param {string} key
 */
export function showRowHistory(table, key) {
  /** @type {Latest<Found>} */
  const found = new Latest();
  const load = (/** @type {Found} */ soFar) => found.load(() => furtherBack(table, key, soFar));
  load({ changes: [], after: table.version, isWhole: false });
  const line = (/** @type {Change} */ change, /** @type {number} */ index) =>
    tableRow(
      index,
      `${change.version}`,
      change.commit ? actionBadge(change.commit) : badge(WORDS[change.op] ?? change.op, "plain"),
      change.key === null
        ? aside((change.commit && brief(columnChangeText(change.commit))) || "may have changed it")
        : element("span", "wrapped", cellsOf(change.row)),
      time(change.time),
      authorOf(change),
    );
  inform(`History of ${brief(key)}`, () =>
    whenLoaded(found, (soFar) => [
      soFar.changes.length > 0 && plainTable(["Version", "Change", "Row", "Time", "By"], soFar.changes.map(line)),
      remark(soFar.isWhole ? "The history has nothing earlier." : `That is all since version ${soFar.after}.`),
      !soFar.isWhole && actions(button("Look further back", () => load(soFar), { disabled: found.isLoading })),
    ]),
  );
}

const cellsOf = (/** @type {Row | null} */ row) =>
  Object.entries(row ?? {})
    .map(([column, value]) => `${column}: ${brief(value)}`)
    .join(", ");

/**
 * Changes are listed only forward, so it reads a window of versions at a time.
 * @param {Table} table
 * @param {string} key
 * @param {Found} soFar
 * @returns {Promise<Found>}
 */
async function furtherBack(table, key, soFar) {
  let { changes, after } = soFar;
  const enough = changes.length + CHANGES_PER_STRETCH;
  let width = VERSIONS_PER_READ;
  for (let reads = 0; after > 0 && width > 0 && reads < READS_PER_STRETCH && changes.length < enough; reads++) {
    const start = Math.max(0, after - width);
    try {
      changes = [...changes, ...(await between(table, key, start, after)).reverse()];
      after = start;
    } catch (error) {
      if (!hasCode(error, "version_expired")) throw error;
      // The history ends somewhere in this window.
      width = Math.floor((after - start) / 2);
    }
  }
  // A change of all rows has only its kind, so a merge would pass for an upload, and an undo for a restore.
  const unnamed = changes.filter((change) => change.key === null && !change.commit);
  const commits = unnamed.length > 0 ? await table.commitsAfter(unnamed[unnamed.length - 1].version - 1) : [];
  for (const change of unnamed) change.commit = commits.find(({ version }) => version === change.version);
  return { changes, after, isWhole: after === 0 || width === 0 };
}

/**
 * @param {Table} table
 * @param {string} key
 * @param {number} start
 * @param {number} end
 */
async function between(table, key, start, end) {
  /** @type {Change[]} */
  const changes = [];
  for (let after = start; after < end; ) {
    const page = await read(`${table.path}/changes`, { query: { key, after, limit: end - after } });
    // The limit counts changes, so a page may run on past the window.
    changes.push(...page.changes.filter((/** @type {Change} */ { version }) => version <= end));
    after = page.version;
  }
  return changes;
}
