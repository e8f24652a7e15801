// The form of an upload's options.

import { choice, element, field, select } from "./dom.js";
import { exportedVersion } from "./files.js";
import { readingControls, readingFields } from "./reading-options.js";
import { Renames } from "./renames.js";

export const ON_CLASH = { edit: "Keep the edit", file: "Take the file's value", refuse: "Refuse the upload" };

export class UploadOptions {
  #keep = element("input", { type: "radio", name: "edits" });
  #overwrite = element("input", { type: "radio", name: "edits" });
  #fromBase = element("input", { type: "radio", name: "edits" });
  #base = element("input", { type: "number", min: "0", required: true });
  /** By the name that the API gives each option. */
  #controls = {
    on_conflict: select({ "": "Refuse the upload", rebase: "Keep them, on top of the file" }),
    key: element("input", { placeholder: "The first", spellcheck: false }),
    ...readingControls(),
    on_clash: select(ON_CLASH),
    expect_rows: element("input", { type: "number", min: "0", placeholder: "Any number" }),
    allow_shrink: element("input", { type: "checkbox" }),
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
  #clashFields = element("fieldset", "indented", field("Where the file changed them too", this.#controls.on_clash));
  #more = element("details", {}, element("summary", {}, "File options"));
  #reading = element("details", {}, element("summary", {}, "How the file is written"), readingFields(this.#controls));
  #renames;
  #shrinksByDefault;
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
    this.#renames = new Renames(description?.columns ?? []);
    controls.on_clash.value = description?.settings.on_clash ?? "edit";
    this.#shrinksByDefault = controls.allow_shrink.checked = description?.settings.allow_shrink ?? false;
    // Another table's export carries a version that means nothing here.
    const isOwnExport = description && exported && file.name.includes(table.name);
    const usual = description?.settings.overwrite_edits ? this.#overwrite : this.#keep;
    (isOwnExport ? this.#fromBase : usual).checked = true;

    const edits = element(
      "fieldset",
      { className: "stack", hidden: !description },
      element("legend", {}, "Rows that were edited by hand"),
      choice(this.#keep, "Keep the edits", "The file may be older than they are."),
      this.#clashFields,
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
          field("Expected rows", controls.expect_rows),
          field("Repeated keys", controls.duplicates),
        ),
        description && choice(controls.allow_schema_change, "Allow added or missing columns"),
        description && choice(controls.allow_shrink, "Allow far fewer rows than before"),
        choice(controls.allow_empty, "Allow a file with no rows"),
        description && this.#renames.view,
      ),
    );
    this.#more.open = !description;
    this.view.append(edits, this.#more, this.#reading);
    this.view.onchange = () => this.#showChosenFields();
    this.#showChosenFields();
  }

  #showChosenFields() {
    this.#baseFields.hidden = this.#baseFields.disabled = !this.#fromBase.checked;
    this.#clashFields.hidden = !this.#keep.checked;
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
    const shrinks = this.#controls.allow_shrink.checked;
    return {
      ...Object.fromEntries(values),
      ...edits,
      // Left unsaid, it follows from allow_empty too.
      allow_shrink: shrinks === this.#shrinksByDefault ? null : shrinks,
      on_clash: this.#keep.checked ? this.#controls.on_clash.value : null,
      rename: this.#renames.read(),
    };
  }

  /**
   * @param {string} name an option of the API; `base` can only be switched off
   * @param {string} value
   */
  set(name, value) {
    const control = this.#reveal(name);
    if (!control) this.#keep.checked = true;
    else if (control instanceof HTMLInputElement && control.type === "checkbox") control.checked = true;
    else control.value = value;
    this.#showChosenFields();
  }

  /**
   * Takes the user to an option whose value only they know.
   * @param {string} name
   */
  ask(name) {
    this.#reveal(name)?.focus();
  }

  /** @param {string} name */
  #reveal(name) {
    const control =
      name === "rename" ? this.#renames.add() : Object.entries(this.#controls).find(([known]) => known === name)?.[1];
    control?.closest("details")?.setAttribute("open", "");
    return control;
  }
}
