// What the undo of a change of columns would do now, after the changes that have followed it.

/**
 * @typedef {object} Followed one of the columns that the change met
 * @property {string | null} before its name, or null if the change added it
 * @property {string | null} after null if the change removed it
 * @property {string} name the last that it had
 * @property {boolean} isShown
 */

/**
 * @param {Followed} column
 * @param {Commit} commit
 * @returns {Followed}
 */
function follow(column, { action, added_columns: added, removed_columns: removed, renamed_columns: renamed }) {
  const { name, isShown } = column;
  // Only an undo brings a column back. One that is added under its name is another.
  if (!isShown) return { ...column, isShown: action === "undo" && Boolean(added?.includes(name)) };
  if (removed?.includes(name)) return { ...column, isShown: false };
  return { ...column, name: new Map(Object.entries(renamed ?? {})).get(name) ?? name };
}

/** @param {Followed} column */
function effectOn({ before, after, name }) {
  if (before === null)
    return `The column ${name} is removed. If an edit or a merge may have filled it since, the undo is refused.`;
  if (after === null) return `The column ${before} comes back with its cells, edits and rule.`;
  return `The column ${name} is called ${before} again${name === after ? "" : ", so its later renaming is taken back too"}.`;
}

/**
 * @param {Commit} commit
 * @param {Commit[]} later oldest first
 * @param {string[]} present the table's columns after those
 * @returns {string[]} none if it has been taken back already
 */
export function undoEffects(commit, later, present) {
  const { added_columns: added = [], removed_columns: removed = [], renamed_columns: renamed = {} } = commit;
  /** @type {Followed[]} */
  const met = [
    ...added.map((name) => ({ before: null, after: name, name, isShown: true })),
    ...removed.map((name) => ({ before: name, after: null, name, isShown: false })),
    ...Object.entries(renamed).map(([before, name]) => ({ before, after: name, name, isShown: true })),
  ];
  const undone = met
    .map((column) => later.reduce(follow, column))
    .filter(({ before, after, name, isShown }) => (after === null ? !isShown : isShown && name !== before));
  const inTheWay = present.filter(
    (other) =>
      undone.some(({ before }) => before?.toLowerCase() === other.toLowerCase()) &&
      !undone.some(({ name, isShown }) => isShown && name === other),
  );
  return [
    ...undone.map(effectOn),
    ...inTheWay.map((name) => `The column that is now called ${name} is renamed, and its name gets “added since”.`),
  ];
}
