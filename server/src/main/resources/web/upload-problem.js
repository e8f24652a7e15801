// Why an upload failed: the cause, the line, and a button for each option that may settle it.

import { ApiError, hasCode, OutcomeUnknown } from "./api.js";
import { changesTable } from "./changes.js";
import { actions, badge, button, element, errorNote, notice, paragraph, remark } from "./dom.js";
import { lineOf } from "./files.js";
import { brief, count, number } from "./format.js";
import { mayWrite } from "./session.js";
import { FIELDS, forExistingTable, messageOf, REMEDIES, withoutQuotes } from "./words.js";

/** Options whose value only the user knows. */
const QUESTIONS = [
  ["columns", "Name the columns"],
  ["rename", FIELDS.rename],
  ["range_end", "Name the column of last addresses"],
  ["range_prefix", "Name the column of lengths"],
];
/** Options that a token with edit access may not pass once the table has asked for them. */
const FOR_WRITERS = ["allow_large_change", "allow_schema_change", "allow_empty"];
const SEPARATORS = { comma: ",", semicolon: ";", tab: "\t", bar: "|" };

/**
 * The options for which the message gives a value of its own.
 * @param {string} message
 */
function spelledRemedies(message) {
  const comments = [...message.matchAll(/pass comment=(#|\/\/|--|[;!%])/g)];
  const skips = [...message.matchAll(/pass skip_lines=(\d+)/g)];
  return [
    ...comments.map(([, mark]) => ["comment", mark, `Leave out lines that start with ${mark}`]),
    ...skips.map(([, lines]) => ["skip_lines", lines, `Line ${number(Number(lines) + 1)} is the header`]),
  ];
}

/**
 * The separators worth trying. If the header has just one, detection has already tried it.
 * @param {File} file
 * @param {Query} options
 */
async function separatorRemedies(file, options) {
  const header = await lineOf(file, 1).catch(() => undefined);
  const found = Object.entries(SEPARATORS).filter(([, sign]) => header?.includes(sign) ?? true);
  if (found.length === 0) return [["delimiter", "comma", "Read as a single column"]];
  return found.length === 1 && !options.delimiter
    ? []
    : found.map(([name]) => ["delimiter", name, `Split at ${name}s`]);
}

/** @param {Problem} problem */
function conflictNote({ conflicts = [], conflicting_rows: rows = 0 }) {
  const changes = conflicts.map(({ key, row, file_row }) => ({ key, before: row, after: file_row }));
  const labels = changes.map(({ before, after }) =>
    badge(before ? (after ? "both changed it" : "you deleted it") : "deleted since", "warn"),
  );
  return notice(
    "bad",
    `${count(rows, "row")} that you changed ${rows === 1 ? "has" : "have"} also changed in the table`,
    paragraph(
      "Nothing was saved. The table's values are struck through, and yours follow. They come from a later edit or upload, ",
      "which may be your own. Make the file agree with them, or export the table again.",
    ),
    changesTable(changes, { labels }),
    changes.length < rows && remark(`These are ${number(changes.length)} of them.`),
  );
}

/**
 * Sending the file again won't help.
 * @param {unknown} error
 * @param {Query} options
 */
export function expiredExport(error, { as_edits: asEdits, base }) {
  if (!asEdits || !hasCode(error, "version_expired")) return null;
  return notice(
    "bad",
    `Version ${base} has left the table's history`,
    paragraph(
      "Without it, nothing tells your changes from what others have changed since, so nothing was saved. ",
      "Export the table again, and make your changes in the new file.",
    ),
  );
}

/**
 * @param {unknown} error
 * @param {boolean} tableExists
 * @param {File} file
 * @param {Query} options those that were used
 * @param {(option: string, value: string) => unknown} retryWith
 * @param {(option: string) => unknown} ask
 */
export async function uploadProblem(error, tableExists, file, options, retryWith, ask) {
  if (error instanceof DOMException)
    return errorNote("The file has changed or moved since you chose it. Choose it again.");
  if (error instanceof OutcomeUnknown) {
    const text = `${messageOf(error.cause)} It may still be saved. The table's history will tell.`;
    return notice("bad", "It isn't known whether the upload was saved", paragraph(text));
  }
  if (error instanceof ApiError && error.problem.conflicts?.length) return conflictNote(error.problem);
  const { code, line } = error instanceof ApiError ? error.problem : { code: "", line: undefined };
  const message = error instanceof ApiError ? withoutQuotes(error.message) : "";
  const remedies = [...spelledRemedies(message), ...REMEDIES, ...(await separatorRemedies(file, options))].filter(
    ([option, value]) =>
      message.includes(`${option}=`) && options[option] !== value && (mayWrite() || !FOR_WRITERS.includes(option)),
  );
  // Without its base, the file's cells would go under today's names.
  const isAmbiguous = error instanceof ApiError && error.problem.ambiguous_columns;
  const hasBase = options.base && !options.as_edits && !isAmbiguous;
  if (hasBase && ["conflict", "invalid_base", "version_expired"].includes(code)) {
    remedies.push(["base", "", "Replace the table all the same"]);
  }
  const buttons = [
    ...QUESTIONS.filter(([option]) => message.includes(`with ${option}=`)).map(([option, label]) =>
      button(label, () => ask(option)),
    ),
    ...remedies.map(([option, value, label]) => button(label, () => retryWith(option, value))),
  ];
  const excerpt = line && (await lineOf(file, line).catch(() => undefined));
  return notice(
    "bad",
    line && code === "invalid_csv" ? `Line ${number(line)} can't be read` : "The upload stopped",
    paragraph(tableExists ? forExistingTable(messageOf(error)) : messageOf(error)),
    line && excerpt ? element("pre", {}, element("span", "muted", `${line}  `), brief(excerpt)) : null,
    buttons.length > 0 && actions(buttons),
  );
}
