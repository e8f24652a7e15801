// The parts of an upload's preview and of its report.

import { changesTable } from "./changes.js";
import { actions, element, notice, paragraph, remark, tile } from "./dom.js";
import { editCounts } from "./edits-report.js";
import { brief, count, number, time } from "./format.js";
import { keyColumnsOf, MATCHES } from "./keys.js";

const NAMED_KEYS = 5;

/** @type {Record<string, string | undefined>} */
const SKIPPED_AS = {
  title: "above the header",
  comment: "as comments",
  repeated_header: "as repeats of the header",
  report: "as a report's dashes or totals",
};

/** @param {UploadResult} result */
export function savedNothing({ mode, added, changed, removed }) {
  return mode === "edits" && !added && !changed && !removed;
}

/** @param {UploadResult} result */
export function summaryOf(result) {
  const { mode, rows, base, version } = result;
  if (savedNothing(result)) return `The file is the same as version ${base}, so nothing was saved`;
  if (mode === "edits") return `Saved the changes as version ${version}`;
  return `${mode === "merge" ? "Merged the file" : `Uploaded ${count(rows, "row")}`} as version ${version}`;
}

/**
 * Of the table's rows. Null unless they were compared.
 * @param {FileChanges} changes
 */
export function changesText({ added, changed = 0, removed = 0 }) {
  return added === undefined ? null : `${number(added)} added, ${number(changed)} changed, ${number(removed)} removed`;
}

/**
 * Of a file against the previous one. Edits may hide these, so they have other words than the table's changes.
 * @param {FileChanges} changes
 */
export function fileChangesText({ added, changed = 0, removed = 0 }) {
  return added === undefined ? null : `${number(added)} new, ${number(changed)} different, ${number(removed)} gone`;
}

/** @param {FileChanges} changes */
export function fileChangesNote(changes) {
  const text = fileChangesText(changes);
  return text && element("p", "note", `The file's rows against the previous file's: ${text}.`);
}

/**
 * @param {UploadResult} result
 * @param {Preview} [preview] whose counts hold, if nothing came between it and the commit
 */
export function changesNote(result, preview) {
  if (result.created) return null;
  const inTable = preview?.version === result.version - 1 && `The table's rows: ${changesText(preview)}.`;
  if (result.mode !== "edits") return [inTable && element("p", "note", inTable), fileChangesNote(result)];
  const isLater = result.base < result.version - 1;
  return element("p", "note", (isLater && inTable) || `Rows against version ${result.base}: ${changesText(result)}.`);
}

/**
 * Its user may take the file for the whole truth.
 * @param {UploadResult} preview
 */
export function laterChangesNote({ mode, base, version }) {
  if (mode !== "edits" || version <= base) return null;
  return element(
    "p",
    "note",
    `The table has changed since version ${base}. A cell that the file has as it was then keeps its present value. `,
    "To change a cell back, export the table again.",
  );
}

/** @param {UploadResult} result */
export function readingNotes(result) {
  return [shapeNote(result), skippedNote(result)];
}

/**
 * The cells of a removed column would look as if they were only emptied.
 * @param {string[]} before the table's columns, or none if there is no table
 * @param {string[]} after
 */
export function columnsNote(before, after) {
  const named = (/** @type {string[]} */ these, /** @type {string[]} */ others) => {
    const names = these.filter((name) => !others.includes(name));
    return names.length > 0 && `the ${names.length === 1 ? "column" : "columns"} ${brief(names.join(", "))}`;
  };
  const [gone, come] = [named(before, after), named(after, before)];
  if (before.length === 0 || !(gone || come)) return null;
  const text =
    gone && come ? `removes or renames ${gone}, and brings ${come}` : gone ? `removes ${gone}` : `adds ${come}`;
  return element("p", "note warn", `This file ${text}.`);
}

