// The form of an upload's options.

import { choice, element, field, select } from "./dom.js";
import { exportedVersion } from "./files.js";

export class UploadOptions {
  #keep = element("input", { type: "radio", name: "edits" });
  #overwrite = element("input", { type: "radio", name: "edits" });
  #fromBase = element("input", { type: "radio", name: "edits" });
  #base = element("input", { type: "number", min: "0", required: true });
  /** By the name that the API gives each option. */
  #controls = {
    on_conflict: select({ "": "Refuse the upload", rebase: "Keep them, on top of the file" }),
    key: element("input", { placeholder: "The first", spellcheck: false }),
    delimiter: select({ "": "Detect", comma: "Comma", semicolon: "Semicolon", tab: "Tab", bar: "Bar" }),
    charset: element("input", { placeholder: "utf-8", spellcheck: false }),
    duplicates: select({ "": "Refuse the file", first: "Keep the first", last: "Keep the last" }),
    allow_schema_change: element("input", { type: "checkbox" }),
    allow_empty: element("input", { type: "checkbox" }),
  };
  #baseFields = element(
    "fieldset",
    "fields indented",
    field("Base version", this.#base),
    field("Edits made since", this.#controls.on_conflict),
  );
  #more = element("details", {}, element("summary", {}, "File options"));
  view = element("fieldset", "stack");

  /**
   * @param {import("./table.js").Table} table
   * @param {File} file
   */
  constructor(table, file) {
    const { description } = table;
    const controls = this.#controls;
    const exported = exportedVersion(file);
    this.#base.value = exported ?? "";
    // Another table's export carries a version that means nothing here.
    const isOwnExport = description && exported && file.name.includes(table.name);
    const usual = description?.settings.overwrite_edits ? this.#overwrite : this.#keep;
    (isOwnExport ? this.#fromBase : usual).checked = true;

    const edits = element(
      "fieldset",
      { className: "stack", hidden: !description },
      element("legend", {}, "Rows that were edited by hand"),
      choice(this.#keep, "Keep the edits", "An edit gives way only where this file differs from the previous file."),
      choice(
        this.#overwrite,
        "The file is the whole truth",
        "It replaces all earlier edits. Those made from now on stay.",
      ),
      choice(
        this.#fromBase,
        `The file was exported from ${exported ? `version ${exported}` : "this table"}`,
        "It replaces the edits up to that version.",
      ),
      this.#baseFields,
    );
    this.#more.append(
      element(
        "div",
        "stack",
        element(
          "div",
          "fields",
          !description && field("Key column", controls.key),
          field("Separator", controls.delimiter),
          field("Charset", controls.charset),
          field("Repeated keys", controls.duplicates),
        ),
        description && choice(controls.allow_schema_change, "Allow added or missing columns"),
        choice(controls.allow_empty, "Allow a file with no rows"),
      ),
    );
    this.#more.open = !description;
    this.view.append(edits, this.#more);
    this.view.onchange = () => this.#showBaseFields();
    this.#showBaseFields();
  }

  #showBaseFields() {
    this.#baseFields.hidden = this.#baseFields.disabled = !this.#fromBase.checked;
  }

  /** @returns {Query} */
  read() {
    const values = Object.entries(this.#controls).map(([name, control]) => [
      name,
      control instanceof HTMLInputElement && control.type === "checkbox" ? control.checked : control.value.trim(),
    ]);
    const edits = this.#fromBase.checked
      ? { base: this.#base.value }
      : { overwrite_edits: this.#overwrite.checked, on_conflict: null };
    return { ...Object.fromEntries(values), ...edits };
  }

  /**
   * @param {string} name an option of the API; `base` can only be switched off
   * @param {string} value
   */
  set(name, value) {
    const control = Object.entries(this.#controls).find(([known]) => known === name)?.[1];
    if (!control) this.#keep.checked = true;
    else if (control instanceof HTMLInputElement && control.type === "checkbox") control.checked = true;
    else control.value = value;
    this.#more.open ||= this.#more.contains(control ?? null);
    this.#showBaseFields();
  }
}
