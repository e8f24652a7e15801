// An upload's options, and their form.

import { actions, button, element } from "./dom.js";
import { focusOn } from "./focus.js";
import { checkbox, choice, field, input, radio, select } from "./forms.js";
import { cellsOfLine, MATCHES } from "./keys.js";
import { readingFields, readingOptions } from "./reading-options.js";
import { State, state } from "./store.js";
import { FIELDS } from "./words.js";

export const ON_CLASH = { edit: "Keep the edit", file: "Take the file's value", refuse: "Refuse the upload" };

export class UploadOptions extends State {
  /** @type {"" | "whole" | "merge" | "edits"} what the file holds, which only its user knows if the table exists */
  mode = "";
  /** @type {"keep" | "overwrite" | "base"} what becomes of rows that were edited by hand */
  edits = "keep";
  /** The one that the file was exported at. It chooses nothing by itself. */
  version = "";
  deleteColumn = "";
  /** @type {{old: string, name: string}[]} */
  renames = [];
  /** By the name that the API gives each. */
  named = state({
    on_conflict: "",
    key: "",
    match: "exact",
    format: "",
    range_end: "",
    range_prefix: "",
    on_clash: "edit",
    expect_rows: "",
    allow_shrink: false,
    allow_large_change: false,
    duplicates: "",
    allow_schema_change: false,
    allow_empty: false,
    overwrite_merges: false,
  });
  reading = readingOptions();
  #isOpen = state({ file: false, reading: false });
  #description;
  /** Whether the table's settings already pass all that the option would. */
  #shrinksFreely = false;

