#!/usr/bin/env python3
"""Runs a command that starts a cluster, and prints what its threads did in each half second of a large upload.

usage: timeline.py COMMAND...
A cell is the cores that a kind of thread used, its busiest thread's share, and after a + the cores that it waited for.
"""
import collections, glob, os, re, subprocess, sys, time

mark = f"TIMELINE={os.getpid()}".encode()
command = subprocess.Popen(sys.argv[1:], env=os.environ | {"TIMELINE": str(os.getpid())})
roles, lines = {}, []


def role_of(process):
    if process not in roles:
        words = open(process + "/cmdline").read().split("\0")
        if mark not in open(process + "/environ", "rb").read().split(b"\0"):
            roles[process] = None
        elif words[0].endswith("/java"):
            roles[process] = re.sub(r"[-\d]+$", "", words[-2]) if words[-4].endswith("NodeMain") else "client"
    return roles.get(process)


def sample():
    found = {}
    for process in glob.glob("/proc/[0-9]*"):
        try:
            for task in glob.glob(process + "/task/*") if role_of(process) else []:
                run, wait, _ = map(int, open(task + "/schedstat").read().split())
                found[task] = (roles[process] + "/" + re.sub(r"[-#\d]+$", "", open(task + "/comm").read().strip()), run, wait)
        except (OSError, IndexError):
            pass
    return time.time(), found, max(int(line.split()[9]) for line in open("/proc/diskstats")) * 512


start = time.time()
then, before, written_before = sample()
shown_until = 0
while command.poll() is None:
    time.sleep(0.45)
    now, after, written = sample()
    used, waited, busiest = (collections.Counter() for _ in range(3))
    for task, (kind, run, wait) in after.items():
        _, run_before, wait_before = before.get(task, (kind, run, wait))
        used[kind] += (run - run_before) / 1e9 / (now - then)
        waited[kind] += (wait - wait_before) / 1e9 / (now - then)
        busiest[kind] = max(busiest[kind], (run - run_before) / 1e9 / (now - then))
    if used["build/parse-bulk"] > 0.5:
        shown_until = now + 4
    if now < shown_until:
        lines.append(f"{now - start:6.1f} s, {sum(used.values()):4.1f} cores, disk {(written - written_before) / 1e6 / (now - then):4.0f} MB/s: "
                     + "; ".join(f"{kind} {cores:.1f} ({busiest[kind]:.0%}) +{waited[kind]:.1f}" for kind, cores in sorted(used.items()) if cores > 0.25))
    then, before, written_before = now, after, written
print("\n".join(lines))
sys.exit(command.returncode)
