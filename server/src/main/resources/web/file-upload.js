// One file on its way into a table: what it is, its preview, its commit, and what became of the edits.

import { hasCode, OutcomeUnknown } from "./api.js";
import { apostropheQuestion, findApostrophes, withoutApostrophes } from "./apostrophes.js";
import { clashTable, heldClashes, previewedClashes } from "./clashes.js";
import { confirm } from "./dialogs.js";
import { actions, button, element, paragraph, remark } from "./dom.js";
import { editsReport } from "./edits-report.js";
import { offerExport } from "./export.js";
import { exportQuestion } from "./export-question.js";
import { formatOf, requireRows } from "./files.js";
import { focusOn } from "./focus.js";
import { form } from "./forms.js";
import { Latest } from "./latest.js";
import { guardAgainstLeaving } from "./leaving.js";
import { uploadTakenBack, versionInName } from "./own-export.js";
import { createRef } from "./preact.js";
import { undoUpload } from "./restore.js";
import { againstTable, changeBack, changedBack, secondRoundQuestion } from "./second-round.js";
import { drawNow, State } from "./store.js";
import { unlessAborted } from "./timing.js";
import { toastError, toastFrom } from "./toasts.js";
import { UploadOptions } from "./upload-options.js";
import { expiredExport, uploadProblem } from "./upload-problem.js";
import * as report from "./upload-report.js";
import { runUpload } from "./upload-run.js";
import { Steps } from "./upload-steps.js";

/** A preview sends the whole file, so above this size it waits to be asked for. */
const PREVIEW_UNASKED_BYTES = 100e6;

const OUTDATED = new Error("The table changed before the upload was opened.");

export class FileUpload extends State {
  /** While it is, nothing else can start. */
  isBusy = false;
  /** @type {() => Content} draws the step that it has reached */
  stage = () => null;
  isDone = false;

  #table;
  #options;
  #isInSight;
  #onReview;
  /** @type {import("./preact.js").RefObject<HTMLFormElement>} */
  #form = createRef();
  /** @type {{example?: string} | null | undefined} undefined until the file is searched, and null once none is in doubt */
  #apostrophes;
  /** @type {Query} of the last sending, with what its user agreed to in a preview */
  #sent = {};

  /**
   * @param {import("./table.js").Table} table
   * @param {File} file
   * @param {() => boolean} isInSight
   * @param {() => Promise<void>} onReview is called once the file is in review, and no longer this one's
   */
  constructor(table, file, isInSight, onReview) {
    super();
    this.file = file;
    this.#table = table;
    this.#options = new UploadOptions(table.description);
    this.#isInSight = isInSight;
    this.#onReview = onReview;
    this.#start();
  }

  draw() {
    return [
      element(
        "section",
        { class: "stage", tabIndex: -1, "aria-label": "Upload" },
        element("div", { key: this.stage, class: "stack" }, this.stage()),
      ),
      !this.isDone &&
        form(
          () => this.#preview(),
          {
            class: "card stack",
            ref: this.#form,
            inert: this.isBusy,
            onInput: () => !this.#mayBeExport() && this.#offer(),
          },
          this.#options.draw(),
          // Enter submits only a form that has such a button.
          element("button", { hidden: true }),
        ),
    ];
  }

