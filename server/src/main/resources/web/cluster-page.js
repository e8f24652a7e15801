// The admin's view of the nodes and of the work in progress.

import { read } from "./api.js";
import { badge, element, errorNote, heading, plainTable, tableRow, tile } from "./dom.js";
import { bytes, count, duration, number } from "./format.js";
import { Latest } from "./latest.js";
import { link } from "./table.js";
import { poll } from "./timing.js";

const REFRESH_MILLIS = 2000;
const STALE_MILLIS = 5000;

/**
 * @param {AbortSignal} left
 * @returns {Promise<View>}
 */
export async function clusterPage(left) {
  /** @type {Latest<ClusterStatus>} */
  const status = new Latest();
  const refresh = () => status.load(() => read("/v1/status"));
  await refresh();
  poll(refresh, REFRESH_MILLIS, left);
  return {
    draw: () =>
      element(
        "div",
        "stack",
        heading("Cluster", links()),
        errorNote(status.failure),
        status.value && sections(status.value),
      ),
  };
}

/** A phone's bar has no room for these. */
const links = () => [
  element("a", { href: "#/tokens", class: "button narrow-only" }, "All tokens"),
  element("a", { href: "#/usage", class: "button narrow-only" }, "Usage"),
];

/** @param {ClusterStatus} status */
function sections({ verdict, reasons, level, nodes, uploads, repair_backlog: backlog }) {
  const ready = nodes.filter((node) => node.ready).length;
  const lagMillis = Math.max(0, ...nodes.map((node) => node.serve?.lag_ms ?? 0));
  const tableLink = (/** @type {string} */ name) => element("a", { href: link(...name.split("/")) }, name);
  const uploading = uploads.map(({ upload, table, state, builder, base }) =>
    tableRow(upload, tableLink(table), badge(state, "info"), builder, `${base}`),
  );
  const catchingUp = nodes.flatMap(({ id, serve }) =>
    (serve?.workflows ?? []).map(({ table, version, latest, step }) =>
      tableRow(`${id} ${table}`, tableLink(table), id, `${version} of ${latest}`, step),
    ),
  );
  return [
    element(
      "div",
      "tiles",
      tile(verdict, "verdict", { ok: "good", degraded: "warn", down: "bad" }[verdict]),
      tile(`${ready} of ${nodes.length}`, "nodes ready", ready < nodes.length ? "bad" : "good"),
      level !== undefined && levelTile(level, nodes),
      tile(duration(lagMillis), "worst lag", lagMillis >= STALE_MILLIS ? "bad" : ""),
      tile(number(uploads.filter(({ state }) => state !== "in_review").length), "uploads running"),
      tile(number(backlog), "objects to repair", backlog > 0 ? "warn" : ""),
    ),
    reasons.length > 0 && element("ul", {}, ...reasons.map((reason) => element("li", {}, reason))),
    plainTable(["Node", "State", "Roles", "Work", "Free disk", "Safe to stop", "Address"], nodes.map(nodeLine)),
    uploading.length > 0 && element("h2", {}, "Uploads"),
    uploading.length > 0 && plainTable(["Table", "State", "Builder", "Base"], uploading),
    catchingUp.length > 0 && element("h2", {}, "Copies catching up"),
    catchingUp.length > 0 && plainTable(["Table", "Node", "Version", "Step"], catchingUp),
  ];
}

/**
 * @param {number} level
 * @param {NodeStatus[]} nodes
 */
function levelTile(level, nodes) {
  const upgraded = nodes.filter((node) => node.levels?.includes(level + 1)).length;
  return upgraded === 0
    ? tile(`${level}`, "level")
    : tile(`${level}`, `level, with ${upgraded} of ${nodes.length} nodes upgraded`, "warn");
}

/** @param {NodeStatus} node */
function nodeLine(node) {
  const { id, up, ready, roles, url, safe_to_stop: safe, free_bytes: free, serve, commit, build, store } = node;
  const trouble = node.background?.troubles[0];
  const work = [
    serve && `${count(serve.copies, "copy", "copies")}, lag ${duration(serve.lag_ms)}`,
    serve?.cold_copies ? `${count(serve.cold_copies, "copy", "copies")} on disk` : undefined,
    serve?.dormant_copies ? count(serve.dormant_copies, "dormant copy", "dormant copies") : undefined,
    commit && `${count(commit.compaction_debt_runs, "run")} to compact`,
    build && count(build.running_uploads, "upload"),
    store && `${count(store.repair_backlog ?? 0, "object")} to repair`,
    trouble && `failing: ${trouble.work} ${trouble.subject} (${trouble.error})`,
  ];
  const well = node.slow ? badge("slow", "warn") : badge("ready", "good");
  const running = ready ? well : badge("catching up", "warn");
  return tableRow(
    id,
    element("strong", {}, id),
    up ? running : badge("down", "bad"),
    roles.join(", "),
    work.filter(Boolean).join(" · "),
    free !== undefined && bytes(free),
    up && (safe ? "yes" : badge("no", "warn")),
    element("code", {}, url),
  );
}
