# On Kubernetes, a second rotation locked the first restarted pod out

Names: test3-oper-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After one rotation the operator made the Secret anew, as the manual says. In the next rotation, the first pointer pod that restarted stayed unready, and the command waited for it. No data was lost.

## Cause

A finished rotation leaves an empty `cluster.secret.rotating`, which went into the Secret. The pod unpacked it over its own, and so refused the old secret that the other voters still used.

## Fix

Pods unpack no `.rotating` file. They get those only from the operator, during a rotation.

## Test

`KubernetesTest.podThatRestartsKeepsRotatedSecretsAndTakesNewSettings`.

## Cost

None.
