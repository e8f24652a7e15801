// Files that the cluster has refused since the table's last replace. They make no version, so the history lacks them.

import { read } from "./api.js";
import { element, notice, plainTable, tableRow } from "./dom.js";
import { time } from "./format.js";
import { Latest } from "./latest.js";

const MAX_SHOWN = 3;

/**
 * @param {import("./table.js").Table} table
 * @returns {() => Content}
 */
export function refusedFiles(table) {
  /** @type {Latest<{uploads: {upload: string, state: string, time: string, token_name: string, error?: Problem}[]}>} */
  const listed = new Latest();
  listed.load(() => read(`${table.path}/uploads`));
  return () => {
    const replaced = new Date(table.description?.last_replace ?? 0);
    const lines = (listed.value?.uploads ?? [])
      .filter((sent) => sent.state === "refused" && new Date(sent.time) >= replaced)
      .slice(0, MAX_SHOWN)
      .map((sent) =>
        tableRow(sent.upload, time(sent.time), sent.token_name, element("span", "wrapped", sent.error?.message)),
      );
    return (
      lines.length > 0 && notice("warn", "Files that were refused", plainTable(["Time", "Sent with", "Why"], lines))
    );
  };
}
