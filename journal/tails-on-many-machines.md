# The tails of a replace on separate machines

A model designed, wrote and measured this. It follows [the tables of 0.4.0](where-the-time-goes-on-many-machines.md).

## The questions for separate machines

On one host no link is a limit, no message waits behind a file's bytes, and all nodes stall together.

1. An independent run on 17 machines saw lookups of 364 ms, edits of 4.2 s, and stores that wrote four times their share. What caused each?
2. With 20 serving nodes, what do the sender, the builders and the stores wait for, and what fills the 2.8 s after the last byte?
3. What do the changes that follow gain, in turn with a787ab65?
4. What breaks with a frozen committer, with the mixed load on new processes, and when all machines lose power?
