// An export that is saved as edits a second time. A cell that has its exported value counts as untouched, so one that
// its user has changed back would keep the first round's value. Only they know which they meant.

import { changesTable, differs, tally } from "./changes.js";
import { actions, button, notice, paragraph, remark } from "./dom.js";
import { listFates } from "./edits-report.js";
import { cellOf, cellsOf, count, number } from "./format.js";
import { lostName } from "./names.js";
import { app } from "./store.js";

const PAGE_ITEMS = 1000;
const KEYS_PER_LOOKUP = 100;
const MAX_SHOWN = 20;

/** @typedef {import("./table.js").Table} Table */

/**
 * The versions in which this token has saved changes to that export.
 * @param {Table} table
 * @param {number} base
 * @param {AbortSignal} cancelled
 */
async function earlierRounds(table, base, cancelled) {
  const versions = [];
  for (const { version, kind, upload, token } of await table.commitsAfter(base, cancelled)) {
    if (kind === "edit" && upload && token === app.grant?.token && (await table.resultOf(upload))?.base === base)
      versions.push(version);
  }
  return versions;
}

/**
 * The file's changes to the export, in the rows that the table has changed too.
 * @param {Table} table
 * @param {Preview} preview
 * @param {AbortSignal} cancelled
 */
async function changedByBoth(table, { upload }, cancelled) {
  /** @type {RowChange[]} */
  const rows = [];
  /** @type {string | null} */
  let cursor = null;
  do {
    cancelled.throwIfAborted();
    const page = await listFates(table, upload, cursor, PAGE_ITEMS);
    rows.push(...page.edits);
    cursor = page.next_cursor;
  } while (cursor);
  return rows;
}

/**
 * @param {Table} table
 * @param {number} version
 * @param {{key: string}[]} wanted
 * @param {AbortSignal} [cancelled]
 */
async function allRowsAt(table, version, wanted, cancelled) {
  const rows = [];
  for (const keys = wanted.map(({ key }) => key); keys.length > 0; ) {
    cancelled?.throwIfAborted();
    rows.push(...(await table.rowsAt(version, keys.splice(0, KEYS_PER_LOOKUP))));
  }
  return rows;
}

/**
 * Whether rows of an earlier version can be compared with the table's by name.
 * @param {Description} description
 * @param {number} version
 * @param {(Row | null)[]} rows
 */
function havePresentNames(description, version, rows) {
  return lostName(description, { version, columns: Object.keys(rows.find(Boolean) ?? {}) }) === undefined;
}

/**
 * The cluster compares the file with its export. This leaves out what the table has already, such as an earlier round.
 * @param {Table} table
 * @param {Preview} preview
 * @param {AbortSignal} cancelled
 * @returns {Promise<Preview>}
 */
export async function againstTable(table, preview, cancelled) {
  if (preview.version <= preview.base) return preview;
  const inFile = await changedByBoth(table, preview, cancelled);
  const sent = inFile.map(({ after }) => after);
  if (!havePresentNames(await table.described(preview.version), preview.base, sent)) return preview;
  const present = await allRowsAt(table, preview.version, inFile, cancelled);
  const inTable = inFile
    .map((change, at) => {
      const before = present[at];
      const after = before && change.after ? { ...before, ...changedCells(change) } : change.after;
      return { key: change.key, before, after };
    })
    .filter(({ before, after }) => differs(before, after));
  const [counted, real] = [tally(inFile), tally(inTable)];
  const overtaken = new Set(inFile.map(({ key }) => key));
  return {
    ...preview,
    added: preview.added - counted.added + real.added,
    changed: preview.changed - counted.changed + real.changed,
    removed: preview.removed - counted.removed + real.removed,
    samples: [...preview.samples.filter(({ key }) => !overtaken.has(key)), ...inTable.slice(0, MAX_SHOWN)],
  };
}

/**
 * What a saved export has changed in the table.
 * @param {Table} table
 * @param {UploadResult} result
 * @returns {Promise<FileChanges>}
 */
export async function savedChanges(table, result) {
  if (result.base >= result.version - 1) return result;
  const written = await table.changesIn(result.version);
  const earlier = await allRowsAt(table, result.version - 1, written);
  const changes = written.map(({ key, row }, at) => ({ key, before: earlier[at], after: row }));
  return tally(changes.filter(({ before, after }) => differs(before, after)));
}

/**
 * The rows that those rounds saved, from the table's to the file's.
 * @param {Table} table
 * @param {number[]} rounds
 * @param {Preview} preview
 * @param {AbortSignal} cancelled
 */
async function savedRows(table, rounds, preview, cancelled) {
  const { base, version } = preview;
  const changed = new Map((await changedByBoth(table, preview, cancelled)).map(({ key, after }) => [key, after]));
  /** @type {Set<string>} */
  const saved = new Set();
  for (const round of rounds) for (const { key } of await table.changesIn(round)) saved.add(key);
  /** @type {RowChange[]} */
  const rows = [];
  for (const left = [...saved]; left.length > 0; ) {
    cancelled.throwIfAborted();
    const keys = left.splice(0, KEYS_PER_LOOKUP);
    const [present, exported] = await Promise.all([version, base].map((at) => table.rowsAt(at, keys)));
    for (const [at, key] of keys.entries())
      rows.push({ key, before: present[at], after: changed.has(key) ? (changed.get(key) ?? null) : exported[at] });
  }
  return rows.filter(({ before, after }) => differs(before, after));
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
 * @param {Preview} preview
 * @param {AbortSignal} cancelled
 * @returns {Promise<{version: number, changes: RowChange[]} | null>} null if it has nothing as it was before an earlier round
 */
export async function changedBack(table, preview, cancelled) {
  const { base, version } = preview;
  const rounds = await earlierRounds(table, base, cancelled);
  if (rounds.length === 0) return null;
  const rows = await savedRows(table, rounds, preview, cancelled);
  const description = await table.described(version);
  const changes = [];
  for (let start = 0; start < rows.length; start += KEYS_PER_LOOKUP) {
    cancelled.throwIfAborted();
    const some = rows.slice(start, start + KEYS_PER_LOOKUP);
    const keys = some.map(({ key }) => key);
    const exported = await table.rowsAt(base, keys);
    const spans = await Promise.all(
      rounds.map((at) => Promise.all([at - 1, at].map((end) => table.rowsAt(end, keys)))),
    );
    const fit = (/** @type {number} */ at, /** @type {(Row | null)[]} */ those) =>
      havePresentNames(description, at, those);
    const spansFit = spans.every(([was, became], at) => fit(rounds[at] - 1, was) && fit(rounds[at], became));
    if (!fit(base, exported) || !spansFit) return null;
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
      op: !change.after ? "delete" : change.before ? "patch" : "put",
      row: change.after ? (change.before ? changedCells(change) : change.after) : undefined,
    }));
    await table.edit(edits, version);
  }
  return true;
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
