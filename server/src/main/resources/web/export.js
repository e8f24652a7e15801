// Downloads a version as a file. The request needs the token in a header, so a plain link can't do it.

import { ApiError, request } from "./api.js";
import { confirm, openDialog, toast, toastError } from "./dialogs.js";
import { button, choice, element, messageOf } from "./dom.js";
import { bytes } from "./format.js";
import { guardAgainstLeaving } from "./leaving.js";
import { noteExport } from "./own-export.js";

/** From this many cells on, the file goes straight to disk, at the price of a "Save as" dialog. */
const STREAMED_CELLS = 500_000;
/** Without it, Excel reads a file in the system's old code page. */
const BYTE_ORDER_MARK = new Uint8Array([0xef, 0xbb, 0xbf]);
const BLOB_LIFETIME_MILLIS = 60_000;

/** @typedef {import("./table.js").Table} Table */

/**
 * @param {Table} table
 * @param {number} version
 */
export async function offerExport(table, version) {
  const spreadsheet = element("input", { type: "radio", name: "form", checked: true });
  const exact = element("input", { type: "radio", name: "form" });
  const parquet = element("input", { type: "radio", name: "form" });
  const { description } = table;
  const large = !description || description.rows * description.columns.length >= STREAMED_CELLS;
  const accepted = await confirm(
    { title: `Export version ${version}`, accept: "Download" },
    choice(
      spreadsheet,
      "For a spreadsheet",
      "A cell that would run as a formula gets an apostrophe in front, which stays unless the file comes back as edits.",
    ),
    choice(
      exact,
      "Exact CSV",
      "Every cell as it is stored, so it uploads back unchanged. A spreadsheet would run the formulas in it.",
    ),
    choice(parquet, "Parquet", "For a warehouse. Every column is a string."),
    large &&
      !window.showSaveFilePicker &&
      element(
        "p",
        "note warn",
        "This browser gathers the whole file before saving it. For gigabytes, use almanac export.",
      ),
  );
  if (!accepted) return;
  const options = parquet.checked ? { format: "parquet" } : { spreadsheet: spreadsheet.checked };
  try {
    await guardAgainstLeaving(download(table, version, options, large));
  } catch (error) {
    const cancelled = error instanceof DOMException && error.name === "AbortError";
    if (!cancelled) toastError(`The export failed, and no rows were saved. ${messageOf(error)}`);
  }
}

/**
 * @param {Table} table
 * @param {number} version
 * @param {{format?: string, spreadsheet?: boolean}} options
 * @param {boolean} large
 */
async function download(table, version, options, large) {
  const name = `${table.name}.v${version}.${options.format ?? "csv"}`;
  const target = large ? await window.showSaveFilePicker?.({ suggestedName: name }) : undefined;
  const cancel = new AbortController();
  const received = element("p", "muted", "Starting…");
  const actions = element(
    "div",
    "actions end",
    button("Cancel", () => dialog.close()),
  );
  const dialog = openDialog(`Exporting ${name}`, element("progress", { ariaLabel: "Export" }), received, actions);
  dialog.onclose = () => cancel.abort();
  try {
    const response = await request("GET", `${table.path}/export`, {
      query: { version, ...options },
      signal: cancel.signal,
    });
    if (!response.headers.has("Almanac-Version")) throw ApiError.noAnswer(response.status);
    noteExport(table, version);
    let total = 0;
    const counter = new TransformStream({
      start: (next) => options.spreadsheet && next.enqueue(BYTE_ORDER_MARK),
      transform(chunk, next) {
        total += chunk.length;
        received.textContent = `${bytes(total)} so far`;
        next.enqueue(chunk);
      },
    });
    response.body?.pipeThrough(counter);
    if (target) await counter.readable.pipeTo(await target.createWritable());
    else save(await new Response(counter.readable).blob(), name);
    toast(`Exported ${target?.name ?? name}, ${bytes(total)}`);
  } catch (error) {
    throw cancel.signal.reason ?? error;
  } finally {
    dialog.close();
  }
}

/**
 * @param {Blob} blob
 * @param {string} name
 */
function save(blob, name) {
  const href = URL.createObjectURL(new Blob([blob], { type: "application/octet-stream" }));
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), BLOB_LIFETIME_MILLIS);
}
