// The Upload tab: choose a file, preview it, commit it, and see what became of the edits.

import { OutcomeUnknown } from "./api.js";
import { confirm, toastError, toastFrom } from "./dialogs.js";
import { button, element, fill, form } from "./dom.js";
import { formatOf } from "./files.js";
import { bytes } from "./format.js";
import { guardAgainstLeaving } from "./leaving.js";
import { isMostly, mayHaveEdits, versionInName } from "./own-export.js";
import { undoUpload } from "./restore.js";
import { UploadOptions } from "./upload-options.js";
import { uploadProblem } from "./upload-problem.js";
import {
  changesNote,
  clashNote,
  editsReport,
  laterChangesNote,
  previewReport,
  savedNothing,
  shapeNote,
  summaryOf,
} from "./upload-report.js";
import { Overtaken, runUpload } from "./upload-run.js";

/** A preview sends the whole file, so above this size it waits to be asked for. */
const PREVIEW_UNASKED_BYTES = 100e6;

/** @typedef {import("./table.js").Table} Table */

export class UploadTab {
  view = element("div", "upload-tab");
  /** @type {FileUpload | null} */
  #upload = null;
  #picker = element("input", { type: "file", accept: ".csv,.tsv,.txt,.parquet,.jsonl,.ndjson,.gz,.zst", hidden: true });

