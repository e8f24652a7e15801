# A working token was written to the audit log

Names: guards-9
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

`almanac token revoke` with the token in place of its id got 404, and left the token in node.log. So did a token in an option, and a row's key in `DELETE T?key=`.

## Cause

The audit line had the whole URL.

## Fix

A line has only the options that its route takes. In those, in the path and in the token's name, 40 or more hex digits in a row are hidden, percent-encoded or not, which covers issued tokens, the admin's and the cluster's secret. An issued token keeps its id, so that it can be revoked. The 404 hides it too.

## Cost

A name or a digest with so many hex digits is hidden as well.

## Tests

`OperatorsTest.auditLineHoldsNoTokenOrKeyThatWasSentInTheWrongPlace`, which failed before the fix.
