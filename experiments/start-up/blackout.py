#!/usr/bin/env python3
"""Runs `bench blackout` in one variant, and prints when each node listened and was ready.

Usage: blackout.py FOLDER PORT VARIANT [OPTIONS OF THE BENCHMARK]. A variant is words joined by +: archive, nice, or a JVM option.
"""
import glob
import json
import os
import re
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from datetime import datetime
from pathlib import Path

folder, port, variant = sys.argv[1], sys.argv[2], sys.argv[3].split("+")
options = " ".join([os.environ.get("ALMANAC_JAVA_OPTIONS", "")] + [word for word in variant if word.startswith("-")])
bench = subprocess.Popen(
    ["bin/almanac", "bench", "blackout", "--dir", folder, "--port", port, "--setting", f"archive_classes_seconds={8 * ('archive' in variant)}", *sys.argv[4:]],
    env=os.environ | {"ALMANAC_JAVA_OPTIONS": options}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
notes, cores, blackout = [], [], threading.Event()


def status(url):
    try:
        return urllib.request.urlopen(url + "/health", timeout=2).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def lower_compilers(pid):
    while True:
        for name in glob.glob(f"/proc/{pid}/task/*/comm"):
            try:
                if Path(name).read_text().startswith("C2"):
                    os.setpriority(os.PRIO_PROCESS, int(name.split("/")[4]), 15)
            except OSError:
                pass
        time.sleep(0.5)


def cpu_by_kind(pid):
    """Seconds of the optimizing compiler, the quick one, the tasks' thread, and all threads that still run."""
    kinds = dict.fromkeys(["C2", "C1", "ForkJoinPool-1", ""], 0)
    for name in glob.glob(f"/proc/{pid}/task/*/stat"):
        try:
            head, tail = Path(name).read_text().rsplit(")", 1)
        except OSError:
            continue
        for kind in kinds:
            kinds[kind] += sum(map(int, tail.split()[11:13])) / 100 * head.split("(", 1)[1].startswith(kind)
    return ",".join(f"{seconds:.0f}" for seconds in kinds.values())


def watch_cores(killed):
    last = None
    killed.wait()
    for _ in range(15):
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        now = (sum(ticks) - ticks[3] - ticks[4]) / 100
        if last:
            cores.append(f"{(now - last) / 2:.0f}")
        last = now
        time.sleep(2)


def follow(home, node):
    file = home / node["dir"] / "pid"
    first = file.read_text().strip()
    while os.path.exists(f"/proc/{first}"):
        time.sleep(0.02)
    killed = time.monotonic()
    blackout.set()
    while not status(node["url"]):
        time.sleep(0.2)
    listens, pid = time.monotonic() - killed, file.read_text().strip()
    if "nice" in variant:
        threading.Thread(target=lower_compilers, args=(pid,), daemon=True).start()
    while status(node["url"]) != 200:
        time.sleep(0.2)
    archived = "*" if "SharedArchiveFile" in Path(f"/proc/{pid}/cmdline").read_text() else ""
    ready = time.monotonic() - killed
    stamps = re.findall(r"(?m)^(\S+) .*resumed from", (home / node["dir"] / "node.log").read_text())
    resumed = [f"{ready - time.time() + datetime.fromisoformat(stamp).timestamp():.1f}" for stamp in stamps]
    time.sleep(max(0, killed + 15 - time.monotonic()))
    notes.append(f"{node['id']}{archived} " + "/".join([f"{listens:.1f}", *resumed, f"{ready:.1f}"]) + f" ({cpu_by_kind(pid)})")


threading.Thread(target=watch_cores, args=(blackout,), daemon=True).start()
lines = []
for line in bench.stdout:
    lines.append(re.sub(r" +", " ", line.strip()))
    if " tables in " in line:
        home = max(Path(folder).glob("*/cluster.json"), key=os.path.getmtime).parent
        for node in json.loads((home / "cluster.json").read_text())["nodes"]:
            threading.Thread(target=follow, args=(home, node), daemon=True).start()
seconds = [re.findall(r"[\d.,]+(?= (?:keys|ms|edits))", line) for line in lines if "s later" in line]
print(*[line[:130] for line in lines if re.match("set-up|MISSED|target|verified", line)] if seconds else lines[-15:], sep="\n")
print("thousand keys/p99/edits/p99:", *(f"{int(keys.replace(',', '')) // 1000}/" + "/".join(rest) for keys, *rest in seconds))
print(*variant, "listens/resumed/ready (CPU by 15 s: C2,C1,tasks,all):", *sorted(notes))
print("busy cores each 2 s:", *cores)
sys.exit(bench.wait())