  /** @param {Table} table */
  constructor(table) {
    this.table = table;
    this.#picker.onchange = () => {
      const file = this.#picker.files?.[0];
      this.#picker.value = "";
      if (file) this.choose(file);
    };
    const invitation = element(
      "div",
      "empty drop-zone",
      element("h2", {}, "Drop a CSV, Parquet or JSON Lines file here"),
      element(
        "p",
        {},
        "It replaces the table's rows in one step, while edits and lookups carry on. You can preview it first.",
      ),
      button("Choose a file", () => this.#picker.click(), { className: "primary" }),
    );
    fill(this.view, invitation, this.#picker);
    table.watch(() => this.#upload?.warnIfOutdated());
  }

  get busy() {
    return this.#upload?.busy ?? false;
  }

  /** @param {File} file */
  choose(file) {
    if (this.busy) return toastError("An upload to this table is still running. Wait for it, or cancel it.");
    this.#upload = new FileUpload(this.table, file, () => this.#picker.click());
    fill(this.view, this.#upload.view, this.#picker);
    this.#upload.recognizeAndStart();
  }
}

/** One file on its way into the table. */
class FileUpload {
  busy = false;

  #table;
  #file;
  #options;

  #form;
  #stage = element("section", { className: "stack stage", tabIndex: -1, ariaLabel: "Upload" });
  #outdated = element("p", { className: "note warn", hidden: true });
  #previewedVersion = Infinity;
  /** @type {number | undefined} However much of it was changed, an export must not undo unseen what came after it. */
  #exportedVersion;

  /**
   * @param {Table} table
   * @param {File} file
   * @param {() => void} chooseAnother
   */
  constructor(table, file, chooseAnother) {
    this.#table = table;
    this.#file = file;
    this.#options = new UploadOptions(table);

    const title = element("div", {}, element("h2", {}, file.name), element("small", {}, bytes(file.size)));
    const another = button("Choose another", chooseAnother);
    this.#form = form(
      () => this.#preview(),
      "card stack",
      element("div", "heading", title, another),
      this.#options.view,
    );
    this.#form.oninput = () => this.#offer();
    this.view = element("div", "upload", this.#form, this.#stage);
  }

  async recognizeAndStart() {
    const format = await formatOf(this.#file);
    this.#options.proposeFormat(format);
    const version = versionInName(this.#table, this.#file);
    if (!version) return this.start();
    this.#exportedVersion = version;
    this.#options.proposeVersion(version);
    if (this.#file.size > PREVIEW_UNASKED_BYTES) return this.start();
    fill(this.#stage, element("p", "muted", `Comparing the file with version ${version}…`));
    this.busy = this.#form.inert = true;
    const isAlike = await isMostly(this.#table, this.#file, format, version);
    const isInDoubt = isAlike && (await mayHaveEdits(this.#table));
    this.busy = this.#form.inert = false;
    if (isInDoubt) this.#askIfExport(version);
    else if (isAlike) this.#startAsEdits();
    else this.start();
  }

  /** @param {number} version */
  #askIfExport(version) {
    const text =
      "It may differ from the table in cells that were edited by hand. If it was made from that export, those are your changes. Any other file would undo the edits.";
    const answers = element(
      "div",
      "actions",
      button("No, keep the edits", () => {
        this.#options.set("base", "");
        this.#options.set("on_clash", "edit");
        this.start();
      }),
      button("Yes, save my changes as edits", () => this.#startAsEdits()),
    );
    const title = element("h2", {}, `Was this file made from this table's export of version ${version}?`);
    fill(this.#stage, element("div", "note warn stack", title, element("p", {}, text), answers));
  }

  #startAsEdits() {
    this.#options.proposeEdits();
    this.start();
  }

  /** @param {Overtaken} error */
  #askIfOvertaking(error) {
    const goOn = button("Upload without a base", () => {
      this.#exportedVersion = undefined;
      this.start();
    });
    const text = `${error.message} The file has the name of that version's export, and would undo what later uploads changed. To save only your own changes, choose “An export that was changed by hand”.`;
    const content = [element("h2", {}, "The upload stopped"), element("p", {}, text), element("div", "actions", goOn)];
    fill(this.#stage, element("div", { className: "note bad stack", role: "alert" }, ...content));
  }

  start() {
    if (this.#file.size <= PREVIEW_UNASKED_BYTES) this.#preview();
    else this.#offer();
  }

  warnIfOutdated() {
    this.#outdated.hidden = this.#table.version <= this.#previewedVersion;
    this.#outdated.textContent = `This preview is of version ${this.#previewedVersion}, and the table is now at ${this.#table.version}.`;
  }

  /** @param {Content} [note] */
  #offer(note) {
    const preview = button("Preview changes", () => this.#preview(), { className: "primary" });
    const skip = button("Upload without a preview", () => this.#commit(this.#options.read()));
    const hint = "A preview sends the file and compares it with the table. It changes nothing.";
    fill(this.#stage, note, element("p", "muted", hint), element("div", "actions", preview, skip));
  }

  async #preview() {
    const options = this.#options.read();
    const preview = /** @type {Preview | null} */ (await this.#run({ ...options, dry_run: true }));
    if (!preview) return;
    // The user agrees to overwrite the edits that the preview counted, and none made after it.
    const agreed = options.overwrite_edits ? { ...options, base: preview.base, on_conflict: "rebase" } : options;
    const verb = options.as_edits ? "Save as edits of" : options.mode === "merge" ? "Merge into" : "Replace";
    const label = `${this.#table.description ? verb : "Create"} ${this.#table.name}`;
    const actions = element(
      "div",
      "actions",
      button("Preview again", () => this.#preview()),
      button(label, () => this.#commitPreviewed(agreed), { className: "primary" }),
    );
    this.#previewedVersion = options.base ? this.#table.version : preview.base;
    this.warnIfOutdated();
    fill(
      this.#stage,
      element("div", "heading", element("h2", {}, "What will change"), actions),
      this.#outdated,
      shapeNote(preview),
      laterChangesNote(preview),
      clashNote(
        preview,
        options,
        button("Take the file's values instead", () => this.#takeFilesValues()),
      ),
      ...previewReport(preview, this.#table.description?.columns),
    );
  }

  /** @param {Query} agreed */
  async #commitPreviewed(agreed) {
    if (this.busy) return;
    this.busy = this.#form.inert = true;
    try {
      if (!(await guardAgainstLeaving(this.#stillAgrees()))) return;
    } finally {
      this.busy = this.#form.inert = false;
    }
    await this.#commit(agreed);
  }

  /** The read may be slow, so it takes the preview's place meanwhile. */
  async #refreshUnlessCancelled() {
    const preview = [...this.#stage.children];
    const isCancelled = await new Promise((resolve) => {
      this.#showWork("Uploading", () => resolve(true), element("p", "muted", "Checking that the preview is current…"));
      this.#table.refresh().then(() => resolve(false));
    });
    if (isCancelled) this.#showCancelled();
    else fill(this.#stage, ...preview);
    return !isCancelled;
  }

  /**
   * @param {string} title
   * @param {() => void} cancel
   * @param {Content} progress
   */
  #showWork(title, cancel, progress) {
    fill(this.#stage, element("div", "heading", element("h2", {}, title), button("Cancel", cancel)), progress);
    this.#stage.focus();
  }

  #showCancelled() {
    this.#offer(element("p", "note", "Cancelled. The table is unchanged."));
  }

  /** Asks if the table has changed since the preview, and again if another upload comes while the user thinks. */
  async #stillAgrees() {
    const table = this.#table;
    let seen = this.#previewedVersion;
    if (!(await this.#refreshUnlessCancelled())) return false;
    for (let stale = table.version > seen; stale; stale = (table.description?.replaced_at ?? Infinity) > seen) {
      const replaced = !table.description || table.description.replaced_at > seen;
      const what = replaced ? "Someone has replaced or dropped the table" : "Rows have been edited";
      const text = `${what} since this preview of version ${this.#previewedVersion}, so the upload may do other than it shows.`;
      seen = table.version;
      const question = {
        title: "The preview is out of date",
        table,
        accept: "Upload anyway",
        danger: replaced,
        unasked: true,
      };
      if (!(await confirm(question, element("p", {}, text)))) return false;
      if (!(await this.#refreshUnlessCancelled())) return false;
      if (!table.description) break;
    }
    if (table.failure) throw table.failure;
    return true;
  }

  /** @param {Query} options */
  async #commit(options) {
    const table = this.#table;
    const result = await this.#run(options);
    if (!result) return;
    this.#exportedVersion = undefined;
    table.saw(result.version);
    table.refresh();
    this.#options.view.hidden = true;
    const summary = summaryOf(result);
    const undo = button("Undo this upload", async () => {
      if (!(await undoUpload(table, result.upload, result.version))) return;
      this.#options.view.hidden = false;
      this.#offer(element("p", "note", "The upload was undone."));
    });
    const clashes = clashNote(
      result,
      options,
      element("a", { href: table.link("clashes"), className: "button" }, "See the clashes"),
      button("Take the file's values", () => this.#takeFilesValues()),
    );
    const actions = element(
      "div",
      "actions",
      !savedNothing(result) && undo,
      element("a", { href: table.link("rows"), className: "button primary" }, "See the rows"),
    );
    fill(
      this.#stage,
      element("div", "heading", element("h2", "done", summary), actions),
      shapeNote(result),
      changesNote(result),
      clashes,
      !options.as_edits && editsReport(table, result),
    );
    if (!this.view.isConnected) toastFrom(table.name, summary);
  }

  /** A clash lasts, so the same file settles it even after it was uploaded. */
  #takeFilesValues() {
    this.#options.view.hidden = false;
    this.#options.set("on_clash", "file");
    this.start();
  }

  /**
   * Shows the upload's progress, and its failure if it fails.
   * @param {Query} options
   */
  async #run(options) {
    if (this.busy || !this.#form.reportValidity()) return null;
    const cancel = new AbortController();
    const steps = stepsView(Boolean(options.dry_run));
    this.#showWork(options.dry_run ? "Previewing" : "Uploading", () => cancel.abort(), steps.view);
    this.busy = this.#form.inert = true;
    try {
      const newestBase = options.base ? undefined : this.#exportedVersion;
      return await guardAgainstLeaving(
        runUpload(this.#table, this.#file, options, steps.show, cancel.signal, newestBase),
      );
    } catch (error) {
      if (error === cancel.signal.reason) this.#showCancelled();
      else if (error instanceof Overtaken) this.#askIfOvertaking(error);
      else await this.#fail(error, options);
      return null;
    } finally {
      this.busy = this.#form.inert = false;
    }
  }

  /**
   * @param {unknown} error
   * @param {Query} options
   */
  async #fail(error, options) {
    const retryWith = (/** @type {string} */ option, /** @type {string} */ value) => {
      if (option === "base") this.#exportedVersion = undefined;
      this.#options.set(option, value);
      this.start();
    };
    const problem = await uploadProblem(error, this.#file, options, retryWith, (option) => this.#options.ask(option));
    fill(
      this.#stage,
      problem,
      element(
        "div",
        "actions",
        button("Try again", () => this.start()),
      ),
    );
    const end = error instanceof OutcomeUnknown ? "may or may not be saved" : "failed";
    if (!this.view.isConnected) toastError(`The upload to ${this.#table.name} ${end}. Its Upload tab says why.`);
  }
}

/** @param {boolean} isPreview */
function stepsView(isPreview) {
  const labels = isPreview
    ? { sending: "Send and check the file", building: "Compare it with the table" }
    : {
        sending: "Send and check the file",
        building: "Build the new version",
        staging: "Load it onto the copies, and commit",
      };
  const names = Object.keys(labels);
  const items = Object.values(labels).map((label) => element("li", {}, element("span", {}, label)));
  const bar = element("progress", { ariaLabel: "Progress of this step" });
  const detail = element("small");
  /** @type {import("./upload-run.js").OnProgress} */
  const show = (step, text, fraction) => {
    const current = names.includes(step) ? names.indexOf(step) : names.length - 1;
    items.forEach((item, index) => {
      item.className = index < current ? "done" : "";
      item.ariaCurrent = index === current ? "step" : null;
    });
    if (bar.parentElement !== items[current]) items[current].append(bar, detail);
    detail.textContent = names.includes(step) ? text : "";
    if (fraction === undefined) bar.removeAttribute("value");
    else bar.value = fraction;
  };
  show("sending", "");
  return { view: element("ol", "steps card", ...items), show };
}
