# `cluster restart` stopped the last node that answered lookups

Names: restart-stops-an-unready-holder, r4-vstore-1
State: fixed

## Who found it

A tester, which is a model, read it in the code. Another model ran it and fixed it.

## How it showed

Of three nodes with every role, two were killed. The third was unready, and answered lookups. `cluster restart` started the two and stopped the third at once, though its status said `holds_only_copy`. Lookups failed at all three for 5 s.

## Cause

The command first restarts the nodes that aren't ready, with no check, as if they did no work. But a node is unready as soon as one of its roles is.

## Fix

An unready node that has loaded copies comes after the other unready ones. Its tables are lent a second copy, and it is restarted only once it holds no only copy. If it becomes ready first, it takes its usual turn.

## Cost

`--force` is now needed where only the restart of such a node can bring the pointer service back, or make another serving node ready. The command says so at once. It then gives up after a minute in the first case, and waits in the second.

A tester of the fix, also a model, showed two such cases (r4-vstore-1). The earlier build had revived both within 31 s. We kept the refusal, since it can't lend a copy then.

## Test

`UnreadyRestartTest`, which failed without the fix. With the fix, the first case answered all of its 270 lookups.
