# An agreement belongs to its sender

A model designed and built this.

## The problem

An export repeats every held edit. Sent as a file, it agreed with all of them, and after any agreement a third value settled an edit at once. So one export and one changed nightly
price ended a correction that the nightly source had never seen. A tester, also a model, showed it with the script audit-6, and the promise about "one odd file" was false.

## The options

| Option | Why not, or why |
|---|---|
| Recognise exports | Nothing in a file tells. The page and the command guess, and the API can't |
| Settle on a third value only after `settle_hours` of agreement | A source that takes a fix over and moves on within the hours would clash for good |
| One sender for each table, the last | A merge's feed and a nightly job both agree with edits, and would take each other's place |
| The senders of each place | Chosen, as the contract asks |

## What is stored

A sender is 62 bits of the SHA-256 of `name NAME` or `token ID`, so a token named `admin` is not the admin, and no name reaches a table's files or a reply. The name travels as text in the upload's request.
A note lists its senders, 11 bytes for the first. Presumptions list them too, and a replace adds its sender to every presumed agreement, since each place that has the file's value agrees with it.
So a million unchanged cells of puts still need no notes. They do need them once another sender changes those cells, since a presumed clash has no senders.

## Readings of the contract

Each is the one that loses nothing.

- After another sender's clash, the value from before the agreement is still no third value. A stale file of the sender who agreed must not settle the edit. My first plan kept that value in the note's `before`.
  That fails, because `before` also stands in for the last file after an upload with a declared base, and the next agreement needs the other sender's value there. So interrupted agreements leave
  32-bit fingerprints, which a purge needn't erase. A false match makes a clash, never a loss.
- A file that goes back to such a value ends the agreement for all senders, as it did in 0.3.0.
- A file with a declared base that repeats an edit is no agreement, so its sender joins none.
- An edit that is saved again has no senders.
- A place remembers 64 senders. A job with a new unnamed token for each run would otherwise grow the list without end.
- The hours count all senders' files, as before. The contract changes only the third value.

## What is left

An export under the nightly job's own token, unless [the table recognises it](known-files.md), and two agreeing files `settle_hours` apart, can still cost an edit. docs/promises.md says so.

## Tests

Seven histories in `rule-cases.json` run on the model and on the engine. The simulation draws each write's sender from a usual name, another name and none. The twins have two senders, and the checker sends a third of its files
with a second token. `RebaseRuleTest` has notes and presumptions of 0.3.0, a purge, and random senders under random presumptions.
