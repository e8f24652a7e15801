# With TLS, every HTTP/1.0 request got an empty 501

Names: core3-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

HAProxy's `option httpchk` speaks HTTP/1.0, so the documented health check took every node out.

## Cause

Vert.x serves only the versions in its ALPN list, whether or not the client uses ALPN.

## Fix

The list has `http/1.0`, last.

## Cost

None.

## Test

`TlsClusterTest`.
