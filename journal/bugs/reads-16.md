# On overloaded cores, a restarted serving node's first forwarded lookups fail

Names: reads-16
State: open

## Who found it

A run of the testers' scripts on a busy machine. A model repeated it.

## How it showed

With a cluster and 12 busy processes on four cores, 31 of the node's first reads got `unavailable` after 2.2 to 2.5 s. A node that had been running took 0.3 s. Without the busy processes, five restarts gave no failure.

## Cause

A log of the node's classes showed it loading and linking 200 to 400 in the six seconds after its port opened, step by step along the way of a forwarded lookup. On a starved machine that outlasts the 1.5 s in which a table must be found, or the lookup's 2 s.

## Fix

None. Before it opened its port, a trial build prepared the two messages of a forwarded lookup, and looked up a table that does not exist. In five restarts 57 to 95 reads failed, against 27 to 120 in five without that.
A whole rehearsal needs a real table on another node, and would put off every start. It was not built.

## Cost

None.

## Test

None can show it without timing, since it takes a starved machine. With the busy processes, the tester's script showed it in each of those ten restarts.
