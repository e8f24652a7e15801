// The page's state. What is on screen is a function of `app`, and is drawn again whenever a field in it is set.
// So a reply never touches an element: it can only change the state that asked for it, which may be out of sight by then.

let paint = () => {};
let isDue = false;
let isPainting = false;

/** @type {ProxyHandler<any>} */
const WATCH = {
  set(target, name, value) {
    if (target[name] === value) return true;
    target[name] = value;
    if (!isDue) queueMicrotask(drawNow);
    isDue = true;
    return true;
  },
};

/**
 * Fields that the page follows. Arrays and maps in them are replaced, never changed in place.
 * @template {object} Fields
 * @param {Fields} fields
 * @returns {Fields}
 */
export function state(fields) {
  return new Proxy(fields, WATCH);
}

/** The same for the public fields of a class. */
export class State {
  constructor() {
    // biome-ignore lint/correctness/noConstructorReturn: this makes the proxy the subclass's `this`
    return state(this);
  }
}

export const app = state({
  /** @type {Grant | null} null until the token has been accepted, and once the session has ended */
  grant: null,
  /** @type {string[]} the parts of the address */
  place: [],
  /** @type {View | null} null while the next one loads */
  view: null,
  /** @type {import("./dialogs.js").Dialog[]} */
  dialogs: [],
  /** @type {import("./toasts.js").Toast[]} */
  toasts: [],
  isDragging: false,
});

/** @param {() => void} painter */
export function drawWith(painter) {
  paint = painter;
}

/** For code that needs the elements of a change at once. */
export function drawNow() {
  if (!isDue || isPainting) return;
  isDue = false;
  isPainting = true;
  try {
    paint();
  } finally {
    isPainting = false;
  }
}

/** Whether an event, such as a blur, comes from the drawing and not from the user. */
export const isDrawing = () => isPainting;
