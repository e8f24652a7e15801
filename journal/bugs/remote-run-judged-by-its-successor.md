# A remote node went back after a run that didn't wait

Names: oper4-3, remote restart
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A remote node answered version 2 from a folder whose settings lacked `remote_zones`, and then version 1 from its first folder, in a cut. By reading, two machines with one name and one `/etc/machine-id` could do the same.

## Cause

A process that [restarts within a minute](../remote-zones.md#a-restart-in-a-cut) trusts that every other run has waited that long. But a run waited only if it thought itself remote, and on another machine.

## Fix

A run's id says whether it is remote. Whoever follows such a run without holding its proof waits the minute, whatever its own settings and its machine's name. Meanwhile it forwards nothing, and no other node passes a barrier for it.
The mark has twelve bits. With one, half of 0.4.0's random ids would have read as remote.

A node at home also forwarded lookups between its first barrier and the end of its last run on another machine. It now waits for that end.

Two processes of one node at once remain an assumption, since the one that is cut off can't learn of the other.

## Cost

A remote node waits a minute after a reboot too, unless it had no run yet.

## Test

`RemoteZonesTest.runWithoutTheProofOfARemoteOneAnswersNothingWhileThatMayComeBack` failed without the fix: with other settings, with and without a map, and on a machine of the same name.
