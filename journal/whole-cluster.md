# One replace on the whole cluster, traced

A model designed, wrote and measured this.

## The questions for separate machines

On one host no link is a limit, and a billion rows don't fit. So these need the layout of [the earlier runs](many-builders.md#on-separate-machines).

1. No role's cores were full in those runs, and the upload went in bursts. Where does a part wait? What follows the last byte? Do lookups and edits suffer more beside an upload than a bare echo does? Does a billion rows load at all?
2. What do the first mends gain, each alone, on the same machines? Does it pay to send a file from the builder to each store node, or to put off its third replica?
3. With parts that leave in order, what bounds 300M rows? What does the pace of the links cost? Where do ten replaces at once, and a small one beside them, wait? What does a frozen or slow node cost?
4. Does a pace that excuses a machine which is held up end those lags? The last two questions of 3 are still open.
5. What are the final figures, beside 0.2.0 on the same machines?
