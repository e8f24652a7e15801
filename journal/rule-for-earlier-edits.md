# Entries hold places, and notes hold the rest

**Problem.** 0.1.0 merged an edited row three ways, and let the file win any cell that it had changed. A file exported before an
edit therefore replaced the newer value. The new rule keeps every edit until the files have taken it over, so a table's edits pile
up: 26 million a day on the hot table. [rebase-rules.md](rebase-rules.md) has the old rule.

## What an entry holds

| Option | For | Against |
|---|---|---|
| The whole row, as in 0.1.0 | A lookup reads one layer | Every upload that changes any other cell of the row rewrites the entry and ships it to all copies. A patch of one cell in a 60 KB row stores 60 KB |
| **Only the held places** | An upload leaves nearly all entries alone | A lookup of a patched row also reads the file, and lays one over the other |
| Held places, with the agreement's state in the entry | One run fewer | Copies would fetch state that they never read, and the first agreement would rewrite the entry |

These were reasoned from the design page, and only the chosen one was built. State that only uploads need is in the base's *notes*. A
note names the version of its place, so a later edit makes it void without reading or writing it.

An entry of 0.1.0 starts with a length that is never 0, so a new one starts with 0, and both can lie in one merged run.

## Traps that were met

- **Deleting a key again keeps its count of uploads, but delete, put, delete must not.** After a merge the two histories leave the same entry.
  So a deletion reads the key's entry, though only in a table that has notes, and keeps the version at which its series began.
- **Runs outlive a replace.** Compaction names the base over which it forgot a deletion, a copy's row count starts over with each base, and
  an upload writes again any deletion that compaction might forget before the commit.
- **A later round must know what an earlier one made of a key.** It works that out again from the runs that the earlier rounds read. Using the
  table's runs at the time of the last round was the first idea. It was wrong: a forgotten deletion could then end up above a newer put.
- **The first version timed agreements by the builder's clock.** The independent model found at seed 1019 that a builder whose clock was a day
  ahead settled an edit after 3 s. The cleaner's elapsed time alone moves only every 30 s, too coarse for a small `settle_hours`, so each node adds
  what it has seen pass since. That clock can fall behind, which only delays settling.
- The same model found two faults in undo: it lost the restored cells of a column that a later put never had, and failed after a rename whose new
  name the file lacked. An entry can't tell a put from a delete and a put, so undo keeps those cells in both cases.
