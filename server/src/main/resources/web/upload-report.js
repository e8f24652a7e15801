// What an upload would do, and what it did to rows that had been edited.

import { read } from "./api.js";
import { changesTable } from "./changes.js";
import { badge, button, element, errorNote, fill, tile } from "./dom.js";
import { count, number } from "./format.js";

const EDITS_PER_PAGE = 100;

/** @type {Record<string, {tone: "info" | "good" | "bad", meaning: string}>} */
const FATES = {
  rebased: { tone: "info", meaning: "edited after the base, so put on top of the file" },
  kept: { tone: "good", meaning: "edited earlier, and left as edited although the file differs" },
  overwritten: { tone: "bad", meaning: "edited earlier, and changed by the file" },
};

/** @param {UploadResult} result */
function editCounts({ rebased_edits: rebased, kept_edits: kept, overwritten_edits: overwritten }) {
  const items = Object.entries({ rebased, kept, overwritten })
    .filter(([, rows]) => rows > 0)
    .map(([fate, rows]) =>
      element("li", {}, badge(`${number(rows)} ${fate}`, FATES[fate].tone), ` ${FATES[fate].meaning}`),
    );
  return items.length > 0 && element("ul", { className: "fates", ariaLabel: "Edited rows" }, ...items);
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
      tile(number(rows), "in the file"),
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
      const { edits, next_cursor: next } = await read(`${table.path}/uploads/${result.upload}/edits`, {
        query: { cursor, limit: EDITS_PER_PAGE },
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
