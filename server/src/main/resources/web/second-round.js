// An export that is saved as edits a second time. A cell that has its exported value counts as untouched, so one that
// its user has changed back would keep the first round's value. Only they know which they meant.

import { hasCode } from "./api.js";
import { changesTable, differs } from "./changes.js";
import { actions, button, notice, paragraph, remark } from "./dom.js";
import { listFates } from "./edits-report.js";
import { cellOf, cellsOf, count, number } from "./format.js";
import { app } from "./store.js";
import { runUpload } from "./upload-run.js";

const PAGE_ITEMS = 1000;
const KEYS_PER_LOOKUP = 100;
const MAX_SHOWN = 20;

/** These judge a whole file, though only its changes are saved. */
const OF_WHOLE_FILES = [
  "rule_violation",
  "too_few_rows",
  "too_many_removed",
  "empty_upload",
  "schema_mismatch",
  "conflict",
];

/** @typedef {import("./table.js").Table} Table */

/**
 * The versions in which this token has saved changes to that export.
 * @param {Table} table
 * @param {number} base
 * @param {AbortSignal} cancelled
 */
async function earlierRounds(table, base, cancelled) {
  const versions = [];
  /** @type {string | null} */
  let cursor = null;
  do {
    cancelled.throwIfAborted();
    const { commits, next_cursor: next } = await table.history(cursor, PAGE_ITEMS);
    const later = commits.filter(({ version }) => version > base);
    for (const { version, kind, upload, token } of later) {
      if (kind === "edit" && upload && token === app.grant?.token && (await table.resultOf(upload))?.base === base)
        versions.push(version);
    }
    cursor = later.length === commits.length ? next : null;
  } while (cursor);
  return versions;
}

/**
 * The edited rows in which the file differs from the table. Only a preview in which the file wins lists them all, and it
 * wins if it is declared to be made from the present version.
 * @param {Table} table
 * @param {File} file
 * @param {Query} options
 * @param {AbortSignal} cancelled
 */
async function contradicted(table, file, options, cancelled) {
  const asWhole = { as_edits: null, base: table.version, on_conflict: "rebase", dry_run: true };
  const unguarded = { overwrite_edits: true, allow_shrink: true, allow_empty: true, allow_schema_change: true };
  const dryRun = { ...options, ...asWhole, ...(app.grant?.access !== "edit" && unguarded) };
  const { upload, base: version } = await runUpload(table, file, dryRun, () => {}, cancelled);
  /** @type {RowChange[]} */
  const rows = [];
  /** @type {string | null} */
  let cursor = null;
  do {
    const page = await listFates(table, upload, cursor, PAGE_ITEMS);
    rows.push(...page.edits.filter(({ kind }) => kind === "overwritten"));
    cursor = page.next_cursor;
  } while (cursor);
  return { version, rows };
}

/**
 * The same for the rows that those rounds saved, from a preview that shows all of the file's changes.
 * @param {Table} table
 * @param {number[]} rounds
 * @param {Preview} preview
 */
async function sampled(table, rounds, { base, version, samples }) {
  /** @type {Set<string>} */
  const saved = new Set();
  for (const round of rounds) for (const { key } of await table.changesIn(round)) saved.add(key);
  const changed = new Map(samples.map(({ key, after }) => [key, after]));
  /** @type {RowChange[]} */
  const rows = [];
  for (const left = [...saved]; left.length > 0; ) {
    const keys = left.splice(0, KEYS_PER_LOOKUP);
    const [present, exported] = await Promise.all([version, base].map((at) => table.rowsAt(at, keys)));
    for (const [at, key] of keys.entries())
      rows.push({ key, before: present[at], after: changed.has(key) ? (changed.get(key) ?? null) : exported[at] });
  }
  return { version, rows };
}

/**
 * @param {RowChange} inFile from the table's row to the file's
 * @param {Row | null} exported
 * @param {Row | null} was before the earlier round
 * @param {Row | null} became
 * @returns {RowChange | null} the part of it that takes that round back
 */
