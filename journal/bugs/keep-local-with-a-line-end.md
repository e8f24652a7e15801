# `keepLocal` never ends if the tenant's name has a line's end in it

Names: java4-10
State: open

## Who found it

An independent tester, which is a model.

## How it showed

`keepLocal("acme\r")` neither completed nor failed, with the cluster well. It still does so since names with half a surrogate pair are refused.

## Cause

The node's refusal spells the name with a space in place of the break, so it matches nothing that the client follows. `Lookups.keepLocal` doesn't check for line ends.

## Fix

None was tried. `keepLocal` could refuse such a name, as it does one with a space.

## Test

`LocalTablesTest.tenantWithALinesEndInItsNameIsRefused`, which is expected to fail.
