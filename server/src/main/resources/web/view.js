// The view in sight. A reply may come after the user has left the one that asked for it.

let view = new AbortController();

/** Fires when the user leaves what is in sight now. */
export const currentView = () => view.signal;

export function nextView() {
  view.abort();
  view = new AbortController();
  return view.signal;
}

/**
 * Goes on from a view, unless the user has gone elsewhere meanwhile.
 * @param {AbortSignal} from
 * @param {string} address
 * @returns {boolean} whether it did
 */
export function goOn(from, address) {
  if (!from.aborted) location.assign(address);
  return !from.aborted;
}
