// The second click of a double click presses nothing again, and neither presses nor selects what took the first one's place.

export function ignoreStrayClicks() {
  watch(
    "click",
    "button, a, label",
    (first, second) => !!second && (second !== first || second.matches("button:not(.repeats)")),
  );
  watch("mousedown", "[role=gridcell]", (first, second) => second !== first);
  // Nor may it take the focus from an editor that the dialog had covered, which would save half a value.
  watch("mousedown", "dialog", (first, second) => !!first && !second);
}

/**
 * @param {"click" | "mousedown"} type
 * @param {string} selector
 * @param {(first: Element | null, second: Element | null) => boolean} isStray
 */
function watch(type, selector, isStray) {
  /** @type {Element | null} */
  let first = null;
  const check = (/** @type {MouseEvent} */ event) => {
    const target = event.target instanceof Element ? event.target.closest(selector) : null;
    if (event.detail < 2) {
      first = target;
    } else if (isStray(first, target)) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener(type, check, { capture: true });
}
