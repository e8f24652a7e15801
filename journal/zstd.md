# One zstd frame on many cores

A model measured and wrote this.

**Problem.** Of [all the files that were timed](senders.md#the-second-round), zstd was the slowest: 4 GB of digits took 14.4 s, where gzip took 3.2. `zstd` writes one frame, and one thread unzipped it, at about 2.8 s a GB.

## The options

[gzip's way](gzip.md) doesn't carry over. The window is 2 to 8 MiB and not 32 KiB, so nearly all of a stretch would stay unknown, in symbols of 32 bits. But a block's length is in its header, and its entropy codes can be undone
without the window. So only the copying need be serial. The library can't stop between the two. It still decodes the literals, from a frame that we make of them alone, and the sequences are decoded in Java.

`experiments/intake/Unzips.java`, in ns for a byte of digits; single runs. The EPYC had 14 helping threads on idle cores. The Xeon had two on a busy host, and its figures are means of two runs.

| | The serial thread: EPYC | Xeon | Until done, EPYC | All threads, EPYC |
|---|---|---|---|---|
| The library, into one buffer | 1.47 and 1.85 | 3.8 | The same | The same |
| Others decode, and one thread copies sequence by sequence (a752a2f1) | 1.24 | 2.9 | 1.45 | 4.4 |
| **Others also turn the sequences into moves of one word** | 0.77 | 2.2 | 1.04 | 6.2 |

In a cluster, with the last design and with the library before it, on two such EPYCs:

| 4 GB | Before | After | CPU for unzipping, s |
|---|---|---|---|
| curl | 14.4 s | 7.6, then 6.7 | About 11, now 19 |
| `almanac upload` | 13.5 s | 8.6 | The whole command: 30, now 42 |

**That is still twice as long as gzip or plain text.** The serial thread took 1.0 of the 1.7 s a GB.

Since it costs more in all, a body is shared out only if five threads' room is free when it starts. That takes a builder of about eight cores with a heap of 2.5 GB. Other bodies, and the Java client's short frames, go to the library as before.
`ZstdStreamTest` unzips what the library zips at many levels and windows, and checks that damaged data is refused or gives what the library gives.

## Wrong guesses

- **The copying is a small share.** In Java, with eight checks of bounds for each sequence, it took two thirds or more of the library's whole time.
- **It waits for memory.** A window of 256 KiB gained 15%, and loading matches ahead made it slower. Summing on another thread, and no longer copying the input, took it from 2.5 to 1.4 on the Xeon.
- **The library took all of those 2.8 s.** Bare, it takes 1.5 to 1.85. That was learnt last. Our use of it, which fills a new array for each piece, is about 1.4 times slower than the bare one on the Xeon.
  So a thread that only runs the library might have come within a third of this design, with no decoder of our own. It was not built, and it would still help small builders.
