#!/usr/bin/env python3
"""Passes on the output of `bench capacity`. After each phase it says where the serving node's memory is, in MB, and the p99 of bare round trips meanwhile.
At the end it says which threads and files had page faults that read the disk.

usage: ALMANAC_SERVE_JAVA_OPTIONS=-XX:NativeMemoryTracking=summary bin/almanac bench capacity … | ledger.py
"""
import bisect
import collections
import pathlib
import re
import signal
import subprocess
import sys
import tempfile

scratch = tempfile.TemporaryDirectory()
subprocess.run(["cc", "-O2", "-pthread", pathlib.Path(__file__).with_name("echo.c"), "-o", f"{scratch.name}/echo"], check=True)
echo = subprocess.Popen([f"{scratch.name}/echo", "4000"], stdout=open(f"{scratch.name}/trips", "w"))
trips, faults, maps = open(f"{scratch.name}/trips"), None, []


def ledger():
    group = pathlib.Path("/sys/fs/cgroup/memory" + re.search(r":memory:(.*)", (proc / "cgroup").read_text())[1])
    stat = {name: int(value) >> 20 for name, value in map(str.split, (group / "memory.stat").read_text().splitlines())}
    tracked = subprocess.run(["jcmd", proc.name, "VM.native_memory", "scale=MB"], capture_output=True, text=True).stdout
    parts = " ".join(f"{name.split()[-1]} {size}" for name, size in re.findall(r"^-\s+(.*) \(reserved=\d+MB, committed=(\d+)", tracked, re.M) if int(size) > 7)
    return f"anon {stat['rss']} shmem {stat['shmem']} files {stat['active_file'] + stat['inactive_file']} kernel {int((group / 'memory.kmem.usage_in_bytes').read_text()) >> 20}; {parts}"


for line in sys.stdin:
    print(line, end="", flush=True)
    if line.startswith("cluster"):
        folder = line.split()[-1]
    if line.startswith("warm_up "):
        proc = pathlib.Path("/proc", subprocess.check_output(["pgrep", "-of", f"{folder}/cluster.json serve-1"], text=True).strip())
        faults = subprocess.Popen(["perf", "record", "-q", "-e", "major-faults", "-c", "1", "-d", "-p", proc.name, "-o", f"{scratch.name}/faults"])
    if " hot p50 " in line:
        times = sorted(float(trip.split()[1]) for trip in trips.readlines()[1:-1])
        print(f"  echo {1000 * times[len(times) * 99 // 100]:.2f}; {ledger()}", flush=True)
    if line.startswith("footprint") and not maps:
        maps = [(int(fields[0].split("-")[0], 16), fields[5] if fields[5:] else "") for fields in map(str.split, (proc / "maps").read_text().splitlines())]
        faults.send_signal(signal.SIGINT)
echo.kill()
faults.wait()
counts = collections.Counter()
for line in subprocess.run(["perf", "script", "-i", f"{scratch.name}/faults", "-F", "comm,addr"], capture_output=True, text=True).stdout.splitlines():
    thread, address = line.strip().rsplit(None, 1)
    file = maps[bisect.bisect(maps, int(address, 16), key=lambda mapping: mapping[0]) - 1][1]
    counts[re.sub(r"[-#\d]+$", "", thread), "copies" if "/copies/" in file or not file else file.split("/")[-1]] += 1
print("faults", *(f"{thread}:{file} {count}" for (thread, file), count in counts.most_common(20)))
