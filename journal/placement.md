# Where copies go

The choice is reasoned. [Scale](runs-on-many-machines.md#changes-under-load) has what it did on a running cluster.

| Option | |
|---|---|
| Consistent hashing, with nothing stored | Moves little, but knows nothing of sizes, and one table can be 9 GB. A node that blinks moves its tables at once |
| Holders in the table's pointer | Every swap would carry them |
| **A record for each table, first chosen by hashing and then corrected** | Chosen |

The balancer keeps no state. A move adds a holder, and a later round finds a table with one too many and drops the fullest,
once the others have caught up. So a balancer that dies in the middle leaves nothing to resume.

A table gets a copy for each 500,000 keys a second, and gives it up at half that. Its peak fades by 2% every 5 s, since a
burst shouldn't ship 9 GB back and forth. A serving node counts as lost after 5 minutes, which is longer than a reboot.
