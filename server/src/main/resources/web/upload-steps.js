// How far a running upload has got.

import { element } from "./dom.js";
import { State } from "./store.js";

const SENDING = "Send and check the file";
const OF_PREVIEW = [SENDING, "Compare it with the table"];
const OF_UPLOAD = [SENDING, "Build the new version", "Load it onto the copies, and save it"];

export class Steps extends State {
  /** @type {Parameters<import("./upload-run.js").OnProgress>} */
  reached = ["sending", ""];
  #labels;

  /** @param {boolean} isPreview */
  constructor(isPreview) {
    super();
    this.#labels = isPreview ? OF_PREVIEW : OF_UPLOAD;
  }

  /** @type {import("./upload-run.js").OnProgress} */
  show = (...reached) => {
    this.reached = reached;
  };

  draw() {
    const [step, detail, fraction] = this.reached;
    const position = ["sending", "building", "staging"].indexOf(step);
    const current = Math.min(position, this.#labels.length - 1);
    // A bar that has had a value can't go back to having none.
    const bar = fraction === undefined ? { key: "endless" } : { key: "measured", value: fraction };
    const items = this.#labels.map((label, index) =>
      element(
        "li",
        { class: index < current ? "done" : "", "aria-current": index === current ? "step" : undefined },
        element("span", {}, label),
        index === current && element("progress", { "aria-label": "Progress of this step", ...bar }),
        index === position && element("small", {}, detail),
      ),
    );
    return element("ol", "steps card", items);
  }
}
