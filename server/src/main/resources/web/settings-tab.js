// The Settings tab: the number of copies, the defaults of uploads, erasing the history, and dropping the table.

import { OutcomeUnknown, write } from "./api.js";
import { confirm, confirmByName, toast, toastError } from "./dialogs.js";
import { button, choice, element, emptyState, field, form, plainTable, select, tableRow } from "./dom.js";
import { guardAgainstLeaving, guardTyping } from "./leaving.js";
import { inTurn } from "./timing.js";
import { ON_CLASH } from "./upload-options.js";
import { currentView, goOn } from "./view.js";

/** @typedef {import("./table.js").Table} Table */
/** @typedef {{name: string, own: unknown}} Change */

/** @type {Record<string, string>} by the name that the API gives each setting */
const LABELS = {
  copies: "Serving copies",
  on_clash: "When an edit and a file clash",
  settle_hours: "Hours until an edit settles",
  allow_shrink: "Allow files with far fewer rows",
  overwrite_edits: "Uploads replace earlier edits by default",
};

/**
 * @typedef {object} Saving
 * @property {ReturnType<typeof inTurn>} saves
 * @property {Set<Change[]>} underWay saves that haven't ended. Their fields count as touched, even if they are put back
 */

/** @type {Map<string, Saving>} by the table's path, since a save outlasts its form */
const savings = new Map();

/**
 * @param {Table} table
 * @param {AbortSignal} signal
 */
export function settingsTab(table, signal) {
  if (!table.description) return emptyState("There is no such table");
  const card = (/** @type {string} */ text, /** @type {string} */ label, /** @type {typeof drop} */ run) =>
    element(
      "div",
      "card stack",
      element("p", {}, text),
      element(
        "div",
        "actions",
        button(label, () => run(table), { className: "danger" }),
      ),
    );
  return element(
    "div",
    "stack narrow",
    settingsForm(table, signal),
    card("Purging erases the history and the rows that were deleted. Today's rows stay.", "Purge history", purge),
    card(
      "Dropping the table makes its lookups fail at once. While its history lasts, it can be restored.",
      "Drop table",
      drop,
    ),
  );
}

/**
 * Fields that the user hasn't touched follow the table, and only the others are sent.
 * @param {Table} table
 * @param {AbortSignal} signal
 */
