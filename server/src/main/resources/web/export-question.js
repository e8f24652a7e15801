// Asks whether a file is one of the table's exports, and of which version.

import { actions, button, element, errorNote, notice, paragraph } from "./dom.js";
import { time } from "./format.js";
import { field, form, select } from "./forms.js";
import { Latest } from "./latest.js";
import { state } from "./store.js";

const LISTED_VERSIONS = 200;

/**
 * @param {import("./table.js").Table} table
 * @param {number[]} likely the versions that it may be. Unless there is just one, the user chooses
 * @param {boolean} hasApostrophes
 * @param {{yes: (version: number) => unknown, no: () => unknown}} answers
 * @returns {() => Content} draws it
 */
export function exportQuestion(table, likely, hasApostrophes, answers) {
  const isKnown = likely.length === 1;
  const chosen = state({ version: isKnown ? `${likely[0]}` : "" });
  /** @type {Latest<{commits: Commit[]}>} */
  const history = new Latest();
  if (!isKnown) history.load(() => table.history(null, LISTED_VERSIONS));

  const versionField = () => {
    const times = new Map(history.value?.commits.map((commit) => [commit.version, `, from ${time(commit.time)}`]));
    const versions = (likely.length > 0 ? likely : [...times.keys()]).toSorted((a, b) => b - a);
    const labels = versions.map((version) => [`${version}`, `Version ${version}${times.get(version) ?? ""}`]);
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
      `Was this file made from ${isKnown ? `this table's export of version ${likely[0]}` : "an export of this table"}?`,
      likely.some((version) => version < replacedAt) &&
        paragraph(
          `Another file has been uploaded since, as version ${replacedAt}. Replacing the table with an export would take back what that changed.`,
        ),
      hasApostrophes &&
        paragraph("Some of its cells have an apostrophe before =, +, - or @, as an export for a spreadsheet does."),
      paragraph(
        "If it was, only what you changed in it is saved, and what others have changed since stays. ",
        "If not, it takes the place of the last file, and edits by hand stay.",
      ),
      form(
        () => answers.yes(Number(chosen.version)),
        "stack",
        !isKnown && [versionField(), errorNote(history.failure)],
        actions(
          button("No, replace the table with it", answers.no),
          element("button", {}, "Yes, save my changes as edits"),
        ),
      ),
    );
  };
}
