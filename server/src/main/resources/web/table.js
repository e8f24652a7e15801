// One table as the page knows it.

import { hasCode, read, write } from "./api.js";
import { State } from "./store.js";
import { tenantIds } from "./tenant-ids.js";
import { inTurn } from "./timing.js";

const MAX_SIGHTINGS = 600;
const COMMITS_PER_READ = 1000;

/**
 * The page's address for a tenant, a table or a table's tab.
 * @param {...string} names
 */
export function link(...names) {
  return `#/tenants/${names.map(encodeURIComponent).join("/")}`;
}

/** @param {string} tenant */
export function tenantPath(tenant) {
  return `/v1/tenants/${encodeURIComponent(tenant)}`;
}

/**
 * From now on, the page's writes under that name are meant for the tenant that has it now, unless it has met one before.
 * @param {string} tenant
 */
export async function meetTenant(tenant) {
  const path = tenantPath(tenant);
  if (tenantIds.has(path)) return;
  const { tenant_id: id } = await read(`${path}/id`, { expects: "tenant_id" });
  if (!tenantIds.has(path)) tenantIds.set(path, id);
}

/** @param {string} tenant */
export function forgetTenant(tenant) {
  tenantIds.delete(tenantPath(tenant));
}

export class Table extends State {
  /** The highest version seen, the user's own writes included. Lookups carry it as `min_version`. */
  version = 0;
  /** @type {Description | null} null if there is no such table, or none was described yet */
  description = null;
  /** @type {unknown} why the last refresh failed */
  failure = null;

  #events = new EventTarget();
  #inTurn = inTurn();
  /** @type {{version: number, at: number}[]} when this page first saw each version */
  #sightings = [];

  /**
   * @param {string} tenant
   * @param {string} name
   */
  constructor(tenant, name) {
    super();
    this.tenant = tenant;
    this.name = name;
    this.path = `${tenantPath(tenant)}/tables/${encodeURIComponent(name)}`;
  }

  /** @param {string} tab */
  link(tab) {
    return link(this.tenant, this.name, tab);
  }

  /**
   * Calls the listener now, and after each refresh.
   * @param {() => unknown} listener
   * @param {AbortSignal} [signal]
   */
  watch(listener, signal) {
    this.#events.addEventListener("refresh", listener, { signal });
    listener();
  }

  /** Never fails: see `failure`. */
  refresh() {
    return this.#inTurn(async () => {
      try {
        /** @type {Description} */
        const description = await read(this.path, { expects: "version" });
        this.description = description;
        this.failure = null;
        this.saw(description.version);
      } catch (error) {
        this.failure = hasCode(error, "table_not_found") ? null : error;
        if (!this.failure) this.description = null;
      }
      this.#events.dispatchEvent(new Event("refresh"));
    });
  }

  /**
   * The description, or else why there is none.
   * @param {number} [version] it isn't read again if it is of this one or a later one
   */
  async described(version = Infinity) {
    if (this.description && this.description.version >= version) return this.description;
    await this.refresh();
    if (this.failure || !this.description) throw this.failure ?? new Error("The table has been dropped.");
    return this.description;
  }

  /** @param {number} version */
  saw(version) {
    if (version <= this.version) return;
    this.version = version;
    this.#sightings = [...this.#sightings, { version, at: performance.now() }].slice(-MAX_SIGHTINGS);
  }

  /**
   * For how long, at least, the table has been past a version.
   * @param {number} version
   */
  millisPast(version) {
    const next = this.#sightings.find((sighting) => sighting.version > version);
    return next ? performance.now() - next.at : 0;
  }

  /**
   * A write that makes a version.
   * @param {string} method
   * @param {string} subpath
   * @param {import("./api.js").Call} [call]
   * @returns {Promise<number>}
   */
  async commit(method, subpath, call) {
    const { version } = await write(method, this.path + subpath, { ...call, expects: "version" });
    this.saw(version);
    return version;
  }

  /**
   * Writes one row whose cells were read. Uploads don't stand in its way unless they change that row or the columns.
   * @param {import("./undo.js").Edit & {key: string}} edit
   * @param {{if_match: string} | {if_absent: true}} condition
   * @param {number} columnsTag since an ETag would miss a swap of two names whose cells are alike
   */
  editIf(edit, condition, columnsTag) {
    return this.commit("POST", "/edits", { body: { if_columns: columnsTag, edits: [{ ...edit, ...condition }] } });
  }

  /**
   * @param {(import("./undo.js").Edit & {key: string})[]} edits
   * @param {number} since they are refused if their rows, the file or the columns have changed after this version
   */
  edit(edits, since) {
    return this.commit("POST", "/edits", {
      body: { edits: edits.map((edit) => ({ ...edit, unchanged_since: since })) },
    });
  }

  /**
   * @param {string[]} keys
   * @returns {Promise<{version: number, rows: (Row | null)[]}>}
   */
  async lookUp(keys) {
    if (keys.length === 0) return { version: this.version, rows: [] };
    return read(`${this.path}/lookup`, { body: { keys, min_version: this.version } });
  }

  /**
   * @param {number} version
   * @param {string[]} keys at most 100
   * @returns {Promise<(Row | null)[]>}
   */
  async rowsAt(version, keys) {
    return keys.length === 0 ? [] : (await read(`${this.path}/history/lookup`, { body: { version, keys } })).rows;
  }

  /**
   * @param {string | null} cursor
   * @param {number} limit
   * @returns {Promise<{commits: Commit[], next_cursor: string | null}>}
   */
  history(cursor, limit) {
    return read(`${this.path}/history`, { query: { cursor, limit } });
  }

  /**
   * Newest first.
   * @param {number} version
   * @param {AbortSignal} [cancelled]
   */
  async commitsAfter(version, cancelled) {
    const all = [];
    /** @type {string | null} */
    let cursor = null;
    do {
      cancelled?.throwIfAborted();
      const { commits, next_cursor: next } = await this.history(cursor, COMMITS_PER_READ);
      const later = commits.filter((commit) => commit.version > version);
      all.push(...later);
      cursor = later.length === commits.length ? next : null;
    } while (cursor);
    return all;
  }

  /**
   * @param {number} version of an edit
   * @returns {Promise<({key: string, op: string, row: Row | null} & Authored)[]>}
   */
  async changesIn(version) {
    return (await read(`${this.path}/changes`, { query: { after: version - 1, limit: 1 } })).changes;
  }

  /**
   * @param {string} upload
   * @returns {Promise<UploadResult | undefined>}
   */
  async resultOf(upload) {
    return (await read(`${this.path}/uploads/${upload}`)).result;
  }
}
