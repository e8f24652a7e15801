# `inspect` called a sound copy damaged during a purge

A model found this by the fresh seed 302188599722 of `SimulationTest#promisesHoldUnderPurges`, before any release had it.

**Cause.** A purge empties the stored cells of removed columns, and keeps the version. `inspect` hashed the rows as they are stored, so a copy that had not yet taken the purge differed from the store. No lookup was wrong.

**Fix.** Both sides hash the rows as they are shown. `inspect` therefore no longer compares the cells of removed columns, which still have their files' checksums.

**Test.** `RemovedColumnsTest#copyThatHasNotTakenAPurgeMatchesOneThatHas`.
