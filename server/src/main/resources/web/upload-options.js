// The form of an upload's options.

import { choice, element, field, select } from "./dom.js";
import { cellsOfLine, MATCHES } from "./keys.js";
import { readingControls, readingFields } from "./reading-options.js";
import { Renames } from "./renames.js";

export const ON_CLASH = { edit: "Keep the edit", file: "Take the file's value", refuse: "Refuse the upload" };

export class UploadOptions {
  #whole = element("input", { type: "radio", name: "mode" });
  #merge = element("input", { type: "radio", name: "mode" });
  #asEdits = element("input", { type: "radio", name: "mode" });
  #deleteColumn = element("input", { placeholder: "None", spellcheck: false });
  #exported = element("input", { type: "number", min: "1", required: true });
  #mergeFields = element("fieldset", "fields indented", field("Column that marks deleted rows", this.#deleteColumn));
  #exportFields = element("fieldset", "fields indented", field("Exported version", this.#exported));
  #edits = element("fieldset", "stack");
  #keep = element("input", { type: "radio", name: "edits" });
  #overwrite = element("input", { type: "radio", name: "edits" });
  #fromBase = element("input", { type: "radio", name: "edits" });
  #base = element("input", { type: "number", min: "0", required: true });
  /** By the name that the API gives each option. */
  #controls = {
    on_conflict: select({ "": "Refuse the upload", rebase: "Keep them, on top of the file" }),
    key: element("input", { placeholder: "The first", spellcheck: false }),
    match: select(MATCHES),
    format: select({ "": "CSV", parquet: "Parquet", jsonl: "JSON Lines" }),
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
   */
  constructor(table) {
    const { description } = table;
    const controls = this.#controls;
    this.#renames = new Renames(description?.columns ?? []);
    controls.on_clash.value = description?.settings.on_clash ?? "edit";
    this.#shrinksByDefault = controls.allow_shrink.checked = description?.settings.allow_shrink ?? false;
    (description?.settings.overwrite_edits ? this.#overwrite : this.#keep).checked = true;
    this.#whole.checked = true;

    const modes = element(
      "fieldset",
      { className: "stack", hidden: !description },
      element("legend", {}, "What the file holds"),
      choice(this.#whole, "All of the table's rows", "It replaces the last file."),
      choice(this.#merge, "Only the rows that changed", "They are merged into the last file, and the others stay."),
      this.#mergeFields,
      choice(
        this.#asEdits,
        "An export that was changed by hand",
        "The changes are saved as edits, so they outlast the next file. What others changed since stays.",
      ),
      this.#exportFields,
    );
    this.#edits.append(
      element("legend", {}, "Rows that were edited by hand"),
      choice(this.#keep, "Keep the edits", "The file may be older than they are."),
      this.#clashFields,
      choice(
        this.#overwrite,
        "The file is the whole truth",
        "It replaces all earlier edits. Those made from now on stay.",
      ),
      choice(this.#fromBase, "The file was exported from this table", "It replaces the edits up to that version."),
      this.#baseFields,
    );
    this.#more.append(
      element(
        "div",
        "stack",
        element(
          "div",
          "fields",
          field("Format", controls.format),
          !description && field("Key columns", controls.key, "Commas between several"),
          !description && field("Keys match", controls.match),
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
    modes.append(this.#edits);
    this.view.append(modes, this.#more, this.#reading);
    this.view.onchange = () => this.#showChosenFields();
    this.#showChosenFields();
  }

  /**
   * It chooses nothing: a base ends the edits that the file contradicts, and a name doesn't show that the file has seen them.
   * @param {number} version in the file's name
   */
  proposeVersion(version) {
    this.#base.value = this.#exported.value = String(version);
  }

  proposeEdits() {
    this.#asEdits.checked = true;
    this.#showChosenFields();
  }

  #showChosenFields() {
    this.#baseFields.hidden = this.#baseFields.disabled = !this.#fromBase.checked;
    this.#reading.hidden = this.#controls.format.value !== "";
    this.#clashFields.hidden = !this.#keep.checked;
    this.#mergeFields.hidden = !this.#merge.checked;
    this.#exportFields.hidden = this.#exportFields.disabled = !this.#asEdits.checked;
    this.#edits.hidden = this.#edits.disabled = this.#asEdits.checked;
  }

  /** @returns {Query} */
  read() {
    const unread = this.#reading.hidden ? readingControls() : {};
    const values = Object.entries(this.#controls)
      .filter(([name]) => !(name in unread))
      .map(([name, control]) => [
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
      key: cellsOfLine(this.#controls.key.value),
      match: this.#controls.match.value === "exact" ? null : this.#controls.match.value,
      // Left unsaid, it follows from allow_empty too.
      allow_shrink: shrinks === this.#shrinksByDefault ? null : shrinks,
      on_clash: this.#keep.checked ? this.#controls.on_clash.value : null,
      rename: this.#renames.read(),
      ...(this.#merge.checked && { mode: "merge", delete_column: this.#deleteColumn.value.trim() }),
      ...(this.#asEdits.checked && {
        as_edits: true,
        base: this.#exported.value,
        overwrite_edits: null,
        on_conflict: null,
        on_clash: null,
      }),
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

  /** @param {string} format */
  proposeFormat(format) {
    this.#controls.format.value = format;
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
