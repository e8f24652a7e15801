// The History tab: commits, newest first, with what each changed and the ways back.

import { hasCode, read } from "./api.js";
import { columnChangeText, undoColumnChange } from "./column-changes.js";
import { undoEffects } from "./column-undo.js";
import { actionBadge, inspect } from "./commit-report.js";
import { actions, button, element, emptyState, pager, plainTable, tableRow, whenLoaded } from "./dom.js";
import { offerExport } from "./export.js";
import { authorOf, brief, count, time } from "./format.js";
import { form, input } from "./forms.js";
import { Paged } from "./latest.js";
import { refusedFiles } from "./refused-files.js";
import { restoreVersion, undoUpload } from "./restore.js";
import { showRowHistory } from "./row-history.js";
import { mayEdit, mayWrite } from "./session.js";
import { state } from "./store.js";
import { changesText, fileChangesText } from "./upload-report.js";

const COMMITS_PER_PAGE = 50;
const MAX_COUNTED_ROWS = 10_000;
const MAX_NAMED_KEYS = 3;
const MAX_KEY_CHARACTERS = 40;

/**
 * @typedef {import("./table.js").Table} Table
 *
 * @typedef {object} Page
 * @property {(Commit & {summary: string, by: string})[]} commits
 * @property {string | null} next_cursor
 * @property {number} newest the first page's first version
 * @property {number} lastWhole the last change of all rows, or 0 if it is on a later page. It may be a merge or a repeat
 */

/**
 * New commits are offered, not shown, since a list that moved under the pointer could restore the wrong version.
 * @param {Table} table
 * @returns {View}
 */
export function historyTab(table) {
  /** @type {Paged<Page>} */
  const pages = new Paged((cursor, earlier) => readHistory(table, cursor, earlier));
  const refusals = refusedFiles(table);
  const asked = state({ key: "" });
  const reloadAfter = async (/** @type {Promise<boolean>} */ change) => {
    if (await change) pages.restart();
    refusals.reload();
  };

  const line = (/** @type {Page["commits"][number]} */ commit, /** @type {Page} */ { commits, newest, lastWhole }) => {
    const { version, kind, upload } = commit;
    const action = (/** @type {string} */ label, /** @type {() => unknown} */ run) =>
      button(label, run, { class: "quiet", "aria-label": `${label} version ${version}` });
    const { oldest_version: oldest = 0, kept_versions: kept, undoable } = table.description ?? {};
    const isReadable = kind !== "drop" && (version >= oldest || kept?.includes(version));
    const isUndoable = version >= (undoable?.version ?? lastWhole);
    // Only the first page has all that came after a change of columns.
    const later = () => commits.filter((other) => other.version > version).reverse();
    const isTakenBack = () => commits[0].version === newest && undoEffects(commit, later(), []).length === 0;
    return tableRow(
      version,
      element("strong", {}, `${version}`),
      actionBadge(commit),
      commit.summary,
      time(commit.time),
      element("span", { title: commit.token }, commit.by),
      actions(
        ["edit", "replace", "restore"].includes(kind) && action("Inspect", () => inspect(table, commit)),
        isReadable && action("Export", () => offerExport(table, version)),
        isReadable &&
          mayWrite() &&
          version < newest &&
          action("Restore", () => reloadAfter(restoreVersion(table, version, newest))),
        upload &&
          isUndoable &&
          (kind === "columns"
            ? mayWrite() && !isTakenBack() && action("Undo", () => reloadAfter(undoColumnChange(table, commit)))
            : mayEdit() && action("Undo", () => reloadAfter(undoUpload(table, upload)))),
      ),
    );
  };

  const draw = () => {
    if (hasCode(pages.failure, "table_not_found")) return emptyState("No history yet");
    const newest = pages.page?.newest ?? Infinity;
    const unseen = table.version - newest;
    // It may have left the history, or lie beneath pages of merges.
    const undoable = table.description?.undoable;
    const isHidden = undoable && pages.page?.commits.every(({ version }) => version > undoable.version);
    return element(
      "div",
      { class: "stack history", tabIndex: -1 },
      element(
        "div",
        "toolbar",
        element("span", "muted", "Going back makes a new version, which counts as an upload."),
        actions(
          unseen > 0 &&
            button(`Show ${count(unseen, "new version")}`, () => pages.restart(), { key: "news", class: "primary" }),
          mayEdit() &&
            isHidden &&
            button(`Undo the file of version ${undoable.version}`, () =>
              reloadAfter(undoUpload(table, undoable.upload)),
            ),
          mayWrite() &&
            button("Restore by number", () => reloadAfter(restoreVersion(table, null, newest)), {
              disabled: !pages.page,
            }),
          pager(pages, ["Newer versions", "Older versions"]),
        ),
      ),
      refusals.draw(),
      form(
        () => showRowHistory(table, asked.key),
        "actions",
        input(asked, "key", { "aria-label": "Key of a row", placeholder: "Key of a row", required: true }),
        element("button", {}, "See who changed it"),
      ),
      whenLoaded(pages, ({ page }) =>
        plainTable(
          ["Version", "Change", "Rows", "Time", "By", "Actions"],
          page.commits.map((commit) => line(commit, page)),
        ),
      ),
    );
  };
  return { draw };
}

