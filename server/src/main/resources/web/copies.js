// Each serving copy's version and lag.

import { element, fill } from "./dom.js";
import { count, duration } from "./format.js";

const MAX_SIGHTINGS = 600;
const STALE_MILLIS = 5000;

/**
 * @param {import("./table.js").Table} table
 * @param {AbortSignal} signal
 */
export function copiesView(table, signal) {
  const list = element("ul", { className: "copies", ariaLabel: "Serving copies" });
  /** When this page first saw each version. A copy has lagged at least since the first that it lacks. */
  const sightings = new Map();

  /**
   * @param {number | null} version
   * @param {number} latest
   */
  const stateOf = (version, latest) => {
    if (table.failure) return ["plain", "unknown"];
    if (version === null) return ["bad", "not answering"];
    if (version === 0) return ["warn", "loading"];
    if (version >= latest) return ["good", `v${version} · current`];
    const lagMillis = performance.now() - [...sightings].find(([seen]) => seen > version)?.[1];
    const lag = count(latest - version, "version") + (lagMillis >= 1000 ? `, ${duration(lagMillis)}` : "");
    return [lagMillis >= STALE_MILLIS ? "bad" : "warn", `v${version} · ${lag} behind`];
  };

  table.watch(() => {
    const { version: latest = 0, copies = [] } = table.description ?? {};
    if (!sightings.has(latest)) sightings.set(latest, performance.now());
    if (sightings.size > MAX_SIGHTINGS) sightings.delete(sightings.keys().next().value);
    const sorted = copies.toSorted((a, b) => a.node.localeCompare(b.node, "en", { numeric: true }));
    const items = sorted.map(({ node, version }) => {
      const [tone, text] = stateOf(version, latest);
      return element("li", tone, element("strong", {}, node), " ", element("small", {}, text));
    });
    fill(list, ...items);
  }, signal);
  return list;
}
