# The Node example ended when its connection was cut

Names: a lead of conn4
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

Its connection was cut in a stream of 100,000 events. It ended with an unhandled `error` event after 20,608.

## Cause

It had no `error` listener, and took a lookup without a reply for fatal. By reading, it also kept a version that a recovery had lost, so that every later lookup was refused.

## Fix

It listens, so the client connects again. An event whose lookup was cut passes on with `no_reply`. It forgets a lost version, which was not run against a recovery.

## Cost

Later events wait for as long as the node is away.

## Test

`bin/test-clients` restarts the cluster under it.
