# A row's key reached the audit log inside a name or an option

Names: a lead of try8
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`DELETE T%2Frows%2FKEY` and `?on_clash=x;key=KEY` were refused, and logged as sent.

## Cause

Only unknown options and tokens were hidden.

## Fix

A path's segment or an option's value with `/` or `=` in it is hidden too.

## Cost

A column's name with one of those doesn't show in `key=` or `rename=`.

## Test

`OperatorsTest.auditLineHoldsNoTokenOrKeyThatWasSentInTheWrongPlace`.