  /**
   * Shows a step's progress, and its failure if it fails.
   * @template Result
   * @param {string} title
   * @param {() => Content} progress
   * @param {(cancelled: AbortSignal) => Promise<Result>} step
   */
  async #work(title, progress, step, mayCancel = true) {
    if (this.isBusy) return null;
    const cancel = new AbortController();
    this.isBusy = true;
    this.stage = () => [
      element("div", "heading", element("h2", {}, title), mayCancel && button("Cancel", () => cancel.abort())),
      progress(),
    ];
    focusOn(".stage");
    try {
      return await guardAgainstLeaving(step(cancel.signal));
    } catch (error) {
      if (error === cancel.signal.reason) this.#offer("Cancelled. The table is unchanged.");
      else if (error !== OUTDATED) await this.#fail(error);
      return null;
    } finally {
      this.isBusy = false;
    }
  }

  /**
   * @template Result
   * @param {(cancelled: AbortSignal) => Promise<Result>} step
   */
  #readFile(step) {
    return this.#work(
      "Reading the file",
      () => null,
      (cancelled) => unlessAborted(step(cancelled), cancelled),
    );
  }

  /** @param {AbortSignal} cancelled */
  async #examine(cancelled) {
    const { file } = this;
    const options = this.#options;
    await requireRows(file);
    const named = versionInName(this.#table, file);
    options.version ||= `${named ?? ""}`;
    const format = await formatOf(file);
    options.named.format ||= format;
    // No export has this format.
    if (format === "jsonl" && !named) options.mode ||= "whole";
    this.#apostrophes = format ? null : await findApostrophes(file, cancelled);
    return true;
  }

  /** Nothing in a file tells an export from the next whole file, so none is sent until its user has said what it is. */
  #mayBeExport() {
    return !this.#options.mode && Boolean(this.#table.description ?? this.#table.failure);
  }

  #nextQuestion() {
    if (this.#mayBeExport()) return this.#exportQuestion();
    const found = this.#apostrophes;
    const keep = () => {
      this.#apostrophes = null;
      this.#start();
    };
    return found && (() => apostropheQuestion(found, { keep, remove: () => this.#removeApostrophes() }));
  }

  #exportQuestion() {
    const options = this.#options;
    const answer = (/** @type {typeof options.mode} */ mode, version = options.version) => {
      Object.assign(options, { mode, version });
      this.#start();
    };
    return exportQuestion(this.#table, versionInName(this.#table, this.file), {
      yes: (version) => answer("edits", version),
      no: () => answer("whole"),
    });
  }

  /** Whether the file may be sent. If not, the stage says what is missing. */
  async #isSettled() {
    if (this.#apostrophes === undefined && !(await this.#readFile((cancelled) => this.#examine(cancelled))))
      return false;
    const question = this.#nextQuestion();
    if (!question) return true;
    this.stage = question;
    if (!this.#isInSight()) toastFrom(this.#table.name, "The upload waits for an answer in its Upload tab");
    return false;
  }

  /**
   * @param {string} option
   * @param {string} value
   */
  #retryWith(option, value) {
    this.#options.set(option, value);
    this.#start();
  }

  async #removeApostrophes() {
    const bare = await this.#readFile((cancelled) => withoutApostrophes(this.file, cancelled));
    if (!bare) return;
    this.file = bare;
    this.#apostrophes = null;
    this.#start();
  }

  async #start() {
    this.isDone = false;
    if (!(await this.#isSettled())) return;
    if (this.file.size <= PREVIEW_UNASKED_BYTES) this.#preview();
    else this.#offer();
  }

  /** @param {string} [note] */
  #offer(note) {
    this.isDone = false;
    this.stage = () => [
      note && element("p", "note", note),
      remark("A preview sends the file and compares it with the table. It changes nothing."),
      actions(
        button("Preview changes", () => this.#preview(), { class: "primary" }),
        button("Upload without a preview", async () => (await this.#isSettled()) && this.#commit(this.#options.read())),
        this.#reviewButton(
          async () => (await this.#isSettled()) && this.#commit({ ...this.#options.read(), review: true }),
        ),
      ),
      this.#options.mode !== "edits" && report.expiryWarning(this.#table),
    ];
  }

  /**
   * @template Result
   * @param {Query} options
   * @param {(result: any, cancelled: AbortSignal) => Promise<Result>} finish counts as a part of the last step
   * @param {(base: number) => Promise<void>} [checkBase]
   */
  async #run(options, finish, checkBase) {
    drawNow();
    if (this.#form.current?.reportValidity() === false) return null;
    this.#sent = options;
    const steps = new Steps(Boolean(options.dry_run));
    return this.#work(
      options.dry_run ? "Previewing" : "Uploading",
      () => steps.draw(),
      async (cancelled) =>
        finish(await runUpload(this.#table, this.file, options, steps.show, cancelled, checkBase), cancelled),
    );
  }

  /**
   * Only a whole file can be reviewed.
   * @param {() => unknown} send
   */
  #reviewButton(send) {
    const { mode } = this.#options;
    return mode !== "merge" && mode !== "edits" && button("Send for review", send);
  }

  async #preview() {
    if (!(await this.#isSettled())) return;
    const table = this.#table;
    const options = this.#options.read();
    const found = await this.#run({ ...options, dry_run: true }, async (/** @type {Preview} */ preview, cancelled) => ({
      preview: options.as_edits ? await unlessAborted(againstTable(table, preview, cancelled), cancelled) : preview,
      back:
        options.as_edits &&
        preview.version > preview.base &&
        (await unlessAborted(changedBack(table, preview, cancelled), cancelled)),
      takenBack: await unlessAborted(
        uploadTakenBack(table, preview).catch(() => undefined),
        cancelled,
      ),
      clashes: await unlessAborted(
        previewedClashes(table, this.file, options, preview, cancelled).catch(() => null),
        cancelled,
      ),
    }));
    if (!found) return;
    const { columns = [] } = table.description ?? {};
    const { preview, back, takenBack, clashes } = found;
    // The user agrees to overwrite the edits that the preview counted, and none made after it.
    const agreed = options.overwrite_edits ? { ...options, base: preview.base, on_conflict: "rebase" } : options;
    const previewed = options.base ? table.version : preview.base;
    const verb = preview.created
      ? "Create"
      : options.as_edits
        ? "Save as edits of"
        : options.mode
          ? "Merge into"
          : "Replace";
    const previewStage = () => [
      element(
        "div",
        "heading",
        element("h2", {}, "What will change"),
        actions(
          button("Preview again", () => this.#preview()),
          this.#reviewButton(() => this.#commitAsPreviewed({ ...agreed, review: true }, previewed, preview)),
          button(`${verb} ${table.name}`, () => this.#commitAsPreviewed(agreed, previewed, preview), {
            class: "primary",
          }),
        ),
      ),
      table.version > previewed &&
        element("p", "note warn", `This preview is of version ${previewed}, and the table is now at ${table.version}.`),
      takenBack &&
        report.takenBackWarning(
          takenBack,
          button("It is an export that I changed", () => {
            this.#options.mode = "";
            this.#start();
          }),
        ),
      !options.as_edits && report.expiryWarning(table),
      report.readingNotes(preview),
      !preview.mode && report.columnsNote(columns, preview.columns),
      report.laterChangesNote(preview),
      report.clashNote(
        preview,
        options,
        clashes,
        button("Take the file's values instead", () => this.#retryWith("on_clash", "file")),
      ),
      report.previewReport(preview, table.description?.columns ?? preview.columns),
    ];
    const no = () => {
      this.stage = previewStage;
    };
    this.stage = back
      ? () => secondRoundQuestion(back.changes, { yes: () => this.#changeBack(back), no })
      : previewStage;
  }

  /** @param {Parameters<typeof changeBack>[1]} found */
  async #changeBack(found) {
    const change = () => changeBack(this.#table, found);
    if (await this.#work("Changing rows back", () => null, change, /* mayCancel= */ false)) this.#preview();
  }

  /**
   * Asks if the table has changed since the preview, and again if another upload comes before this one has its base.
   * @param {Query} options
   * @param {number} previewed
   * @param {Preview} counts
   */
  async #commitAsPreviewed(options, previewed, counts) {
    const table = this.#table;
    const preview = this.stage;
    let seen = previewed;
    const isReplaced = () => !table.description || table.description.replaced_at > seen;
    const isStale = () => table.version > seen && (seen === previewed || isReplaced());
    const refresh = async () => {
      await table.refresh();
      if (table.failure) throw table.failure;
      return true;
    };
    let isDue = true;
    const checkBase = async (/** @type {number} */ base) => {
      if (base <= seen) return;
      table.saw(base);
      isDue = (await refresh()) && isStale();
      if (isDue) throw OUTDATED;
    };
    const progress = () => remark("Checking that the preview is current…");
    while (isDue && (await this.#work("Uploading", progress, (cancelled) => unlessAborted(refresh(), cancelled)))) {
      this.stage = preview;
      if (isStale()) {
        const danger = isReplaced();
        const what = danger
          ? "Someone has replaced or dropped the table, merged a file or changed the columns"
          : "Rows have been edited";
        seen = table.version;
        this.isBusy = true;
        isDue = await confirm({ title: "The preview is out of date", table, accept: "Upload anyway", danger }, () =>
          paragraph(`${what} since this preview of version ${previewed}, so the upload may do other than it shows.`),
        );
        this.isBusy = false;
      } else {
        isDue = false;
        await this.#commit(options, checkBase, counts);
      }
    }
  }

  /**
   * @param {Query} options
   * @param {(base: number) => Promise<void>} [checkBase]
   * @param {Preview} [preview]
   */
  async #commit(options, checkBase, preview) {
    if (options.review) return this.#run(options, this.#onReview, checkBase);
    const table = this.#table;
    const result = await this.#run(options, async (/** @type {UploadResult} */ committed) => committed, checkBase);
    if (!result) return;
    this.#options.mode ||= "whole";
    this.isDone = true;
    table.saw(result.version);
    table.refresh();
    const summary = report.summaryOf(result);
    const edits = options.as_edits ? null : editsReport(table, result);
    /** @type {Latest<import("./clashes.js").Compared[]>} */
    const clashes = new Latest();
    if (result.clashes > 0 && options.on_clash !== "file") clashes.load(() => heldClashes(table));
    const undo = async () => (await undoUpload(table, result.upload)) && this.#offer("The upload was undone.");
    this.stage = () => [
      element(
        "div",
        "heading",
        element("h2", "done", summary),
        actions(
          !report.savedNothing(result) && button("Undo this upload", undo),
          element("a", { href: table.link("rows"), class: "button primary" }, "See the rows"),
        ),
      ),
      report.readingNotes(result),
      report.changesNote(result, preview),
      report.clashNote(
        result,
        options,
        clashTable(table, clashes.value ?? [], result.clashes),
        element("a", { href: table.link("clashes"), class: "button" }, "See the clashes"),
        // A clash lasts, so the same file settles it even after it was uploaded.
        button("Take the file's values", () => this.#retryWith("on_clash", "file")),
      ),
      edits?.(clashes.value?.map(({ key }) => key)),
    ];
    if (!this.#isInSight()) toastFrom(table.name, summary);
  }

  /** @param {unknown} error */
  async #fail(error) {
    const table = this.#table;
    const expired = expiredExport(error, this.#options.read());
    const problem =
      expired ??
      (await uploadProblem(
        error,
        Boolean(table.description),
        this.file,
        this.#options.read(),
        (option, value) => this.#retryWith(option, value),
        (option) => this.#options.ask(option),
      ));
    this.stage = () => [
      problem,
      actions(
        expired
          ? button("Export again", () => offerExport(table, table.version))
          : button("Try again", () => this.#start()),
        hasCode(error, "too_many_changed") &&
          this.#reviewButton(() => this.#commit({ ...this.#sent, dry_run: undefined, review: true })),
      ),
    ];
    const end = error instanceof OutcomeUnknown ? "may or may not be saved" : "failed";
    if (!this.#isInSight()) toastError(`The upload to ${table.name} ${end}. Its Upload tab says why.`);
  }
}
