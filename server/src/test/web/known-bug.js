// Marks the check that shows an open bug.

import assert from "node:assert/strict";

/**
 * The check must fail by an assertion. Once it passes, it fails the test, so that its known issue goes with the bug.
 * @param {string} names the bug's, as its file in journal/bugs gives them
 * @param {() => void} check
 */
export function knownBug(names, check) {
  assert.throws(
    check,
    assert.AssertionError,
    `The known bug ${names} no longer shows. Remove knownBug, and the bug's entry in docs/known-issues.md`,
  );
}
