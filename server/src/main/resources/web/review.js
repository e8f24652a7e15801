// The uploads that wait in review: what each would change, its rows by key, and the decision.

import { hasCode, read, write } from "./api.js";
import { changesTable, differs } from "./changes.js";
import { confirm, inform } from "./dialogs.js";
import { actions, badge, button, element, errorNote, paragraph, remark, whenLoaded } from "./dom.js";
import { editCounts, editsReport } from "./edits-report.js";
import { time } from "./format.js";
import { field, form, input } from "./forms.js";
import { Latest } from "./latest.js";
import { lostName } from "./names.js";
import { mayWrite } from "./session.js";
import { State } from "./store.js";
import { toast } from "./toasts.js";
import { changesText, columnsNote, expiryWarning, previewReport, readingNotes, summaryOf } from "./upload-report.js";

/**
 * @typedef {import("./table.js").Table} Table
 * @typedef {{upload: string, state: string, time: string, token_name: string}} Listed
 * @typedef {Preview & {columnsBefore: string[], sampledAt: number}} Summary
 */

export class Reviews {
  #table;
  /** @type {Latest<Review[]>} */
  #listed = new Latest((reviews) => {
    for (const review of reviews) review.followColumns();
  });

  /** @param {Table} table */
  constructor(table) {
    this.#table = table;
  }

  /** One that is still in review keeps what its user has typed and looked up. */
  reload = () =>
    this.#listed.load(async () => {
      /** @type {{uploads: Listed[]}} */
      const { uploads } = await read(`${this.#table.path}/uploads`).catch((error) => {
        if (!hasCode(error, "table_not_found")) throw error;
        return { uploads: [] };
      });
      const known = (/** @type {Listed} */ listed) => this.#listed.value?.find(({ id }) => id === listed.upload);
      return uploads
        .filter(({ state }) => state === "in_review")
        .map((listed) => known(listed) ?? new Review(this.#table, listed, this.reload));
    });

  draw() {
    return this.#listed.value?.map((review) => review.draw());
  }
}

class Review extends State {
  key = "";
  #table;
  #listed;
  #path;
  #onEnd;
  /** @type {Latest<Summary | undefined>} */
  #summary = new Latest();
  /** @type {Latest<RowChange>} */
  #found = new Latest();

  /**
   * @param {Table} table
   * @param {Listed} listed
   * @param {() => unknown} onEnd
   */
  constructor(table, listed, onEnd) {
    super();
    this.id = listed.upload;
    this.#table = table;
    this.#listed = listed;
    this.#path = `${table.path}/uploads/${listed.upload}`;
    this.#onEnd = onEnd;
    this.#summary.load(async () => {
      /** @type {{result?: Preview}} */
      const { result } = await read(this.#path);
      return result && { ...result, columnsBefore: await this.#columnsBefore(result), sampledAt: result.version };
    });
  }

  /** @param {Preview} counted */
  async #columnsBefore({ created, version }) {
    if (created) return [];
    const { columns, replaced_at: replacedAt } = await this.#table.described(version);
    // The counts are of use even if their version has expired.
    const then = () =>
      read(`${this.#table.path}/rows`, { query: { version, limit: 1 } }).catch(() => ({ columns: [] }));
    return replacedAt > version ? (await then()).columns : columns;
  }

  /** The sample is looked up anew once its names are no longer the table's. */
  followColumns() {
    const { value: summary, isLoading } = this.#summary;
    const { description } = this.#table;
    if (!summary || !description || isLoading || description.replaced_at <= summary.sampledAt) return;
    const columns = [...description.columns, ...summary.samples.flatMap(({ before }) => Object.keys(before ?? {}))];
    if (summary.samples.length === 0 || !lostName(description, { version: summary.sampledAt, columns })) return;
    this.#summary.load(async () => {
      const { version, changes } = await this.#changesOf(summary.samples.map(({ key }) => key));
      return { ...summary, sampledAt: version, samples: changes.filter(({ before, after }) => differs(before, after)) };
    });
  }

  /** @param {string[]} keys */
  async #changesOf(keys) {
    /** @type {{version: number, rows: (Row | null)[]}} */
    const { version, rows } = await read(`${this.#path}/lookup`, { body: { keys } });
    const present = this.#table.description ? await this.#table.rowsAt(version, keys) : [];
    return { version, changes: keys.map((key, at) => ({ key, before: present[at] ?? null, after: rows[at] })) };
  }

  draw() {
    const { time: sent, token_name: sender } = this.#listed;
    const mayApprove = mayWrite() || this.#table.description?.settings.max_changed_percent === null;
    return element(
      "section",
      { key: this.id, class: "card stack", "aria-label": "Upload in review" },
      element(
        "div",
        "heading",
        element(
          "div",
          {},
          element("h2", {}, "A file is in review"),
          remark(`Sent with ${sender} on ${time(sent)}, as upload ${this.id}. Nothing of it is live.`),
        ),
        actions(
          button("Reject", () => this.#reject(), { class: "danger" }),
          mayApprove
            ? button("Approve", () => this.#approve(), { class: "primary" })
            : remark("It takes a token with write access to approve it."),
        ),
      ),
      whenLoaded(this.#summary, (summary) => summary && this.#drawSummary(summary)),
      form(
        () => this.#lookUp(),
        "fields",
        field("Look up a key", input(this, "key", { required: true }), "As the table would be if you approved now"),
        actions(element("button", {}, "Look up")),
      ),
      errorNote(this.#found.failure) ?? drawFound(this.#found.value),
    );
  }

  /** @param {Summary} summary */
  #drawSummary(summary) {
    const { version, description } = this.#table;
    return [
      version > summary.version &&
        element(
          "p",
          "note",
          `These counts are of version ${summary.version}. The edits and merges since then will stay.`,
        ),
      readingNotes(summary),
      columnsNote(summary.columnsBefore, summary.columns),
      previewReport(summary, description?.columns ?? summary.columns),
    ];
  }

  #lookUp() {
    const { key } = this;
    return this.#found.load(async () => (await this.#changesOf([key])).changes[0]);
  }

  async #approve() {
    const table = this.#table;
    let approved = /** @type {UploadResult | null} */ (null);
    const action = async () => {
      /** @type {UploadResult} */
      const result = await write("POST", `${this.#path}/approve`, { expects: "version" });
      approved = result;
      table.saw(result.version);
      toast(summaryOf(result));
    };
    const counts = this.#summary.value && changesText(this.#summary.value);
    await confirm({ title: "Approve this file?", table, accept: "Make it live", action }, () => [
      paragraph(`It replaces the table's last file at once${counts ? `: ${counts}` : ""}.`),
      expiryWarning(table),
    ]);
    if (approved && editCounts(approved)) inform(summaryOf(approved), editsReport(table, approved));
    await Promise.all([table.refresh(), this.#onEnd()]);
  }

  async #reject() {
    const action = async () => {
      await write("DELETE", this.#path, { expects: "state" });
      toast("The file was rejected");
    };
    await confirm({ title: "Reject this file?", table: this.#table, accept: "Reject it", danger: true, action }, () =>
      paragraph("The table stays as it is. To use the file after all, someone must send it again."),
    );
    await this.#onEnd();
  }
}

/** @param {RowChange | undefined} found */
function drawFound(found) {
  if (!found) return null;
  const { key, before, after } = found;
  if (!before && !after) return remark(`No row has the key “${key}”, and none would.`);
  return changesTable([found], differs(before, after) ? {} : { labels: [badge("unchanged", "plain")] });
}
