# Two costs that came with the faster nightly file

Names: read-a-1, read-a-2
State: fixed

A model that read [those changes](../real-night.md) found both before any release. Another model fixed them. Neither lost data or gave a wrong answer.

| Name | How it would show | Cause | Fix | Test |
|---|---|---|---|---|
| read-a-1 | After a firewall had forgotten idle connections, the next nightly file waited 30 s, and might be stored whole | The link for comparisons lay unused between nights, and nothing closed it | It is closed after 2 s without a call | `LoopLinksTest.anIdleBulkLinkIsClosedAndTheNextCallOpensAnother` |
| read-a-2 | If no holder answered for a while as a file arrived, the builder fetched and indexed the whole previous one | Naming the removed keys ahead used the way of work that must succeed | It asks only the holders, and is otherwise done after the last byte | `DifferencesTest.holdersThatAreSilentOnlyWhileTheFileArrivesDoNotMakeTheBuilderFetchTheLastOne` |

## Cost

Each nightly file opens a new connection to each holder, and a very slow one does so for each chunk.