function settingsForm(table, signal) {
  const controls = {
    copies: element("input", { type: "number", min: "1", required: true }),
    on_clash: select(ON_CLASH),
    settle_hours: element("input", { type: "number", min: "0", step: "any", required: true }),
    allow_shrink: element("input", { type: "checkbox" }),
    overwrite_edits: element("input", { type: "checkbox" }),
  };
  /** @type {Record<string, unknown>} each setting as it was when its field last showed it */
  const seen = {};
  const saving = savings.get(table.path) ?? { saves: inTurn(), underWay: new Set() };
  savings.set(table.path, saving);
  const { saves, underWay } = saving;
  const lastSent = (/** @type {string} */ name) => [...underWay].flat().findLast((change) => change.name === name);
  const isBeingSaved = (/** @type {string} */ name) => lastSent(name) !== undefined;
  const touched = () =>
    Object.entries(controls).filter(
      ([name, control]) => name in seen && (entered(control) !== seen[name] || isBeingSaved(name)),
    );
  const stored = (/** @type {string} */ name) =>
    table.description?.settings[/** @type {keyof typeof controls} */ (name)];

  const follow = () => {
    for (const [name, control] of Object.entries(controls)) {
      const value = lastSent(name)?.own ?? stored(name);
      const isUsers = isBeingSaved(name) || (entered(control) !== seen[name] && entered(control) !== value);
      if (value === undefined || value === seen[name] || (name in seen && isUsers)) continue;
      seen[name] = value;
      Object.assign(control, typeof value === "boolean" ? { checked: value } : { value });
    }
    view.ariaBusy = underWay.size > 0 ? "true" : null;
    markUnsaved();
  };
  const save = async () => {
    const changes = touched().map(([name, control]) => ({ name, own: entered(control) }));
    underWay.add(changes);
    view.ariaBusy = "true";
    await guardAgainstLeaving(saves(() => send(changes))).catch(toastError);
    underWay.delete(changes);
    follow();
  };
  /** Those that the table doesn't have now. */
  const lacking = async (/** @type {Change[]} */ changes) => {
    await table.refresh();
    if (table.failure) throw table.failure;
    return changes
      .map((change) => ({ ...change, theirs: stored(change.name) }))
      .filter(({ own, theirs }) => theirs !== own);
  };
  /**
   * Reads again after each answer, since a question may stay open for long.
   * @param {Change[]} changes
   * @param {Record<string, unknown>} known the settings that the user has agreed to replace, which their answers add to
   */
  const mayReplace = async (changes, known) => {
    for (;;) {
      const contested = (await lacking(changes)).filter(({ name, theirs }) => theirs !== known[name]);
      if (contested.length === 0) return true;
      if (!(await prefersOwn(table, contested))) return false;
      for (const { name, theirs } of contested) known[name] = theirs;
    }
  };
  const send = async (/** @type {Change[]} */ changes) => {
    const known = { ...seen };
    for (let left = changes; left.length > 0; ) {
      if (!(await mayReplace(left, known))) return;
      const knownAtFirst = { ...known };
      const body = Object.fromEntries(left.map(({ name, own }) => [name, own]));
      await write("PATCH", table.path, { body, expects: "copies" }, async () => {
        if (!(await mayReplace(left, known))) throw new OutcomeUnknown(new Error("Your change was already sent once."));
      });
      // If an earlier attempt had committed, the retry changed nothing, so an answer given in between needs a write of its own.
      const answered = left.filter(({ name }) => known[name] !== knownAtFirst[name]);
      left = answered.length > 0 ? await lacking(answered) : [];
    }
    for (const { name, own } of changes) seen[name] = own;
    await table.refresh();
    toast("Settings saved");
  };
  const view = form(
    save,
    "card stack",
    field(LABELS.copies, controls.copies, "More copies answer more lookups. A node holds at most one."),
    field(LABELS.on_clash, controls.on_clash, "A clash is an edit whose value a later file also changed."),
    field(
      LABELS.settle_hours,
      controls.settle_hours,
      "Once files have agreed with an edit for this long, it ends, and the cell follows the file again.",
    ),
    choice(
      controls.allow_shrink,
      LABELS.allow_shrink,
      "Otherwise a file that has under half the rows, or looks cut, is refused.",
    ),
    choice(controls.overwrite_edits, LABELS.overwrite_edits, "For a table whose file is always the whole truth."),
    element("div", "actions", element("button", "primary", "Save")),
  );
  const markUnsaved = guardTyping(view, () => touched().length > 0);
  table.watch(follow, signal);
  return view;
}

/** @param {HTMLInputElement | HTMLSelectElement} control */
function entered(control) {
  if (control instanceof HTMLSelectElement) return control.value;
  return control.type === "checkbox" ? control.checked : control.valueAsNumber;
}

/**
 * @param {Table} table
 * @param {{name: string, own: unknown, theirs: unknown}[]} contested
 */
function prefersOwn(table, contested) {
  const lines = contested.map(({ name, own, theirs }) => tableRow(LABELS[name], `${theirs}`, `${own}`));
  return confirm(
    { title: "Someone changed these settings too", table, accept: "Save mine", unasked: true },
    plainTable(["Setting", "Theirs", "Yours"], lines),
  );
}

/** @param {Table} table */
async function purge(table) {
  const action = () => table.commit("POST", "/purge", { signal: new AbortController().signal });
  const effect =
    "No earlier version can be exported or restored again, and deleted rows are gone for good. Backups keep theirs.";
  if (await confirmByName({ title: `Purge ${table.name}?`, table, accept: "Purge it", action }, table.name, effect)) {
    toast("Purged. The bytes leave every node within an hour.");
    await table.refresh();
  }
}

/** @param {Table} table */
async function drop(table) {
  const view = currentView();
  const question = { title: `Drop ${table.name}?`, table, accept: "Drop it", action: () => table.commit("DELETE", "") };
  if (await confirmByName(question, table.name, "Its lookups fail from then on.")) goOn(view, table.link("history"));
}
