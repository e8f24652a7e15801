# After a recovery, a refusal advised a force that was not enough

Names: r5-vstart-2
State: fixed

## Who found it

An independent tester, which is a model. Another model mended the advice.

## How it showed

A file was lost on all its replicas between a recovery into five store nodes and the first start. That start refused, and advised forcing any one store node. Then it refused again, saying that the other four lack their data. It started once three were forced.

## Cause

A recovery's folders count as new. Once one is forced, the others count as empty, and at most two may be. The advice was written for [the folders of early releases](r2-vlate-1.md).

## Fix

The message and the manual now advise recovering again, which loses nothing, or forcing all store nodes but two.

## Cost

An operator who forces too few still gets the second refusal, whose reason is misleading.

## Test

None, since only words changed. The tester's script ran the three forces.
