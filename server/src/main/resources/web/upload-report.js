// What an upload would do, and what it did to rows that had been edited.

import { readPage } from "./api.js";
import { changesTable } from "./changes.js";
import { badge, button, element, errorNote, fill, tile } from "./dom.js";
import { brief, count, number } from "./format.js";
import { keyColumnsOf, MATCHES } from "./keys.js";

const EDITS_PER_PAGE = 100;

/** @type {Record<string, {tone: "info" | "good" | "warn" | "bad", meaning: string}>} */
const FATES = {
  rebased: { tone: "info", meaning: "edited after the base, so put on top of the file" },
  kept: { tone: "good", meaning: "edited earlier, and left as edited although the file differs" },
  clash: { tone: "warn", meaning: "edited earlier, where the file has changed too" },
  overwritten: { tone: "bad", meaning: "edited earlier, and changed by the file" },
};

/** @param {UploadResult} result */
function editCounts({ rebased_edits: rebased, kept_edits: kept, overwritten_edits: overwritten, clashes: clash }) {
  const items = Object.entries({ rebased, kept, clash, overwritten })
    .filter(([, rows]) => rows > 0)
    .map(([fate, rows]) =>
      element(
        "li",
        {},
        badge(`${number(rows)} ${fate === "clash" ? "clashed" : fate}`, FATES[fate].tone),
        ` ${FATES[fate].meaning}`,
      ),
    );
  return items.length > 0 && element("ul", { className: "fates", ariaLabel: "Edited rows" }, ...items);
}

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
 * Null unless the file was compared.
 * @param {FileChanges} changes
 */
export function changesText({ added, changed = 0, removed = 0 }) {
  return added === undefined ? null : `${number(added)} added, ${number(changed)} changed, ${number(removed)} removed`;
}

/** @param {UploadResult} result */
export function changesNote(result) {
  const text = changesText(result);
  const against = result.mode === "edits" ? `version ${result.base}` : "the previous file";
  return text && !result.created ? element("p", "note", `Rows against ${against}: ${text}.`) : null;
}

/**
 * Whoever corrects a file that they have saved before may take it for the whole truth.
 * @param {UploadResult} preview
 */
export function laterChangesNote({ mode, base, version }) {
  if (mode !== "edits" || version <= base) return null;
  return element(
    "p",
    "note",
    `The table has changed since version ${base}. A cell that the file has as it was then keeps its present value, `,
    "even if an earlier upload of this file wrote that. To change a cell back, export the table again.",
  );
}

/**
 * How the file's top was read, which for a new table nothing else has checked.
 * @param {UploadResult} result
 */
export function shapeNote({ created, key, match = "exact", columns }) {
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
 * @param {...Content} actions offered if the edits are kept
 */
export function clashNote({ clashes, dry_run: isPreview }, options, ...actions) {
  if (clashes === 0) return null;
  const kept = options.on_clash !== "file";
  const one = clashes === 1;
  const subject = kept ? `The ${one ? "edit" : "edits"}` : `The file's ${one ? "value" : "values"}`;
  const outcome = `${subject} ${isPreview ? "will be" : one ? "was" : "were"} ${kept ? "kept" : "taken"}.`;
  const clashed = isPreview ? (one ? "clashes" : "clash") : "clashed";
  return element(
    "div",
    "note warn stack",
    element("h2", {}, `${count(clashes, "edited row")} ${clashed} with this file. ${outcome}`),
    element(
      "p",
      {},
      `The file changes what someone had edited by hand${kept ? ", and may be the older of the two" : ""}.`,
    ),
    kept && element("div", "actions", ...actions),
  );
}

/**
 * @param {Preview} preview
 * @param {string[] | undefined} order of the columns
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
    total === 0 && element("p", "muted", "No row would change."),
    samples.length > 0 && changesTable(samples, { order }),
    samples.length < total && element("p", "muted", `A sample of the ${count(total, "row")} that would change.`),
  ];
}

/**
 * The edited rows of a committed upload, a page at a time.
 * @param {import("./table.js").Table} table
 * @param {UploadResult} result
 */
export function editsReport(table, result) {
  const counts = editCounts(result);
  if (!counts) return element("p", "muted", "No edited row was affected.");
  const page = element("div", "stack");
  const load = async (/** @type {string | null} */ cursor) => {
    try {
      /** @type {{edits: (RowChange & {kind: string})[], next_cursor: string | null}} */
      const { edits, next_cursor: next } = await readPage(`${table.path}/uploads/${result.upload}/edits`, "edits", {
        cursor,
        limit: EDITS_PER_PAGE,
      });
      const hadFocus = page.contains(document.activeElement);
      const labels = edits.map(({ kind }) => badge(kind, FATES[kind].tone));
      const turn = (next || cursor) && button(next ? "Next rows" : "Back to the first rows", () => load(next));
      fill(page, changesTable(edits, { labels }), turn && element("div", "actions", turn));
      if (hadFocus && turn) turn.focus();
    } catch (error) {
      fill(page, errorNote(error));
    }
  };
  load(null);
  return element("div", "stack", counts, page);
}
