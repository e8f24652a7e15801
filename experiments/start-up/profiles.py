#!/usr/bin/env python3
"""Runs one round of `bench blackout` for each variant, all on one cluster.

Usage: profiles.py FOLDER PORT VARIANT,VARIANT... [OPTIONS OF THE BENCHMARK]. A variant is words of WORDS, joined by +.
A round of `record` makes an ahead-of-time cache for each role, which is ready two rounds later.
"""
import json
import os
import re
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

WORDS = {
    "plain": "",
    "record": "-XX:AOTMode=record -XX:AOTConfiguration={folder}/{role}.conf",
    "aot": "-XX:AOTCache={folder}/{role}.aot",
    "classes": "-XX:AOTCache={folder}/{role}.aot -XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining",
    "eager": "-XX:+UnlockExperimentalVMOptions -XX:+AOTCompileEagerly",
    "less": "-XX:FreqInlineSize=50 -XX:InlineSmallCode=700",
    "notraps": "-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0",
    "few": "-XX:CICompilerCount=3",
    "quick": "-XX:TieredStopAtLevel=1",
}
ROLES = ["pointer", "store", "commit", "build", "serve"]
folder, port, variants = Path(sys.argv[1]), sys.argv[2], sys.argv[3].split(",")
watch = int(os.environ.get("WATCH", 16))
folder.mkdir(parents=True, exist_ok=True)


def choose(variant):
    for role in ROLES:
        (folder / role).write_text(" ".join(WORDS[word] for word in variant.split("+")).format(folder=folder, role=role) + "\n")


def make_cache(role):
    time.sleep(watch - 10)
    pid = (home / f"{role}-1" / "pid").read_text().strip()
    command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    start = time.monotonic()
    subprocess.run([command[0].replace("bin/java", "bin/jcmd"), pid, "AOT.end_recording"], capture_output=True)
    ended = time.monotonic()
    options = [word for word in command[1:command.index("-cp") + 2] if not re.search("VMOptionsFile|PreTouch|-Xms", word)]
    made = subprocess.run([command[0], *options, "-XX:AOTMode=create", f"-XX:AOTConfiguration={folder}/{role}.conf", f"-XX:AOTCache={folder}/{role}.aot"], capture_output=True, text=True)
    notes.append(f"{role} {ended - start:.1f}+{time.monotonic() - ended:.0f}s" + (made.stdout[-300:] if made.returncode else ""))


def follow(node):
    """Notes when the node listens and is ready, after each kill."""
    def status():
        try:
            return urllib.request.urlopen(node["url"] + "/health", timeout=2).status
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return 0
    while True:
        pid = (home / node["dir"] / "pid").read_text().strip()
        while os.path.exists(f"/proc/{pid}"):
            time.sleep(0.02)
        killed, times = time.monotonic(), []
        for is_reached in (bool, (200).__eq__):
            while not is_reached(status()):
                time.sleep(0.2)
            times.append(f"{time.monotonic() - killed:.1f}")
        stages[node["id"][:2]] = "/".join(times)


choose("plain")
# Nodes keep no archives of their own in a folder with a colon.
bench = subprocess.Popen(
    ["bin/almanac", "bench", "blackout", "--dir", folder / "no:archives", "--port", port, "--rounds", str(len(variants)), "--watch", str(watch), *sys.argv[4:]],
    env=os.environ | {f"ALMANAC_{role.upper()}_JAVA_OPTIONS": f"-XX:VMOptionsFile={folder / role}" for role in ROLES},
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
notes, stages, seconds, lines, rounds = [], {}, [], [], 0
for line in bench.stdout:
    lines.append(line := re.sub(r" +", " ", line.strip()))
    if " tables in " in line:
        home = max(folder.glob("*/*/cluster.json"), key=os.path.getmtime).parent
        choose(variants[0])
        for node in json.loads((home / "cluster.json").read_text())["nodes"]:
            if node["id"] in ("commit-1", "serve-1"):
                threading.Thread(target=follow, args=(node,), daemon=True).start()
    elif line.startswith("ready after"):
        if "record" in variants[rounds]:
            [threading.Thread(target=make_cache, args=(role,), daemon=True).start() for role in ROLES]
        choose((variants + ["plain"])[rounds + 1])
    elif "s later" in line:
        seconds.append("/".join(f"{float(millis):.0f}" for millis in re.findall(r"p99 ([\d.]+)", line)))
    elif found := re.search(r"ready in ([\d.]+) s.* for (\d+) s more", line):
        print(variants[rounds], f"{found[1]}+{found[2]}", *(f"{name} {times}" for name, times in sorted(stages.items())), *seconds[1:11:2], flush=True)
        seconds, rounds = [], rounds + 1
    elif "WRONG" in line or line.startswith("verified"):
        notes.append(line)
print(*notes, *(lines[-15:] if bench.wait() else []), sep="; ")
sys.exit(bench.returncode)
