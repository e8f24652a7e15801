# One host with a score got its file refused as ranges in two columns

Names: r1-vsync-2, lone-host-taken-for-a-range, r2-vback-5
State: fixed

## Who found it

An independent tester of the fix for public-1, which is a model. Other models fixed it.

## How it showed

A file of 1,000 networks and one host with the number 8 beside it was refused. So was a merge of that host alone. The release before took both.

## Cause

A column is judged by most of the rows whose keys are bare addresses, and one such row is most.

## Fix

A number isn't doubted while more keys are networks than are bare addresses, unless 64 are bare. Nor is it while chance could explain the keys: they must end in six zero bits in all, unless the column is named for a size or a mask. That at first excused netmasks and `/27` too, which a tester found.

## Cost

`10.0.0.64,26` alone is still refused, as a file that could mean two things, with the option that settles it. The other side of the line is [ranges-that-look-like-hosts](ranges-that-look-like-hosts.md).

## Test

The first two tests of `RangeColumnTest`, and `maskOrSlashIsNoScore`. Each failed without its fix.
