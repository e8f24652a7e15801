// Requests to the HTTP API. A write keeps one idempotency key through all its attempts.

import { confirm } from "./dialogs.js";
import { paragraph } from "./dom.js";
import { guardAgainstLeaving } from "./leaving.js";
import { endIfSignedOut, endSession, session } from "./session.js";
import { tenantHeader } from "./tenant-ids.js";
import { pause, unlessAborted } from "./timing.js";
import { toast } from "./toasts.js";
import { messageOf } from "./words.js";

const READ_ATTEMPTS = 3;
const WRITE_ATTEMPTS_BEFORE_ASKING = 10;
const MAX_LISTED = 100_000;
const TIMEOUT_MILLIS = 30_000;

/**
 * @typedef {object} Call
 * @property {Query} [query]
 * @property {unknown} [body]
 * @property {Record<string, string>} [headers]
 * @property {string} [expects] a field that a successful reply has if it is Almanac's
 * @property {AbortSignal} [signal] takes the place of the timeout, for a call that may rightly take long
 * @property {AbortSignal} [givenUp] ends the retries of a write, which may have been saved all the same
 * @property {boolean} [startsOver] the write drops a table or makes it anew, and so may give up a history that is lost
 */

export class ApiError extends Error {
  /**
   * @param {number} status 0 if there was no reply
   * @param {Problem} problem
   */
  constructor(status, problem) {
    super(problem.message);
    this.status = status;
    this.problem = problem;
  }

  /**
   * @param {number} status
   * @param {string} body which a proxy may have written
   */
  static ofReply(status, body) {
    const problem = jsonOf(body)?.error;
    const isAlmanacs = typeof problem?.code === "string" && /^[a-z_]+$/.test(problem.code);
    return isAlmanacs ? new ApiError(status, problem) : ApiError.noAnswer(status);
  }

  /** @param {number} status of a reply that is not Almanac's and so tells nothing, or 0 if there was none */
  static noAnswer(status) {
    const foreign = `Something other than the cluster, such as a proxy, answered with status ${status}.`;
    return new ApiError(status, { code: "no_answer", message: status === 0 ? "The cluster didn't answer." : foreign });
  }
}

/** A write may or may not have been saved, or may be yet. */
export class OutcomeUnknown extends Error {
  /** @param {unknown} cause */
  constructor(cause) {
    super(`${messageOf(cause)} It isn't known whether that was saved. Look before you try again.`, { cause });
  }
}

/**
 * A rule's bounds stay text, since they may have more digits than a number holds here.
 * @type {(name: string, value: unknown, context?: {source: string}) => unknown}
 */
const exactBounds = (name, value, context) =>
  typeof value === "number" && (name === "min" || name === "max") ? (context?.source ?? `${value}`) : value;

