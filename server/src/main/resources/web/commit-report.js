// What one commit did to the rows, with their values before and after.

import { hasCode, read } from "./api.js";
import { changesTable, differs, tally } from "./changes.js";
import { inform } from "./dialogs.js";
import { badge, remark, whenLoaded } from "./dom.js";
import { editsReport } from "./edits-report.js";
import { count } from "./format.js";
import { rowsByKey } from "./keys.js";
import { Latest } from "./latest.js";
import { changesText, columnsNote, fileChangesNote } from "./upload-report.js";

/** As many as one lookup in the history takes. */
const MAX_SHOWN = 100;
const MAX_COMPARED = 10_000;

/** @typedef {import("./table.js").Table} Table */

/** @type {Record<Commit["action"], Parameters<typeof badge>>} */
const ACTIONS = {
  create: ["created", "good"],
  edit: ["edit", "plain"],
  expiry: ["expired", "plain"],
  columns: ["columns", "info"],
  replace: ["upload", "info"],
  as_edits: ["upload as edits", "info"],
  merge: ["merge", "info"],
  restore: ["restore", "warn"],
  undo: ["undo", "warn"],
  recover: ["recover", "warn"],
  drop: ["dropped", "bad"],
};

export const actionBadge = (/** @type {Commit} */ { action }) => badge(...ACTIONS[action]);

/**
 * @param {Table} table
 * @param {Commit} commit
 */
export function inspect(table, commit) {
  /** @type {Latest<() => Content>} */
  const report = new Latest();
  report.load(() => (commit.kind === "edit" ? editReport : fileReport)(table, commit));
  inform(`Version ${commit.version}`, () => whenLoaded(report, (draw) => draw()));
}

/**
 * @template Result
 * @param {Promise<Result>} reading
 */
function unlessExpired(reading) {
  return reading.catch((error) => {
    if (hasCode(error, "version_expired")) return null;
    throw error;
  });
}

/**
 * @param {Table} table
 * @param {Commit} commit
 * @returns {Promise<() => Content>}
 */
async function editReport(table, { version }) {
  const changes = await table.changesIn(version);
  const shown = changes.slice(0, MAX_SHOWN);
  const keys = shown.map(({ key }) => key);
  const before = await unlessExpired(table.rowsAt(version - 1, keys));
  const pairs = shown.map(({ key, row }, index) => ({ key, before: before?.[index] ?? null, after: row }));
  return () => [
    changesTable(pairs, before ? {} : { labels: shown.map(({ op }) => badge(op, "plain")) }),
    !before && remark("The values from before this edit have expired."),
    changes.length > shown.length && remark(`And ${count(changes.length - shown.length, "more row")}.`),
  ];
}

/**
 * @param {Table} table
 * @param {Commit} commit
 * @returns {Promise<() => Content>}
 */
async function fileReport(table, commit) {
  const [found, result] = await Promise.all([
    unlessExpired(compare(table, commit.version)),
    commit.upload ? table.resultOf(commit.upload).catch(() => null) : null,
  ]);
  const counts = fileChangesNote(commit);
  const edits = result && editsReport(table, result);
  if (!found) return () => [counts, remark("The rows from before it have expired."), edits?.()];
  const { changes, compared, whole, old, now } = found;
  const scope = whole ? "The table" : `The first ${count(compared, "row")}`;
  return () => [
    counts,
    columnsNote(old.columns, now.columns),
    remark(`${scope} against the version before: ${whole ? changesText(tally(changes)) : "a sample of what differs"}.`),
    changes.length > 0 && changesTable(changes.slice(0, MAX_SHOWN)),
    changes.length === 0 && !whole && remark("None of those differ. Export both versions to compare the rest."),
    whole && changes.length > MAX_SHOWN && remark(`And ${count(changes.length - MAX_SHOWN, "more row")}.`),
    edits?.(),
  ];
}

/**
 * Compares the first rows of a version and of the one before. That is all of a small table.
 * @param {Table} table
 * @param {number} version
 */
async function compare(table, version) {
  const [old, now] = await Promise.all([firstRows(table, version - 1), firstRows(table, version)]);
  const compared = Math.max(old.rows.size, now.rows.size);
  // A key that only one of two partial lists has may come later in the other.
  const [gone, come] = await Promise.all([onlyIn(table, old, now), onlyIn(table, now, old)]);
  const changes = [
    ...[...now.rows].flatMap(([key, after]) => {
      const before = old.rows.get(key);
      return before ? [{ key, before, after }] : [];
    }),
    ...come.map(({ key, own, other }) => ({ key, before: other, after: own })),
    ...gone.map(({ key, own, other }) => ({ key, before: own, after: other })),
  ].filter(({ before, after }) => differs(before, after));
  return { changes, compared, whole: old.whole && now.whole, old, now };
}

/**
 * @typedef {Named & {rows: Map<string, Row>, whole: boolean}} Listed
 *
 * @param {Table} table
 * @param {number} version
 * @returns {Promise<Listed>}
 */
async function firstRows(table, version) {
  const none = { version, columns: [], rows: new Map(), whole: true };
  if (version === 0) return none;
  try {
    /** @type {RowPage} */
    const page = await read(`${table.path}/rows`, { query: { version, limit: MAX_COMPARED } });
    return { version, columns: page.columns, rows: rowsByKey(page, page.rows), whole: !page.next_cursor };
  } catch (error) {
    if (hasCode(error, "table_not_found")) return none;
    throw error;
  }
}

/**
 * @param {Table} table
 * @param {Listed} list
 * @param {Listed} other
 */
async function onlyIn(table, list, other) {
  const unmatched = [...list.rows].filter(([key]) => !other.rows.has(key));
  if (other.whole) return unmatched.map(([key, own]) => ({ key, own, other: null }));
  const some = unmatched.slice(0, MAX_SHOWN);
  const keys = some.map(([key]) => key);
  const found = await table.rowsAt(other.version, keys);
  return some.map(([key, own], index) => ({ key, own, other: found[index] }));
}