  /** @param {Description | null} description of the table, when the file was chosen */
  constructor(description) {
    super();
    this.#description = description;
    this.#isOpen.file = !description;
    if (!description) return;
    const { on_clash, allow_shrink, max_removed_percent, overwrite_edits } = description.settings;
    this.#shrinksFreely = allow_shrink && max_removed_percent === null;
    Object.assign(this.named, { on_clash, allow_shrink: this.#shrinksFreely });
    if (overwrite_edits) this.edits = "overwrite";
  }

  /** @returns {Query} */
  read() {
    const { mode, edits, named } = this;
    const given = Object.entries({ ...named, ...(!named.format && this.reading) });
    const isAs = (/** @type {typeof edits} */ way) => mode !== "edits" && edits === way;
    return {
      ...Object.fromEntries(given.map(([name, value]) => [name, typeof value === "string" ? value.trim() : value])),
      key: cellsOfLine(named.key),
      match: named.match === "exact" ? null : named.match,
      // Left unsaid, it follows from allow_empty too.
      allow_shrink: named.allow_shrink === this.#shrinksFreely ? null : named.allow_shrink,
      allow_large_change: named.allow_large_change || null,
      rename: this.renames.filter(({ name }) => name.trim()).map(({ old, name }) => `${old}:${name.trim()}`),
      on_clash: isAs("keep") ? named.on_clash : null,
      overwrite_merges: (mode === "whole" && named.overwrite_merges) || null,
      on_conflict: isAs("base") ? named.on_conflict : null,
      ...(isAs("keep") || isAs("overwrite") ? { overwrite_edits: edits === "overwrite" } : { base: this.version }),
      ...((this.#description ?? named).match !== "cidr" && { range_end: null, range_prefix: null }),
      ...(mode === "merge" && { mode, delete_column: this.deleteColumn.trim() }),
      ...(mode === "edits" && { as_edits: true }),
    };
  }

  /**
   * @param {string} name an option of the API; `base` can only be switched off
   * @param {string} value
   */
  set(name, value) {
    if (name === "base" || name === "on_clash") this.edits = "keep";
    /** @type {Record<string, string | boolean>} */
    const values = name in this.reading ? this.reading : this.named;
    if (name in values) values[name] = typeof values[name] === "boolean" ? value === "true" : value;
    this.#reveal(name);
  }

  /**
   * Takes the user to an option whose value only they know.
   * @param {string} name
   */
  ask(name) {
    if (name === "rename") this.#addRename();
    this.#reveal(name);
    focusOn(name === "rename" ? ".renames > :last-child select" : `.upload [name=${name}]`);
  }

  /** @param {string} name */
  #reveal(name) {
    if (name in this.reading) this.#isOpen.reading = true;
    else if (!["base", "on_clash", "on_conflict", "overwrite_merges"].includes(name)) this.#isOpen.file = true;
  }

  #addRename() {
    this.renames = [...this.renames, state({ old: this.#description?.columns[0] ?? "", name: "" })];
  }

  draw() {
    const part = (
      /** @type {"file" | "reading"} */ key,
      /** @type {string} */ title,
      /** @type {Content} */ content,
    ) => {
      const onToggle = (/** @type {{currentTarget: HTMLDetailsElement}} */ { currentTarget }) => {
        this.#isOpen[key] = currentTarget.open;
      };
      return element("details", { key, open: this.#isOpen[key], onToggle }, element("summary", {}, title), content);
    };
    return [
      this.#description && this.#drawModes(),
      this.#description && this.mode !== "edits" && this.#drawEdits(),
      part("file", "File options", this.#drawFileOptions()),
      !this.named.format && part("reading", "How the file is written", readingFields(this.reading)),
    ];
  }

  #versionField() {
    return field("Exported version", input(this, "version", { type: "number", min: 1, required: true }));
  }

  #drawModes() {
    return element(
      "fieldset",
      "stack",
      element("legend", {}, "What the file holds"),
      choice(radio(this, "mode", "whole"), "All of the table's rows", "It replaces the last file."),
      this.mode === "whole" &&
        indented(
          choice(
            checkbox(this.named, "overwrite_merges"),
            FIELDS.overwrite_merges,
            "Otherwise the rows of recent merges stay.",
          ),
        ),
      choice(
        radio(this, "mode", "merge"),
        "Only the rows that changed",
        "They are merged into the last file, and the others stay.",
      ),
      this.mode === "merge" &&
        indented(field(FIELDS.delete_column, input(this, "deleteColumn", { placeholder: "None" }))),
      choice(
        radio(this, "mode", "edits"),
        "An export that was changed by hand",
        "The changes are saved as edits, so they outlast the next file. What others changed since stays.",
      ),
      this.mode === "edits" && indented(this.#versionField()),
    );
  }

  #drawEdits() {
    const later = { "": "Refuse the upload", rebase: "Keep them, on top of the file" };
    return element(
      "fieldset",
      "stack",
      element("legend", {}, "Rows that were edited by hand"),
      choice(radio(this, "edits", "keep"), "Keep the edits", "The file may be older than they are."),
      this.edits === "keep" &&
        indented(field("Where the file changed them too", select(this.named, "on_clash", ON_CLASH))),
      choice(
        radio(this, "edits", "overwrite"),
        FIELDS.overwrite_edits,
        "It replaces all earlier edits and merges. Those made from now on stay.",
      ),
      choice(
        radio(this, "edits", "base"),
        "The file was exported from this table",
        "It replaces the edits up to that version.",
      ),
      this.edits === "base" &&
        indented(this.#versionField(), field("Edits made since", select(this.named, "on_conflict", later))),
    );
  }

  #drawFileOptions() {
    const { named } = this;
    const description = this.#description;
    const columns = (description?.columns ?? []).map((column) => [column, column]);
    const renames = this.renames.map((pair) =>
      element(
        "div",
        "fields",
        field("Column in the table", select(pair, "old", columns)),
        field("Its name in the file", input(pair, "name")),
      ),
    );
    return element(
      "div",
      "stack",
      element(
        "div",
        "fields",
        field("Format", select(named, "format", { "": "CSV", parquet: "Parquet", jsonl: "JSON Lines" })),
        !description && field(FIELDS.key, input(named, "key", { placeholder: "The first" }), "Commas between several"),
        !description && field("Keys match", select(named, "match", MATCHES)),
        (description ?? named).match === "cidr" && [
          field(FIELDS.range_end, input(named, "range_end", { placeholder: "None" })),
          field(FIELDS.range_prefix, input(named, "range_prefix", { placeholder: "None" })),
        ],
        field(FIELDS.expect_rows, input(named, "expect_rows", { type: "number", min: 0, placeholder: "Any number" })),
        field(
          "Repeated keys",
          select(named, "duplicates", { "": "Refuse the file", first: "Keep the first", last: "Keep the last" }),
        ),
      ),
      description && choice(checkbox(named, "allow_schema_change"), "Allow added or missing columns"),
      description && choice(checkbox(named, "allow_shrink"), "Allow far fewer rows than before"),
      typeof description?.settings.max_changed_percent === "number" &&
        choice(checkbox(named, "allow_large_change"), "Allow more changes than the table's limit"),
      choice(checkbox(named, "allow_empty"), "Allow a file with no rows"),
      element("div", "stack renames", renames),
      description && actions(button(FIELDS.rename, () => this.#addRename())),
    );
  }
}

/** @param {...Content} fields */
function indented(...fields) {
  return element("div", "fields indented", ...fields);
}