/** @param {string} text */
function jsonOf(text) {
  try {
    return JSON.parse(text, text.includes('"rules":{"') ? exactBounds : undefined);
  } catch {
    return undefined;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasCode(error, code) {
  return error instanceof ApiError && error.problem.code === code;
}

/**
 * Whether an edit was refused for what came after its row or its columns were read.
 * @param {unknown} error
 */
export function isOvertaken(error) {
  return ["row_changed", "version_expired", "conflict", "row_not_found"].some((code) => hasCode(error, code));
}

/**
 * Whether another attempt may fare better. Full disks don't clear in seconds, lost files don't come back, and a body doesn't shrink.
 * @param {unknown} error
 */
function isPassing(error) {
  return leavesOutcomeOpen(error) && ![413, 507].includes(error.status) && !hasCode(error, "history_unreadable");
}

/**
 * @param {unknown} error
 * @returns {error is ApiError}
 */
function leavesOutcomeOpen(error) {
  return (
    error instanceof ApiError &&
    (hasCode(error, "no_answer") || [408, 429].includes(error.status) || error.status >= 500)
  );
}

/** @returns {Record<string, string>} none behind a proxy that adds the token */
export function authorization() {
  endIfSignedOut();
  return session.token ? { Authorization: `Bearer ${session.token}` } : {};
}

/**
 * What every attempt of one write carries.
 * @param {string} path
 */
export function headersOfWrite(path) {
  // `crypto.randomUUID` is missing on a page served over plain HTTP.
  return { ...tenantHeader(path), "Idempotency-Key": `web-${crypto.getRandomValues(new Uint32Array(4)).join("-")}` };
}

/** One of these that has no value is sent as it is, for the cluster to refuse. Left out, it would be a guard that is off. */
const CONDITIONS = new Set(["base", "unchanged_since"]);

/**
 * One attempt. It throws unless the reply is a success.
 * @param {string} method
 * @param {string} path
 * @param {Call} call
 */
export async function request(method, path, { query = {}, body, headers, signal } = {}) {
  const given = Object.entries(query)
    .flatMap(([name, values]) => [values].flat().map((value) => [name, value]))
    .filter(([name, value]) => CONDITIONS.has(String(name)) || (value !== undefined && value !== null && value !== ""));
  const search = given.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`).join("&");
  const response = await answered(
    fetch(search ? `${path}?${search}` : path, {
      method,
      headers: { ...authorization(), ...(body !== undefined && { "Content-Type": "application/json" }), ...headers },
      body: JSON.stringify(body, (name, value) => (CONDITIONS.has(name) ? (value ?? null) : value)),
      signal: signal ?? AbortSignal.timeout(TIMEOUT_MILLIS),
    }),
  );
  if (!response.ok) throw failureOf(response.status, await answered(response.text()));
  return response;
}

/**
 * A token that has been revoked ends the session, whichever request learns of it.
 * @param {number} status
 * @param {string} body
 */
export function failureOf(status, body) {
  const error = ApiError.ofReply(status, body);
  if (hasCode(error, "unauthorized")) endSession("The cluster no longer takes your token. Sign in with another.");
  return error;
}

/**
 * Turns a broken connection or a timeout into an error that is retried.
 * @template Result
 * @param {Promise<Result>} transfer
 */
function answered(transfer) {
  return transfer.catch((error) => {
    throw error.name === "AbortError" ? error : ApiError.noAnswer(0);
  });
}

/**
 * @param {Response} response a success
 * @param {Call} call
 */
async function replyOf(response, { expects }) {
  const reply = jsonOf(await answered(response.text()));
  if (!reply || (expects && reply[expects] === undefined)) throw ApiError.noAnswer(response.status);
  return reply;
}

/**
 * @param {string} path
 * @param {Call} [call] with a body, it is sent as a POST
 * @returns {Promise<any>}
 */
export async function read(path, call) {
  return (await readTagged(path, call)).reply;
}

/**
 * @param {string} path
 * @param {Call} call
 * @returns {Promise<{reply: any, etag: string | null}>}
 */
export async function readTagged(path, call = {}) {
  for (let attempts = 1; ; attempts++) {
    try {
      const response = await request(call.body ? "POST" : "GET", path, call);
      return { reply: await replyOf(response, call), etag: response.headers.get("ETag") };
    } catch (error) {
      if (!isPassing(error) || attempts === READ_ATTEMPTS) throw error;
      await pause(300 * attempts);
    }
  }
}

/**
 * A listing's next page that has items, or else its last. An empty page doesn't end a listing.
 * @param {string} path
 * @param {string} listName
 * @param {Query} query
 */
export async function readPage(path, listName, query) {
  let page = await read(path, { query });
  while (page[listName].length === 0 && page.next_cursor)
    page = await read(path, { query: { ...query, cursor: page.next_cursor } });
  return page;
}

/**
 * @param {string} path
 * @param {string} listName
 * @param {Query} [query]
 * @returns {Promise<any[]>}
 */
export async function listAll(path, listName, query) {
  const items = [];
  let cursor = null;
  do {
    const page = await read(path, { query: { ...query, limit: 1000, cursor } });
    items.push(...page[listName]);
    cursor = page.next_cursor;
  } while (cursor && items.length < MAX_LISTED);
  return items;
}

/**
 * @param {string} method
 * @param {string} path
 * @param {Call & {expects: string}} call
 * @returns {Promise<any>}
 */
export async function write(method, path, call) {
  const headers = { ...call.headers, ...headersOfWrite(path) };
  const send = (/** @type {Query | undefined} */ query) =>
    persist(async () => replyOf(await request(method, path, { ...call, headers, query }), call), call.givenUp);
  try {
    return await send(call.query);
  } catch (error) {
    const isLost = error instanceof OutcomeUnknown && hasCode(error.cause, "history_unreadable");
    if (!isLost || !call.startsOver || !(await givesUpHistory(path))) throw error;
    return send({ ...call.query, abandon_history: true });
  }
}

/** @param {string} path of a table, or below one */
function givesUpHistory(path) {
  const [tenant, , name] = path.split("/").slice(3).map(decodeURIComponent);
  const question = { title: "Give up this table's history?", accept: "Give it up", danger: true, wary: true };
  return confirm({ ...question, table: { tenant, name } }, () => [
    paragraph("The cluster can't read it. Ask your operator to check the store's disks first, since it may come back."),
    paragraph(
      "If you go on, earlier versions may be gone for good, and a job that retries a change may make it twice.",
    ),
  ]);
}

/**
 * Repeats an attempt until its outcome is known, or else throws `OutcomeUnknown`.
 * @template Result
 * @param {() => Promise<Result>} attempt
 * @param {AbortSignal} [givenUp]
 * @returns {Promise<Result>}
 */
export async function persist(attempt, givenUp = new AbortController().signal) {
  for (let attempts = 1; ; attempts++) {
    try {
      return await guardAgainstLeaving(attempt());
    } catch (error) {
      givenUp.throwIfAborted();
      // A token and a tenant are checked before the idempotency key, so their refusal says nothing of an earlier attempt.
      const hidesOutcome =
        attempts > 1 && ["unauthorized", "forbidden", "tenant_changed"].some((code) => hasCode(error, code));
      if (!leavesOutcomeOpen(error) && !hidesOutcome) throw error;
      if (!isPassing(error) || (attempts % WRITE_ATTEMPTS_BEFORE_ASKING === 0 && !(await wantsToGoOn(error)))) {
        throw new OutcomeUnknown(error);
      }
      if (attempts > 1) toast(`${messageOf(error)} Trying again…`);
      const gapMillis = Math.min(4000, 150 * 2 ** attempts) * (1 + Math.random() / 2);
      await guardAgainstLeaving(unlessAborted(pause(gapMillis), givenUp));
    }
  }
}

/** @param {unknown} error */
function wantsToGoOn(error) {
  return confirm({ title: "Still no outcome", accept: "Keep trying", decline: "Stop trying" }, () => [
    paragraph(messageOf(error)),
    paragraph("Your change may or may not be saved. Trying again is safe: it can't be applied twice."),
  ]);
}
