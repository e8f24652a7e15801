// What new cells of each column must be like: the list on the Settings tab, and the dialog that changes one column's.

import { hasCode, write } from "./api.js";
import { addColumn, removeColumn, renameColumn } from "./column-changes.js";
import { confirm } from "./dialogs.js";
import { actions, aside, button, element, paragraph, plainTable, tableRow } from "./dom.js";
import { checkbox, choice, field, input, select } from "./forms.js";
import { haveColumnsChanged, lostName, requireNames } from "./names.js";
import { state } from "./store.js";
import { toast } from "./toasts.js";

/** @typedef {import("./table.js").Table} Table */

/** @type {Record<string, string>} */
const TYPES = {
  "": "Any text",
  integer: "A whole number",
  number: "A number",
  boolean: "True or false",
  timestamp: "A date or a time",
  ip: "An IP address",
};

const isNumeric = (/** @type {string} */ type) => type === "integer" || type === "number";

/** A column's name is a user's text, so it may be that of a property which every object has. */
const ruleOf = (/** @type {Description} */ { rules }, /** @type {string} */ column) =>
  new Map(Object.entries(rules)).get(column) ?? {};

/** @param {Rule} rule */
function inWords({ required, type, min, max, one_of, max_length }) {
  return [
    required && "Not empty",
    type && TYPES[type],
    min !== undefined && `At least ${min}`,
    max !== undefined && `At most ${max}`,
    one_of && `One of ${one_of.map((value) => (value.includes(",") ? `“${value}”` : value)).join(", ")}`,
    max_length !== undefined && `Up to ${max_length} characters`,
  ]
    .filter(Boolean)
    .join(". ");
}

/** Its words would not tell one value with a comma from two. */
const exactly = (/** @type {Rule} */ rule) => JSON.stringify([inWords(rule), rule.one_of]);

/**
 * @param {Table} table
 * @param {Description} description
 */
export function rulesCard(table, description) {
  const line = (/** @type {string} */ column) =>
    tableRow(
      column,
      element("strong", {}, column),
      inWords(ruleOf(description, column)) || aside("anything"),
      actions(
        button("Change", () => change(table, column, description), {
          class: "quiet",
          "aria-label": `Change the rule for ${column}`,
        }),
        button("Rename", () => renameColumn(table, column, description.version), {
          class: "quiet",
          "aria-label": `Rename ${column}`,
        }),
        ![description.key].flat().includes(column) &&
          button("Remove", () => removeColumn(table, column, description.version), {
            class: "quiet",
            "aria-label": `Remove ${column}`,
          }),
      ),
    );
  return element(
    "div",
    "card stack rules",
    paragraph("A file or an edit that breaks a rule is refused. Rows that are there already aren't checked."),
    plainTable(["Column", "Rule", ""], description.columns.map(line)),
    actions(button("Add a column", () => addColumn(table))),
  );
}

/**
 * @param {Table} table
 * @param {string} column
 * @param {Description} shown
 */
async function change(table, column, shown) {
  const seen = ruleOf(shown, column);
  const choices = seen.one_of?.join("\n") ?? "";
  const typed = state({
    required: seen.required ?? false,
    type: seen.type ?? "",
    min: seen.min ?? "",
    max: seen.max ?? "",
    choices,
    length: `${seen.max_length ?? ""}`,
  });
  const wanted = () => ({
    ...(typed.required && { required: true }),
    ...(typed.type && { type: typed.type }),
    ...(isNumeric(typed.type) && typed.min.trim() && { min: typed.min.trim() }),
    ...(isNumeric(typed.type) && typed.max.trim() && { max: typed.max.trim() }),
    ...(typed.choices.trim() && {
      one_of: typed.choices === choices ? seen.one_of : typed.choices.split("\n").filter(Boolean),
    }),
    ...(typed.length && { max_length: Number(typed.length) }),
  });
  const onInput = (/** @type {{currentTarget: {value: string}}} */ { currentTarget }) => {
    typed.choices = currentTarget.value;
  };
  const question = {
    title: `Rule for ${column}`,
    table,
    accept: "Save the rule",
    action: () => save(table, column, shown, wanted()),
  };
  const isSaved = await confirm(question, () => [
    choice(checkbox(typed, "required"), "Must not be empty", "An empty cell passes everything below."),
    field("Kind of value", select(typed, "type", TYPES)),
    isNumeric(typed.type) && [
      field("At least", input(typed, "min", { inputMode: "decimal" })),
      field("At most", input(typed, "max", { inputMode: "decimal" })),
    ],
    field(
      "Allowed values",
      element("textarea", { value: typed.choices, rows: 3, onInput }),
      "One on each line. None allows all.",
    ),
    field("Most characters", input(typed, "length", { type: "number", min: 0 })),
  ]);
  if (isSaved) toast("Rule saved");
}

/**
 * The request replaces all rules, so it carries the other columns' as they are now.
 * @param {Table} table
 * @param {string} column
 * @param {Description} shown
 * @param {object} rule
 */
async function save(table, column, shown, rule) {
  const named = { version: shown.version, columns: [column] };
  for (;;) {
    const description = await table.described();
    requireNames(description, named);
    const present = ruleOf(description, column);
    if (exactly(present) === exactly(rule)) return;
    if (exactly(present) !== exactly(ruleOf(shown, column))) {
      throw new Error(
        `Someone has changed this rule to “${inWords(present) || "anything"}”. Cancel, and open it again.`,
      );
    }
    const others = Object.entries(description.rules).filter(([name]) => name !== column);
    const rules = Object.fromEntries(Object.keys(rule).length > 0 ? [...others, [column, rule]] : others);
    try {
      await write("PATCH", table.path, {
        body: { rules, if_columns: description.columns_tag },
        headers: { "If-Match": description.settings_tag },
        expects: "copies",
      });
      await table.refresh();
      // Until the cluster's upgrade is finished, nothing guards the names of columns that have no rules.
      if (
        description.columns_tag === undefined &&
        table.description &&
        lostName(table.description, named) !== undefined
      )
        throw new Error(
          "The columns were changed while the rule was being saved. Cancel, and see which of them has it.",
        );
      return;
    } catch (error) {
      if (!hasCode(error, "settings_changed") && !(await haveColumnsChanged(table, description, error))) throw error;
    }
  }
}
