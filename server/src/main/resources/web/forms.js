// Forms, and controls that show and set one field of some state.

import { element } from "./dom.js";

/** @typedef {import("./dom.js").Tags} Tags */

/**
 * @param {() => unknown} submit
 * @param {string | Tags["form"]} properties or class names
 * @param {...Content} content
 */
export function form(submit, properties, ...content) {
  const onSubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    submit();
  };
  return element(
    "form",
    { onSubmit, ...(typeof properties === "string" ? { class: properties } : properties) },
    ...content,
  );
}

/**
 * @param {string} label
 * @param {Content} control
 * @param {string} [hint]
 */
export function field(label, control, hint) {
  const words = element("span", {}, label);
  return element("label", { key: label, class: "field" }, words, control, hint && element("small", {}, hint));
}

/**
 * A checkbox or a radio button with its words.
 * @param {Content} control
 * @param {string} label
 * @param {string} [hint]
 */
export function choice(control, label, hint) {
  const words = element("span", {}, label, hint && element("small", {}, hint));
  return element("label", { key: label, class: "choice" }, control, words);
}

/**
 * @template {string} Name
 * @param {Record<NoInfer<Name>, string>} values
 * @param {Name} name
 */
function bound(values, name) {
  const onInput = (/** @type {{currentTarget: {value: string}}} */ { currentTarget }) => {
    values[name] = currentTarget.value;
  };
  return { name, value: values[name], onInput };
}

/**
 * @template {string} Name
 * @param {Record<NoInfer<Name>, string>} values
 * @param {Name} name
 * @param {Tags["input"]} [properties]
 */
export function input(values, name, properties) {
  return element("input", { spellcheck: false, autocomplete: "off", ...properties, ...bound(values, name) });
}

/**
 * @template {string} Name
 * @param {Record<NoInfer<Name>, string>} values
 * @param {Name} name
 * @param {Record<string, string> | string[][]} labels by value
 * @param {Tags["select"]} [properties]
 */
export function select(values, name, labels, properties) {
  const options = Array.isArray(labels) ? labels : Object.entries(labels);
  return element(
    "select",
    { ...properties, ...bound(values, name) },
    options.map(([value, label]) => element("option", { key: value, value }, label)),
  );
}

/**
 * @template {string} Name
 * @param {Record<NoInfer<Name>, boolean>} values
 * @param {Name} name
 */
export function checkbox(values, name) {
  const onClick = (/** @type {{currentTarget: HTMLInputElement}} */ { currentTarget }) => {
    values[name] = currentTarget.checked;
  };
  return element("input", { type: "checkbox", name, checked: values[name], onClick });
}

/**
 * @template {string} Name
 * @template {Record<Name, string>} Values
 * @param {Values} values
 * @param {Name} name
 * @param {Values[Name]} value
 */
export function radio(values, name, value) {
  const onClick = () => {
    values[name] = value;
  };
  return element("input", { type: "radio", name, checked: values[name] === value, onClick });
}
