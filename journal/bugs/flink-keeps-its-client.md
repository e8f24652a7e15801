# A Flink job keeps a revoked token, and its client's threads outlast it

Names: user4-4, user4-6
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

- **user4-4.** After a rotation of the job's token, its task failed and restarted about once a second, always with the revoked token.
- **user4-6.** When a job was cancelled, the client's threads died of `NoClassDefFoundError`. By default Flink only logs that.

## Cause

`FlinkEnrichment` kept its client until the job's class loader was released, which a task's restart doesn't do. Flink then closes that loader at once, and `Lookups.close` didn't wait for its threads.

## Fix

A model fixed them. When a batch meets `unauthorized`, `SharedClient` closes the client, runs `Connect` again and repeats the batch, and so do the other operators. Dropping the client at a task's restart was weighed, but a job that passes failed events on never restarts.
`Lookups.close` waits for its threads. The manual says how to rotate a pipeline's token.

## Test

`RotatedTokenTest` and `ClosingTest`, which were expected to fail. The first was rewritten, and now demands that no event fails. Neither runs Flink itself.

## Cost

`close` takes up to 10 s if a callback blocks a thread. While the token stays refused, a task manager connects once a second.
