# Clearing a list of edits ended edits that were saved while it ran

Names: clients-4, siblings-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A colleague patched a clashing row while `almanac clear --clashes` ran, got 200, and lost the patch to a later commit of the command. `clear --all` and the page's "Clear all" did the same.

## Cause

They listed the edits and then cleared the keys with no condition. The page looked the keys up again first, which only narrowed the gap. An ETag can't close it, since saving the same value keeps the ETag.

## Fix

An edit in a batch takes `unchanged_since`, which the committer checks against the key's entry and the table's last upload. The refusal lists the positions of all outdated edits, and the
clients send the rest again. After an upload the command lists the rows anew, and the page asks its user to look again. The page's "Clear" and "Keep" of one row carry the condition too.

Skipping outdated edits at the committer would save the retries. It was dropped, since a batch is all or nothing and its stored outcome has no room for a count.

## Cost

One optional field in the API and between nodes, left out of fingerprints while it is null. Such an edit reads its key's entry. A batch is sent again each time that one of its rows is edited under it. Not measured.

## Test

`ColleaguesTest.clearLeavesAClashThatWasResolvedWhileItRan` and `clearGoesOnAfterAnUploadAndLeavesTheEditsThatCameWithIt`, which failed before the fix; `EditsTest` for the field; and the browser test "clears no edit that is saved while it clears all".
