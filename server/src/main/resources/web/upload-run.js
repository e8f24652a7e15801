// Takes one file through an upload: open it, send the file as its only part, commit, and follow it to its end.

import { ApiError, authorization, failureOf, headersOfWrite, OutcomeUnknown, persist, read, write } from "./api.js";
import { kindOf } from "./files.js";
import { bytes, count, duration } from "./format.js";
import { pause, unlessAborted } from "./timing.js";

const PROBED_ABOVE_BYTES = 32 << 20;
/** Half of it is longer than any row that the server takes. */
const PROBE_BYTES = 6 << 20;

/**
 * The uploads that end with this page, since an open one holds its files and its base for a day.
 * @type {Map<string, Record<string, string>>} by path, the headers that may abort each
 */
const dependents = new Map();

addEventListener("pagehide", () => {
  for (const [path, headers] of dependents) fetch(path, { method: "DELETE", headers, keepalive: true });
});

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
 * @param {(base: number) => Promise<void>} [checkBase] throws if the file is not to be sent on that base
 * @returns {Promise<UploadResult>}
 */
export async function runUpload(table, file, options, onProgress, signal, checkBase) {
  const kind = await kindOf(file);
  const fail = options.dry_run ? failHarmlessly : undefined;
  const { path, base } = await open(table, options, signal);
  const headers = {
    ...authorization(),
    ...headersOfWrite(path),
    "Content-Type": "application/octet-stream",
    ...((kind === "gzip" || kind === "zstd") && { "Content-Encoding": kind }),
  };
  try {
    if (checkBase) await unlessAborted(checkBase(base), signal);
    // After the opening, which fixes the base.
    if (kind === "text" && !options.format && file.size > PROBED_ABOVE_BYTES) await probe(table, file, options, signal);
    await persist(() => send(`${path}/parts/1`, headers, file, onProgress, signal), signal).catch(failHarmlessly);
    signal.throwIfAborted();
    // Once it is committed, an upload ends without the page, but a preview is of use to nobody else.
    if (!options.dry_run) dependents.delete(path);
    const commit = { query: { wait: false }, body: { parts: 1 }, expects: "upload", givenUp: signal };
    await unlessAborted(write("POST", `${path}/commit`, commit), signal)
      .catch((error) => {
        // After Cancel, only the upload's state can tell whether the commit had arrived.
        if (error !== signal.reason) throw error;
      })
      .catch(fail);
  } catch (error) {
    abort(path).catch(() => {});
    throw error;
  }
  return follow(path, onProgress, signal)
    .catch(fail)
    .finally(() => dependents.delete(path));
}

/**
 * For a step that can't change the table, whatever became of it.
 * @param {unknown} error
 * @returns {never}
 */
function failHarmlessly(error) {
  throw error instanceof OutcomeUnknown ? error.cause : error;
}

/**
 * @param {import("./table.js").Table} table
 * @param {Query} options
 * @param {AbortSignal} signal
 */
async function open(table, options, signal) {
  const headers = authorization();
  const call = { query: options, expects: "upload", givenUp: signal, startsOver: true };
  const opening = write("POST", `${table.path}/uploads`, call).then(({ upload, base }) => {
    const path = `${table.path}/uploads/${upload}`;
    dependents.set(path, headers);
    if (signal.aborted) abort(path).catch(() => {});
    return { path, base };
  }, failHarmlessly);
  return unlessAborted(opening, signal);
}

/** @param {string} path */
function abort(path) {
  return write("DELETE", path, { expects: "state" })
    .catch(failHarmlessly)
    .finally(() => dependents.delete(path));
}

/**
 * A browser reads no reply until it has sent everything, so a wrong header would show only after gigabytes. This sends
 * the file's start to a dry run that is never committed, and throws a refusal that the whole file would get too.
 * @param {import("./table.js").Table} table
 * @param {File} file
 * @param {Query} options
 * @param {AbortSignal} signal
 */
async function probe(table, file, options, signal) {
  const { path } = await open(table, { ...options, dry_run: true }, signal);
  try {
    await send(`${path}/parts/1`, authorization(), file.slice(0, PROBE_BYTES), () => {}, signal);
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    // A flaw in the second half may be the cut itself.
    const wholeLines = (await file.slice(0, PROBE_BYTES / 2).text()).split("\n").length - 1;
    const { code, line = Infinity } = error.problem;
    if (code === "schema_mismatch" || code === "unknown_column" || line <= wholeLines) throw error;
  } finally {
    await unlessAborted(abort(path), signal);
  }
}

/**
 * The browser streams the file from disk. Only XMLHttpRequest tells how far it has got.
 * @param {string} path
 * @param {Record<string, string>} headers
 * @param {Blob} file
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
  if (request.status !== 200) throw failureOf(request.status, request.responseText);
}

/**
 * The upload may commit though a poll is refused.
 * @param {string} path
 */
function poll(path) {
  return persist(() => read(path, { expects: "state" })).catch((error) => {
    throw error instanceof OutcomeUnknown ? error : new OutcomeUnknown(error);
  });
}

/**
 * @param {string} path
 * @param {OnProgress} onProgress
 * @param {AbortSignal} signal
 */
async function follow(path, onProgress, signal) {
  for (let gapMillis = 30; ; gapMillis = Math.min(500, gapMillis * 1.5)) {
    // An abort may come too late. Either way, the state says how the upload ended.
    if (signal.aborted) await abort(path).catch(() => {});
    /** @type {UploadStatus} */
    const { state, progress, result, error } = await poll(path);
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
