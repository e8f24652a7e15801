# A store node that crashes with its machine beside a lost one stays unready

Names: store-crash-beside-a-lost-store
State: open

## Who found it

A model, from a limit in the project's own records. Another model checked whether a fix is possible.

## How it showed

One store node is lost. Before it is replaced, another loses power. That one then waits for the lost node until it is started, or removed with `--lost`. With three store nodes nothing is ever replaced, so the window doesn't end.

## Cause

After a power cut the node has no proof that its disk isn't old.

## Why it stays

Say that an object was confirmed by the lost node and the crashed one alone, and that the crashed one's disk was then rolled back. The nodes that run are as they would be had the object never been put. If the crashed node vouched for absences, a listing would lack a saved object, and the cleaner or a fold would act on that. The map can't stand in, since it doesn't name every object that must be listed.

Shrinking three stores to two after `replace_after_seconds` would bound the window, as it does for voters. It was not built, since it wouldn't close the window.

## Cost

None.

## Test

`StoreNodeFaultTest.nodeComesBackFromAPowerCutBesideALostOne`, which is expected to fail.
