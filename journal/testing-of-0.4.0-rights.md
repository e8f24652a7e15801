# Testing tokens, confirmations and forced starts

A model that wrote none of this code tested it on real processes, and wrote this file. Each case ran once, on clusters of three nodes.

## Found

[A forced start ended every table's history](bugs/forced-start-ends-the-history.md). It is fixed. The verdicts on changed tests are [on their own page](changed-tests-0.4.0.md).

## What held

| Claim | What was tried |
|---|---|
| Confirmation | 401, then 403, then 428, at a committer and through a serving node. Wrong, empty and qualified names, and eight odd paths. A 428 binds no key, and a confirmed retry gets the first outcome |
| `unconfirmed_nodes` | Two paused nodes, then one, then none, on repeats of a revocation and of a tenant's deletion |
| The lease | After 6 s tenants' tokens got 503 over HTTP and on open RESP connections, and were taken again after the outage. The admin's and all-tenant tokens went on over HTTP |
| A restart | With a lease of 30 s, a node that restarted in an outage answered from a borrowed map until 30 s after the outage began |
| Managers | 113 tokens were made while eight managers were revoked, and none survived. A manager can't make a manager, so there are no longer chains |
| Tokens of 0.3.0 | Those of a manager that it revoked stay, also after a second revocation and a recovery. Those of a live manager end with it |
| Recovery | Revoking a suspended manager ends its tokens. A deleted tenant's name still rests |
| Clients | The Java client and the command line: `keep_issued`, `reuse_name`, repeats and deletions |
| `cluster force` | From an older log, with the other nodes running and with all restarted. It lost edits, a replace, a drop and a new table, beside shards, a standing merge and an open upload. Six seconds later no copy showed a lost row, and no version came twice |
| A following backup | It began a new chain after the forced start, and left the old one alone. Recovering its last point gave all nine tables as they were |

## Worth knowing

- A node past its lease still passes `/health`, since it serves all-tenant tokens. A balancer therefore keeps sending it tenants' requests. [Such a balancer can now ask](http-surges.md#the-known-issues).
- A serving node that restarted while the only node with the whole map was paused answered no token, since it had no map to borrow.
- After a forced start, a replace whose `base` is from before it gets 409, even if nothing was lost.

## Not tried

The web page, the metrics token, TLS, a lease of 0, a forced start among three pointer nodes with tables, two forced starts in a row, a revocation that a forced start loses, and lookups during the forced start itself.
