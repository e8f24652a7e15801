// The controls for how a file is read. A refusal names the one that it needs.

import { element, field, select } from "./dom.js";

/** By the name that the API gives each option. */
export function readingControls() {
  const text = (/** @type {string} */ placeholder) => element("input", { placeholder, spellcheck: false });
  return {
    delimiter: select({ "": "Detect", comma: "Comma", semicolon: "Semicolon", tab: "Tab", bar: "Bar" }),
    charset: text("utf-8"),
    columns: text("The header's"),
    skip_lines: element("input", { type: "number", min: "0", placeholder: "Detect" }),
    comment: text("None"),
    trailing_comments: select({ "": "Ask if in doubt", skip: "Starts a comment", keep: "Is text" }),
    trim: select({ "": "Ask if in doubt", true: "Are padding", false: "Belong to values" }),
    quote: select({ "": "Enclose cells", none: "Are plain text" }),
    escape: select({ "": "Are plain text", backslash: "Escape" }),
    report_lines: select({ "": "Detect", skip: "Leave out", keep: "Keep as rows" }),
  };
}

/** @param {ReturnType<typeof readingControls>} controls */
export function readingFields(controls) {
  return element(
    "div",
    "fields",
    field("Separator", controls.delimiter),
    field("Charset", controls.charset),
    field("Columns, if no header", controls.columns),
    field("Lines above the header", controls.skip_lines),
    field("Comments start with", controls.comment),
    field("That mark after a space", controls.trailing_comments),
    field("Spaces around cells", controls.trim),
    field("Quotes", controls.quote),
    field("Backslashes", controls.escape),
    field("Extra headers, footers", controls.report_lines),
  );
}
