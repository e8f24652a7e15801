# Starved pointer nodes had no leader for a minute

Names: starved-pointer-nodes, user-5
State: open

## Who found it

An independent tester, which is a model. A model made it repeat, and fixed it.

## How it showed

On cores that other work filled, the pointer service had no leader for 54 s, and kept starting Ratis anew.

## Cause

Every wait was fixed, so each guard took slowness for a fault.

## Fix

[The waits grow with a member's own pauses](../outages.md#all-pointer-nodes-starved).

## Cost

A starved member is as much later to replace a frozen leader. Edits can still stop for up to 12 s at a time, which has not been traced, so the bug is only narrowed.

## Test

`SuccessionTest` has the rules for the waits. The whole case is timed, so it is only in `experiments/outages`, and has no test that is expected to fail.
