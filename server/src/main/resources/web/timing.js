// Waiting, polling and taking turns.

/** @param {number} millis */
export function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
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
