# `keepLocal` never ended if the tenant's name had a line's end in it

Names: java4-10
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

`keepLocal("acme\r")` neither completed nor failed, with the cluster well.

## Cause

The node's refusal spells the name with a space in place of the break, so it matches nothing that the client follows. `Lookups.keepLocal` didn't check for line ends.

## Fix

A model made `keepLocal` refuse a name with a control character, as it does one with a space.

## Test

`LocalTablesTest.tenantsNameThatNoCommandCouldCarryIsRefused`, which was expected to fail.

A tester, which is a model, then showed that a name of over 1 KiB hung too, and ended the connection of all local tables (try-page-3). Names over 128 characters are now refused, and the same test has that case.
