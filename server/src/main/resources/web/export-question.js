// Asks whether a file is one of the table's exports, and of which version.

import { actions, button, element, errorNote, notice, paragraph } from "./dom.js";
import { time } from "./format.js";
import { field, form, select } from "./forms.js";
import { Latest } from "./latest.js";
import { exportedHere } from "./own-export.js";
import { state } from "./store.js";

const LISTED_VERSIONS = 200;

/** @type {Record<string, string | undefined>} by the kind of a commit */
const CHANGES = {
  replace: "Another file has been uploaded",
  columns: "The columns have been changed",
  restore: "The table has gone back to an earlier file",
};

/**
 * @param {import("./table.js").Table} table
 * @param {number | undefined} named the version in the file's name. Without one, the user chooses
 * @param {{yes: (version: string) => unknown, no: () => unknown}} answers
 * @returns {() => Content} draws it
 */
export function exportQuestion(table, named, answers) {
  const known = named ?? (table.version === 1 ? 1 : undefined);
  const chosen = state({ version: `${known ?? ""}` });
  const here = exportedHere(table);
  /** @type {Latest<{commits: Commit[]}>} */
  const history = new Latest();
  if (known !== table.version) history.load(() => table.history(null, LISTED_VERSIONS));
  const since = (/** @type {number} */ version) =>
    CHANGES[history.value?.commits.find((commit) => commit.version === version)?.kind ?? ""] ?? "The table has changed";

  const versionField = () => {
    const times = new Map(history.value?.commits.map((commit) => [commit.version, `, from ${time(commit.time)}`]));
    const labels = [...new Set([...here, ...times.keys()])]
      .toSorted((a, b) => b - a)
      .map((version) => [
        `${version}`,
        `Version ${version}${times.get(version) ?? ""}${here.includes(version) ? ", exported in this browser" : ""}`,
      ]);
    return field(
      "It was exported at",
      select(chosen, "version", [["", "Choose a version"], ...labels], { required: true }),
      `The download had it in its name, as in ${table.name}.v12.csv. Whatever differs from that version counts as your change.`,
    );
  };

  return () => {
    const { replaced_at: replacedAt = 0 } = table.description ?? {};
    return notice(
      "warn",
      `Was this file made from ${known ? `this table's export of version ${known}` : "an export of this table"}?`,
      (known ? [known] : here).some((version) => version < replacedAt) &&
        paragraph(
          `${since(replacedAt)} since, as version ${replacedAt}. Replacing the table with an export would take back what that changed.`,
        ),
      paragraph(
        "If it was, only what you changed in it is saved, and what others have changed since stays. ",
        "If not, it takes the place of the last file. If it has only the rows that changed, say so below.",
      ),
      form(
        () => answers.yes(chosen.version),
        "stack",
        !known && [versionField(), errorNote(history.failure)],
        actions(
          button("No, replace the table with it", answers.no),
          element("button", {}, "Yes, save my changes as edits"),
        ),
      ),
    );
  };
}
