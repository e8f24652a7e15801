#!/usr/bin/env python3
"""Starts a stopped cluster with no load, prints each node's stages and processor time when all are ready, and kills it.

Usage: restart.py ALMANAC CLUSTER_FOLDER [SECONDS TO LET IT RUN]
"""
import collections
import json
import os
import re
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

almanac, home = sys.argv[1], Path(sys.argv[2])
nodes = json.loads((home / "cluster.json").read_text())["nodes"]
for node in nodes:
    (home / node["dir"] / "node.log").write_text("")
start = time.time()
subprocess.run([almanac, "up", "--dir", home], stdout=subprocess.DEVNULL)
print(f"ready after {time.time() - start:.1f} s")
pids, total = [], 0
for node in nodes:
    pid = int((home / node["dir"] / "pid").read_text())
    pids.append(pid)
    seconds = collections.Counter()
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            head, tail = stat.read_text().rsplit(")", 1)
        except OSError:
            continue
        name = re.sub(r"[-#\d ]+$", "", head.split("(", 1)[1])
        seconds["gc" if name[0] == "Z" else name[:2] if "Compiler" in name else name] += sum(map(int, tail.split()[11:13])) / 100
    own = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / 100
    total += own
    log = (home / node["dir"] / "node.log").read_text()
    stages = [f"{int(millis) / 1000:.1f}" for found in re.findall(r"listened after (\d+).* (\d+),.* (\d+)", log) for millis in found]
    resumed = [f"resumed {datetime.fromisoformat(stamp).timestamp() - start:.1f}" for stamp in re.findall(r"(?m)^(\S+) .*resumed from", log)]
    print(node["id"], "/".join(stages), *resumed, f"cpu {own:.1f}:", *(f"{name} {cpu:.1f}" for name, cpu in seconds.most_common(6)))
print(f"cpu {total:.0f} s")
time.sleep(float(sys.argv[3]) if len(sys.argv) > 3 else 0)
for pid in pids:
    os.kill(pid, signal.SIGKILL)
