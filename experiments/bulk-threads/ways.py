#!/usr/bin/env python3
"""Gives one cluster a replace for each way to schedule the parsers, the builder's loops and the index's threads.

usage: ways.py COMMAND...   (a `bench replace` without --replaces)

The first replace runs as it is. Each later one has one way for the sending and one for the index, in a random order.
"""
import collections, csv, ctypes, glob, os, random, re, statistics, struct, subprocess, sys, tempfile, threading, time

ALL = sorted(os.sched_getaffinity(0))
# For each kind of thread: the share of the reserved cores that it may use too, and its turn in µs.
AS_IS = (0, 200)
SENDING = {"as-is": {}, "loops-any": {"loop": (1, 200)}, "any": {"parse": (1, 5000)}}
INDEX = {"as-is": AS_IS, "any": (1, 5000), "half": (0.5, 5000)}
order = [("as-is", "as-is"), *zip(random.sample(list(SENDING), len(SENDING)), random.sample(list(INDEX), len(INDEX)))]
timeline, mark = tempfile.mktemp(), f"WAYS_OF={os.getpid()}".encode()
command = subprocess.Popen([*sys.argv[1:], "--replaces", str(len(order)), "--pause", "3", "--window", "1", "--timeline", timeline],
                           env=os.environ | {"WAYS_OF": str(os.getpid())}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
libc, roles, known, samples, results, logs, progress, way = ctypes.CDLL(None), {}, {}, [], [], [], [], None


def find_processes():
    for process in glob.glob("/proc/[0-9]*"):
        try:
            words = open(process + "/cmdline").read().split("\0")
            if words[0].endswith("/java") and mark in open(process + "/environ", "rb").read().split(b"\0"):
                logs.append(open(process + "/fd/2", errors="replace")) if words[-2].startswith("serve") else 0
                roles[process] = re.sub(r"[-\d]+$", "", words[-2]) if words[-4].endswith("NodeMain") else "generator"
        except (OSError, IndexError):
            pass


def kind_of(role, name, niceness):
    for kind, of_role, pattern in (("parse", "build", "parse-bulk"), ("loop", "build", "vert.x-event"), ("index", "serve", "copy-download"),
                                   ("sender", "generator", "bench-upload"), ("jit", role, "C[12] "), ("marker", "build", "bulk-cores")):
        if role == of_role and re.match(pattern, name):
            return kind
    return "bulk" if niceness > 0 else "load"


def follow():
    bulk_cores = ALL
    while True:
        began, spent = time.time(), {}
        for process, role in roles.items():
            for task in glob.glob(process + "/task/*"):
                try:
                    if task not in known or known[task][2] > began - 1:
                        name, rest = open(task + "/stat").read().split("(", 1)[1].rsplit(")", 1)
                        niceness = int(rest.split()[16])
                        known[task] = kind_of(role, name, niceness), niceness, known.get(task, (0, 0, began))[2]
                    (kind, niceness, _), number = known[task], int(os.path.basename(task))
                    spent[task] = kind, *(int(n) / 1e9 for n in open(task + "/schedstat").read().split()[:2])
                    if kind == "marker":
                        bulk_cores = os.sched_getaffinity(number)
                    elif way and kind in ("parse", "loop", "index"):
                        share, turn = way.get(kind, AS_IS)
                        reserved = [core for core in ALL if core not in bulk_cores]
                        os.sched_setaffinity(number, {*bulk_cores, *reserved[round(len(reserved) * (1 - share)):]})
                        libc.syscall(314, number, struct.pack("IIQiIQQQ", 48, 0, 0, niceness, 0, 1000 * turn, 0, 0), 0)
                except OSError:
                    pass
        samples.append((began, spent, len(bulk_cores), [int(n) / 100 for n in open("/proc/stat").readline().split()[1:]]))
        time.sleep(max(0.05, began + 0.25 - time.time()))


def follow_sender():
    while not results:
        senders = [task for task, (kind, *_) in list(known.items()) if kind == "sender"]
        progress.append(sum(int(open(task + "/io").read().split()[1]) for task in senders if os.path.exists(task)))
        time.sleep(0.1)


def report(sending, index, end, sent, live):
    time.sleep(1.1)
    first = max((sample for sample in samples if sample[0] < end - live), key=lambda sample: sample[0])
    last = min((sample for sample in samples if sample[0] > end), key=lambda sample: sample[0], default=samples[-1])
    ran, waited, most = collections.Counter(), collections.Counter(), (0, 0)
    for task, (kind, *now) in last[1].items():
        more = tuple(new - old for new, old in zip(now, first[1].get(task, (0, 0, 0))[1:]))
        ran[kind], waited[kind] = ran[kind] + more[0], waited[kind] + more[1]
        most = max(most, more) if kind == "loop" else most
    during = [row for row in csv.DictReader(open(timeline)) if end - live < int(row["ended_epoch_seconds"]) < end + 1][-7:]
    column = lambda pattern: [max(float(cell) for name, cell in row.items() if re.fullmatch(pattern, name)) for row in during]
    print(f"{sending}+{index} {sent} +{live - sent:.2f} p99", *(f"{p99:.1f}" for p99 in column("lookup_others_p99_ms")), f"edit {max(column('visible.*max_ms')):.0f}",
          *(f"{kind} {ran[kind]:.1f}/{waited[kind]:.1f}" for kind in ("sender", "parse", "index", "bulk", "jit", "load")), f"loop {most[0]:.1f}/{most[1]:.1f}",
          f"cores {last[2]} stolen {last[3][7] - first[3][7]:.1f}", flush=True)
    if len(results) == 1:
        steps = [(later - earlier) // 10_000_000 for earlier, later in zip(progress, progress[1:])]
        print("10 MB in each 0.1 s:", " ".join(map(str, steps[-70:])).lstrip("0 "), flush=True)


# The benchmark then stops its nodes and deletes its files.
deadline = threading.Timer(int(os.environ.get("SECONDS_AT_MOST", 600)), command.terminate)
deadline.daemon, began, said = True, time.time(), []
deadline.start()
for line in command.stdout:
    said.append(f"{time.time() - began:.0f} s: {line[:150]}")
    if "tables in" in line:
        print(f"set up after {time.time() - began:.0f} s", flush=True)
        find_processes()
        threading.Thread(target=follow, daemon=True).start()
        threading.Thread(target=follow_sender, daemon=True).start()
    elif found := re.search(r"sent in ([\d.]+) s, acknowledged at [\d.]+ s, live at ([\d.]+) s", line):
        results.append((time.time(), float(found[1]), float(found[2])))
        sending, index = order[len(results) % len(order)]
        way = SENDING[sending] | {"index": INDEX[index]}
        report(*order[len(results) - 1], *results[-1])
        if len(results) == len(order):
            command.terminate()
    elif re.match("WRONG|FAILED|almanac", line):
        print(line[:200], end="", flush=True)
print("index ms:", *(re.findall(r"The index of \d+ rows took (\d+) ms", logs[0].read())[1:] if logs else []), f"after {time.time() - began:.0f} s")
if len(results) < len(order):
    print(*said[-4:], sep="", end="")
