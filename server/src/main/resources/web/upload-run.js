// Takes one file through an upload: open it, send the file as its only part, commit, and follow it to its end.

import { ApiError, authorization, idempotencyKey, persist, read, write } from "./api.js";
import { kindOf } from "./files.js";
import { bytes, count, duration } from "./format.js";
import { pause } from "./timing.js";

/**
 * @typedef {"sending" | "building" | "staging"} Step
 * @typedef {(step: Step, detail: string, fraction?: number) => void} OnProgress
 */

/**
 * @param {import("./table.js").Table} table
 * @param {File} file
 * @param {Query} options
 * @param {OnProgress} onProgress
 * @param {AbortSignal} signal aborts the upload, unless it has committed by then
 * @returns {Promise<UploadResult>}
 */
export async function runUpload(table, file, options, onProgress, signal) {
  const kind = await kindOf(file);
  if (kind === "workbook")
    throw new Error("This is a workbook or a zip archive. Save the sheet as CSV, and upload that.");
  const { upload } = await write("POST", `${table.path}/uploads`, { query: options });
  const path = `${table.path}/uploads/${upload}`;
  const headers = {
    ...authorization(),
    ...idempotencyKey(),
    "Content-Type": "text/csv",
    ...(kind === "gzip" && { "Content-Encoding": "gzip" }),
  };
  try {
    await persist(() => send(`${path}/parts/1`, headers, file, onProgress, signal));
    signal.throwIfAborted();
    await write("POST", `${path}/commit`, { query: { wait: false }, body: { parts: 1 } });
  } catch (error) {
    // An open upload holds its files and its base for a day.
    write("DELETE", path).catch(() => {});
    throw error;
  }
  return follow(path, onProgress, signal);
}

/**
 * The browser streams the file from disk. Only XMLHttpRequest tells how far it has got.
 * @param {string} path
 * @param {Record<string, string>} headers
 * @param {File} file
 * @param {OnProgress} onProgress
 * @param {AbortSignal} signal
 */
async function send(path, headers, file, onProgress, signal) {
  // A file that changed on disk fails to send just as a broken connection does, and would be retried.
  await kindOf(file);
  signal.throwIfAborted();
  const request = new XMLHttpRequest();
  const startMillis = performance.now();
  request.open("PUT", path);
  for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
  request.upload.onprogress = ({ loaded }) => {
    const perMilli = loaded / (performance.now() - startMillis);
    const pace = `${bytes(perMilli * 1000)}/s · ${duration(Math.max(1000, (file.size - loaded) / perMilli))} left`;
    if (loaded > 0) onProgress("sending", `${bytes(loaded)} of ${bytes(file.size)} · ${pace}`, loaded / file.size);
  };
  signal.addEventListener("abort", () => request.abort());
  await new Promise((resolve) => {
    request.onloadend = resolve;
    request.send(file);
  });
  signal.throwIfAborted();
  if (request.status !== 200) throw ApiError.ofReply(request.status, request.responseText);
}

/**
 * @param {string} path
 * @param {OnProgress} onProgress
 * @param {AbortSignal} signal
 */
async function follow(path, onProgress, signal) {
  for (let gapMillis = 30; ; gapMillis = Math.min(500, gapMillis * 1.5)) {
    // An abort may come too late. Either way, the state says how the upload ended.
    if (signal.aborted) await write("DELETE", path).catch(() => {});
    /** @type {UploadStatus} */
    const { state, progress, result, error } = await persist(() => read(path));
    if (result) return result;
    if (state === "aborted") signal.throwIfAborted();
    if (error) throw new ApiError(409, error);
    if (state === "staging") onProgress("staging", "Lookups answer from the old rows until the commit");
    else if (progress.files === 0) onProgress("building", "");
    else
      onProgress(
        "building",
        `${progress.files_done} of ${count(progress.files, "file")}`,
        progress.files_done / progress.files,
      );
    await pause(gapMillis);
  }
}
