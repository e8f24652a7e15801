# Behind the shipped nginx.conf, a cut export ended as if whole

Names: clients-9
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

With an HTTP/1.0 hop in front of the shipped nginx, a node was killed in mid-export, and `almanac export` exited 0 with a sixth of the rows.

## Cause

A node refuses an export over HTTP/1.0, but nginx speaks HTTP/1.1 to it whatever the client spoke.

## Fix

deploy/nginx.conf gives the same refusal itself. Other long replies are JSON, which doesn't parse when it is cut.

## Cost

Operators must take the new lines into their own copy.

## Tests

`ProxyTest.shippedConfigurationRefusesAnExportOverHttp10`, which failed before the fix.