/**
 * @param {Table} table
 * @param {string | null} cursor
 * @param {Page} [earlier]
 * @returns {Promise<Page>}
 */
async function readHistory(table, cursor, earlier) {
  const { commits, next_cursor } = await table.history(cursor, COMMITS_PER_PAGE);
  return {
    commits: await Promise.all(commits.map((commit) => described(table, commit))),
    next_cursor,
    newest: earlier?.newest ?? commits[0].version,
    lastWhole:
      earlier?.lastWhole || (commits.find(({ kind }) => !["edit", "expiry", "columns"].includes(kind))?.version ?? 0),
  };
}

/**
 * An edit's person is in its changes, which are read only if they are few.
 * @param {Table} table
 * @param {Commit} commit
 */
async function described(table, commit) {
  const edited = ["edit", "expiry"].includes(commit.kind) ? commit.inserts + commit.deletes : 0;
  const changes = edited > 0 && edited <= MAX_NAMED_KEYS ? await table.changesIn(commit.version).catch(() => []) : [];
  const authored = commit.actor ? [commit] : changes;
  const approvers = commit.kind === "replace" ? commit.token_names.slice(1) : [];
  const authors = authored.some(({ actor }) => actor)
    ? new Set([...authored.map(authorOf), ...approvers])
    : commit.token_names;
  const keys = [...new Set(changes.map(({ key }) => key))].map((key) => brief(key, MAX_KEY_CHARACTERS));
  return { ...commit, summary: await summaryOf(table, commit, keys.join(", ")), by: [...authors].join(", ") };
}

/**
 * A commit's `rows` are those of its file. A restore brings back edits too, so its rows are counted where that is quick.
 * @param {Table} table
 * @param {Commit} commit
 * @param {string} keys those that it edited, if they are few
 */
async function summaryOf(table, commit, keys) {
  const { kind, action, inserts, deletes, rows, restored_version: restored } = commit;
  if (kind === "columns") return brief(columnChangeText(commit));
  if (kind === "replace") {
    const changes = fileChangesText(commit);
    return `${action === "merge" ? "The merged file has" : "A file of"} ${count(rows, "row")}${changes ? `: ${changes}` : ""}`;
  }
  if (kind === "restore") {
    const counted = await countRows(table, commit).catch(() => null);
    const size = counted === null ? `A file of ${count(rows, "row")}, and the edits on it` : count(counted, "row");
    if (!restored) return size;
    return `${size}, ${action === "undo" ? `without the upload of version ${restored + 1}` : `as at version ${restored}`}`;
  }
  const edits = [inserts > 0 && `${count(inserts, "row")} written`, deletes > 0 && `${count(deletes, "row")} deleted`];
  return `${changesText(commit) ?? edits.filter(Boolean).join(", ")}${keys && `: ${keys}`}`;
}

/**
 * @param {Table} table
 * @param {Commit} commit
 */
async function countRows({ path, description }, { version, rows }) {
  if (description?.version === version) return description.rows;
  if (rows > MAX_COUNTED_ROWS || version < (description?.oldest_version ?? 0)) return null;
  /** @type {RowPage} */
  const page = await read(`${path}/rows`, { query: { version, limit: MAX_COUNTED_ROWS } });
  return page.next_cursor ? null : page.rows.length;
}
