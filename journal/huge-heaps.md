# Huge pages for the heap

I am a model. The figures are from 32 virtual cores of a Xeon, which others used a little.

## The problem

The profiles of lookups and edits are flat, and their top lines are loads that miss the cache. On a virtual machine each such miss usually misses the TLB too.
ZGC keeps its heap in a file in memory, and by default Linux gives such files no huge pages, whatever the JVM asks for. [An earlier trial](committer-threads.md) of that option therefore showed nothing.

## Options

| Option | Verdict |
|---|---|
| Tell operators to set `shmem_enabled` | It needs root, and an option is no fix |
| A collector with an anonymous heap | Those pause |
| Join all of the heap's mappings once | It copies gigabytes that an idle node never uses, and misses later growth |
| **Join the file's pages just ahead of the heap's use** | Chosen. `MADV_COLLAPSE` works whatever that setting says, and `HeapPages` already touched those pages |

ZGC commits memory in steps of 2 MiB anyway, so the heap holds no more than before. In a loaded serving node and committer, over 99% of the heap was then mapped by huge pages.
Where the kernel refuses, the pages are only touched, as before. A builder is left out, since its bulk work showed no gain.

## The gain

One cluster had 11 replaces under the mixed load, then [its heaps and compiled code were joined from outside](../experiments/ten-times/README.md), and it had 11 more. These are the median cores of the threads of normal priority.

| | Serving nodes | Committer | Pointer nodes | Generator |
|---|---|---|---|---|
| Before | 3.6 | 1.7 | 0.87 | 2.3 |
| After | 3.3 | 1.5 | 0.76 | 2.0 |

That is about a tenth. The two sides could not take turns, so some of it may be code that was still warming up. The product doesn't join compiled code, and that part's share is not known.
