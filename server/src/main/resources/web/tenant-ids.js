// Which tenant each name meant when the page first opened it. The admin's token outlives a tenant, so without this a write
// could land in another that has been made under the same name.

/** @type {Map<string, string>} by the tenant's path */
export const tenantIds = new Map();

/**
 * @param {string} path of a write
 * @returns {Record<string, string>}
 */
export function tenantHeader(path) {
  const id = tenantIds.get(path.split("/", 4).join("/"));
  return id ? { "Almanac-Tenant-Id": id } : {};
}
