# A node in a container deleted the proofs of others that shared its /dev/shm

Names: contracts-8
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A serving node started with the machine's `/dev/shm` and only its own volume. A voter that restarted later, beside a lost one, had no proof, and writes stopped.

## Cause

A starting node deleted each proof whose link to a node's folder dangled, but a link is resolved under the reader's mounts. The owner never made its proof again.

## Fix

Each proof notes a digest of the mounts under which it was made, and only a node with the same mounts judges its link. Without any sweep, each deleted cluster would keep memory until the next reboot.

A running voter or store node also writes its proof again if anything else deletes it, as systemd's `RemoveIPC` does. A serving node's note comes back only at its next start, and without it that node forwards lookups in an outage.

## Cost

A proof from other mounts stays until the next reboot.

## Test

`ProofFolderTest`, `ComebackTest.pledgeThatIsDeletedUnderItsProcessIsMadeAgain` and `LedgerTest.ledgerThatIsDeletedUnderItsProcessIsMadeAgain`.