/** @param {UploadResult} result */
function skippedNote({ skipped_lines: skipped }) {
  if (!skipped?.count) return null;
  const groups = [...new Set(skipped.first.map(({ reason }) => reason))].map((reason) => {
    const lines = skipped.first.filter((first) => first.reason === reason).map(({ line }) => line);
    return `${lines.length === 1 ? "line" : "lines"} ${lines.join(", ")} ${SKIPPED_AS[reason] ?? reason}`;
  });
  const lead = `${count(skipped.count, "line was", "lines were")} left out of the file`;
  return element(
    "p",
    "note warn",
    `${lead}${skipped.count > skipped.first.length ? ", among them" : ":"} ${groups.join("; ")}.`,
  );
}

/**
 * How the file's top was read, which for a new table nothing else has checked.
 * @param {UploadResult} result
 */
function shapeNote({ created, key, match = "exact", columns }) {
  if (!created) return null;
  const names = columns.flatMap((column, index) => [index > 0 && ", ", element("strong", {}, brief(column))]);
  return element(
    "p",
    "note",
    "The new table's key is ",
    element("strong", {}, brief(keyColumnsOf({ key }).join(", "))),
    match !== "exact" && `, matched ${MATCHES[match].replace(/^./, (first) => first.toLowerCase())}`,
    ". Its columns are ",
    ...names,
    ".",
  );
}

/**
 * @param {UploadResult & {dry_run?: boolean}} result
 * @param {Query} options
 * @param {Content} rows
 * @param {...Content} cures offered if the edits are kept
 */
export function clashNote({ clashes, dry_run: isPreview }, options, rows, ...cures) {
  if (clashes === 0) return null;
  const kept = options.on_clash !== "file";
  const one = clashes === 1;
  const subject = kept ? `The ${one ? "edit" : "edits"}` : `The file's ${one ? "value" : "values"}`;
  const outcome = `${subject} ${isPreview ? "will be" : one ? "was" : "were"} ${kept ? "kept" : "taken"}.`;
  const clashed = isPreview ? (one ? "clashes" : "clash") : "clashed";
  return notice(
    "warn",
    `${count(clashes, "edited row")} ${clashed} with this file. ${outcome}`,
    paragraph(`The file changes what someone had edited by hand${kept ? ", and may be the older of the two" : ""}.`),
    rows,
    kept && actions(...cures),
  );
}

/**
 * @param {Preview} preview
 * @param {string[]} order of the columns
 */
export function previewReport(preview, order) {
  const { rows, added, changed, removed, samples } = preview;
  const total = added + changed + removed;
  return [
    element(
      "div",
      "tiles",
      tile(number(rows), preview.mode === "merge" ? "in the merged file" : "in the file"),
      tile(number(added), "added", added ? "good" : ""),
      tile(number(changed), "changed", changed ? "warn" : ""),
      tile(number(removed), "removed", removed ? "bad" : ""),
    ),
    editCounts(preview),
    total === 0 && remark("No row would change."),
    samples.length > 0 && changesTable(samples, { order }),
    samples.length < total && remark(`A sample of the ${count(total, "row")} that would change.`),
  ];
}

/**
 * The history keeps only so many uploads. Going back counts as one.
 * @param {import("./table.js").Table} table
 */
export function expiryWarning({ description }) {
  const { oldest_version: oldest = 0, oldest_version_after_upload: kept = 0 } = description ?? {};
  if (kept <= oldest) return null;
  const lost = kept - oldest === 1 ? `Version ${oldest}` : `Versions ${oldest} to ${kept - 1}`;
  const text = `${lost} will expire, since the history keeps only so many uploads, and this counts as one.`;
  return element("p", "note warn", `${text} Export what you need first.`);
}

/**
 * @param {{commit: Commit, keys: string[]}} takenBack
 * @param {Content} cure
 */
export function takenBackWarning({ commit, keys }, cure) {
  return notice(
    "warn",
    `This file takes back what the upload of version ${commit.version} changed`,
    paragraph(
      `That was by ${commit.token_names.join(", ")}, on ${time(commit.time)}. Rows that go back to what they were before it include `,
      element("strong", {}, brief(keys.slice(0, NAMED_KEYS).join(", "))),
      ". If the file was made from an earlier export, save only your own changes.",
    ),
    actions(cure),
  );
}
