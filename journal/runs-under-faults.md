# Runs under faults, up to 0.2.0

These parts of `bin/check-all FOLDER 41` ran to their end on a late build of 0.2.0. They ran three at a time on 24 cores, which had about eight times as much work as they could do.
An operator's command counts as a fault.

| Part | Faults made | Faults | Promises broken |
|---|---|---|---|
| `faults` | Kills, pauses, outages, damaged, empty and old disks, and replaced nodes | 18 | `LOOKUPS_GO_ON` |
| `zones` | Lost zones | 4 | None |
| `erasures` | In purges and tenants' deletions | 6 | None |

No write was lost, and no row was wrong. In the first part, a serving node that had just been added gave 503 to lookups after 2 s, while another was being removed.
With far less load, the same replacement and two planned stops broke no promise.

The other parts, which include TLS, S3 and the network's faults, are not in the table. Release 0.1.0 kept every promise under those, in 105 faults of
`check-all` and 16 on seven machines, which included partitions, power losses that dropped unsynced writes, and destroyed machines.

Stalls were timed before that release, on three machines, for 88 single faults. Edits typically stalled for under a second, and three times for longer
than the target of 2 s: 3.2 s under loss and delay, and 2.1 and 3.3 s in one-way partitions. That is at this workload, not at
peak load. The [journal](checker.md) has the earlier runs, what each found, and eight planted bugs with the checks that caught each.
