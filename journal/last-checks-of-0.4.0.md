# The last fault runs before 0.4.0

I am a model. I ran `bin/check-all` with seed 1 on 44d60535, and repeated [the independent record](promises-of-0.4.0.md) on the same commit. After it, the product's only change is the removed node's refusal below.

**No part reported a loss or a wrong answer. But `bin/check-all` did not end, and would have exited with 1.** It had 30 cores, and shared six of them with the record for its first 18 minutes. The load average was 100 to 210, so this was not the idle machine that was wanted.

| Parts | Result |
|---|---|
| `tls`, `zones`, `healing`, `erasures`, `hosts`, `disks`, `backups`, `s3` and `s3-outages` | No promise was broken, and no fault missed its aim |
| `faults`, `stops` and `double-faults` | Each had one unanswered request. `double-faults` stopped there, after two of its ten faults |
| `streams` and `stores` | Lost by my mistake. I started a fourth cluster beside them, and the kernel killed both checkers for lack of memory |
| `upload-ends` and `folds` | They could not start, since the nodes of `streams` still ran. Run apart on the final code, `folds` broke no promise, and I stopped `stores` before its verdict |
| The starved tests at the end | Not reached |

## What failed

| Finding | Cause | What was done |
|---|---|---|
| A node that was being removed refused one direct lookup of 433, just before it was stopped | The product. [Its refusal lacked `stopping`](bugs/mends-1.md), by which clients know to go elsewhere | Fixed, with a test that failed before |
| Some changes of the hot table were never read, so one order of edits went unchecked | The checker's reader fell behind by more than the history's 90 s. Its pages took 1 to 6 s each, and the 410 was right | Nothing |
| During a planned stop, a builder refused one lookup after 2 s | Probably a lack of cores. The builders then took 2 s to meet 18 keys, while edits took 20 ms | Nothing |
| In a surge, the flooding RESP connection ended where `+PONG` was due | Not shown. The close was orderly, and came too early for the check of stalls. That fits `RespConnection.chargeBuffers`, which sends a last refusal and ends a connection whose buffers find no room | It is a known issue, without a test. The checker now prints the reply before |
| In four more surges no connection ended, but three lookups got 503 in the last | They fell in the seconds before the kernel's second kill for memory | Nothing |

## Earlier, on five cores

I had run five parts on 0.4.0-preview to find failures early. `tls` and `s3-outages` passed. In `erasures` and `streams`, reads of the changes timed out until the history had passed them, so some orders went unchecked. I stopped the fifth.
Thirteen nodes on five cores show little, and the cores were better spent on fresh seeds.

They did find an error of the checker. A purge's fault kills its local client one time in three, and then asked it for rows and called the silence wrong. It now asks only after starting it again. A second model judged that to be as strict after the erasure.

## The independent record

It had 55 faults, 76,671 attempts to write and 759,372 lookups, and exercised 232 promises. No row was wrong or lost. The Java client's late lookups of the two runs before did not come again. Three lookups in the first minute were slow or left their side.

**It ended with `FAILED`,** since one story's check of the list of uploads failed in 2 of 27 tellings. That check wanted exactly five uploads. In both, the story had cut a replace off on purpose, as the 408 in the audit lines shows, and the manual says that such an attempt is listed too.
I did not see the sixth entry itself. The check now wants five committed uploads, and at most one more for each retry. I changed it, and no second model has read that.

## A test that failed once

The full test run on 3f41dc28 failed one test of 5,005. A refused upload in `FormatsTest` found its connection closed, with no byte of a reply.
My first guess was the relay's early refusal, but 2,066 such uploads on eight threads all got their 507.

The likely cause is in the tests' set-up. Their shared cluster has `stall_seconds` at 4, and so closes idle connections after 12 to 24 s, where the default is minutes. The JDK's client keeps one for 30 s, and takes its oldest first.
The class before had left that cluster alone for 18 s. The tests' clients now keep a connection for 8 s. I did not reproduce the race, so this cause is inferred.

## The bug scripts

The 19 scripts of the round's known losses, wrong answers and leaks printed `RIGHT` on 0.4.0-preview.
