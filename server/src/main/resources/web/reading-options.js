// The controls for how a CSV file is read. A refusal names the one that it needs.

import { element } from "./dom.js";
import { field, input, select } from "./forms.js";
import { state } from "./store.js";
import { FIELDS } from "./words.js";

/** By the name that the API gives each. */
export const readingOptions = () =>
  state({
    delimiter: "",
    charset: "",
    columns: "",
    skip_lines: "",
    comment: "",
    trailing_comments: "",
    trim: "",
    quote: "",
    escape: "",
    report_lines: "",
  });

/** @param {ReturnType<typeof readingOptions>} options */
export function readingFields(options) {
  const separators = { "": "Detect", comma: "Comma", semicolon: "Semicolon", tab: "Tab", bar: "Bar" };
  return element(
    "div",
    "fields",
    field(FIELDS.delimiter, select(options, "delimiter", separators)),
    field("Charset", input(options, "charset", { placeholder: "utf-8" })),
    field(FIELDS.columns, input(options, "columns", { placeholder: "The header's" })),
    field(FIELDS.skip_lines, input(options, "skip_lines", { type: "number", min: 0, placeholder: "Detect" })),
    field(FIELDS.comment, input(options, "comment", { placeholder: "None" })),
    field(
      "That mark after a space",
      select(options, "trailing_comments", { "": "Ask if in doubt", skip: "Starts a comment", keep: "Is text" }),
    ),
    field(
      "Spaces around cells",
      select(options, "trim", { "": "Ask if in doubt", true: "Are padding", false: "Belong to values" }),
    ),
    field("Quotes", select(options, "quote", { "": "Enclose cells", none: "Are plain text" })),
    field("Backslashes", select(options, "escape", { "": "Are plain text", backslash: "Escape" })),
    field(
      "Extra headers, footers",
      select(options, "report_lines", { "": "Detect", skip: "Leave out", keep: "Keep as rows" }),
    ),
  );
}
