// Each serving copy's version and lag.

import { element } from "./dom.js";
import { count, duration } from "./format.js";

const STALE_MILLIS = 5000;

/** @typedef {import("./table.js").Table} Table */

/** @param {Table} table */
export function drawCopies(table) {
  const { version: latest = 0, shards: all = 1, copies = [] } = table.description ?? {};
  const items = copies
    .toSorted((a, b) => a.node.localeCompare(b.node, "en", { numeric: true }))
    .map(({ node, version, shards }) => {
      const [tone, state] = stateOf(table, version, latest);
      const text = all > 1 ? `${state} · ${shards.length} of ${all} shards` : state;
      return element("li", { key: node, class: tone }, element("strong", {}, node), " ", element("small", {}, text));
    });
  return element("ul", { class: "copies", "aria-label": "Serving copies" }, items);
}

/**
 * @param {Table} table
 * @param {number | null} version
 * @param {number} latest
 */
function stateOf(table, version, latest) {
  if (table.failure) return ["plain", "unknown"];
  if (version === null) return ["bad", "not answering"];
  if (version === 0) return ["warn", "loading"];
  if (version >= latest) return ["good", `v${version} · current`];
  const lagMillis = table.millisPast(version);
  const lag = count(latest - version, "version") + (lagMillis >= 1000 ? `, ${duration(lagMillis)}` : "");
  return [lagMillis >= STALE_MILLIS ? "bad" : "warn", `v${version} · ${lag} behind`];
}
