// One table as the page knows it.

import { hasCode, read, write } from "./api.js";
import { inTurn } from "./timing.js";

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

export class Table {
  /** The highest version seen, the user's own writes included. Lookups carry it as `min_version`. */
  version = 0;
  /** @type {Description | null} null if there is no such table, or none was described yet */
  description = null;
  /** @type {unknown} why the last refresh failed */
  failure = null;

  #events = new EventTarget();
  #inTurn = inTurn();

  /**
   * @param {string} tenant
   * @param {string} name
   */
  constructor(tenant, name) {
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

  /** @param {number} version */
  saw(version) {
    this.version = Math.max(this.version, version);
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
   * @param {string[]} keys
   * @returns {Promise<{version: number, rows: (Row | null)[]}>}
   */
  lookUp(keys) {
    return read(`${this.path}/lookup`, { body: { keys, min_version: this.version } });
  }
}
