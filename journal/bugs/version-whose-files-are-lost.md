# A loaded copy gives 503 for a version whose files are lost

Names: suspected; R3
State: not real

A model asked whether this should be `table_damaged`. Another model compared it with the docs, and ran it in the simulation.

The API's page and the promises both say that a copy short of `min_version` waits and then gives 503 `version_not_reached`, with no exception for damage. That is what it does. It is also true: a disk that comes back, or an
overwrite, lets the same lookup succeed. Lookups without that version go on. Only when no holder can load a copy at all is the answer `table_damaged`. The operator's page now says so too.

`DamagedTablesTest.loadedCopyGoesOnAnsweringAndNeverReachesAVersionWhoseFilesAreLost` shows it, and passed with no change.
