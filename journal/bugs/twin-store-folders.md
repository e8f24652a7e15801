# Two machines that ran copies of one store folder both worked

Names: twin-store-folders
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model showed it in a test, and fixed it.

## How it showed

A store node was moved by copying its folder, and the old machine ran again. Neither process refused, and each could vouch that an object was missing which the other had confirmed.

## Cause

Only the folder's tag told two processes apart, and a copy has the same one. A process never looked at the map's run again once it had entered its own.

## Fix

A process that finds another run in the map stops counting. It takes its name back only if no other store node reaches another process under it, and then reconciles anew. The other refuses.

## Cost

The right process is unready for a moment when its twin starts.

## Test

`EmptyStoresTest.replacedProcessRefusesAndLeavesItsSuccessorAlone`, in its case with a copy.
