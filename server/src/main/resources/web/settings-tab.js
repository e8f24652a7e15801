// The Settings tab: the number of copies, the defaults of uploads, and dropping the table.

import { write } from "./api.js";
import { confirm, toast } from "./dialogs.js";
import { button, choice, element, emptyState, field, form, select } from "./dom.js";
import { ON_CLASH } from "./upload-options.js";

/** @param {import("./table.js").Table} table */
export function settingsTab(table) {
  const settings = table.description?.settings;
  if (!settings) return emptyState("There is no such table");
  const copies = element("input", { type: "number", min: "1", required: true, value: `${settings.copies}` });
  const overwrite = element("input", { type: "checkbox", checked: settings.overwrite_edits });
  const onClash = select(ON_CLASH);
  onClash.value = settings.on_clash;
  const settleHours = element("input", {
    type: "number",
    min: "0",
    step: "any",
    required: true,
    value: `${settings.settle_hours}`,
  });
  const allowShrink = element("input", { type: "checkbox", checked: settings.allow_shrink });
  /** @type {Record<string, unknown>} */
  let saved = settings;
  const save = async () => {
    const entered = {
      copies: copies.valueAsNumber,
      overwrite_edits: overwrite.checked,
      on_clash: onClash.value,
      settle_hours: settleHours.valueAsNumber,
      allow_shrink: allowShrink.checked,
    };
    // A setting that is left alone goes on following the cluster's default.
    const changed = Object.entries(entered).filter(([name, value]) => value !== saved[name]);
    await write("PATCH", table.path, { body: Object.fromEntries(changed) });
    saved = entered;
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
      field("When an edit and a file clash", onClash, "A clash is an edit whose value a later file also changed."),
      field(
        "Hours until an edit settles",
        settleHours,
        "Once files have agreed with an edit for this long, it ends, and the cell follows the file again.",
      ),
      choice(
        allowShrink,
        "Allow files with far fewer rows",
        "Otherwise a file that has under half the rows, or looks cut, is refused.",
      ),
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
