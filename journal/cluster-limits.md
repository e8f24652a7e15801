# The whole cluster beside its limits

A model designed, wrote and measured this. It follows [the waits](cluster-waits.md).

## The questions for separate machines

On one host no put overtakes another, no link is a limit, and a billion rows don't fit.

1. What do the replaced table's edits gain when parts ride with them, and when swaps keep their order, each alone and at full size? What is left after the last byte?
2. Do the bare links bound ten replaces at once and 20 whole copies, or does their pace? Where does a billion rows wait after its last byte?
3. What are the final figures, beside 0.2.0 and the bare links, also under faults and at ten times the load?
