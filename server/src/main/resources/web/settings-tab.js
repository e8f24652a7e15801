// The Settings tab: the number of copies, the defaults of uploads, the rules, erasing the history, and dropping the table.

import { hasCode, write } from "./api.js";
import { confirm, confirmByName } from "./dialogs.js";
import { actions, button, element, emptyState, paragraph, plainTable, tableRow } from "./dom.js";
import { checkbox, choice, field, form, input, select } from "./forms.js";
import { guardAgainstLeaving } from "./leaving.js";
import { rulesCard } from "./rules.js";
import { State, state } from "./store.js";
import { inTurn } from "./timing.js";
import { toast, toastError } from "./toasts.js";
import { ON_CLASH } from "./upload-options.js";
import { currentView, goOn } from "./view.js";

/**
 * @typedef {import("./table.js").Table} Table
 * @typedef {keyof Settings} Name
 * @typedef {{name: Name, own: string | boolean, seen: string | boolean}} Change as its field shows it, and showed it before
 */

/** @type {Record<Name, string>} */
const LABELS = {
  copies: "Serving copies",
  on_clash: "When an edit and a file clash",
  settle_hours: "Hours until an edit settles",
  merge_hours: "Hours for which merged rows stand",
  allow_shrink: "Allow files with far fewer rows",
  max_removed_percent: "Most keys that a file may remove, in percent",
  max_changed_percent: "Most rows that a file may change without a review, in percent",
  deletions_expire_in: "Seconds for which a deleted key is remembered",
  overwrite_edits: "Uploads replace earlier edits by default",
};

const NUMBERS = [
  "copies",
  "settle_hours",
  "merge_hours",
  "max_removed_percent",
  "max_changed_percent",
  "deletions_expire_in",
];

/**
 * By the table's path, since a save outlasts its form.
 * @type {Map<string, {inTurn: ReturnType<typeof inTurn>, underWay: Change[]}>}
 */
const savings = new Map();

/** A field shows what was typed, or else what is being saved, or else what the table has. Only what was typed is sent. */
export class SettingsTab extends State {
  /** @type {Change[]} */
  typed = [];
  #table;
  #saving;

