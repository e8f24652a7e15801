// The user's edits of rows, one after another, each with its message and its Undo. They carry on if the user leaves.

import { OutcomeUnknown } from "./api.js";
import { brief } from "./format.js";
import { guardAgainstLeaving } from "./leaving.js";
import { addRow, deleteRow, saveCell } from "./row-edits.js";
import { inTurn } from "./timing.js";
import { dropUndo, toast, toastError, toastFrom } from "./toasts.js";
import { undoAddingBack, undoDeletion, undoneDeletionText, undoPatch } from "./undo.js";
import { messageOf } from "./words.js";

export class RowWrites {
  #table;
  #left;
  #rows;
  /** So that the user's quick edits of one row don't conflict with each other. */
  #inTurn = inTurn();
  /** Only the last edit to begin may be undone: Ctrl+Z means that one, even while it is being saved. */
  #editsBegun = 0;

  /**
   * @param {import("./table.js").Table} table
   * @param {AbortSignal} left fires when the rows are out of sight
   * @param {{keep: (key: string, isNew: boolean) => void, load: () => Promise<void>}} rows
   */
  constructor(table, left, rows) {
    this.#table = table;
    this.#left = left;
    this.#rows = rows;
  }

  /**
   * Runs an edit, then shows the rows as it left them.
   * @template Result
   * @param {string} what for the message if it fails, so that typed text isn't lost
   * @param {() => Promise<Result>} edit
   */
  async #write(what, edit) {
    this.#editsBegun++;
    dropUndo();
    const result = await guardAgainstLeaving(this.#inTurn(edit)).catch((error) => {
      const place = this.#left.aborted ? ` in ${this.#table.name}` : "";
      toastError(`${error instanceof OutcomeUnknown ? "Tried to" : "Couldn't"} ${what}${place}. ${messageOf(error)}`);
    });
    await this.#rows.load();
    this.#table.refresh();
    return result;
  }

  /**
   * @param {string} text
   * @param {() => unknown} [undo] is offered only while the rows are in sight
   */
  #announce(text, undo) {
    if (this.#left.aborted) toastFrom(this.#table.name, text);
    else toast(text, undo);
  }

  /**
   * @param {string} key
   * @param {Seen} seen
   * @param {string} column
   * @param {string} value
   * @param {() => ReturnType<typeof saveCell>} [save] another way to give the cell that value
   */
  async save(key, seen, column, value, save = () => saveCell(this.#table, key, seen, column, value)) {
    this.#rows.keep(key, false);
    const turn = this.#editsBegun + 1;
    const saved = await this.#write(`save “${brief(value)}”`, save);
    if (!saved) return;
    const edited = { ...seen, row: { ...seen.row, [column]: value } };
    const takeBack = async () => {
      const undone = saved.addedBack
        ? await this.#takeOutAgain(key, edited, saved)
        : await undoPatch(this.#table, key, column, value, saved);
      if (undone === true) return saveCell(this.#table, key, edited, column, saved.replaced);
      return undone ? { version: undone, replaced: value, before: { columns: [column] } } : null;
    };
    const undo = () => this.save(key, edited, column, saved.replaced, takeBack);
    const lasts = saved.before?.due ? ". The row's edits were to expire, and no longer will" : "";
    this.#announce(`Saved as version ${saved.version}${lasts}`, turn === this.#editsBegun ? undo : undefined);
  }

  /**
   * @param {string} key
   * @param {Seen} seen
   * @param {import("./undo.js").Saved} saved
   */
  async #takeOutAgain(key, seen, saved) {
    const undone = await undoAddingBack(this.#table, key, saved);
    return undone === true ? (await deleteRow(this.#table, key, seen))?.version : undone;
  }

  /**
   * @param {string} key
   * @param {Seen} seen
   */
  async remove(key, seen) {
    const turn = this.#editsBegun + 1;
    const deleted = await this.#write(`delete ${brief(key)}`, () => deleteRow(this.#table, key, seen));
    if (!deleted) return;
    const { version, row } = deleted;
    const takeBack = async () => {
      const undone = await undoDeletion(this.#table, key, deleted);
      return undone === true ? (await addRow(this.#table, key, { version, row }, true))?.version : undone;
    };
    const undo = async () => {
      this.#rows.keep(key, true);
      const undone = await this.#write(`add ${brief(key)}`, takeBack);
      if (undone) this.#announce(await undoneDeletionText(this.#table, key, undone));
    };
    this.#announce(`Deleted in version ${version}`, turn === this.#editsBegun ? undo : undefined);
  }

  /**
   * @param {string} key
   * @param {Seen} typed
   */
  async add(key, typed) {
    this.#rows.keep(key, true);
    const turn = this.#editsBegun + 1;
    const added = await this.#write(`add ${brief(key)}`, () => addRow(this.#table, key, typed));
    if (!added) return false;
    const undo = async () => {
      const undone = await this.#write(`take ${brief(key)} out again`, () => this.#takeOutAgain(key, typed, added));
      if (undone) this.#announce(`Taken out again in version ${undone}`);
    };
    // A row that has replaced another was asked about, and the history has the other.
    this.#announce(
      `Added in version ${added.version}`,
      turn === this.#editsBegun && !added.replaced ? undo : undefined,
    );
    return true;
  }
}
