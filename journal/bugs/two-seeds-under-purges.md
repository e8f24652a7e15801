# Two of 500 fresh seeds with purges failed, both by the simulation's own fault

Names: seeds 200296 and 200408
State: not real

## Who found it

A model, playing fresh seeds.

## How it showed

In 200296, a dry run's list of edits got `version_expired`. In 200408, the story had not ended after the simulation's ten million events.

## Cause

200296: the table was purged after the dry run. A purge must erase such lists, since they hold rows, but the check allowed that only for uploads that made a version.

200408: the story starts purges without waiting for them. About seven ran at once on a table that the story's tiny sizes split into 800 files, and each ended, mostly in a conflict with an upload. Edits went on.
With eight times the events, in a throwaway copy, the story ended and broke no promise.

## Fix

The check allows a dry run's list to have expired only if the table was purged since the dry run was first sent. The limit on events stays, so 200408 of 881af296 still runs into it.

## Cost

None.

## Test

`SimulationTest.promisesHoldUnderPurges`, with those seeds.