function takenBack({ key, before, after }, exported, was, became) {
  if (!before || !after || !exported || !was || !became) {
    const isBack = !was !== !became && !before === !became && !after === !exported && !before !== !after;
    return isBack ? { key, before, after } : null;
  }
  const columns = Object.keys(after).filter((name) => {
    const saved = cellOf(became, name);
    return saved !== cellOf(was, name) && saved === cellOf(before, name) && after[name] === cellOf(exported, name);
  });
  const back = { ...before, ...cellsOf(after, columns) };
  return differs(before, back) ? { key, before, after: back } : null;
}

/**
 * @param {Table} table
 * @param {File} file
 * @param {Query} options those that save it as edits
 * @param {Preview} preview
 * @param {AbortSignal} cancelled
 * @returns {Promise<{version: number, changes: RowChange[]} | "unknown" | null>} null if it has nothing as it was before an earlier round
 */
export async function changedBack(table, file, options, preview, cancelled) {
  const base = Number(options.base);
  const rounds = await earlierRounds(table, base, cancelled);
  if (rounds.length === 0) return null;
  const compared =
    preview.samples.length === preview.added + preview.changed + preview.removed
      ? await sampled(table, rounds, preview)
      : await contradicted(table, file, options, cancelled).catch((error) => {
          if (!OF_WHOLE_FILES.some((code) => hasCode(error, code))) throw error;
        });
  if (!compared) return "unknown";
  const { version, rows } = compared;
  const changes = [];
  for (let start = 0; start < rows.length; start += KEYS_PER_LOOKUP) {
    cancelled.throwIfAborted();
    const some = rows.slice(start, start + KEYS_PER_LOOKUP);
    const keys = some.map(({ key }) => key);
    const exported = await table.rowsAt(base, keys);
    const spans = await Promise.all(
      rounds.map((at) => Promise.all([at - 1, at].map((end) => table.rowsAt(end, keys)))),
    );
    for (const [at, row] of some.entries()) {
      const found = spans.flatMap(([was, became]) => takenBack(row, exported[at], was[at], became[at]) ?? []);
      if (found.length > 0) changes.push(found.reduce(together));
    }
  }
  return changes.length > 0 ? { version, changes } : null;
}

/**
 * @param {RowChange} first
 * @param {RowChange} second of the same row
 */
function together(first, second) {
  return { ...first, after: first.after && { ...first.after, ...changedCells(second) } };
}

/** @param {RowChange} change */
function changedCells({ before, after }) {
  return Object.fromEntries(Object.entries(after ?? {}).filter(([name, cell]) => cell !== cellOf(before ?? {}, name)));
}

/**
 * @param {Table} table
 * @param {{version: number, changes: RowChange[]}} found
 */
export async function changeBack(table, { version, changes }) {
  for (let start = 0; start < changes.length; start += PAGE_ITEMS) {
    const edits = changes.slice(start, start + PAGE_ITEMS).map((change) => ({
      key: change.key,
      unchanged_since: version,
      op: !change.after ? "delete" : change.before ? "patch" : "put",
      row: change.after ? (change.before ? changedCells(change) : change.after) : undefined,
    }));
    await table.commit("POST", "/edits", { body: { edits } });
  }
  return true;
}

export function uncomparedWarning() {
  return notice(
    "warn",
    "Changes to this export were saved before",
    paragraph("A cell that you have changed back keeps what was saved. Change such cells in a new export."),
  );
}

/**
 * @param {RowChange[]} changes
 * @param {{yes: () => unknown, no: () => unknown}} answers
 */
export function secondRoundQuestion(changes, { yes, no }) {
  return notice(
    "warn",
    `Did you change ${count(changes.length, "row")} back?`,
    paragraph("Changes to this export were saved before. This file has these as they were exported."),
    changesTable(changes.slice(0, MAX_SHOWN)),
    changes.length > MAX_SHOWN && remark(`These are ${number(MAX_SHOWN)} of them.`),
    actions(button("No, keep what was saved", no), button("Yes, change them back now", yes)),
  );
}
