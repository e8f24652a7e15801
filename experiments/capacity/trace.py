#!/usr/bin/env python3
"""Runs `almanac bench capacity`, and says for each phase what kept the event loops from their sockets for over a millisecond.

usage: trace.py LOOPS bin/almanac bench capacity …

A spell lasts from a thread's waking until it waits for its sockets again. The long spells' time is divided into running, waiting for
a core (by the thread that had it; "swapper" is an idle core), for the disk or memory, and for a lock or a safepoint. It needs perf, root, and jcmd on the PATH.
"""
import bisect
import collections
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import time

LONG_SECONDS = 0.001

loops, scratch = int(sys.argv[1]), tempfile.TemporaryDirectory()
bench = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def threads(pid, name):
    return [int(task.name) for task in pathlib.Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text().startswith(name)]


def record(file, *options):
    return subprocess.Popen(["perf", "record", "-q", "-k", "mono", "-o", f"{scratch.name}/{file}", *options])


def script(file, fields):
    return subprocess.Popen(["perf", "script", "-i", f"{scratch.name}/{file}", "-F", fields], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout


ends, names, recorders = [], [], []
for line in bench.stdout:
    print(line, end="", flush=True)
    if " hot p50 " in line:
        ends.append(time.monotonic())
        names.append(line.split()[0])
    if line.startswith("warm_up "):
        node = pathlib.Path(f"/sys/fs/cgroup/blkio/almanac-bench-{bench.pid}/cgroup.procs").read_text().split()[0]
        served, sending = threads(node, "vert.x-eventloo"), threads(bench.pid, "bench-lookups")[:1]
        of = lambda *fields: " || ".join(f"{field} == {tid}" for field in fields for tid in served + sending)
        recorders = [
            record("switches", "-a", "-e", "sched:sched_switch", "--filter", of("prev_pid", "next_pid"), "-e", "sched:sched_waking", "--filter", of("pid"),
                   "-e", "raw_syscalls:sys_enter", "--filter", f"id == 202 && ({of('common_pid')})",
                   "-e", "raw_syscalls:sys_exit", "--filter", f"id == 202 && ({of('common_pid')})"),
            record("samples", "-e", "cpu-clock", "-F", "2000", "-t", ",".join(map(str, served))),
        ]
    if line.startswith("footprint"):
        subprocess.run(["jcmd", node, "Compiler.perfmap"], capture_output=True)
        for recorder in recorders:
            recorder.send_signal(signal.SIGINT)
    elif line.startswith("filling "):
        # In case the node is gone before it is asked at the end.
        subprocess.run(["jcmd", node, "Compiler.perfmap"], capture_output=True)
for recorder in recorders:
    recorder.wait()

state, since, in_futex = {}, {}, {}
spell, long_spells, running = collections.defaultdict(collections.Counter), collections.defaultdict(list), collections.Counter()


def become(tid, now, next_state, behind=""):
    if state.get(tid, "idle") != "idle":
        spell[tid]["behind:" + behind if state[tid] == "core" else state[tid]] += now - since[tid]
    if next_state == "idle":
        parts = spell.pop(tid, collections.Counter())
        running[tid] += parts["run"]
        if parts.total() > LONG_SECONDS:
            long_spells[tid].append((now - parts.total(), now, parts))
    state[tid], since[tid] = next_state, now


for line in script("switches", "tid,time,event,trace"):
    tid, now, event = line.split()[:3]
    now = float(now[:-1])
    if "sys_" in event:
        in_futex[int(tid)] = "enter" in event
    elif "waking" in event:
        woken = int(re.search(r" pid=(\d+)", line)[1])
        if state.get(woken) != "run":
            become(woken, now, "core")
    else:
        last, how, following = re.search(r"prev_pid=(\d+).*prev_state=(\S).*next_pid=(\d+)", line).groups()
        if int(last) in served + sending:
            become(int(last), now, "core" if how == "R" else "disk" if how == "D" else "lock" if in_futex.get(int(last)) else "idle")
        if int(following) in served + sending:
            become(int(following), now, "run", re.search(r"prev_comm=(\D*?)[-/#]?[\d ]", line)[1])

served = sorted(served, key=running.__getitem__)[-loops:]
symbols = collections.defaultdict(collections.Counter)
for line in script("samples", "tid,time,ip,sym"):
    tid, now, _, symbol = line.split(None, 3)
    now, spells = float(now[:-1]), long_spells[int(tid)] if int(tid) in served else []
    at = bisect.bisect(spells, now, key=lambda spell: spell[0]) - 1
    if at >= 0 and now <= spells[at][1]:
        symbols[bisect.bisect(ends, now)][".".join(symbol.split("(")[0].split()[-1].split(".")[-2:])[:32]] += 1

for phase in range(1, len(ends)):
    words = []
    for label, tids in ("loops", served), ("sender", sending):
        spells = [parts for tid in tids for _, end, parts in long_spells[tid] if ends[phase - 1] < end <= ends[phase]]
        words.append(f"{label} {len(spells)}: " + " ".join(f"{part} {1000 * seconds:.0f}" for part, seconds in sum(spells, collections.Counter()).most_common(5) if seconds > 0.005))
    print(f"spells {names[phase]} {ends[phase] - ends[phase - 1]:.0f} s;", "; ".join(words) + " ms;", *(f"{name} {count}" for name, count in symbols[phase].most_common(9) if count > 9))
sys.exit(bench.wait())