  /** @param {Table} table */
  constructor(table) {
    super();
    this.#table = table;
    this.#saving = savings.get(table.path) ?? state({ inTurn: inTurn(), underWay: /** @type {Change[]} */ ([]) });
    savings.set(table.path, this.#saving);
  }

  typing() {
    if (this.#saving.underWay.length > 0) return "saving";
    return this.typed.length > 0 ? "unsaved" : undefined;
  }

  /**
   * What the controls read and set.
   * @param {Settings} settings
   */
  #fields(settings) {
    const stored = {
      ...settings,
      copies: `${settings.copies}`,
      settle_hours: `${settings.settle_hours}`,
      merge_hours: `${settings.merge_hours}`,
      max_removed_percent: `${settings.max_removed_percent ?? ""}`,
      max_changed_percent: `${settings.max_changed_percent ?? ""}`,
      deletions_expire_in: `${settings.deletions_expire_in ?? ""}`,
    };
    const lastOf = (/** @type {Change[]} */ changes, /** @type {Name} */ name) =>
      changes.findLast((change) => change.name === name);
    const untouched = (/** @type {Name} */ name) => lastOf(this.#saving.underWay, name)?.own ?? stored[name];
    return new Proxy(stored, {
      get: (_, /** @type {Name} */ name) => lastOf(this.typed, name)?.own ?? untouched(name),
      set: (_, /** @type {Name} */ name, own) => {
        const seen = lastOf(this.typed, name)?.seen ?? untouched(name);
        const others = this.typed.filter((change) => change.name !== name);
        this.typed = own === untouched(name) ? others : [...others, { name, own, seen }];
        return true;
      },
    });
  }

  async #save() {
    const saving = this.#saving;
    const changes = this.typed;
    this.typed = [];
    saving.underWay = [...saving.underWay, ...changes];
    const isSaved = await guardAgainstLeaving(saving.inTurn(() => send(this.#table, changes))).catch(toastError);
    saving.underWay = saving.underWay.filter((change) => !changes.includes(change));
    if (isSaved) return toast("Settings saved");
    const later = [...this.typed, ...saving.underWay].map(({ name }) => name);
    this.typed = [...changes.filter(({ name }) => !later.includes(name)), ...this.typed];
  }

  draw() {
    const table = this.#table;
    const card = (/** @type {string} */ text, /** @type {string} */ label, /** @type {typeof drop} */ run) =>
      element("div", "card stack", paragraph(text), actions(button(label, () => run(table), { class: "danger" })));
    if (!table.description)
      return table.failure
        ? card("Dropping the table frees its name for a new one.", "Drop table", drop)
        : emptyState("There is no such table");
    const fields = this.#fields(table.description.settings);
    return element(
      "div",
      "stack narrow",
      form(
        () => this.#save(),
        { class: "card stack", "aria-busy": this.typing() === "saving" || undefined },
        field(
          LABELS.copies,
          input(fields, "copies", { type: "number", min: 1, required: true }),
          "More copies answer more lookups. A node holds at most one.",
        ),
        field(
          LABELS.on_clash,
          select(fields, "on_clash", ON_CLASH),
          "A clash is an edit whose value a later file also changed.",
        ),
        field(
          LABELS.settle_hours,
          input(fields, "settle_hours", { type: "number", min: 0, step: "any", required: true }),
          "Once files have agreed with an edit for this long, it ends, and the cell follows the file again.",
        ),
        field(
          LABELS.merge_hours,
          input(fields, "merge_hours", { type: "number", min: 0, step: "any", required: true }),
          "For this long a whole file leaves a merged row as it is, since the file may be the older of the two.",
        ),
        field(
          LABELS.max_removed_percent,
          input(fields, "max_removed_percent", { type: "number", min: 0, max: 100, step: "any" }),
          "Leave it empty for no limit.",
        ),
        field(
          LABELS.max_changed_percent,
          input(fields, "max_changed_percent", { type: "number", min: 0, step: "any" }),
          "Added and removed rows count too. Leave it empty for no limit.",
        ),
        field(
          LABELS.deletions_expire_in,
          input(fields, "deletions_expire_in", { type: "number", min: 1 }),
          "Only for keys that the last file lacks. Left empty, they are remembered for good, and take room.",
        ),
        choice(
          checkbox(fields, "allow_shrink"),
          LABELS.allow_shrink,
          "Otherwise a file that has under half the rows, or looks cut, is refused.",
        ),
        choice(
          checkbox(fields, "overwrite_edits"),
          LABELS.overwrite_edits,
          "For a table whose file is always the whole truth.",
        ),
        actions(element("button", "primary", "Save")),
      ),
      rulesCard(table, table.description),
      card("Purging erases the history and the rows that were deleted. Today's rows stay.", "Purge history", purge),
      card(
        "Dropping the table makes its lookups fail at once. It can be restored for a week, by default.",
        "Drop table",
        drop,
      ),
    );
  }
}

/**
 * Compares the settings with what the user saw, then saves on condition that they are still those.
 * @param {Table} table
 * @param {Change[]} changes
 * @returns {Promise<boolean>} false if the user gave way to a colleague
 */
async function send(table, changes) {
  const asStored = (/** @type {Name} */ name, /** @type {unknown} */ shown) =>
    shown === "" ? null : NUMBERS.includes(name) ? Number(shown) : shown;
  const body = Object.fromEntries(changes.map(({ name, own }) => [name, asStored(name, own)]));
  const known = Object.fromEntries(changes.map(({ name, seen }) => [name, asStored(name, seen)]));
  for (let isSaved = changes.length === 0; ; ) {
    if (isSaved) return table.refresh().then(() => true);
    const { settings, settings_tag: tag } = await table.described();
    const contested = changes
      .map(({ name }) => name)
      .filter((name) => ![body[name], known[name]].includes(settings[name]));
    if (contested.length > 0 && !(await prefersOwn(table, contested, settings, body))) return false;
    Object.assign(known, settings);
    try {
      await write("PATCH", table.path, { body, headers: { "If-Match": tag }, expects: "copies" });
      isSaved = true;
    } catch (error) {
      if (!hasCode(error, "settings_changed")) throw error;
    }
  }
}

/**
 * @param {Table} table
 * @param {Name[]} names
 * @param {Settings} theirs
 * @param {Record<string, unknown>} own
 */
function prefersOwn(table, names, theirs, own) {
  /** @type {Record<string, string | undefined>} */
  const words = { null: "No limit", true: "Yes", false: "No", ...ON_CLASH };
  const spell = (/** @type {unknown} */ value) => words[`${value}`] ?? `${value}`;
  const lines = names.map((name) => tableRow(name, LABELS[name], spell(theirs[name]), spell(own[name])));
  return confirm({ title: "Someone changed these settings too", table, accept: "Save mine" }, () =>
    plainTable(["Setting", "Theirs", "Yours"], lines),
  );
}

/** @param {Table} table */
async function purge(table) {
  const action = () => table.commit("POST", "/purge", { signal: new AbortController().signal });
  const effect =
    "No earlier version can be exported or restored again, and deleted rows are gone for good. A file that is in review is rejected. Backups keep theirs.";
  if (await confirmByName({ title: `Purge ${table.name}?`, table, accept: "Purge it", action }, table.name, effect)) {
    toast("Purged. The bytes leave every node within an hour.");
    await table.refresh();
  }
}

/** @param {Table} table */
async function drop(table) {
  const view = currentView();
  const question = {
    title: `Drop ${table.name}?`,
    table,
    accept: "Drop it",
    action: () => table.commit("DELETE", "", { headers: { "Almanac-Confirm": table.name }, startsOver: true }),
  };
  if (await confirmByName(question, table.name, "Its lookups fail from then on.")) goOn(view, table.link("history"));
}
