// The cluster's messages are written for programs' authors. These functions put them in the page's words.

/** Options of an upload that may settle a refusal: the name, the value, and the button that sets it. */
export const REMEDIES = [
  ["duplicates", "first", "Keep the first of each key"],
  ["duplicates", "last", "Keep the last of each key"],
  ["allow_schema_change", "true", "Change the table's columns"],
  ["allow_empty", "true", "Empty the table"],
  ["on_conflict", "rebase", "Keep those edits on top"],
  ["charset", "windows-1252", "Read as Windows-1252"],
  ["charset", "utf-16le", "Read as UTF-16"],
  ["format", "jsonl", "Read as JSON Lines"],
  ["format", "parquet", "Read as Parquet"],
  ["allow_shrink", "true", "The file is whole"],
  ["allow_large_change", "true", "The change is meant"],
  ["on_clash", "edit", "Keep the edits"],
  ["on_clash", "file", "Take the file's values"],
  ["trim", "true", "Remove the spaces"],
  ["trim", "false", "Keep the spaces"],
  ["escape", "backslash", "Read backslashes as escapes"],
  ["quote", "none", "Read quotes as plain text"],
  ["report_lines", "skip", "Leave such lines out"],
  ["report_lines", "keep", "Keep it as a row"],
  ["trailing_comments", "skip", "It starts a comment"],
  ["trailing_comments", "keep", "Keep it as text"],
  ["range_end", "none", "They are single addresses"],
];

/** The fields of the options that take any value. */
export const FIELDS = {
  columns: "Columns, if no header",
  comment: "Comments start with",
  delete_column: "Column that marks deleted rows",
  delimiter: "Separator",
  expect_rows: "Expected rows",
  key: "Key columns",
  overwrite_edits: "The file is the whole truth",
  overwrite_merges: "The file is newer than all merges",
  range_end: "Column of last addresses",
  range_prefix: "Column of lengths or netmasks",
  rename: "Rename a column",
  review: "Send for review",
  skip_lines: "Lines above the header",
};

/** The page does the retrying, and makes the keys. */
const ADVICE_ON_KEYS =
  / (Try again|Retry( it)?|Send it( again)?|Then use)( with)? (the same|a new) idempotency.key[^.]*\.$/i;
/** Only a new table's key can be chosen. */
const ADVICE_ON_KEY_COLUMNS = / A new table is keyed by [^.]*\.$|, or set “Key columns” [^.]*(?=\.$)/;
/** A user's own text is in quotes, and stays as it is. */
const QUOTE = /(?<!\w)(?:'.*?'|".*?")(?!\w)/gs;
const OPTION = /\b(pass |add )?([a-z_]+)=([^\s']*?)( \(%23 in a URL\))?(?=[.,:]?(?:\s|$))/;
const QUOTE_OR_OPTION = new RegExp(`${QUOTE.source}|${OPTION.source}`, "gs");

export const forExistingTable = (/** @type {string} */ text) => text.replace(ADVICE_ON_KEY_COLUMNS, "");

export const withoutQuotes = (/** @type {string} */ message) => message.replace(QUOTE, "");

/** @type {Record<string, string | undefined>} in place of the message, by the error's code */
const BY_CODE = {
  tenant_changed: "This tenant was deleted, or made again, after the page had opened it. Reload the page.",
};

/** @param {unknown} error */
export function messageOf(error) {
  const code = Object(error).problem?.code;
  const message = error instanceof Error ? error.message : String(error);
  if (!code) return message;
  return BY_CODE[code] ?? message.replace(ADVICE_ON_KEYS, "").replace(QUOTE_OR_OPTION, asControl);
}

/**
 * @param {string} text
 * @param {string | undefined} verb
 * @param {string | undefined} option
 * @param {string} value
 */
function asControl(text, verb, option, value) {
  const button = REMEDIES.find(([name, given]) => name === option && given === value)?.[2];
  const label = button ?? Object.entries(FIELDS).find(([name]) => name === option)?.[1];
  if (!label) return text;
  if (button || ["true", "old:new"].includes(value)) return `${verb ? "choose " : ""}“${label}”`;
  return verb ? `set “${label}”${value && ` to ${value}`}` : `“${label}”${value && ` set to ${value}`}`;
}
