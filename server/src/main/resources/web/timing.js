// Waiting, polling and taking turns.

/** @param {number} millis */
export function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

/**
 * Stops waiting when the signal fires. The work itself goes on, so it must be harmless.
 * @template Result
 * @param {Promise<Result>} work
 * @param {AbortSignal} signal
 * @returns {Promise<Result>}
 */
export function unlessAborted(work, signal) {
  return new Promise((resolve, reject) => {
    work.then(resolve, reject);
    signal.throwIfAborted();
    signal.addEventListener("abort", () => reject(signal.reason));
  });
}

/**
 * Runs a task again and again while the page is visible. Runs never overlap, so a slow cluster is asked less often.
 * @param {() => Promise<unknown>} task which handles its own failures
 * @param {number} gapMillis
 * @param {AbortSignal} signal
 */
export async function poll(task, gapMillis, signal) {
  await pause(gapMillis);
  while (!signal.aborted) {
    if (!document.hidden) await task();
    await pause(gapMillis);
  }
}

/** A pause in typing that is long enough to have noticed a question. */
export const STILL_MILLIS = 800;

let typedAt = -Infinity;
addEventListener(
  "keydown",
  () => {
    typedAt = performance.now();
  },
  true,
);

/** @param {number} moment by `performance.now()` */
export const hasTypedSince = (moment) => typedAt > moment;

export async function pauseInTyping() {
  while (performance.now() < typedAt + STILL_MILLIS) await pause(typedAt + STILL_MILLIS - performance.now());
}

/** Makes a function that runs the tasks given to it one after another. */
export function inTurn() {
  /** @type {Promise<unknown>} */
  let last = Promise.resolve();
  /**
   * @template Result
   * @param {() => Promise<Result>} task
   */
  return (task) => {
    const result = last.then(task);
    last = result.catch(() => {});
    return result;
  };
}
