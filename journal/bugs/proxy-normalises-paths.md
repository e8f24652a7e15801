# A proxy that normalises paths turns a row's deletion into a table's drop

Names: guards-known32, proxy-normalises-paths
State: open. No fix is known: the node gets the very request of a real drop

## Who found it

The project's own records. An independent tester, which is a model, reproduced it.

## How it showed

Through nginx with `proxy_pass http://node/;`, `DELETE files/rows/..%2F..%2Fjs` dropped the table `js`.

## Cause

The proxy decodes and resolves the path.

## Fix

None. The argument holds: the node gets the very request of a real drop, with a token that may drop. The shipped configuration leaves paths alone, the clients send such keys in the query, and a restore brings the table back.

## Cost

None.

## Test

`ProxyTest.deletionOfARowByItsPathDropsNoTableBehindAProxyThatNormalisesPaths`, expected to fail.
