// The Settings tab: the number of copies, the default of uploads, and dropping the table.

import { write } from "./api.js";
import { confirm, toast } from "./dialogs.js";
import { button, choice, element, emptyState, field, form } from "./dom.js";

/** @param {import("./table.js").Table} table */
export function settingsTab(table) {
  const settings = table.description?.settings;
  if (!settings) return emptyState("There is no such table");
  const copies = element("input", { type: "number", min: "1", required: true, value: `${settings.copies}` });
  const overwrite = element("input", { type: "checkbox", checked: settings.overwrite_edits });
  const save = async () => {
    await write("PATCH", table.path, { body: { copies: copies.valueAsNumber, overwrite_edits: overwrite.checked } });
    toast("Settings saved");
  };
  const drop = async () => {
    const typed = element("input", { required: true, spellcheck: false });
    const action = async () => {
      if (typed.value !== table.name) throw new Error("That isn't the table's name.");
      await table.commit("DELETE", "");
    };
    const question = { title: `Drop ${table.name}?`, accept: "Drop it", danger: true, action };
    if (await confirm(question, field("Type the table's name", typed))) location.assign(table.link("history"));
  };
  return element(
    "div",
    "stack narrow",
    form(
      save,
      "card stack",
      field("Serving copies", copies, "More copies answer more lookups. A node holds at most one."),
      choice(
        overwrite,
        "Uploads replace earlier edits by default",
        "For a table whose file is always the whole truth.",
      ),
      element("div", "actions", element("button", "primary", "Save")),
    ),
    element(
      "div",
      "card stack",
      element(
        "p",
        {},
        "Dropping the table makes its lookups fail at once. While its history lasts, it can be restored.",
      ),
      element("div", "actions", button("Drop table", drop, { className: "danger" })),
    ),
  );
}
