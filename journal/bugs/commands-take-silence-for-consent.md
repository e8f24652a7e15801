# The operator's commands went on without an answer

Names: roll4-1, roll4-2, roll4-3, roll4-4, test3-oper-4
State: fixed

## Who found it

An independent tester, which is a model. It ran these four, and read the others below from the code. Another model fixed them.

## How it showed

- **roll4-1.** A node on another machine was cut off for 15 s during `cluster rotate secret`. It was never restarted, and the command succeeded.
- **roll4-2.** An interrupted `join` was run again. That node could never reach the next machine that joined.
- **roll4-3.** `cluster prepare-stop` passed a paused node that had a table's only copy.
- **roll4-4.** `cluster drain` called a builder drained while it was passing an upload on. The stop cut that upload.

## Cause

- `RollingRestart` took a failed connection for a stopped node, and nothing checked that its process was new.
- The first `join` left its entry in cluster.json, and the rerun took another id. The file's address then outranked the map's for the next machine with the first id.
- `prepareStop` took the empty status that follows a time-out for a node with nothing to hand over.
- `NodeStatus.checkup` counted only the uploads that the node built itself.

## Fix

- A node on another machine is asked after it was started, like any other. Its status has `config.uptime_ms`, and a restart counts only once the process is younger than the order.
- A rerun of `join` or `cluster add` takes the id that the file has and the map lacks. `join` also starts a member that it entered and never started, and drops its entry if another machine has taken the id.
- For a silent node, `prepare-stop` asks the others. It takes the node for stopped only if its port refuses and another node misses it too.
- A checkup counts the uploads that a node of any role is receiving or passing on. Those that come after the drain began are left out, since behind a balancer the drain would never end.

The same kind, from the tester's reading:

| What was wrong | Now |
|---|---|
| `cluster restart` stopped every node that was unready at one moment, as all voters are in an election | It asks again for 10 s, spares a voter that the group needs, and waits for one voter's start before it stops the next |
| One role without a stand-in switched off the checks of all the node's roles (test3-oper-4, which a later tester ran) | The other roles are checked |
| `upgrade` and `restart` ordered the start of a removed or replaced node, and `upgrade` waited for it | They leave it out, once another node says so |
| A machine could join during a rotation, with half the secrets | `join` is refused, and a rotation reads the members again at each step |
| On one machine a stop became SIGKILL after 20 s, notice included | The 20 s follow `stop_notice_seconds` |
| A lent copy stayed for good after an interrupted restart | The balancer ends a restart's record that it has seen unchanged for a day. Naming it in the verdict would have made every scripted restart `degraded` |
| The manual's `join` with TLS lacked `--host` | It has it |

`safe_to_stop` was said to count a stuck copy as current. It does so only for the 5 s until that copy is stale, as `TrueStatusTest` shows. [Two runs of `prepare-stop`](two-prepared-stops.md) still both pass.

Nodes of 0.4.0 give no uptime. One that seemed stopped is then restarted once more, but one that is cut off just as it is to stop can still be missed.
An `up` in the folder of an interrupted `join`, with no rerun, still starts the entry that was left.

## Test

`SilentNodesTest`, `StoppingVotersTest`, `LeftoversOfCommandsTest`, `HealingTest.secondCopyOfARestartThatNeverEndedGoesAfterADay`, and the tests of `join` and `drain` in `ServingChangesTest`.
No test shows the later SIGKILL, the needed voter,  or a `join` whose id was taken.

## Cost

Without `--force`, a restart or `prepare-stop` of an unready node takes 10 s longer. A drain or removal of a dead node of any role waits until it has been silent for 5 s.
