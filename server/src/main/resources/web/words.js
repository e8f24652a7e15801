// The cluster's messages are written for programs' authors. These functions put them in the page's words.

/** The page does the retrying, and makes the keys. */
const ADVICE_ON_KEYS = / (Try again|Retry( it)?|Send it|Then use)( with)? (the same|a new) idempotency.key[^.]*\.$/i;

/** @param {unknown} error */
export function messageOf(error) {
  return (error instanceof Error ? error.message : String(error)).replace(ADVICE_ON_KEYS, "");
}
