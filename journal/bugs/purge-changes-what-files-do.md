# After a purge, the unchanged file undid a put or a deletion

Names: siblings-8, siblings-2, upkeep-3, uploads-6, upkeep-7
State: fixed

## Who found it

Independent testers, which are models. One of them compared twin tables, with and without the purge. A model fixed it.

## How it showed

A row was deleted and purged, and its key was then put or deleted again. The very same file counted a clash, and with `on_clash=file` the erased values were served again. Under the default options,
an export and then the usual file did the same.

## Cause

The rule compares each file with the previous one, and a purge takes the row out of that. Only a note of that one deletion said that the row had been there, so any later edit of the key lost the fact.

## Fix

A purge notes a 32-bit fingerprint of each cell of an erased row, under the key and not under an edit's version. The rule compares with those in place of the row, until an upload meets the key.
Compaction keeps a cleared entry that has such a note, or the next upload would miss the key and leave the note stale.

The other design was to note the values as unknown, matching anything. It keeps nothing of them, but twins then differ: a file with a really new value gets no clash, and an edit that should settle stays.
No design can do both, since a table that judges each file as its twin does can be asked whether a guess is the erased value. The decision was that a purge changes nothing that a file does, so fingerprints it is.

A `clear` and a second purge erase the key, as the guide promises, and the fingerprints with it. To the next file that key is new.

Notes of an earlier build's purge have no fingerprints. They are read as a row of unknown values, which keeps the edit.

## Cost

Whoever can read the store can test a guess against a fingerprint, so a cell with few possible values can be told until the fingerprint goes. docs/guides.md lists that, and the two ways to be rid of it.
A new value is taken for the erased one once in 2^32, and the edit then stays. Notes take 5 more bytes for each erased cell, and have format 2. The first upload after the upgrade writes a table's notes anew.

## Tests

`PurgedTwinsTest` plays random histories on twin tables. Before the fix 11 of 12 differed; after it none of 150 did. `PurgesTest.editAfterAPurgeStandsAgainstTheUnchangedFile` and `exportAfterAPurgeCostsNoPut`
have the testers' orders, and failed before. `PurgedNotesTest` has the earlier build's notes.
