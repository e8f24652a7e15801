# Behind the documented HAProxy, a cut export over HTTP/2 ended as if whole

Names: conn4-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A builder was killed during an export. `curl -f` over HTTP/2 exited with 0, and had a shorter table that ended at a row's end.

## Cause

The node aborts its HTTP/1.1 reply, and HAProxy 2.6.12 turns that into a clean end of the HTTP/2 stream. It takes HTTP/2 on a plain `bind` unasked, and newer releases offer it with TLS.

## Fix

The documented block refuses an export over HTTP/2, whatever its `bind` line says, and that line has `alpn http/1.1`, so that browsers and curl never choose HTTP/2.
`option disable-h2-upgrade` was rejected: it would also shut out the other calls of clients that insist on HTTP/2, whose JSON doesn't parse if it is cut.

## Cost

Operators must take the lines into their own configuration. A client that insists on HTTP/2 must export over HTTP/1.1, or from a node. CI installs HAProxy. Only release 2.6.12 could be tried.

## Test

`ProxyTest.documentedBalancerOffersNoHttp2` and `documentedBalancerRefusesOnlyAnExportOverHttp2` run the block from the manual, with a TLS that offers HTTP/2 by default. Both failed before the fix.
