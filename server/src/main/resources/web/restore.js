// Going back: undoing an upload, and restoring a version.

import { confirm, toast } from "./dialogs.js";
import { choice, element, field } from "./dom.js";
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
  if (!table.description) return element("p", "muted", "This counts as an upload, so the oldest one may expire.");
  const { oldest_version: oldest, oldest_version_after_upload: kept } = table.description;
  const lost = kept - oldest === 1 ? `Version ${oldest}` : `Versions ${oldest} to ${kept - 1}`;
  return kept > oldest
    ? element(
        "p",
        "note warn",
        `${lost} will expire, since the history keeps only so many uploads, and this counts as one. Export what you need first.`,
      )
    : element("p", "muted", "No version expires because of this.");
}

/**
 * A question that Enter accepts must not open in a view that the user has gone on to.
 * @param {Table} table
 */
async function isInSightAfterRefresh(table) {
  const view = currentView();
  await table.refresh();
  return !view.aborted;
}

/**
 * @param {Table} table
 * @param {string} upload
 * @param {number} version that the upload made
 */
export async function undoUpload(table, upload, version) {
  if (!(await isInSightAfterRefresh(table))) return false;
  const action = async () => toast(`Undone, as version ${await goBack(table, `/uploads/${upload}/undo`)}`);
  return confirm(
    { title: `Undo version ${version}?`, table, accept: "Undo it", action },
    element("p", {}, "The rows that it changed or removed come back. Edits made during and after it stay."),
    expiryNote(table),
  );
}

/**
 * @param {Table} table
 * @param {number | null} version null to ask for it
 * @param {number} base the newest version that the user has seen in the history
 */
export async function restoreVersion(table, version, base) {
  if (!(await isInSightAfterRefresh(table))) return false;
  const wanted = element("input", { type: "number", min: "1", required: true, value: String(version ?? "") });
  const rebase = element("input", { type: "checkbox" });
  const action = async () => {
    const body = { version: wanted.valueAsNumber, base, on_conflict: rebase.checked ? "rebase" : "refuse" };
    toast(`Restored version ${body.version}, as version ${await goBack(table, "/restore", body)}`);
  };
  return confirm(
    {
      title: version ? `Restore version ${version}?` : "Restore a version",
      table,
      accept: "Restore",
      danger: true,
      action,
    },
    version === null && field("Version", wanted),
    element("p", {}, `Its rows and columns become a new version, in place of all changes up to version ${base}.`),
    expiryNote(table),
    choice(rebase, `Keep edits made after version ${base}`, "Otherwise any such edit stops the restore."),
  );
}
