# One host with a score got its file refused as ranges in two columns

Names: r1-vsync-2, lone-host-taken-for-a-range, r2-vback-5
State: open. No fix is known

## Who found it

An independent tester of the fix for public-1, which is a model. Other models fixed it.

## How it showed

A file of 1,000 networks and one host with the number 8 beside it was refused. So was a merge of that host alone. The release before took both.

## Cause

A column is judged by most of the rows whose keys are bare addresses, and one such row is most.

## Fix

A number isn't doubted while more keys are networks than are bare addresses, unless 64 are bare. Nor is it while chance could explain the keys: they must end in six zero bits in all, unless the column is named for a size or a mask. That at first excused netmasks and `/27` too, which a tester found.

That fixes r1-vsync-2 and r2-vback-5 as they were found. But a file whose only row is `10.0.0.64,26` is still refused, with the option that settles it, though 0.3.0-preview took it.
So are a few hosts of which most start a block that fits their number. The same cells are a network and its length, and to take them for a host answers wrongly for the other 63 addresses.
Any line between the two has [ranges-that-look-like-hosts](ranges-that-look-like-hosts.md) on its other side, and a refusal is the smaller harm. A table doesn't remember how its files were read, so it can't tell either.

## Cost

None.

## Test

The first two tests of `RangeColumnTest`, and `maskOrSlashIsNoScore`. Each failed without its fix. `oneHostIsTakenThoughItsScoreWouldFitAsALength` is expected to fail.
