# Which backup is the newest, and whose it is

## The problem

Backups were ordered by their names, which are times. One backup under a clock that was ahead stayed "newest" for good: `recover` chose
it, and `--keep` deleted real ones. `--keep 1` also deleted another cluster's only backup from a shared folder.

## Options

| Order by | Fails when |
|---|---|
| A counter in the folder | Folders are copied or merged, and it says nothing of whose a backup is |
| Cluster id and revision | A forced cold start takes the revision back. A staging cluster recovered from production has its id and a far higher revision, so it would delete production's backups and be recovered in their place |
| Containment of history | Chosen |

A backup lists the spans of history that it holds: those of the backup that its cluster came from, then one for each cold start.
One backup is older than another only if the other holds all of it. That is a partial order, and both commands admit it.
`--keep` deletes only what the new backup supersedes on its own line. `recover` refuses a folder with several newest backups, and lists them.
The price is that a lost cluster's backups stay until someone deletes them: nothing shows that it is really gone.

A backup of 0.1.0 has only the admin token to tell its cluster. The first idea was to compare that alone, but 0.1.0's recoveries
kept the token, and so does a new format of the same folder. So it must also lie after this cluster's last recovery, and
its tenants' records, which hold their times of creation, must equal the map's.

## Lost versions

A recovery lifts every table far above the lost cluster's versions, so every old `min_version` looked met. Refusing all versions below
the jump needs no state, but refuses tokens whose writes are there. Each recovery instead notes for each table the gap between its backup's
version and the jump, and carries earlier gaps along. A cluster that was never recovered pays one comparison for each lookup.

Two places took the maximum of several tokens, which hid a lost one behind a newer: RESP's gathering of pipelined lookups, and the
Java client's merging of a caller's token with its own.
