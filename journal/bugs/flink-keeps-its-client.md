# A Flink job keeps a revoked token, and its client's threads outlast it

Names: user4-4, user4-6
State: open

## Who found it

An independent tester, which is a model.

## How it showed

- **user4-4.** After a rotation of the job's token, its task failed and restarted about once a second, always with the revoked token.
- **user4-6.** When a job was cancelled, the client's threads died of `NoClassDefFoundError`. By default Flink only logs that.

## Cause

`FlinkEnrichment` keeps its client until the job's class loader is released, which a task's restart doesn't do. Flink then closes that loader at once, and `Lookups.close` doesn't wait for its threads.

## Fix

None was tried. A client whose token is refused could be dropped, and `close` could wait.

## Test

`RotatedTokenTest` and `ClosingTest` are expected to fail. Neither runs Flink itself.
