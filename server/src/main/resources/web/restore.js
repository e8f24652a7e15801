// Going back: undoing an upload, and restoring a version.

import { confirm } from "./dialogs.js";
import { element, paragraph, remark } from "./dom.js";
import { afterWaiting } from "./focus.js";
import { count, number } from "./format.js";
import { checkbox, choice, field, input } from "./forms.js";
import { state } from "./store.js";
import { toast } from "./toasts.js";
import { changesText, expiryWarning } from "./upload-report.js";
import { currentView } from "./view.js";

/** @typedef {import("./table.js").Table} Table */

/**
 * These wait for the copies to load a whole table, so they have no timeout.
 * @param {Table} table
 * @param {string} subpath
 * @param {unknown} [body]
 */
async function goBack(table, subpath, body) {
  const version = await table.commit("POST", subpath, { body, signal: new AbortController().signal });
  await table.refresh();
  return version;
}

/**
 * The history keeps only so many uploads, and going back counts as one.
 * @param {Table} table
 */
function expiryNote(table) {
  if (!table.description) return remark("This counts as an upload, so the oldest one may expire.");
  return expiryWarning(table) ?? remark("No version expires because of this.");
}

/**
 * Asks once the facts are in, unless the user has gone on to another view.
 * @template Facts
 * @param {Table} table
 * @param {Promise<Facts>} facts
 * @param {(facts: Facts) => Promise<boolean>} ask
 */
async function askAfterRefresh(table, facts, ask) {
  const view = currentView();
  return afterWaiting(Promise.all([facts, table.refresh()]), ([known]) => !view.aborted && ask(known));
}

/**
 * @param {Table} table
 * @param {string} upload
 */
export function undoUpload(table, upload) {
  return askAfterRefresh(table, table.resultOf(upload), (result) => {
    if (!result) throw new Error("That upload wasn't saved, so there is nothing to undo.");
    const { version, created } = result;
    const action = async () => toast(`Undone, as version ${await goBack(table, `/uploads/${upload}/undo`)}`);
    const accept = created ? "Empty the table" : "Undo it";
    return confirm({ title: `Undo version ${version}?`, table, accept, danger: created, wary: created, action }, () => [
      undoEffect(result),
      expiryNote(table),
    ]);
  });
}

/** @param {UploadResult} result */
function undoEffect(result) {
  const { created, mode, rows, previous_rows: before } = result;
  if (created)
    return element(
      "p",
      "note bad",
      "This upload made the table, so undoing it empties the table. Only rows that were edited since stay.",
    );
  const effect =
    mode === "edits"
      ? `The changes that this file saved are taken back: ${changesText(result)}.`
      : `The table goes back to the file before it, which has ${count(before, "row")}, where this one has ${number(rows)}.`;
  return paragraph(`${effect} Edits made during and after it stay.`);
}

/**
 * @param {Table} table
 * @param {number | null} version null to ask for it
 * @param {number} base the newest version that the user has seen in the history
 */
export function restoreVersion(table, version, base) {
  const wanted = state({ version: `${version ?? ""}`, keepsEdits: false });
  const action = async () => {
    const body = { version: Number(wanted.version), base, on_conflict: wanted.keepsEdits ? "rebase" : "refuse" };
    toast(`Restored version ${body.version}, as version ${await goBack(table, "/restore", body)}`);
  };
  const title = version ? `Restore version ${version}?` : "Restore a version";
  return askAfterRefresh(table, Promise.resolve(), () =>
    confirm({ title, table, accept: "Restore", danger: true, action }, () => [
      version === null && field("Version", input(wanted, "version", { type: "number", min: 1, required: true })),
      paragraph(`Its rows and columns become a new version, in place of all changes up to version ${base}.`),
      expiryNote(table),
      choice(
        checkbox(wanted, "keepsEdits"),
        `Keep edits made after version ${base}`,
        "Otherwise any such edit stops the restore.",
      ),
    ]),
  );
}
