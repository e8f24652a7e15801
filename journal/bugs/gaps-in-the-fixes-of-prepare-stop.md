# `prepare-stop` passed a needed store, and never passed a hung voter

Names: try-threads-1, try-threads-2
State: fixed

## Who found it

A tester of [the commands' fixes](commands-take-silence-for-consent.md), which is a model.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| try-threads-1 | One of three store nodes was dead. Another was unready for its builder's folder, and was passed. Edits then stopped | An unready node was taken to have no work but its vote | It waits while that node takes edits and another store node doesn't |
| try-threads-2, which came with a fix | A paused voter that was also the only builder was never passed | The command wanted that node's own word | The word of a majority of voters does for a silent one |

## Cost

None.

## Test

In `StoppingVotersTest`, `nodeThatIsUnreadyInAnotherRoleIsNotPassedWhileEditsNeedItsStore` and `silentVoterThatIsTheOnlyBuilderIsSparedOnTheOthersWord` failed before the fix.
