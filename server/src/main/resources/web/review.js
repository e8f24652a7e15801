// The uploads that wait in review: what each would change, its rows by key, and the decision.

import { hasCode, read, write } from "./api.js";
import { changesTable, differs } from "./changes.js";
import { confirm } from "./dialogs.js";
import { actions, badge, button, element, errorNote, paragraph, remark, whenLoaded } from "./dom.js";
import { time } from "./format.js";
import { field, form, input } from "./forms.js";
import { Latest } from "./latest.js";
import { State } from "./store.js";
import { toast } from "./toasts.js";
import { changesText, expiryWarning, previewReport, readingNotes, summaryOf } from "./upload-report.js";

/**
 * @typedef {import("./table.js").Table} Table
 * @typedef {{upload: string, state: string, time: string, token_name: string}} Listed
 */

export class Reviews {
  #table;
  /** @type {Latest<Review[]>} */
  #listed = new Latest();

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
  /** @type {Latest<Preview | undefined>} */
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
    this.#summary.load(async () => (await read(this.#path)).result);
  }

  draw() {
    const { time: sent, token_name: sender } = this.#listed;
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
          remark(`Sent with ${sender} on ${time(sent)}. Nothing of it is live.`),
        ),
        actions(
          button("Reject", () => this.#reject(), { class: "danger" }),
          button("Approve", () => this.#approve(), { class: "primary" }),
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

  /** @param {Preview} summary */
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
      previewReport(summary, description?.columns ?? summary.columns),
    ];
  }

  #lookUp() {
    const { key } = this;
    return this.#found.load(async () => {
      const { version, rows } = await read(`${this.#path}/lookup`, { body: { keys: [key] } });
      const [before] = this.#table.description ? await this.#table.rowsAt(version, [key]) : [null];
      return { key, before, after: rows[0] };
    });
  }

  async #approve() {
    const table = this.#table;
    const action = async () => {
      /** @type {UploadResult} */
      const result = await write("POST", `${this.#path}/approve`, { expects: "version" });
      table.saw(result.version);
      toast(summaryOf(result));
    };
    const counts = this.#summary.value && changesText(this.#summary.value);
    await confirm({ title: "Approve this file?", table, accept: "Make it live", action }, () => [
      paragraph(`It replaces the table's last file at once${counts ? `: ${counts}` : ""}.`),
      expiryWarning(table),
    ]);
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
