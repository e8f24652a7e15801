#!/usr/bin/env python3
"""Passes on the output of trace.py, and before each phase changes how the threads are scheduled.

usage: trace.py … | variants.py VARIANT…

A variant is some of these letters: l, the event loops get turns of 100 µs; b, the node's bulk threads get 3 ms; i, they get
SCHED_IDLE; s, the generator's senders get 100 µs. p, the node, the generator's senders and
all the rest get cores of their own, of 32; e, so do the node's event loops. r, the readers of the disk get the last 16 cores; h, the loops get the first 16 too;
d, downloads get the last 16. Any other letter changes nothing.
"""
import ctypes
import os
import pathlib
import struct
import subprocess
import sys

SCHED_SETATTR = 314


def schedule(pid, names, micros, policy=os.SCHED_OTHER):
    for task in pathlib.Path(f"/proc/{pid}").glob("task/*"):
        try:
            if (task / "comm").read_text().startswith(names):
                nice = os.getpriority(os.PRIO_PROCESS, int(task.name))
                ctypes.CDLL(None).syscall(SCHED_SETATTR, int(task.name), struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, 1000 * micros, 0, 0), 0)
        except OSError:
            pass


def confine(pid, names, cores):
    for task in pathlib.Path(f"/proc/{pid}").glob("task/*"):
        try:
            if (task / "comm").read_text().startswith(names):
                os.sched_setaffinity(int(task.name), set(cores) & os.sched_getaffinity(0))
        except OSError:
            pass


variants, variant = iter(sys.argv[1:]), ""
for line in sys.stdin:
    print(variant if " hot p50 " in line else "", line, end="", flush=True)
    if line.startswith("cluster"):
        folder = line.split()[-1]
    if line.startswith("warm_up "):
        node = int(subprocess.check_output(["pgrep", "-of", f"{folder}/cluster.json serve-1"]))
        generator = pathlib.Path(f"/proc/{node}/stat").read_text().split()[3]
    if " hot p50 " in line:
        variant = next(variants, "-")
        schedule(node, "vert.x-eventloo", 100 if "l" in variant else 200)
        schedule(node, ("cold-scan", "copy-download", "compute"), 3000 if "b" in variant else 200, os.SCHED_IDLE if "i" in variant else os.SCHED_OTHER)
        schedule(generator, "bench-lookups", 100 if "s" in variant else 0)
        for pid in [generator, *subprocess.check_output(["pgrep", "-f", f"{folder}/cluster.json"], text=True).split()]:
            confine(pid, "", range(32) if "p" not in variant else range(10) if int(pid) == node else range(13, 31))
        if "p" in variant:
            confine(generator, "bench-lookups", range(10, 13))
        if "h" in variant:
            confine(node, "vert.x-eventloo", range(16))
        if "h" in variant or "r" in variant:
            confine(node, "cold-", range(16, 32))
        if "d" in variant:
            confine(node, ("copy-download", "store-stream"), range(16, 32))
        if "e" in variant:
            confine(node, "", range(6))
            confine(node, "vert.x-eventloo", range(6, 10))
