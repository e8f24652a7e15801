# A store process lost its proof in an orderly reboot if the pointer service stopped first

Names: members-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one of three machines lost, another was rebooted: its pointer process first, and its store process 5 s later. The store node then waited for the lost one until a person acted.

## Cause

A stopping store node carried its proof over a reboot by swapping a ticket into the map, and the pointer service had lost its majority.

## Fix

The swap was needless. A planned stop now ends the run, and the saved ledger names the run that it ended. Every later process, with the ledger from memory or from the disk, enters another run before it confirms anything. So while the map names the ended run, nothing has been confirmed since, and the saved ledger is whole even if it came back with an old disk.

Leaving the ticket with a peer, as a voter does with its pledge, would have needed that peer.

## Cost

None. A stop no longer waits for the pointer service.

## Test

`RestartsTest.storeNodeBesideALostOneComesBackFromAPlannedRebootUnlessItsDiskIsOld` now stops the pointer service first, and no longer repeats the stop until it has left a ticket. Its second half, with the old disk, is unchanged.
