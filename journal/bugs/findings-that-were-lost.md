# The benchmarks lost their findings, and called refusals wrong

Names: findings-that-were-lost, lookup-that-did-not-fit
State: fixed

## Who found it

A model, repeating runs that had called answers wrong under overload.

## How it showed

Runs ended with `WRONG` or a failure, and nobody could say why afterwards. A checker's run that was cut off had a lookup that didn't fit its model.

## Cause

These were faults of the harness, and not of the product. Only the first few findings were printed, and none was kept. A request that was refused or timed out counted like a wrong answer. So did a read that showed an edit whose outcome was never heard.

## Fix

Every finding goes to a file under its kind, and each kind still fails the run. [The runs and each mistake](../suspected-wrong-answers.md) are listed apart.

## Cost

A benchmark whose only findings are unanswered requests exits with 3, and no longer with 1. Its model keeps edits for ten minutes.

## Test

`CheckerTest` and `FailedRunTest` in bench/, and `VerifierTest` in checker/.
