# The checker counted a lookup that a stopping node turned away

Names: check-all-2
State: not real

## Who found it

The project's checker, which a model ran.

## How it showed

`bin/check-all`, seed 107, broke `LOOKUPS_GO_ON` on an overloaded machine. One of 962 lookups went straight to the node that was being removed, 2 s before the removal ended, and got 503 with `stopping`.

## Cause

A node that is stopping answers so, and the client library asks another. `PLANNED_STOPS` exempts the node that leaves, and `LOOKUPS_GO_ON` does not. That was read, and not repeated.

## Fix

None. The checker's rule is unchanged, since nobody independent has checked this reading.

## Cost

None.

## Test

None.
