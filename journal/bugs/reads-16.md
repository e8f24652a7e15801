# On overloaded cores, a restarted serving node's first forwarded lookups fail

Names: reads-16
State: open

## Who found it

A run of the testers' scripts on a busy machine. A model repeated it.

## How it showed

With a cluster and 12 busy processes on four cores, 31 of the node's first reads got `unavailable` after 2.2 to 2.5 s. A node that had been running took 0.3 s. Without the busy processes, five restarts gave no failure.

## Cause

Not traced. The time probably goes on the first use of code and links, and a forwarded lookup ends after 2 s.

## Fix

None was tried.

## Cost

None.

## Test

None. It shows only on a starved machine, and not every time. It shares the test of [the other waits under overload](waits-under-overload.md).
