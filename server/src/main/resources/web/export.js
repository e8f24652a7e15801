// Downloads a version as a file. The request needs the token in a header, so a plain link can't do it.

import { ApiError, request } from "./api.js";
import { confirm, Dialog } from "./dialogs.js";
import { button, element, remark } from "./dom.js";
import { bytes } from "./format.js";
import { choice, radio } from "./forms.js";
import { guardAgainstLeaving } from "./leaving.js";
import { noteExport } from "./own-export.js";
import { state } from "./store.js";
import { toast, toastError } from "./toasts.js";
import { messageOf } from "./words.js";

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
  const chosen = state({ form: "spreadsheet" });
  const { description } = table;
  const large = !description || description.rows * description.columns.length >= STREAMED_CELLS;
  const accepted = await confirm({ title: `Export version ${version}`, accept: "Download" }, () => [
    choice(
      radio(chosen, "form", "spreadsheet"),
      "For a spreadsheet",
      "A cell that would run as a formula gets an apostrophe in front. This page can take those off when the file comes back.",
    ),
    choice(
      radio(chosen, "form", "exact"),
      "Exact CSV",
      "Every cell as it is stored, so it uploads back unchanged. A spreadsheet would run the formulas in it.",
    ),
    choice(radio(chosen, "form", "parquet"), "Parquet", "For a warehouse. Every column is a string."),
    large &&
      !window.showSaveFilePicker &&
      element(
        "p",
        "note warn",
        "This browser gathers the whole file before saving it. For gigabytes, use almanac export.",
      ),
  ]);
  if (!accepted) return;
  const options = chosen.form === "parquet" ? { format: "parquet" } : { spreadsheet: chosen.form === "spreadsheet" };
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
  const received = state({ bytes: 0 });
  /** @type {Dialog} */
  const dialog = new Dialog(`Exporting ${name}`, () => [
    element("progress", { "aria-label": "Export" }),
    remark(received.bytes ? `${bytes(received.bytes)} so far` : "Starting…"),
    element(
      "div",
      "actions end",
      button("Cancel", () => dialog.close()),
    ),
  ]);
  try {
    const response = await request("GET", `${table.path}/export`, {
      query: { version, ...options },
      signal: dialog.closed,
    });
    if (!response.headers.has("Almanac-Version")) throw ApiError.noAnswer(response.status);
    noteExport(table, version);
    const counter = new TransformStream({
      start: (next) => options.spreadsheet && next.enqueue(BYTE_ORDER_MARK),
      transform(chunk, next) {
        received.bytes += chunk.length;
        next.enqueue(chunk);
      },
    });
    response.body?.pipeThrough(counter);
    if (target) await counter.readable.pipeTo(await target.createWritable());
    else save(await new Response(counter.readable).blob(), name);
    toast(`Exported ${target?.name ?? name}, ${bytes(received.bytes)}`);
  } catch (error) {
    throw dialog.closed.reason ?? error;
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
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), BLOB_LIFETIME_MILLIS);
}
