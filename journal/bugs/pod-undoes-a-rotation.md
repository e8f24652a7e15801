# A pod that restarted undid a rotation

Names: test-oper-3
State: fixed

## Who found it

An independent tester, which is a model. It ran the manifests' commands as plain processes. A model fixed it.

## How it showed

After `cluster rotate admin-token` and a restart, the node answered 401 to the new token and to the old one.

## Cause

Each start unpacked the Secret over the pod's folder, and so over the rotated files.

## Fix

The two secrets are unpacked only if the pod lacks them. The manual says to make the Secret anew for pods with empty volumes. Still no real pod has run.

## Cost

None.

## Test

`KubernetesTest`, which fails with the manifests of 23e23281.
