# Tracing the main job

A model measured and wrote this. It follows [the packed blocks](blocks.md) and [the intake](intake.md).

**Problem.** A replace of 300M rows took 10.2 s against a target of 6, and nobody knew what it waited for.
`experiments/intake/phases.py` splits a run's CPU time by thread, before and after the last byte. `laps.py` times the steps after it.

Unless it says otherwise, a figure is one run on 32 virtual cores of an EPYC, under the full rates on 500 to 1,000 tables. Its host took 0 to 200 CPU seconds
from a replace, and that moved the time more than any change here did. So most gains below rest on one or two runs, or on a trial of the stage alone.

## The result

The full load of 100,000 tables, in turn with 0.2.0, on a host that took up to 12 cores away. No answer was wrong. **The target is missed.**

| | Live, s | Last byte to live, s | Lookup p99, ms | Cores taken by the host | Within the guards |
|---|---|---|---|---|---|
| b63df09d | 24.2, 16.9, 14.9, 13.1, 15.4 | 10.5, 2.8, 2.4, 1.9, 2.5 | 39, 13, 7.5, 3.4, 8.1 | 0 to 9, 6, 4, 0, 4 | 1 of 5 |
| 47595633 | 8.3, 8.5, 8.1, 15.5, 9.4 | 2.0, 2.2, 2.4, 3.7, 2.3 | 4.6, 5.5, 4.7, 29, 9.4 | 0, 0 to 2, 0, 11, 5 | 2 of 5 |

The first run of 0.2.0 also met fresh memory. At the median the copies took 70 CPU s with the load, where 0.2.0 took 171, and the builder 61, where it took 51.
The day's other work on lookups and edits is in these figures too.

## Each stage beside its roofline

The fastest run, at 93a4007a with slices of 2 MiB: sent in 5.6 s, live at 7.7.

| Stage | CPU s | Time, s | Bare | What bounds it |
|---|---|---|---|---|
| The sender and the builder's socket | 3.4 and about 4 | 5.6 | 1.5 s; 2.4 to 3.1 under BBR | The sender's pacing, and waits for a core |
| Joining, summing and cutting | 5.4 | | 1.5 | Passes over memory |
| SHA-256 | 5.8 | | 4.5 | The instruction |
| Parsing and packing | 26 | | 4.5; 13.5 on one thread | Scalar instructions, on cores that share their units |
| Sealing and storing | About 11 | 0.3 of waiting | 2 | Copies through the kernel |
| Three copies' intake | About 13 | | 4 | The same |
| The index | 18, and 3 for sockets | 1.6 | 3 | Instructions, then shipping |
| Duplicates, rebase and commit | 3 | 0.55 | 0.15 | Cold code and syncs |
| The load itself | 11 a second | | | |

Seven cores idle throughout. The kernel of these machines packs waking threads onto cores that are busy, so every change of thread in a serial stage costs time.

## What was changed

| Change | Before | After | Measured |
|---|---|---|---|
| Connections within a machine use Reno. The default here is BBR, which sets a timer for each packet | 0.29 to 0.63 s a GB | 0.17 to 0.23 | A bare socket. The nodes' CPU time hardly showed it |
| An upload's socket wakes its loop every 512 KiB | 0.29 to 0.53 s a GB | 0.29 to 0.39 | A bare socket, with BBR at the sender |
| That socket holds 12 MB, not 1.5, and six pieces wait, not three | 2.7 to 2.9 s for 3.2 GB | 2.5 | In turn, on a busy machine. The sender had been stopped for 38% of the time |
| The reader takes its steps on one thread | | | Not timed alone |
| Slices of 2 MiB at the store | 0.33 to 0.47 s of waiting | 0.11 to 0.40 | In the job. Those of 4 MiB gave 0.07 to 0.10 |
| Huge pages on a RAM disk | 0.55 CPU s a GB | 0.16 | Alone. In the job the copies' kernel time fell by 4 s |
| Index: rows wait by group of lines, in memory that is used again | 57 ns a row | 38 | Four threads, 300M rows |
| Empty lines are packed in vector code, and short keys hashed from their bits | 38 | 26 | The same. **The job did not show it:** 17 to 19 CPU s before and after. That is not traced |
| A copy fetches its partners' partitions while it makes its own, on eight threads | 1.75 s | 1.5 to 1.9 | In the job |
| A round of the rebase is practised while the file arrives | 0.55 to 0.62 s | 0.31 to 0.36 | In turn |
| A repeat is ruled out by a file's first rows, not by a whole row file | 0.31 to 0.36 s | 0.13 to 0.33 | In the job |

With eight threads for each copy, four of five fairly quiet runs had a lookup p99 over 5 ms; with five, one of four. There are now six.

## Wrong guesses, and what gained nothing

- **Hashing early** cost 9 CPU s and 2.4 GB of fresh heap, and the late part still took 21 s. It is gone: 45154b14 has it.
- **The store's disk**, whose 500 MB/s looked like a cap. That was only the rate of arrival.
- **Placing rows without branches** was no faster. The time went to first touches of the lines, which are now read in order.
- **G1 with huge pages on the builder** packed 12% faster alone, and changed nothing in the job.
- **`SCHED_BATCH` and long turns for bulk threads** showed nothing on a busy machine.
- The benchmark's sender keeps the system's congestion control, as a user's would. With Reno it would flatter the result.

## Other files

Single runs at b03fcf01 or cd8c34f1, about 8 GB each. Release 0.2.0 was not run beside them. All missed the lookups' guard.

| File | Sent, s | Live, s | Parsing and packing, CPU s | Taken by the host, CPU s |
|---|---|---|---|---|
| UUID keys | 9.0 | 11.3 | 22 | 45 |
| Host names | 7.1 | 9.1 | 49 | 1 |
| Free text | 7.6 | 8.9 | 49 | 7 |
| 50 columns | 6.3 | 7.2 | 47 | 1 |
| A nightly file, at 135a3d29 | 8.9 | 11.4 | 42 | 0 |
| The same, later | 11.9 | 15.0 | 46 | 47 |

The nightly file's sender waits while the builder fetches and indexes the previous file, 1.5 to 2.2 s for the index alone. Its difference then takes 1.5 s. The disk took 0.4 GB in all.

## Left

[The next round](main-job-cpu.md) took these up.

1. Index while rows arrive, in a layout that is guessed from the body's length and rounded. Only sealing and shipping would follow the last byte: about 1 s less.
2. Several connections, since one under BBR stays near 1.5 GB/s.
3. Parsing and packing in vector code. They are a third of the job's CPU time, and the lookups' tail follows the cores in use.
4. gzip, the aged table, the paced upload and the quiet load were neither changed nor timed.
