# Lookups ended a serving node that was full of tables

Names: invariant 9; full-serving-node-ends
State: fixed

## Who found it

A model, by adding up the bounds. Another model showed it on a cluster, and fixed it.

## How it showed

A node of 256 MB that only serves had 39,274 tables, and refused more. Eight tenants then sent lookups of 1 to 12 MB over HTTP and RESP, RESP commands of 2 MB, edits of 1 MB, pages of 400 small tables and 300 long polls.
A first run left 217 MB live. The second ended the node within 17 s.

## Cause

Half of the heap for tables, a third for requests and more than two eighths for caches are more than a heap.

## Fix

A serving node's caches have a thirty-second of the heap each, as with several roles. The default budget [gives way to tables and objects](several-roles-refuse-large-requests.md), down to an eighth. The limit of tables is unchanged.
The same cluster then lived through that load twice, and answered 200 or 429.

On paper, the bounds of nodes that only commit, store or hold pointers still passed the heap when all were full beside a full map. A later model made those add up too. A committer's caches have a sixteenth each, and the others' a thirty-second.
The map has two fifths of the heap, and a quarter on a store node.

Another model then filled a committer and a pointer node of 256 MB each, which refused more at 69,200 tables. For 150 s, 96 clients sent them and a store node lookups of 1 to 12 MB, edits of 30 KB and 1 MB, pages and placements.
All three lived, and answered 200 or 429, but for four 503s. Afterwards 81 MB were live on the committer, and 94 on the pointer node. That was one run, of 3,400 requests on three busy cores.
The store node was not filled with objects, and the former shares were not run.

## Cost

A serving node keeps a quarter as many small files on its heap, and with less than 16 GB loads fewer copies at once. On a full one, the largest request is three eighths of what it was. A node that only commits has half its former caches, and one that only commits or holds pointers takes a fifth fewer tables. Not timed.

## Test

`HeapSharesTest.boundsOfAServingNodeAddUpToLessThanTheLeastHeap`, and its like for those three roles, which fail with the former shares. Only the cluster shows a real heap.
