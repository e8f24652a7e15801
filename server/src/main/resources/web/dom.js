// Builds elements. Strings always become text nodes, so nothing that a user wrote can turn into markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<Omit<HTMLElementTagNameMap[Tag], "innerHTML" | "outerHTML">>} properties or class names
 * @param {...Content} content
 */
export function element(tag, properties = {}, ...content) {
  const made = document.createElement(tag);
  Object.assign(made, typeof properties === "string" ? { className: properties } : properties);
  fill(made, ...content);
  return made;
}

/**
 * @param {Element} parent
 * @param {...Content} content
 */
export function fill(parent, ...content) {
  parent.replaceChildren(...content.filter((item) => item !== false && item !== null && item !== undefined));
}

/**
 * @param {string} label
 * @param {() => unknown} action
 * @param {Partial<HTMLButtonElement>} properties
 */
export function button(label, action, properties = {}) {
  return element("button", { type: "button", onclick: () => action(), ...properties }, label);
}

/**
 * @param {() => unknown} submit
 * @param {string} className
 * @param {...Content} content
 */
export function form(submit, className, ...content) {
  const made = element("form", className, ...content);
  made.onsubmit = (event) => {
    event.preventDefault();
    submit();
  };
  return made;
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 * @param {string} [hint]
 */
export function field(label, control, hint) {
  return element("label", "field", element("span", {}, label), control, hint && element("small", {}, hint));
}

/**
 * A checkbox or a radio button with its words.
 * @param {HTMLInputElement} input
 * @param {string} label
 * @param {string} [hint]
 */
export function choice(input, label, hint) {
  return element("label", "choice", input, element("span", {}, label, hint && element("small", {}, hint)));
}

/** @param {Record<string, string>} labels by value */
export function select(labels) {
  return element("select", {}, ...Object.entries(labels).map(([value, label]) => element("option", { value }, label)));
}

/**
 * @param {string} text
 * @param {"good" | "warn" | "bad" | "info" | "plain"} tone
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
 * @param {HTMLTableRowElement[]} rows
 */
export function plainTable(headings, rows) {
  const head = element("tr", {}, ...headings.map((heading) => element("th", { scope: "col" }, heading)));
  return element("div", "sheet", element("table", {}, element("thead", {}, head), element("tbody", {}, ...rows)));
}

/** @param {...Content} cells */
export function tableRow(...cells) {
  return element("tr", {}, ...cells.map((cell) => element("td", {}, cell)));
}

/**
 * @param {string} title
 * @param {...Content} content
 */
export function emptyState(title, ...content) {
  return element("div", "empty", element("h2", {}, title), ...content);
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {unknown} error */
export function errorNote(error) {
  return element("p", { className: "note bad", role: "alert" }, messageOf(error));
}

/**
 * @param {string} title
 * @param {...Content} actions
 */
export function heading(title, ...actions) {
  return element("div", "heading", element("h1", { tabIndex: -1 }, title), element("div", "actions", ...actions));
}

/** The second click of a double click must neither press nor select whatever has taken the first one's place. */
export function ignoreStrayClicks() {
  keepToFirstTarget("click", "button, a, label", (second) => second !== null);
  keepToFirstTarget("mousedown", "[role=gridcell]", () => true);
  // Nor may it take the focus from an editor that the dialog had covered, which would save half a value.
  keepToFirstTarget("mousedown", "dialog", (second) => second === null);
}

/**
 * @param {"click" | "mousedown"} type
 * @param {string} selector
 * @param {(second: Element | null) => boolean} isStray asked if the two differ
 */
function keepToFirstTarget(type, selector, isStray) {
  /** @type {Element | null} */
  let first = null;
  const check = (/** @type {MouseEvent} */ event) => {
    const target = event.target instanceof Element ? event.target.closest(selector) : null;
    if (event.detail < 2) {
      first = target;
    } else if (target !== first && isStray(target)) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener(type, check, { capture: true });
}
