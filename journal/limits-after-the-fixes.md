# The limits after the fixes

A model designed, ran and wrote this. It follows [the tails on many machines](tails-on-many-machines.md).

## The questions for separate machines

The one machine at hand was full of other work, so no wait on it could be laid to the product.

1. Thirteen replaces once gave 6,680 findings, which were put down to a model that wasn't told of the uploads. Does a model that knows of them find a wrong answer, at full size?
2. Why do new processes refuse lookups under the mixed load?
3. Why do edits wait for half a minute after a power cut at all nodes?
4. In surges of 1.5 and 3 times the peak, does a quiet tenant stay within the guards, do refusals come in 50 ms, and does any connection close or any node exit?
