// The Upload tab, where a file is chosen. It outlasts its view, so that an upload carries on while the user looks elsewhere.

import { button, element, paragraph } from "./dom.js";
import { FileUpload } from "./file-upload.js";
import { bytes } from "./format.js";
import { createRef } from "./preact.js";
import { Reviews } from "./review.js";
import { State } from "./store.js";
import { poll } from "./timing.js";
import { toastError, toastFrom } from "./toasts.js";

const REVIEWS_MILLIS = 2000;

export class UploadTab extends State {
  /** @type {FileUpload | null} */
  upload = null;
  #reviews;
  #left = AbortSignal.abort();
  /** @type {import("./preact.js").RefObject<HTMLInputElement>} */
  #picker = createRef();

  /** @param {import("./table.js").Table} table */
  constructor(table) {
    super();
    this.table = table;
    this.#reviews = new Reviews(table);
  }

  /** @param {AbortSignal} left */
  shownUntil(left) {
    this.#left = left;
    this.#reviews.reload();
    poll(this.#reviews.reload, REVIEWS_MILLIS, left);
    return this;
  }

  /** @param {File} file */
  choose(file) {
    if (this.upload?.isBusy) return toastError("An upload to this table is still running. Wait for it, or cancel it.");
    this.upload = new FileUpload(
      this.table,
      file,
      () => this.#isInSight(),
      () => this.#cameIntoReview(),
    );
  }

  async #cameIntoReview() {
    await this.#reviews.reload();
    this.upload = null;
    toastFrom(this.table.name, "The file waits for an approval in its Upload tab");
  }

  /** A file that is dropped on another tab arrives before this one is drawn. */
  #isInSight() {
    return !this.#left.aborted || location.hash === this.table.link("upload");
  }

  draw() {
    const { upload } = this;
    const pick = () => this.#picker.current?.click();
    const onChange = (/** @type {{currentTarget: HTMLInputElement}} */ { currentTarget: picker }) => {
      const file = picker.files?.[0];
      picker.value = "";
      if (file) this.choose(file);
    };
    const accept = ".csv,.tsv,.txt,.parquet,.jsonl,.ndjson,.gz,.zst";
    const title =
      upload && element("div", {}, element("h2", {}, upload.file.name), element("small", {}, bytes(upload.file.size)));
    return [
      element("input", { type: "file", accept, hidden: true, ref: this.#picker, onChange }),
      this.#reviews.draw(),
      upload
        ? element(
            "div",
            { key: upload, class: "upload" },
            element("div", "card heading", title, button("Choose another", pick)),
            upload.draw(),
          )
        : element(
            "div",
            "empty drop-zone",
            element("h2", {}, "Drop a CSV, Parquet or JSON Lines file here"),
            paragraph(
              "It replaces the table's rows in one step, while edits and lookups carry on. You can preview it first.",
            ),
            button("Choose a file", pick, { class: "primary" }),
          ),
    ];
  }
}
