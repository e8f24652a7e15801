# A renewal of certificates skipped the hosts that had joined

Names: r2-ops-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After the documented steps, a running member that came by `join` had no new certificate, and the command said that every host had one.

## Cause

`cluster certify` knew only the hosts in cluster.json.

## Fix

It asks the cluster for its members, and lists the hosts that it has covered. If the cluster doesn't answer, it says that joined hosts must be named with `--host`.

## Cost

The command waits for a cluster that listens but doesn't answer.

## Test

`TlsClusterTest.theMainJobRunsOverTlsAndNoPortSpeaksPlaintext`, at its end.
