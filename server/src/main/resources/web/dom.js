// Describes elements, for Preact to draw. Strings always become text, so nothing that a user wrote can turn into markup.

import { h } from "./preact.js";
import { messageOf } from "./words.js";

/** @typedef {import("./preact.js").JSX.IntrinsicElements} Tags */

/**
 * Siblings that come, go or move need a `key`, so that an element never comes to stand for another.
 * @template {keyof Tags} Tag
 * @param {Tag} tag
 * @param {string | Omit<Tags[Tag], "dangerouslySetInnerHTML">} properties or class names
 * @param {...Content} content
 * @returns {Drawn}
 */
export function element(tag, properties, ...content) {
  return h(tag, typeof properties === "string" ? { class: properties } : Object(properties), ...content);
}

/** @type {WeakSet<EventTarget>} buttons whose action hasn't ended */
const atWork = new WeakSet();

/**
 * It takes no second press until its action's promise has ended.
 * @param {string} label
 * @param {() => unknown} action
 * @param {Tags["button"]} properties `disabled` leaves it in the tab order, so that it keeps the focus
 */
export function button(label, action, { disabled, ...properties } = {}) {
  const onClick = async (/** @type {{currentTarget: EventTarget}} */ { currentTarget: pressed }) => {
    if (disabled || atWork.has(pressed)) return;
    atWork.add(pressed);
    try {
      await action();
    } finally {
      atWork.delete(pressed);
    }
  };
  return element("button", { key: label, type: "button", "aria-disabled": disabled, onClick, ...properties }, label);
}

/** @param {...Content} content */
export function actions(...content) {
  return element("div", "actions", ...content);
}

/**
 * @param {{turn: (step: number) => void, mayTurn: (step: number) => boolean}} pages
 * @param {string[]} labels
 */
export function pager(pages, labels = ["Previous page", "Next page"]) {
  return [-1, 1].map((step, at) =>
    button("‹›"[at], () => pages.turn(step), {
      class: "repeats",
      "aria-label": labels[at],
      "aria-keyshortcuts": "[]"[at],
      disabled: !pages.mayTurn(step),
    }),
  );
}

/**
 * @param {string} text
 * @param {Tone} tone
 */
export function badge(text, tone) {
  return element("span", `badge ${tone}`, text);
}

/**
 * A large figure above its label.
 * @param {string} figure
 * @param {string} label
 * @param {string} [tone]
 */
export function tile(figure, label, tone = "") {
  return element("div", `tile ${tone}`, element("strong", {}, figure), " ", element("span", {}, label));
}

/**
 * @param {string[]} headings
 * @param {...Content} bodies
 */
export function groupedTable(headings, ...bodies) {
  const head = element("tr", {}, ...headings.map((heading) => element("th", { scope: "col" }, heading)));
  return element("div", "sheet", element("table", {}, element("thead", {}, head), ...bodies));
}

/**
 * @param {string[]} headings
 * @param {Content[]} rows
 */
export function plainTable(headings, rows) {
  return groupedTable(headings, element("tbody", {}, rows));
}

/**
 * @param {string | number} key
 * @param {...Content} cells
 */
export function tableRow(key, ...cells) {
  return element("tr", { key }, ...cells.map((cell) => element("td", {}, cell)));
}

/**
 * @param {string} title
 * @param {...Content} content
 */
export function emptyState(title, ...content) {
  return element("div", "empty", element("h2", {}, title), ...content);
}

/** @param {...Content} content */
export function paragraph(...content) {
  return element("p", {}, ...content);
}

/** @param {...Content} content */
export function remark(...content) {
  return element("p", "muted", ...content);
}

/**
 * Stands where a value would.
 * @param {string} text
 */
export function aside(text) {
  return element("em", "muted", text);
}

/**
 * @param {"warn" | "bad"} tone
 * @param {string} title
 * @param {...Content} content
 */
export function notice(tone, title, ...content) {
  const role = tone === "bad" ? "alert" : undefined;
  return element("div", { key: title, class: `note ${tone} stack`, role }, element("h2", {}, title), ...content);
}

/** @param {unknown} error or null */
export function errorNote(error) {
  return error ? element("p", { class: "note bad", role: "alert" }, messageOf(error)) : null;
}

/**
 * @template Value
 * @param {import("./latest.js").Latest<Value>} latest
 * @param {(value: Value) => Content} draw
 */
export function whenLoaded({ value, failure }, draw) {
  return errorNote(failure) ?? (value === undefined ? remark("Loading…") : draw(value));
}

/**
 * @param {string} title
 * @param {...Content} buttons
 */
export function heading(title, ...buttons) {
  return element("div", "heading", element("h1", { tabIndex: -1 }, title), actions(...buttons));
}
